"""Clears a namespace of very many tiny values, and times another namespace's lookups meanwhile.

PYTHONPATH=tests .venv/bin/python bench/python/clear.py

Each lookup goes from a client through its owner to a master. A wait counts from when it was due.
A value takes 4 KiB on each of two owners, so the default needs 110 GiB.
"""

import argparse
import random
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing

import numpy as np

import poolkv
from harness import PATIENCE, Cluster

BATCH = 1000
COPIES_PER_OWNER = 225_000
BYSTANDERS = 20_000  # Values.
LOOKUPS_PER_SECOND = 500  # Of each reader, which makes one at a time and must not fall behind.
CALM, AFTER = 8, 25  # Seconds.


def keys_from(first: int) -> list[str]:
    return [str(number) for number in range(first, first + BATCH)]


def fill(socket: str, namespace: str, firsts: range) -> None:
    with poolkv.connect(socket, PATIENCE, namespace=namespace) as store:
        for keys in map(keys_from, firsts):
            while keys:
                errors = store.put_many(keys, [b"value"] * len(keys), timeout=PATIENCE)
                keys = [key for key, error in zip(keys, errors, strict=True) if error]


def look_up(socket: str, began: float) -> np.ndarray:
    """Gives the wait of each lookup, in the order in which they were due."""
    waits = np.zeros((CALM + AFTER) * LOOKUPS_PER_SECOND)
    with poolkv.connect(socket, PATIENCE, namespace="bystander") as store:
        for turn in range(len(waits)):
            due = began + turn / LOOKUPS_PER_SECOND
            while time.monotonic() < due:
                pass
            assert store.where(str(random.randrange(BYSTANDERS)), timeout=PATIENCE)
            waits[turn] = time.monotonic() - due
    return waits


def report(waits: np.ndarray, swept: float) -> None:
    def between(start: float, end: float) -> np.ndarray:
        first, last = (int((CALM + moment) * LOOKUPS_PER_SECOND) for moment in (start, end))
        return np.percentile(waits[:, first:last], [50, 99, 100]) * 1e6

    calm = between(1 - CALM, 0)
    spans = {"calm": calm, "first second": between(0, 1), "until swept": between(0, swept)}
    for name, (p50, p99, longest) in spans.items():
        print(f"{name}: p50 {p50:.0f}, p99 {p99:.0f} ({p99 / calm[1]:.2f}x), max {longest:.0f} us")
    print("p99 by second:", *(f"{between(at, at + 1)[1]:.0f}" for at in range(1 - CALM, AFTER)))


def copies_in(fleet: Cluster) -> int:
    return sum(owner["copies"] for owner in fleet.status()["owners"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--values", type=int, default=10_000_000)
    parser.add_argument("--readers", type=int, default=8)
    options = parser.parse_args()
    owners = max(4, -(-2 * (options.values + BYSTANDERS) // COPIES_PER_OWNER))
    shares = [range(index * BATCH, options.values, owners * BATCH) for index in range(owners)]
    with closing(Cluster(owners=owners, pool_mib=1024)) as fleet, ProcessPoolExecutor(16) as pool:
        sockets = [owner.socket for owner in fleet.owners]
        list(pool.map(fill, sockets, ["doomed"] * owners, shares))
        fill(sockets[0], "bystander", range(0, BYSTANDERS, BATCH))
        values = fleet.status()["values"] - BYSTANDERS
        began = time.monotonic() + 5
        readers = [pool.submit(look_up, socket, began) for socket in sockets[: options.readers]]
        store = fleet.connect(-1, "doomed")
        time.sleep(began + CALM - time.monotonic())
        store.clear(timeout=PATIENCE)
        took = time.monotonic() - began - CALM
        assert not any(store.contains_many(keys_from(0), timeout=PATIENCE))
        time.sleep(2)  # The status is some work for the masters too.
        while copies_in(fleet) > 2 * BYSTANDERS:
            time.sleep(2)
        swept = time.monotonic() - began - CALM
        print(f"{values} values were cleared in {took:.2f} s, and swept within {swept:.0f} s")
        report(np.array([reader.result() for reader in readers]), swept)


if __name__ == "__main__":
    main()
