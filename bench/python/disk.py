"""Restores from disks through Python, then stops every owner's machine, and reads every value.

PYTHONPATH=tests .venv/bin/python bench/python/disk.py
"""

import argparse
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass

import numpy as np

import poolkv
from harness import KIB, MIB, PATIENCE, Cluster, metric, wait_until
from reboots import boot, shut_down

BLOCK_SIZES = (64 * KIB, MIB)
ROUNDS = 24  # In each, every host saves a sixteenth of a pool. Memory holds a third of it all.
LEAST_KEPT = 0.95


@dataclass(frozen=True)
class Chain:
    number: int
    blocks: int
    block_bytes: int

    def keys(self) -> list[str]:
        return [f"{self.number}/{index}" for index in range(self.blocks)]

    def values(self) -> np.ndarray:
        return np.random.SFC64(self.number).random_raw((self.blocks, self.block_bytes // 8))

    def save(self, store: poolkv.Client) -> None:
        assert not any(store.save(self.keys(), list(self.values()), PATIENCE, patience=PATIENCE))

    def seconds_to_restore(self, store: poolkv.Client) -> float:
        keys, values = self.keys(), self.values()
        buffers = list(np.ones_like(values))
        began = time.perf_counter()
        store.restore_into(keys, buffers, PATIENCE)
        seconds = time.perf_counter() - began
        assert np.array_equal(buffers, values), "a short restore, or a wrong answer"
        return seconds

    def count_readable(self, store: poolkv.Client) -> int:
        values = self.values()
        buffers = np.ones_like(values)
        sizes = store.get_many_into(self.keys(), list(buffers), timeout=PATIENCE)
        found = [isinstance(size, int) for size in sizes]
        assert np.array_equal(buffers[found], values[found]), "a wrong answer"
        return sum(found)


def total(fleet: Cluster, name: str) -> float:
    return sum(metric(owner, name) for owner in fleet.owners)


def fill(fleet: Cluster, threads: ThreadPoolExecutor, rounds: range) -> list[list[Chain]]:
    """Each round begins once the disks have the one before."""
    stores, chain_bytes = fleet.connect_to_all(), fleet.pool_bytes // 16
    saved = []
    for turn in rounds:
        due = 2 * turn * len(stores) * chain_bytes
        wait_until(lambda due=due: total(fleet, "disk_saved_bytes") >= due, "the disks catch up")
        size, first = BLOCK_SIZES[turn % len(BLOCK_SIZES)], turn * len(stores)
        saved.append(
            [Chain(first + host, chain_bytes // size, size) for host in range(len(stores))]
        )
        list(threads.map(Chain.save, saved[-1], stores))
    return saved


def time_restores(fleet: Cluster, chains: list[Chain], readers: list[poolkv.Client]) -> None:
    restored = len(chains) * chains[0].blocks * chains[0].block_bytes
    loaded = -total(fleet, "disk_hit_bytes_total")
    seconds = sum(map(Chain.seconds_to_restore, chains, readers))
    loaded += total(fleet, "disk_hit_bytes_total")
    print(
        f"{chains[0].block_bytes // KIB} KiB {restored / seconds / 1e9:.2f} GB/s,",
        f"{loaded / restored:.0%} from disk",
    )


def restart_machines(fleet: Cluster) -> None:
    began = time.monotonic()
    for owner, keeper in zip(fleet.owners, fleet.keepers, strict=True):
        shut_down([owner])
        keeper.kill()
    stopped = time.monotonic()
    boot(fleet.keepers + fleet.owners)
    fleet.tool("wait")
    print(f"stopped in {stopped - began:.1f} s, healthy {time.monotonic() - stopped:.1f} s later")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--owners", type=int, default=8)
    parser.add_argument("--pool-mib", type=int, default=256, help="a disk is eight times that")
    options = parser.parse_args()
    flags = ("--disk", 8 * options.pool_mib * MIB)
    with (
        closing(Cluster(owners=options.owners, pool_mib=options.pool_mib, flags=flags)) as fleet,
        ThreadPoolExecutor(options.owners) as threads,
    ):
        readers = [fleet.connect((host + 1) % options.owners) for host in range(options.owners)]
        rounds = fill(fleet, threads, range(ROUNDS))
        for oldest in rounds[: len(BLOCK_SIZES)]:
            time_restores(fleet, oldest, readers)
        # The stop finds much of this one only in memory.
        rounds += fill(fleet, threads, range(ROUNDS, ROUNDS + 1))
        restart_machines(fleet)
        found = sum(sum(threads.map(Chain.count_readable, each, readers)) for each in rounds)
    values = sum(chain.blocks for each in rounds for chain in each)
    print(f"read {found} of {values} values")
    return 0 if found >= LEAST_KEPT * values else 1


if __name__ == "__main__":
    sys.exit(main())
