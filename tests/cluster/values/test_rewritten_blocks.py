"""A block is saved again just after its earlier value has ended, and then its leader fails."""

import time
from collections.abc import Callable

from mirrors import await_mirrors

import poolkv
from harness import KIB, PATIENCE, Cluster, Node, payload, wait_until

Start = Callable[..., Cluster]

KEYS = [f"block/{index}" for index in range(4)]
BLOCKS = [payload(key, 8 * KIB) for key in KEYS]


def save(store: poolkv.Client) -> None:
    wait_until(lambda: not any(store.save(KEYS, BLOCKS)), "the blocks are saved")


def leader_of(fleet: Cluster) -> Node:
    (name,) = (master["name"] for master in fleet.status()["masters"] if master["leads"])
    return next(master for master in fleet.masters if master.name == name)


def shortest_match(store: poolkv.Client, seconds: float) -> int:
    deadline, shortest = time.monotonic() + seconds, len(KEYS)
    while time.monotonic() < deadline:
        shortest = min(shortest, store.match(KEYS, timeout=PATIENCE, exact=False))
    return shortest


def test_a_failover_hides_no_block_that_was_saved_again(start_cluster: Start) -> None:
    """Bug 1100. The silent owner keeps the new leader in doubt for a whole lease."""
    fleet = start_cluster(owners=5, flags=("--shards", 1))
    await_mirrors(fleet.status)
    leader, writer, reader = leader_of(fleet), fleet.connect(0), fleet.connect(1)
    save(writer)
    assert not any(writer.delete_many(KEYS))
    save(writer)
    with leader.paused(), fleet.owners[4].paused():
        shortest = shortest_match(reader, seconds=2)
    assert shortest == len(KEYS)
