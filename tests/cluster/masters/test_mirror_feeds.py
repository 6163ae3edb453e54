"""How leaders keep their mirrors' tables right, whatever befalls either."""

import itertools
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import dataclass

import pytest
from mirrors import await_mirrors, serving

import poolkv
from harness import KIB, PATIENCE, Cluster, Node, metric, payload, put_eventually, read, wait_until
from hosts import Hosts, masters_at
from network import between, dropping

Start = Callable[..., Cluster]
MASTERS = masters_at("m0")


@dataclass
class OneShard:
    mirrors: list[Node]
    stores: dict[str, poolkv.Client]  # On the three other owners, by name.


@pytest.fixture
def shard(hosts: Hosts) -> OneShard:
    """The readers have had answers from its mirrors, so their links are open."""
    hosts.found(MASTERS, "--shards", 1)
    owners = [hosts.start_owner(host, MASTERS) for host in range(2)]
    for owner in owners:
        hosts.await_health(MASTERS, owner.name)
    await_mirrors(lambda: hosts.status(MASTERS))
    owners += [hosts.start_owner(host, MASTERS) for host in range(2, 5)]
    for owner in owners:
        hosts.await_health(MASTERS, owner.name)
    names = await_mirrors(lambda: hosts.status(MASTERS))["1"]
    readers = {owner: hosts.connect(owner) for owner in owners if owner.name not in names}

    def all_take_misses() -> bool:
        for store in readers.values():
            store.match(["never saved"], exact=False)
        return all(metric(owner, 'mirror_verdicts_total{verdict="absent"}') for owner in readers)

    wait_until(all_take_misses, "mirrors answer every reader")
    stores = {owner.name: store for owner, store in readers.items()}
    return OneShard([owner for owner in owners if owner.name in names], stores)


@contextmanager
def cut_from_leader(*owners: Node) -> Iterator[None]:
    """They go on answering from their tables until their leases end."""
    with dropping(*(rule for owner in owners for rule in between(owner.address, MASTERS["m0"]))):
        yield


def is_found(store: poolkv.Client, key: str) -> bool:
    return store.match([key], timeout=PATIENCE, exact=False) == 1


def save(store: poolkv.Client, key: str) -> None:
    wait_until(lambda: not any(store.save([key], [b"block"], timeout=PATIENCE)), f"{key} is saved")


def test_no_put_is_acknowledged_that_both_mirrors_would_miss(shard: OneShard) -> None:
    writer, _, reader = shard.stores.values()
    with cut_from_leader(*shard.mirrors):
        put_eventually(writer, "new", b"block")
        assert is_found(reader, "new")


def test_nor_is_a_save_that_finds_such_a_put(shard: OneShard) -> None:
    """Its holders have read it, and so know that it is theirs before the leader tells them."""
    writer, saver, _ = shard.stores.values()
    mirrors = {mirror.name for mirror in shard.mirrors}
    with cut_from_leader(*shard.mirrors), ThreadPoolExecutor(32) as pool:
        puts = []

        def is_held_elsewhere(key: str) -> bool:
            puts.append(pool.submit(put_eventually, writer, key, b"block"))
            wait_until(lambda: writer.match([key], timeout=PATIENCE), "the leader has applied it")
            return not mirrors & set(writer.where(key).owners)

        key = next(filter(is_held_elsewhere, map(str, range(100))))
        holders = writer.where(key).owners
        reader = next(store for name, store in shard.stores.items() if name not in holders)
        for name in holders:
            assert read(shard.stores[name], key) == b"block"
        save(saver, key)
        assert is_found(reader, key)
        for put in puts:
            put.result()


@pytest.mark.parametrize("end", ["delete", "overwrite", "clear"])
def test_a_mirror_that_is_cut_off_gives_no_ended_value(shard: OneShard, end: str) -> None:
    """The other one is paused as the value is read, so that it cannot answer first."""
    writer, _, reader = shard.stores.values()
    put_eventually(writer, "key", b"old")
    with cut_from_leader(shard.mirrors[0]):
        if end == "delete":
            writer.delete("key", timeout=PATIENCE)
        elif end == "overwrite":
            put_eventually(writer, "key", b"newer")
        else:
            writer.clear(timeout=PATIENCE)
        with shard.mirrors[1].paused():
            assert reader.match(["key"], timeout=PATIENCE) == (end == "overwrite")
        sizes = reader.get_many_into(["key"], [bytearray(5)], timeout=PATIENCE)
        assert sizes == [5 if end == "overwrite" else None]


