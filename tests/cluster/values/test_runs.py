"""A save's blocks are committed together, and each then has its own fate."""

from collections.abc import Callable

import poolkv
from harness import KIB, PATIENCE, Cluster, Node, metric, payload, read, wait_until

BLOCKS, BLOCK_BYTES = 8, 64 * KIB
OVERWRITTEN, DELETED, PINNED = 2, 4, 6
StartCluster = Callable[..., Cluster]


def joined(owner: Node, kind: str) -> float:
    return metric(owner, f'joined_requests_total{{kind="{kind}"}}')


class Chain:
    """The blocks of one shard, and what each key should give."""

    def __init__(self, store: poolkv.Client, name: str) -> None:
        self.store = store
        names = [f"{name} {index}" for index in range(BLOCKS)]
        self.keys = store.tagged_keys(names, [name] * BLOCKS, timeout=PATIENCE)
        self.blocks = [payload(each, BLOCK_BYTES) for each in names]
        self.expected: list[bytes | None] = list(self.blocks)

    def save(self) -> None:
        assert not any(self.store.save(self.keys, self.blocks, timeout=PATIENCE))

    def part_ways(self) -> None:
        self.expected[OVERWRITTEN], self.expected[DELETED] = b"new", None
        self.store.put(self.keys[OVERWRITTEN], b"new", timeout=PATIENCE)
        self.store.delete(self.keys[DELETED], timeout=PATIENCE)
        self.store.put(self.keys[PINNED], b"not this", pin=True, if_absent=True, timeout=PATIENCE)

    def holders(self, store: poolkv.Client) -> list[list[str]]:
        places = (store.where(key, timeout=PATIENCE) for key in self.keys)
        return [place.owners for place in places if place]

    def check(self, store: poolkv.Client) -> None:
        assert [read(store, key) for key in self.keys] == self.expected


def saved_run(fleet: Cluster) -> Chain:
    """On a crowded machine a save's blocks may come apart, so it takes one that has not."""
    store, chains = fleet.connect(0), []

    def is_one_run() -> bool:
        before = joined(fleet.owners[0], "put")
        chains.append(Chain(store, f"chain {len(chains)}"))
        chains[-1].save()
        return joined(fleet.owners[0], "put") - before == BLOCKS - 1

    wait_until(is_one_run, "a save is committed as one run")
    return chains[-1]


def test_each_key_keeps_its_fate_through_the_restart_of_every_master(
    start_cluster: StartCluster,
) -> None:
    fleet = start_cluster(owners=3, pool_mib=32, flags=("--shards", 2))
    chain = saved_run(fleet)
    chain.part_ways()
    chain.check(fleet.connect(1))
    for master in fleet.masters:
        master.kill()
    for master in fleet.masters:
        master.restart()
    for store in fleet.connect_to_all():
        chain.check(store)
    places = [chain.store.where(key, timeout=PATIENCE) for key in chain.keys]
    assert [index for index, place in enumerate(places) if place and place.pinned] == [PINNED]


def test_a_run_that_is_undecided_at_a_failover_saves_only_its_absent_keys(
    start_cluster: StartCluster,
) -> None:
    fleet = start_cluster(owners=3, pool_mib=32, flags=("--shards", 1))
    store = fleet.connect(0)
    chain = Chain(store, "chain")
    chain.expected[OVERWRITTEN] = b"first"
    fleet.connect(1).put(chain.keys[OVERWRITTEN], b"first", timeout=PATIENCE)
    slots = store.reserve_many(chain.keys, [BLOCK_BYTES] * BLOCKS, timeout=PATIENCE)
    for slot, block in zip(slots, chain.blocks, strict=True):
        slot.buffer[:] = block
    (name,) = (master["name"] for master in fleet.status()["masters"] if master["leads"])
    leader = next(master for master in fleet.masters if master.name == name)

    with leader.paused():
        assert not any(store.commit_many(slots, if_absent=True, timeout=PATIENCE))
    for store in fleet.connect_to_all():
        chain.check(store)


def test_each_key_keeps_its_fate_through_the_loss_of_both_holders_in_turn(
    start_cluster: StartCluster,
) -> None:
    fleet = start_cluster(owners=4, pool_mib=32, flags=("--shards", 2))
    chain = saved_run(fleet)
    holders = chain.holders(chain.store)[0]
    chain.part_ways()
    reader = next(owner for owner in fleet.owners if owner.name not in holders).connect()
    with reader:
        for lost in (owner for owner in fleet.owners if owner.name in holders):
            lost.kill()
            fleet.tool("remove", lost.name)
            wait_until(
                lambda name=lost.name: all(name not in each for each in chain.holders(reader)),
                "its copies are made again",
            )
        chain.check(reader)


def test_a_flood_evicts_a_run_but_for_its_pin(start_cluster: StartCluster) -> None:
    fleet = start_cluster(owners=2, pool_mib=16, flags=("--shards", 2))
    chain = saved_run(fleet)
    chain.part_ways()
    floods = iter(range(10_000))

    def is_flushed() -> bool:
        for _ in range(8):
            flood = Chain(chain.store, f"flood {next(floods)}")
            chain.store.save(flood.keys, flood.blocks, timeout=PATIENCE)
        return len(chain.holders(chain.store)) == 1

    wait_until(is_flushed, "only one key is left")
    chain.expected = [None] * BLOCKS
    chain.expected[PINNED] = chain.blocks[PINNED]
    for store in fleet.connect_to_all():
        chain.check(store)
    assert sum(joined(owner, "eviction") for owner in fleet.owners) > 0
