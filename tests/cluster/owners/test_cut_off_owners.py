"""The network between owners fails, and all of them still have their leases."""

import itertools
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, suppress
from threading import Event

import pytest

import poolkv
from harness import KIB, PATIENCE, Node, metric, payload, put_eventually, read, wait_until
from hosts import Hosts, masters_at
from network import between, dropping
from reboots import contents

MASTERS = masters_at("m0")
PINS = {f"{number}": payload(number, 64 * KIB) for number in range(60)}
REPAIRS_WAIT = 60  # Seconds, as for a disk that does not read.
TIME_FOR_A_VERDICT = 8


@pytest.fixture
def owners(hosts: Hosts) -> list[Node]:
    hosts.found(MASTERS, "--shards", 2)
    started = [hosts.start_owner(host, MASTERS, pool_mib=32) for host in range(4)]
    for owner in started:
        hosts.await_health(MASTERS, owner.name)
    for host, owner in enumerate(started):
        with owner.connect() as store:
            for key in list(PINS)[host::4]:
                put_eventually(store, key, PINS[key], pin=True)
    return started


def cut(some: Iterable[Node], others: Iterable[Node]) -> AbstractContextManager[None]:
    pairs = [(a, b) for a, b in itertools.product(some, others) if a is not b]
    return dropping(*(rule for a, b in pairs for rule in between(a.address, b.address)))


def holders(asked: Node) -> dict[str, set[str]]:
    with asked.connect() as store:
        return {key: set(store.where(key).owners) for key in PINS}


def short_of_copies(hosts: Hosts) -> int:
    return hosts.status(MASTERS)["under_replicated"]


def test_copies_behind_a_dead_card_are_made_again(hosts: Hosts, owners: list[Node]) -> None:
    """Bug 902."""
    behind = sum("o0" in names for names in holders(owners[3]).values())
    with cut(owners[:1], owners):
        wait_until(lambda: short_of_copies(hosts) == behind, "its copies count as missing")
        wait_until(lambda: not short_of_copies(hosts), "they are made", REPAIRS_WAIT + PATIENCE)
        owners[1].kill()
        assert contents(owners[3], PINS) == PINS

    hosts.tool(MASTERS, "remove", "o1")
    hosts.await_health(MASTERS)
    assert contents(owners[0], PINS) == PINS


def save_and_restore(writer: Node, reader: Node, stop: Event) -> int:
    """Gives how many blocks came back. A fault may refuse calls, but not change an answer."""
    hits = 0
    with writer.connect() as near, reader.connect() as far:
        for number in itertools.takewhile(lambda _: not stop.wait(0.01), itertools.count()):
            key = f"{writer.name}/{number}"
            with suppress(poolkv.Refused, poolkv.OutcomeUnknown, poolkv.Retry):
                near.put(key, payload(key, 256 * KIB), timeout=2)
                if (view := far.get(key, timeout=2)) is not None:
                    with view:
                        assert bytes(view) == payload(key, 256 * KIB)
                    hits += 1
    return hits


def test_they_are_made_again_in_full_pools_under_load(hosts: Hosts, owners: list[Node]) -> None:
    stop = Event()
    with ThreadPoolExecutor() as threads, ExitStack() as stack:
        stack.callback(stop.set)
        pairs = zip(owners, owners[1:] + owners[:1], strict=True)
        loads = [threads.submit(save_and_restore, *pair, stop) for pair in pairs]
        wait_until(lambda: all(metric(one, "evictions_total") for one in owners), "pools are full")
        with cut(owners[:1], owners):
            wait_until(
                lambda: not any("o0" in names for names in holders(owners[3]).values()),
                "no pin counts on it",
                REPAIRS_WAIT + PATIENCE,
            )
        hosts.await_health(MASTERS)
    assert all(load.result() for load in loads)
    assert contents(owners[0], PINS) == PINS


def test_last_copies_wait_behind_dead_cards(hosts: Hosts, owners: list[Node]) -> None:
    before = holders(owners[3])
    dead = set(before["0"])
    inside = [owner for owner in owners if owner.name in dead]
    outside = [owner for owner in owners if owner.name not in dead]
    others = {owner.name for owner in outside}
    expected = {key: dead if names == dead else others for key, names in before.items()}
    assert expected != before

    with cut(inside, owners):
        wait_until(
            lambda: holders(outside[0]) == expected, "the rest has moved", REPAIRS_WAIT + PATIENCE
        )
        last = sum(names == dead for names in expected.values())
        wait_until(lambda: short_of_copies(hosts) == last, "only the last copies are missing")

    hosts.await_health(MASTERS)
    after = holders(outside[0])  # The first that is back may send a last copy to a third.
    assert all(after[key] & dead if expected[key] == dead else after[key] == others for key in PINS)
    assert contents(outside[0], PINS) == PINS


@pytest.mark.parametrize("side", [1, 2], ids=["one link", "halves"])
def test_copies_that_others_reach_still_count(hosts: Hosts, owners: list[Node], side: int) -> None:
    with cut(owners[:side], owners[-side:]):
        wait_until(lambda: "o0 with o3" in str(hosts.status(MASTERS)), "the status names the cut")
        end = time.monotonic() + 2 * TIME_FOR_A_VERDICT
        while time.monotonic() < end:
            assert not short_of_copies(hosts)
            time.sleep(0.2)
    hosts.await_health(MASTERS)


def test_readers_are_not_sent_to_relays_that_are_cut_off(hosts: Hosts) -> None:
    """Bug 921. The two that are cut off ask first, and so are the others' parents in the tree."""
    hosts.found(MASTERS, "--shards", 2)
    owners = [hosts.start_owner(host, MASTERS, pool_mib=32) for host in range(10)]
    for owner in owners:
        hosts.await_health(MASTERS, owner.name)
    stores = {owner.name: hosts.connect(owner) for owner in owners}
    relays, sound = owners[:2], owners[2:]
    put_eventually(stores["o0"], "behind", b"x", pin=True)
    put_eventually(stores["o1"], "also behind", b"x", pin=True)
    behind = sum(
        name in ("o0", "o1")
        for key in ("behind", "also behind")
        for name in stores["o2"].where(key).owners
    )

    def silent_sources() -> float:
        return sum(metric(owner, "silent_sources_total", "transfer") for owner in sound)

    with cut(relays, owners), ThreadPoolExecutor(32) as threads:
        wait_until(lambda: short_of_copies(hosts) >= min(behind, 2), "they are cut off")
        before, reads = silent_sources(), 0
        for key in list(PINS)[:6]:
            put_eventually(stores["o2"], key, PINS[key])
            holders = stores["o2"].where(key).owners
            for relay in relays:
                threads.submit(stores[relay.name].get, key, timeout=5)
            time.sleep(0.2)
            for name in [owner.name for owner in sound if owner.name not in holders][:4]:
                assert read(stores[name], key) == PINS[key]
                reads += 1
        # A sound source that waits for a core can seem silent too.
        assert silent_sources() - before < reads / 3
