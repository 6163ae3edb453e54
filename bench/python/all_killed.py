"""Kills every owner of a full fleet at once, starts them again, and reads every value.

With --disk-mib it shuts them down in turn, and then the masters, so only the disks keep anything.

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

from harness import KIB, Cluster, Node
from reboots import boot, shut_down

FILL, LEAST_KEPT, LEAST_KEPT_ON_DISKS = 0.95, 0.99, 0.95


def kill_owners(fleet: Cluster) -> list[Node]:
    for owner in fleet.owners:
        os.kill(owner.pid, signal.SIGKILL)
    for owner in fleet.owners:
        owner.exit_status()
    return fleet.owners


def shut_down_in_turn(fleet: Cluster) -> list[Node]:
    for node in fleet.owners + fleet.masters:
        shut_down([node])
    return fleet.owners + fleet.masters


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--owners", type=int, default=3)
    parser.add_argument("--pool-mib", type=int, default=16384)
    parser.add_argument("--block-kib", type=int, default=64)
    parser.add_argument("--disk-mib", type=int, default=0)
    parser.add_argument("--pinned", type=float, default=0.1, help="as a share of the pools")
    options = parser.parse_args()
    owners, size = options.owners, options.block_kib * KIB
    room_mib = max(options.pool_mib, options.disk_mib)
    flags = ("--disk", f"{options.disk_mib}MiB")
    values = range(int(FILL * owners * room_mib * KIB / options.block_kib / 2))
    pinned = shares_of(
        values[: int(options.pinned * len(values) * options.pool_mib / room_mib)],
        owners,
        size,
        pin=True,
    )
    others = shares_of(values[sum(map(len, pinned)) :], owners, size)
    with (
        closing(Cluster(owners=owners, pool_mib=options.pool_mib, flags=flags)) as fleet,
        ProcessPoolExecutor(owners) as workers,
    ):
        sockets = [owner.socket for owner in fleet.owners]

        def readable(shares: list[Share]) -> int:
            return sum(workers.map(Share.count_readable, shares, sockets[1:] + sockets[:1]))

        list(workers.map(Share.save, pinned + others, sockets + sockets))
        before = readable(others)
        stopped = time.monotonic()
        boot(shut_down_in_turn(fleet) if options.disk_mib else kill_owners(fleet))
        fleet.tool("wait")
        print(f"healthy {time.monotonic() - stopped:.1f} s after the first signal")
        pins, rest = readable(pinned), readable(others)
    all_pins = sum(map(len, pinned))
    print(f"read {pins} of {all_pins} pinned values, and {rest} of {before} others")
    least = LEAST_KEPT_ON_DISKS if options.disk_mib else LEAST_KEPT
    return 0 if pins == all_pins and rest >= least * before else 1


if __name__ == "__main__":
    sys.exit(main())