def await_tables_of(fleet: Cluster, values: int) -> None:
    """For a fleet of one shard."""

    def have_them_all() -> bool:
        names = serving(fleet.status()).get("1", [])
        mirrors = [owner for owner in fleet.owners if owner.name in names]
        return [metric(owner, "mirrored_records") for owner in mirrors] == [values] * 2

    wait_until(have_them_all, f"both mirrors have {values} records")


@contextmanager
def churning(store: poolkv.Client, live: set[str]) -> Iterator[None]:
    """Puts, overwrites and deletes keys, and keeps `live` exact."""
    is_over = threading.Event()

    def is_deleted(key: str) -> bool:
        with suppress(poolkv.Refused, poolkv.OutcomeUnknown):
            store.delete(key, timeout=PATIENCE)
            return True
        return False

    def churn() -> None:
        for turn in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()):
            key = f"key/{turn * 7 % 1000}"
            if turn % 3 == 0:
                wait_until(lambda key=key: is_deleted(key), f"{key} is deleted")
                live.discard(key)
            else:
                put_eventually(store, key, payload(turn, KIB))
                live.add(key)

    with ThreadPoolExecutor() as pool:
        done = pool.submit(churn)
        try:
            yield
        finally:
            is_over.set()
        done.result()


def fill(store: poolkv.Client, count: int) -> set[str]:
    keys = [f"key/{index}" for index in range(count)]
    for start in range(0, count, 250):
        some = keys[start : start + 250]
        wait_until(lambda some=some: not any(store.save(some, [b"x"] * len(some))), "all are saved")
    return set(keys)


def assert_finds_only(store: poolkv.Client, live: set[str], count: int) -> None:
    keys = [f"key/{index}" for index in range(count)]
    found = store.contains_many(keys, timeout=PATIENCE, exact=False)
    assert set(itertools.compress(keys, found)) == live


@pytest.mark.parametrize("fault", ["paused", "killed", "drained"])
def test_a_mirrors_successor_loads_its_table_amid_writes(start_cluster: Start, fault: str) -> None:
    fleet = start_cluster(masters=1, owners=5, flags=("--shards", 1))
    names = await_mirrors(fleet.status)["1"]
    victim = next(owner for owner in fleet.owners if owner.name == names[0])
    others = [index for index, owner in enumerate(fleet.owners) if owner.name not in names]
    writer, reader = fleet.connect(others[0]), fleet.connect(others[1])
    live = fill(writer, 5000)

    def is_replaced() -> bool:
        mirrors = serving(fleet.status())["1"]
        return len(mirrors) == 2 and victim.name not in mirrors

    with churning(writer, live), victim.paused() if fault == "paused" else nullcontext():
        if fault == "killed":
            victim.kill()
        elif fault == "drained":
            fleet.tool("drain", victim.name)
        wait_until(is_replaced, "another owner has its place")
    await_tables_of(fleet, len(live))
    assert_finds_only(reader, live, 5000)


def test_mirrors_resume_under_a_new_leader_without_a_load(start_cluster: Start) -> None:
    """A busy machine may make a mirror late enough to be dismissed, so it has several tries."""
    fleet = start_cluster(owners=2, flags=("--shards", 1))
    writer, reader = fleet.connect(0), fleet.connect(1)
    live = fill(writer, 2000)

    def resume() -> bool:
        await_mirrors(fleet.status)
        name = next(master["name"] for master in fleet.status()["masters"] if master["leads"])
        leader = next(master for master in fleet.masters if master.name == name)
        others = [master for master in fleet.masters if master is not leader]

        def loads() -> float:
            return sum(metric(master, "mirror_loads_total", "master") for master in others)

        before = loads()
        with churning(writer, live):
            put_eventually(reader, "other", b"before")
            leader.kill()
            put_eventually(reader, "other", b"after")
        await_tables_of(fleet, len(live) + 1)
        assert_finds_only(reader, live, 2000)
        wait_until(
            lambda: any(metric(master, "shards_led", "master") for master in others),
            "the new leader's metrics are current",
        )
        after = loads()
        leader.restart()
        wait_until(leader.is_ready, "the old leader is back")
        return after == before

    wait_until(resume, "a failover loads no table")
