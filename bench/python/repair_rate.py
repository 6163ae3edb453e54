"""Times the repair of an owner that is killed with very many tiny copies, and reads them back.

PYTHONPATH=tests .venv/bin/python bench/python/repair_rate.py

The time counts from the kill, so it includes the 6.5 s for which a silent owner is left alone.
"""

import argparse
import re
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from pathlib import Path

from filling import Share, shares_of

from harness import BIN, Cluster, wait_until

VALUE_BYTES = 64
LONGEST_REPAIR = 300


def short_of_copies(fleet: Cluster) -> float:
    time.sleep(0.1)
    pages = "".join(master.fetch("/metrics") for master in fleet.masters)
    return sum(map(float, re.findall(r"^poolkv_master_under_replicated (\S+)", pages, re.M)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--owners", type=int, default=18)
    parser.add_argument("--copies", type=int, default=235_000, help="on each owner")
    parser.add_argument("--programs", type=Path, default=BIN, help="another build's folder")
    options = parser.parse_args()
    owners, values = options.owners, options.owners * options.copies // 2
    shares = shares_of(range(values), owners, VALUE_BYTES)
    with (
        closing(Cluster(owners=owners, pool_mib=1024, programs=options.programs)) as fleet,
        ProcessPoolExecutor(owners) as workers,
    ):
        sockets = [owner.socket for owner in fleet.owners]
        list(workers.map(Share.save, shares, sockets))
        copies = fleet.status()["owners"][-1]["copies"]
        killed = time.monotonic()
        fleet.owners[-1].kill()
        wait_until(lambda: short_of_copies(fleet), "the loss is noticed")
        wait_until(lambda: not short_of_copies(fleet), "all is repaired", LONGEST_REPAIR)
        seconds = time.monotonic() - killed
        assert shares[-1].count_readable(sockets[0]) == len(shares[-1])
    print(f"{copies} copies were repaired {seconds:.2f} s after the kill")


if __name__ == "__main__":
    main()
