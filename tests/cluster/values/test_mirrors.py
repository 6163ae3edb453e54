"""Reads that mirrors answer."""

import itertools
import re
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext, suppress

import pytest
from mirrors import await_mirrors, keys_asked_of_masters, serving

import poolkv
from harness import BIN, KIB, PATIENCE, Cluster, Node, metric, payload, read, wait_until
from hosts import Hosts, masters_at
from network import between, dropping
from reboots import roll
from released import RELEASED_BIN

Start = Callable[..., Cluster]
Chain = dict[bytes, bytes]

HOT = 'indirect_reads_total{reason="hot"}'

_prompts = itertools.count()


def save_chain(store: poolkv.Client) -> Chain:
    """Six new blocks, all of which have been acknowledged."""
    prompt = next(_prompts)
    keys = store.chain_keys([f"{prompt}/{index}" for index in range(6)])
    chain = {key: payload(key, 8 * KIB) for key in keys}
    wait_until(lambda: not any(store.save(keys, chain.values())), "a chain is saved")
    return chain


def restore(store: poolkv.Client, chain: Chain) -> Chain:
    """As an engine does, whose prompt goes on beyond the chain."""
    keys = [*chain, f"unsaved/{next(_prompts)}".encode()]
    length = store.match(keys, timeout=PATIENCE, exact=False)
    buffers = [bytearray(8 * KIB) for _ in range(length)]
    sizes = store.restore_into(keys[:length], buffers, timeout=PATIENCE)
    return dict(zip(keys, map(bytes, buffers[: len(sizes)]), strict=False))


def await_restores_without_masters(writer: poolkv.Client, owner: Node) -> None:
    """Links must be open for that, and on a busy machine a mirror is late now and then."""

    def counts() -> tuple[float, float]:
        return keys_asked_of_masters(owner), metric(owner, "reads_by_masters_total")

    def ask_none() -> bool:
        chains = [save_chain(writer) for _ in range(10)]
        before = counts()
        assert [restore(reader, chain) for chain in chains] == chains
        return counts() == before

    with owner.connect() as reader:
        wait_until(ask_none, "ten restores in a row ask no master")


@contextmanager
def all_paused(nodes: list[Node]) -> Iterator[None]:
    with ExitStack() as stack:
        for node in nodes:
            stack.enter_context(node.paused())
        yield


def test_restores_ask_no_master_and_the_status_says_so(start_cluster: Start) -> None:
    fleet = start_cluster()
    mirrors = await_mirrors(fleet.status)
    await_restores_without_masters(fleet.connect(0), fleet.owners[3])

    assert len(mirrors) == 48
    assert {name for names in mirrors.values() for name in names} == {"o0", "o1", "o2", "o3"}
    assert metric(fleet.owners[3], "questions_total") > 0

    def spared_reads() -> int:
        reader = fleet.status()["owners"][3]
        return reader["reads"] - reader["reads_by_masters"]

    wait_until(lambda: spared_reads() >= 10, "the status counts them")
    text = fleet.tool("status")
    assert re.search(r"for 48 of 48 shards; share of reads that needed a master [\d.]+%", text)
    assert re.search(r"(?m)^MIRRORS +LAG +SHARDS\no\d, o\d +\d+ ms +1\b", text)


def test_a_hot_prefix_becomes_local_though_no_restore_waits_for_a_grant(
    start_cluster: Start,
) -> None:
    fleet = start_cluster()
    await_mirrors(fleet.status)
    writer, reader, owner = fleet.connect(0), fleet.connect(3), fleet.owners[3]

    def is_cached_without_waiting() -> bool:
        chain = save_chain(writer)
        hot, waits = metric(owner, HOT), metric(owner, "reads_by_masters_total")
        wait_until(
            lambda: restore(reader, chain) == chain and all(reader.contains_locally(chain)),
            "all its blocks are here",
        )
        return metric(owner, HOT) >= hot + 3 and metric(owner, "reads_by_masters_total") == waits

    wait_until(is_cached_without_waiting, "no mirror is late meanwhile")


