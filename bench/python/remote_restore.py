"""Times `restore_into` from Python, for blocks that the reading host has never seen.

PYTHONPATH=tests .venv/bin/python bench/python/remote_restore.py

The cases are those of `poolkv-bench remote --only copies` and `--only full-rate`, which also give
the bare copies. Waits are in microseconds, as p50/p99.
"""

import argparse
import functools
import itertools
import multiprocessing
import random
import time
import uuid
from collections.abc import Callable
from concurrent.futures import Executor, ProcessPoolExecutor
from contextlib import closing

import numpy as np

import poolkv
from harness import KIB, MIB, Cluster

PAUSE = 300e-6  # Long enough for every thread to fall asleep.
UNTIMED = 20  # Links and windows open during these restores.
GETS_PER_SECOND, PUTS_PER_SECOND = 2000, 500
READERS, SAVERS = 24, 8  # Processes, each with one call at a time.


def new_keys(count: int) -> list[str]:
    return [uuid.uuid4().hex for _ in range(count)]


def block_of(key: str, size: int) -> np.ndarray:
    return np.arange(1, size // 8 + 1, dtype=np.uint64) * np.uint64(int(key[:16], 16) | 1)


def buffers_for(keys: list[str], size: int) -> list[np.ndarray]:
    return list(np.ones((len(keys), size // 8), np.uint64))


def check(keys: list[str], buffers: list[np.ndarray]) -> None:
    for key, buffer in zip(keys, buffers, strict=True):
        assert np.array_equal(buffer, block_of(key, buffer.nbytes)), "a wrong or missing block"


def stock(writers: list[poolkv.Client], count: int, size: int) -> list[str]:
    keys = new_keys(count)
    for first, writer in zip(range(0, count, 8), itertools.cycle(writers), strict=False):
        run = keys[first : first + 8]
        assert not any(writer.put_many(run, [block_of(key, size) for key in run], pin=True))
    return keys


def time_alone(store: poolkv.Client, keys: list[str], size: int, blocks: int) -> list[float]:
    """Every second restore follows a `match`."""
    waits: list[float] = []
    buffers = buffers_for(keys, size)
    for first in range(0, len(keys), blocks):
        chain, into = keys[first : first + blocks], buffers[first : first + blocks]
        if len(waits) % 2:
            store.match(chain)
        time.sleep(PAUSE)
        start = time.monotonic()
        store.restore_into(chain, into)
        waits.append(time.monotonic() - start)
    check(keys, buffers)
    return waits[UNTIMED:]


def time_calls(call: Callable[[int], object], times: list[float]) -> list[float]:
    """A call that falls due before the previous one has returned counts that wait too."""
    waits = []
    for number, due in enumerate(times):
        early = due - time.monotonic()
        time.sleep(max(early, 0))
        start = time.monotonic() if early > 0 else due
        call(number)
        waits.append(time.monotonic() - start)
    return waits


@functools.cache
def workers_client(socket: str) -> poolkv.Client:
    return poolkv.connect(socket)


def read_at(socket: str, keys: list[str], size: int, times: list[float], end: float) -> list[float]:
    buffers = buffers_for(keys, size)
    store = workers_client(socket)
    waits = time_calls(lambda at: store.restore_into([keys[at]], [buffers[at]]), times)
    time.sleep(max(end - time.monotonic(), 0))
    check(keys, buffers)
    return waits


def save_at(socket: str, size: int, times: list[float]) -> None:
    keys = new_keys(len(times))
    blocks = [block_of(key, size) for key in keys]
    errors: list[poolkv.Error | None] = []
    store = workers_client(socket)
    time_calls(lambda at: errors.extend(store.save([keys[at]], [blocks[at]])), times)
    assert not any(errors), "a save was refused"


def time_full_rate(socket: str, workers: Executor, keys: list[str], size: int) -> list[float]:
    start = time.monotonic() + 1.5  # The workers make their buffers meanwhile.
    end = start + len(keys) / GETS_PER_SECOND
    reads, saves = (
        sorted(random.uniform(start, end) for _ in range(count))
        for count in (len(keys), len(keys) * PUTS_PER_SECOND // GETS_PER_SECOND)
    )
    savers = [workers.submit(save_at, socket, size, saves[n::SAVERS]) for n in range(SAVERS)]
    readers = [
        workers.submit(read_at, socket, keys[n::READERS], size, reads[n::READERS], end)
        for n in range(READERS)
    ]
    for saver in savers:
        saver.result()
    return [wait for reader in readers for wait in reader.result()]


def percentiles(waits: list[float]) -> str:
    return "/".join(f"{1e6 * wait:.0f}" for wait in np.percentile(waits, [50, 99]))


def measure(cluster: Cluster, samples: int) -> None:
    # The reader's host is away while the blocks are saved, so it gets no copy of any.
    reader = cluster.owners[0]
    reader.kill()
    writers = [cluster.connect(host) for host in range(1, len(cluster.owners))]
    alone = {
        (size, blocks): stock(writers, (UNTIMED + 2 * count) * blocks, size)
        for size, blocks, count in [(256 * KIB, 1, samples), (MIB, 32, samples // 8)]
    }
    warm_up = stock(writers, samples, 256 * KIB)
    at_full_rate = {size: stock(writers, 10 * samples, size) for size in (256 * KIB, MIB)}
    # Its pool is as small as in the C++ benchmark, so that it soon fills up.
    reader.argv[reader.argv.index("--pool") + 1] = "512MiB"
    reader.restart()
    cluster.tool("wait")

    store = cluster.connect(0)
    for (size, blocks), keys in alone.items():
        waits = time_alone(store, keys, size, blocks)
        cold, matched = percentiles(waits[::2]), percentiles(waits[1::2])
        print(f"{blocks}x{size // KIB}KiB {cold} matched {matched}")
    with ProcessPoolExecutor(READERS + SAVERS, multiprocessing.get_context("spawn")) as workers:
        time_full_rate(reader.socket, workers, warm_up, 256 * KIB)
        for size, keys in at_full_rate.items():
            waits = time_full_rate(reader.socket, workers, keys, size)
            print(f"full rate {size // KIB}KiB {percentiles(waits)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--samples", type=int, default=300, help="ten times as many at full rate")
    samples = parser.parse_args().samples
    if samples < 8:
        parser.error("--samples must be at least 8")
    with closing(Cluster(pool_mib=1024 + 32 * samples)) as cluster:
        measure(cluster, samples)


if __name__ == "__main__":
    main()
