"""Times `locate` and `prefetch` from Python, as `poolkv-bench remote --only routing` does in C++.

PYTHONPATH=tests .venv/bin/python bench/python/routing.py

Waits are in microseconds, as p50/p99.
"""

import itertools
import multiprocessing
import random
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, contextmanager, suppress

from remote_restore import new_keys, percentiles, stock, time_alone

import poolkv
from harness import KIB, MIB, Cluster, Node, metric

LENGTHS = (1, 32, 1000, 16_000)
CHAINS, LOOKUPS = 3, 50
WORKERS = 24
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


def share_kept(held_for: float) -> float:
    """Of blocks prefetched into a full pool, once its host has saved as much again."""
    with closing(Cluster(pool_mib=256)) as cluster:
        store, *writers = cluster.connect_to_all()
        for writer in [store, *writers] * 32:
            writer.put_many(new_keys(8), [bytes(MIB)] * 8)
        stocked = stock(writers, 32, MIB)
        keys = [key for key in stocked if not store.contains_locally([key])[0]]
        store.prefetch(keys, held_for)
        time.sleep(0.5)
        assert all(store.contains_locally(keys))
        for key in new_keys(len(keys)):
            store.put(key, bytes(MIB))
        return sum(store.contains_locally(keys)) / len(keys)


def flood(socket: str, keys: list[str], until: float) -> int:
    with poolkv.connect(socket) as store:
        for calls in itertools.count():
            if time.monotonic() > until:
                return calls
            first = random.randrange(len(keys))
            with suppress(poolkv.Retry):
                store.prefetch(keys[first : first + 1000], 0.5)
            time.sleep(PAUSE)


def time_restores_in_a_flood(
    router: Node, store: poolkv.Client, writers: list[poolkv.Client]
) -> None:
    size = 256 * KIB
    wanted, calm, flooded = (stock(writers, count, size) for count in (4000, 800, 800))
    print("restores of 4 blocks: calm", percentiles(time_alone(store, calm, size, 4)))
    with ProcessPoolExecutor(WORKERS, multiprocessing.get_context("spawn")) as workers:
        until = time.monotonic() + 6
        floods = [workers.submit(flood, router.socket, wanted, until) for _ in range(WORKERS)]
        time.sleep(3)
        waits, held = time_alone(store, flooded, size, 4), metric(router, "prefetch_held_bytes")
        calls = sum(each.result() for each in floods)
    print(f"beside {calls} prefetches {percentiles(waits)}, which held {held / MIB:.0f} MiB")


def main() -> None:
    for held_for in (0.3, 30):
        print(f"held for {held_for} s: {share_kept(held_for):.0%} stay")
    with closing(Cluster(pool_mib=2048)) as cluster:
        router = cluster.owners[0]
        router.restart([*router.argv_with("--pool", "512MiB"), "--cache-only"])
        cluster.tool("wait")
        store, *writers = cluster.connect_to_all()
        for length in LENGTHS:
            waits: dict[str, list[float]] = defaultdict(list)
            for _ in range(CHAINS):
                time_chain(store, stock(writers, length, 4 * KIB), waits)
            print(length, *(f"{call} {percentiles(each)}" for call, each in waits.items()))
        time_restores_in_a_flood(router, store, writers)


if __name__ == "__main__":
    main()