def test_a_fleet_of_one_owner_mirrors_its_own_shards(start_cluster: Start) -> None:
    fleet = start_cluster(masters=1, owners=1, replicas=1)
    await_mirrors(fleet.status, count=1)
    await_restores_without_masters(fleet.connect(0), fleet.owners[0])
    assert metric(fleet.owners[0], "questions_total") == 0


def test_only_a_master_says_that_a_key_has_no_value(start_cluster: Start) -> None:
    fleet = start_cluster(masters=1)
    await_mirrors(fleet.status)
    owner, reader = fleet.owners[3], fleet.connect(3)
    await_restores_without_masters(fleet.connect(0), owner)
    for finds_nothing in (
        lambda: reader.match(["a"]) == 0,
        lambda: reader.get_many_into(["b"], [bytearray(1)]) == [None],
        lambda: read(reader, "c") is None,
    ):
        before = metric(owner, "reads_by_masters_total")
        assert finds_nothing()
        assert metric(owner, "reads_by_masters_total") == before + 1


@pytest.mark.parametrize("call", ["restore_into", "get", "prefetch"])
def test_mirrors_answer_while_all_masters_stand_still(start_cluster: Start, call: str) -> None:
    """They do so until their leases end, which a busy machine may not leave the test time for."""
    fleet = start_cluster(flags=("--shards", 4))
    writer, reader, owner = fleet.connect(0), fleet.connect(3), fleet.owners[3]

    def is_read(chain: Chain) -> bool:
        if call == "restore_into":
            return restore(reader, chain) == chain
        if call == "get":
            return all(bytes(reader.get(key, timeout=1)) == block for key, block in chain.items())
        before = metric(owner, "prefetched_bytes_total")
        reader.prefetch(chain, timeout=1)
        return any(metric(owner, "prefetched_bytes_total") > before for _ in range(50))

    def succeeds() -> bool:
        await_mirrors(fleet.status)
        chain = save_chain(writer)
        with all_paused(fleet.masters), suppress(poolkv.Retry):
            return is_read(chain)
        return False

    wait_until(succeeds, f"{call} needs no master")


@pytest.mark.parametrize("fault", ["none", "cut off", "paused", "killed", "reloading"])
def test_a_saved_block_is_found_on_every_host_at_once(hosts: Hosts, fault: str) -> None:
    """Nor is a deleted one, whatever has befallen one of the two mirrors."""
    masters = masters_at("m0")
    hosts.found(masters, "--shards", 1)
    owners = [hosts.start_owner(host, masters) for host in range(4)]
    for owner in owners:
        hosts.await_health(masters, owner.name)
    names = await_mirrors(lambda: hosts.status(masters))["1"]
    victim = next(owner for owner in owners if owner.name == names[0])
    stores = [hosts.connect(owner) for owner in owners if owner is not victim]
    await_restores_without_masters(stores[0], victim)

    disturbance: AbstractContextManager[None] = nullcontext()
    if fault == "cut off":
        disturbance = dropping(*between(victim.address, masters["m0"]))
    elif fault == "paused":
        disturbance = victim.paused()
    elif fault != "none":
        victim.kill()
    if fault == "reloading":
        victim.restart()

    def hand_off() -> bool:
        for writer in stores:
            chain = save_chain(writer)
            assert [store.match(chain, exact=False) for store in stores] == [6] * 3
            assert [restore(store, chain) for store in stores] == [chain] * 3
        writer.delete(list(chain)[2])
        assert [store.match(chain, exact=False) for store in stores] == [2] * 3
        mirrors = serving(hosts.status(masters)).get("1", [])
        return len(mirrors) == 2 and (fault in ("none", "reloading") or victim.name not in mirrors)

    with disturbance:
        wait_until(hand_off, "the shard has two sound mirrors again")
        hand_off()


def test_mirrors_serve_after_a_rolling_upgrade(start_cluster: Start) -> None:
    fleet = start_cluster(owners=3, flags=("--shards", 4), programs=RELEASED_BIN)
    with fleet.owners[0].connect() as store:
        chain = save_chain(store)
    roll(fleet, BIN)
    reader, owner = fleet.connect(2), fleet.owners[2]
    assert restore(reader, chain) == chain
    await_mirrors(fleet.status)
    await_restores_without_masters(fleet.connect(0), owner)
    assert restore(fleet.connect(1), chain) == chain
