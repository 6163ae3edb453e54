"""Times `locate` and `prefetch` from Python, as `poolkv-bench remote --only routing` does in C++.

PYTHONPATH=tests .venv/bin/python bench/python/routing.py

Waits are in microseconds, as p50/p99.
"""

import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import closing, contextmanager

from remote_restore import percentiles, stock

import poolkv
from harness import KIB, Cluster

LENGTHS = (1, 32, 1000, 16_000)
CHAINS, LOOKUPS = 3, 50
PAUSE, TIMEOUT = 0.002, 5


@contextmanager
def timed(waits: list[float], pause: float = PAUSE) -> Iterator[None]:
    if pause:
        time.sleep(pause)
    start = time.perf_counter()
    yield
    waits.append(time.perf_counter() - start)


def time_chain(store: poolkv.Client, keys: list[str], waits: dict[str, list[float]]) -> None:
    for _ in range(LOOKUPS):
        with timed(waits["match"]):
            length = store.match(keys)
        with timed(waits["locate"]):
            counts = store.locate(keys)
        assert sum(counts.values()) == 2 * length == 2 * len(keys)
    give_up = time.monotonic() + TIMEOUT
    with timed(waits["until here"]):
        with timed(waits["prefetch"], pause=0):
            store.prefetch(keys, TIMEOUT)
        while not (store.contains_locally(keys[-1:])[0] and all(store.contains_locally(keys))):
            assert time.monotonic() < give_up, "a prefetch has not brought its whole chain"
    store.delete_many(keys)


def main() -> None:
    with closing(Cluster(pool_mib=512)) as cluster:
        router = cluster.owners[0]
        router.restart([*router.argv, "--cache-only"])
        cluster.tool("wait")
        store, *writers = cluster.connect_to_all()
        for length in LENGTHS:
            waits: dict[str, list[float]] = defaultdict(list)
            for _ in range(CHAINS):
                time_chain(store, stock(writers, length, 4 * KIB), waits)
            print(length, *(f"{call} {percentiles(each)}" for call, each in waits.items()))


if __name__ == "__main__":
    main()
