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

import poolkv
from harness import BIN, PATIENCE, Cluster, wait_until

CHAIN = 256
LONGEST_REPAIR = 300


def chain_from(first: int) -> tuple[list[str], list[bytes]]:
    keys = [f"{number:016}" for number in range(first, first + CHAIN)]
    return keys, [4 * key.encode() for key in keys]


def save(socket: str, firsts: range) -> None:
    with poolkv.connect(socket) as store:
        for first in firsts:
            while any(store.put_many(*chain_from(first), timeout=PATIENCE)):
                time.sleep(0.1)


def verify(socket: str, firsts: range) -> None:
    with poolkv.connect(socket) as store:
        for keys, values in map(chain_from, firsts):
            assert [*map(bytes, store.restore(keys, timeout=PATIENCE))] == values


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
    shares = [range(index * CHAIN, values, owners * CHAIN) for index in range(owners)]
    with (
        closing(Cluster(owners=owners, pool_mib=1024, programs=options.programs)) as fleet,
        ProcessPoolExecutor(owners) as workers,
    ):
        sockets = [owner.socket for owner in fleet.owners]
        list(workers.map(save, sockets, shares))
        copies = fleet.status()["owners"][-1]["copies"]
        killed = time.monotonic()
        fleet.owners[-1].kill()
        wait_until(lambda: short_of_copies(fleet), "the loss is noticed")
        wait_until(lambda: not short_of_copies(fleet), "all is repaired", LONGEST_REPAIR)
        seconds = time.monotonic() - killed
        verify(sockets[0], shares[-1])
    print(f"{copies} copies were repaired {seconds:.2f} s after the kill")


if __name__ == "__main__":
    main()
