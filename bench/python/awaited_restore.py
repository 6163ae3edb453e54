"""Times an awaited `restore_copies` beside `restore_into`, for blocks that the host has never seen.

PYTHONPATH=tests .venv/bin/python bench/python/awaited_restore.py

The two take turns. `restore_into` fills the same warm buffers each time, and the copies are dropped
after each restore, as a server's would be. Waits are in microseconds, as p50/p99.
"""

import argparse
import asyncio
import time
from collections.abc import Sequence
from contextlib import closing

import numpy as np
from remote_restore import PAUSE, buffers_for, check, percentiles, stock

import poolkv
from harness import KIB, LINK_FLAGS, MIB, Cluster

# The size of a block, and how many a prefix has.
PREFIXES = [(64 * KIB, 256), (256 * KIB, 64), (MIB, 32), (8 * MIB, 8)]
LONE_BLOCKS = [(256 * KIB, 1), (8 * MIB, 1)]
UNTIMED = 4  # Links open, and the copies' memory is touched for the first time.
MOST_RATIO = 1.2


def time_blocking(store: poolkv.Client, keys: list[str], buffers: list[np.ndarray]) -> float:
    start = time.monotonic()
    store.restore_into(keys, buffers)
    wait = time.monotonic() - start
    check(keys, buffers)
    return wait


async def time_awaited(queue: poolkv.Queue, keys: list[str]) -> float:
    start = time.monotonic()
    copies = await queue.restore_copies(keys)
    wait = time.monotonic() - start
    check(keys, [np.from_dlpack(copy).view(np.uint64) for copy in copies])
    return wait


async def compare(store: poolkv.Client, keys: list[str], size: int, blocks: int) -> float:
    """Prints the waits, and gives the ratio of their medians."""
    chains = [keys[first : first + blocks] for first in range(0, len(keys), blocks)]
    buffers = buffers_for(chains[0], size)
    blocking, awaited = [], []
    with store.queue() as queue:
        for one, other in zip(chains[::2], chains[1::2], strict=True):
            time.sleep(PAUSE)
            blocking.append(time_blocking(store, one, buffers))
            time.sleep(PAUSE)
            awaited.append(await time_awaited(queue, other))
    del blocking[:UNTIMED], awaited[:UNTIMED]
    ratio = float(np.median(awaited) / np.median(blocking))
    waits = f"restore_into {percentiles(blocking)} awaited {percentiles(awaited)}"
    print(f"{blocks}x{size // KIB}KiB {waits} ratio {ratio:.2f}", flush=True)
    return ratio


def measure(shapes: Sequence[tuple[int, int]], samples: int, links: str) -> list[float]:
    ratios = []
    for size, blocks in shapes:
        count = 2 * (UNTIMED + samples) * blocks
        pool_mib = 256 + 2 * count * size // MIB
        with closing(Cluster(masters=1, owners=3, pool_mib=pool_mib, links=links)) as cluster:
            # The reader's host is away while the blocks are saved, so it gets no copy of any.
            cluster.owners[0].kill()
            keys = stock([cluster.connect(1), cluster.connect(2)], count, size)
            cluster.owners[0].restart()
            cluster.tool("wait")
            ratios.append(asyncio.run(compare(cluster.connect(0), keys, size, blocks)))
    return ratios


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--samples", type=int, default=24, help="of each call, for each size")
    parser.add_argument(
        "--links", choices=LINK_FLAGS, default="sealed", help="tls has no direct reads"
    )
    options = parser.parse_args()
    if options.samples < 1:
        parser.error("--samples must be at least 1")
    for name, shapes in ("prefixes", PREFIXES), ("lone blocks", LONE_BLOCKS):
        worst = max(measure(shapes, options.samples, options.links))
        verdict = "met" if worst <= MOST_RATIO else "MISSED"
        print(f"{name}: at worst {worst:.2f}, against an aim of {MOST_RATIO}: {verdict}")


if __name__ == "__main__":
    main()
