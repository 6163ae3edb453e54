"""Times each call that takes keys, blocking and awaited, on odd sizes and on new data.

PYTHONPATH=tests .venv/bin/python bench/python/every_call.py

Each figure is a median in microseconds, for all the values of a shape. The reads are first of
values that another host has just saved, and then of the same ones again.
"""

import argparse
import asyncio
import statistics
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import closing
from typing import Any

import numpy as np
from remote_restore import PAUSE, block_of, buffers_for, check, new_keys

import poolkv
from harness import Cluster

# The size of a value, and how many a call has.
SHAPES = [(104, 1), (104, 700), (5000, 300), (300_000, 1), (70_000, 90), (21_000_000, 1)]
VIEWS = ("get_many", "restore", "restore_stream")
COPIES = ("get_many_copies", "restore_copies")
INTO = ("get_many_into", "restore_into")
LOOKUPS = ("match", "contains_many", "locate")


class Stopwatch:
    def __init__(self) -> None:
        self.waits: dict[str, list[float]] = defaultdict(list)

    async def time(self, name: str, call: Callable[..., Any], *arguments: Any) -> Any:
        time.sleep(PAUSE)
        start = time.monotonic()
        result = call(*arguments)
        if isinstance(result, poolkv.Pending):
            name, result = f"await {name}", await result
        elif isinstance(result, poolkv.Stream):
            result = list(result)
        self.waits[name].append(time.monotonic() - start)
        return result


async def time_writes(watch: Stopwatch, calls: Any, size: int, count: int) -> None:
    for name in "put_many", "save":
        keys = new_keys(count)
        blocks = [block_of(key, size) for key in keys]
        assert not any(await watch.time(name, getattr(calls, name), keys, blocks))
    assert not any(await watch.time("save again", calls.save, keys, blocks))
    assert not any(await watch.time("overwrite", calls.put_many, keys, blocks))
    assert not any(await watch.time("delete_many", calls.delete_many, keys))
    slots = await watch.time("reserve_many", calls.reserve_many, keys, [size] * count)
    for slot, block in zip(slots, blocks, strict=True):
        slot.buffer[:] = block.tobytes()
    assert not any(await watch.time("commit_many", calls.commit_many, slots))


async def time_read(watch: Stopwatch, calls: Any, name: str, keys: list[str], size: int) -> None:
    buffers = buffers_for(keys, size)
    for label in name, f"{name} again":
        if name in INTO:
            await watch.time(label, getattr(calls, name), keys, buffers)
            check(keys, buffers)
        elif name in LOOKUPS:
            assert await watch.time(label, getattr(calls, name), keys)
        else:
            values = await watch.time(label, getattr(calls, name), keys)
            check(keys, [np.frombuffer(value, np.uint64) for value in values])


async def measure(cluster: Cluster, size: int, count: int, samples: int) -> Stopwatch:
    watch = Stopwatch()
    store, writer = cluster.connect(0), cluster.connect(1)
    with store.queue() as queue:
        reads = [(store, name) for name in (*VIEWS, *COPIES, *INTO, *LOOKUPS)]
        reads += [(queue, name) for name in ("restore", "restore_copies", "match")]
        for _ in range(samples):
            for calls in store, queue:
                await time_writes(watch, calls, size, count)
            for calls, name in reads:
                keys = new_keys(count)
                assert not any(writer.save(keys, [block_of(key, size) for key in keys]))
                await time_read(watch, calls, name, keys, size)
    return watch


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--samples", type=int, default=15, help="of each call, for each shape")
    options = parser.parse_args()
    if options.samples < 1:
        parser.error("--samples must be at least 1")
    with closing(Cluster(masters=3, owners=8, pool_mib=512)) as cluster:
        watches = [asyncio.run(measure(cluster, *shape, options.samples)) for shape in SHAPES]
    print("call", *(f"{count}x{size}" for size, count in SHAPES))
    for name in watches[0].waits:
        print(name, *(round(statistics.median(each.waits[name]) * 1e6) for each in watches))


if __name__ == "__main__":
    main()
