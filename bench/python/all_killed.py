"""Kills every owner of a full fleet at once, starts them again, and reads every value.

PYTHONPATH=tests .venv/bin/python bench/python/all_killed.py
"""

import argparse
import os
import signal
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing

from filling import Share, shares_of

from harness import KIB, Cluster

FILL, PINNED, LEAST_KEPT = 0.95, 0.1, 0.99


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--owners", type=int, default=3)
    parser.add_argument("--pool-mib", type=int, default=16384)
    parser.add_argument("--block-kib", type=int, default=64)
    options = parser.parse_args()
    owners, size = options.owners, options.block_kib * KIB
    values = range(int(FILL * owners * options.pool_mib * KIB / options.block_kib / 2))
    pinned = shares_of(values[: int(PINNED * len(values))], owners, size, pin=True)
    others = shares_of(values[sum(map(len, pinned)) :], owners, size)
    with (
        closing(Cluster(owners=owners, pool_mib=options.pool_mib)) as fleet,
        ProcessPoolExecutor(owners) as workers,
    ):
        sockets = [owner.socket for owner in fleet.owners]

        def readable(shares: list[Share]) -> int:
            return sum(workers.map(Share.count_readable, shares, sockets[1:] + sockets[:1]))

        list(workers.map(Share.save, pinned + others, sockets + sockets))
        before = readable(others)
        killed = time.monotonic()
        for owner in fleet.owners:
            os.kill(owner.pid, signal.SIGKILL)
        for owner in fleet.owners:
            owner.exit_status()
            owner.restart()
        fleet.tool("wait")
        print(f"healthy {time.monotonic() - killed:.1f} s after the kill")
        pins, rest = readable(pinned), readable(others)
    all_pins = sum(map(len, pinned))
    print(f"read {pins} of {all_pins} pinned values, and {rest} of {before} others")
    return 0 if pins == all_pins and rest >= LEAST_KEPT * before else 1


if __name__ == "__main__":
    sys.exit(main())
