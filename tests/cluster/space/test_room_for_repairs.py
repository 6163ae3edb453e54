"""Bugs 68, 70, 104 and K3: repairs go where there is room, and crowd no owner with pins."""

import os
import signal
import time
from contextlib import contextmanager

import pytest

from harness import KIB, MIB, PATIENCE, Node, payload, put_eventually, read, wait_until
from hosts import Hosts, masters_at
from network import dropping

MASTERS = masters_at("m0", "m1", "m2")
POOL_MIB = 32
VALUE_BYTES = 64 * KIB


def start_owners(hosts, numbers, *flags):
    owners = [hosts.start_owner(host, MASTERS, *flags, pool_mib=POOL_MIB) for host in numbers]
    for owner in owners:
        hosts.await_health(MASTERS, owner.name)
    return owners


def fill(hosts, owners, share, pin=False):
    stores = [hosts.connect(owner) for owner in owners]
    count = int(share * len(owners) * POOL_MIB * MIB / (2 * VALUE_BYTES))
    values = {f"key {number}": payload(number, VALUE_BYTES) for number in range(count)}
    for number, (key, value) in enumerate(values.items()):
        put_eventually(stores[number % len(stores)], key, value, pin=pin)
    return values


def overfill_with_pins(hosts: Hosts, owners: list[Node], share: float) -> dict[str, bytes]:
    """Pins go beyond their limit only if a machine is retired."""
    (spare,) = start_owners(hosts, [9])
    values = fill(hosts, owners, share, pin=True)
    assert hosts.tool(MASTERS, "drain", spare.name).returncode == 0
    spare.kill()
    assert hosts.tool(MASTERS, "remove", spare.name).returncode == 0
    return values


@pytest.mark.parametrize(
    ("count", "share", "pin"), [(8, 0.5, False), (8, 0.5, True), (8, 0.85, False), (3, 0.64, False)]
)
def test_a_rolling_restart_ends_and_evicts_nothing(hosts, count, share, pin):
    hosts.found(MASTERS, "--shards", 6)
    owners = start_owners(hosts, range(count))
    values = fill(hosts, owners, share, pin)
    for owner in owners:
        owner.terminate()
        owner.restart()
        hosts.await_health(MASTERS, owner.name)
    store = hosts.connect(owners[-1])
    assert not [key for key, value in values.items() if read(store, key) != value]


def test_an_empty_owner_that_can_fetch_nothing_does_not_draw_every_repair(hosts):
    hosts.found(MASTERS, "--shards", 6)
    full = start_owners(hosts, range(3))
    fill(hosts, full, 1.5)
    start_owners(hosts, [3])
    with dropping("ip saddr 127.0.2.4 tcp dport 7200"):
        full[0].kill()
        assert hosts.tool(MASTERS, "remove", full[0].name).returncode == 0
        wait_until(
            lambda: hosts.status(MASTERS).get("under_replicated") == 0, "all values are repaired"
        )


def pinned_shares(hosts):
    """Empty if no master answers in time."""
    owners = hosts.status(MASTERS).get("owners", [])
    return [each["pinned_bytes"] / each["pool_bytes"] for each in owners]


@contextmanager
def killed(owner):
    owner.kill()
    yield
    owner.restart()


@contextmanager
def stopped(owner):
    owner.terminate()
    yield
    owner.restart()


# A stop fills the others only if they can hold all its pins.
@pytest.mark.parametrize(("away", "share"), [(stopped, 0.645), (killed, 0.7), (Node.paused, 0.7)])
def test_pins_spread_again_when_an_owner_is_back(hosts, away, share):
    hosts.found(MASTERS, "--shards", 6)
    owners = [
        hosts.start_owner(host, MASTERS, "--drain-timeout", "0s", pool_mib=POOL_MIB)
        for host in range(3)
    ]
    for owner in owners:
        hosts.await_health(MASTERS, owner.name)
    values = overfill_with_pins(hosts, owners, share)
    with away(owners[0]):
        wait_until(lambda: sum(share > 0.95 for share in pinned_shares(hosts)) == 2, "two are full")
    hosts.await_health(MASTERS, owners[0].name)
    for owner in owners:
        put_eventually(hosts.connect(owner), owner.name, payload(0, VALUE_BYTES))
    store = hosts.connect(owners[1])
    assert not [key for key, value in values.items() if read(store, key) != value]


def await_last_move(hosts: Hosts) -> None:
    def is_over() -> bool:
        before = pinned_shares(hosts)
        time.sleep(1)
        return sum(share > 0.75 for share in before) >= 2 and before == pinned_shares(hosts)

    wait_until(is_over, "no more pins move")


def test_other_hosts_can_put_while_an_owner_with_many_pins_stops(hosts: Hosts) -> None:
    hosts.found(MASTERS, "--shards", 6)
    owners = start_owners(hosts, range(3), "--drain-timeout", "20s")
    overfill_with_pins(hosts, owners, 0.7)
    store = hosts.connect(owners[1])
    os.kill(owners[0].pid, signal.SIGTERM)
    await_last_move(hosts)
    store.put("while it stops", payload(0, 4 * MIB))
    assert owners[0].is_running()
    assert owners[0].exit_status() == 0
    time.sleep(5)  # Repairs have begun.
    store.put("while it is away", payload(1, 4 * MIB))


@pytest.mark.parametrize("replicas", [1, 2])
def test_a_drain_that_cannot_end_leaves_room_for_puts(hosts: Hosts, replicas: int) -> None:
    hosts.found(MASTERS, "--shards", 6, "--replicas", replicas)
    owners = start_owners(hosts, range(3))
    overfill_with_pins(hosts, owners, 0.7 * 2 / replicas)
    assert hosts.tool(MASTERS, "drain", owners[0].name, "--timeout", "3s").returncode != 0
    await_last_move(hosts)
    put_eventually(hosts.connect(owners[1]), "key", payload(0, 4 * MIB))


def test_an_ordered_drain_takes_all_the_room_that_it_needs(hosts: Hosts) -> None:
    hosts.found(MASTERS, "--shards", 6)
    owners = start_owners(hosts, range(3))
    overfill_with_pins(hosts, owners, 0.6)
    done = hosts.tool(MASTERS, "drain", owners[0].name, "--timeout", "40s")
    assert done.returncode == 0, done.stderr


def test_a_new_owner_takes_a_drain_though_some_values_are_beyond_repair(hosts):
    hosts.found(MASTERS, "--shards", 6, "--replicas", 1)
    dead, leaver = start_owners(hosts, range(2))
    fill(hosts, [dead, leaver], 0.2, pin=True)
    dead.kill()
    wait_until(lambda: hosts.status(MASTERS).get("under_replicated"), "the shards miss its values")
    hosts.start_owner(2, MASTERS, pool_mib=POOL_MIB)
    done = hosts.tool(MASTERS, "drain", leaver.name, "--timeout", f"{PATIENCE}s")
    assert done.returncode == 0, done.stderr


def test_pins_make_way_for_missing_copies_that_only_crowded_owners_can_take(hosts):
    hosts.found(MASTERS, "--shards", 6)
    values = fill(hosts, start_owners(hosts, range(2)), 0.7, pin=True)
    roomy, dead = (hosts.start_owner(host, MASTERS, pool_mib=256) for host in (2, 3))
    for owner in roomy, dead:
        hosts.await_health(MASTERS, owner.name)
    store = hosts.connect(dead)
    for number in range(26 * MIB // VALUE_BYTES):
        put_eventually(store, f"more {number}", payload(number, VALUE_BYTES), pin=True)
    dead.kill()
    assert hosts.tool(MASTERS, "remove", dead.name).returncode == 0
    hosts.await_health(MASTERS)
    store = hosts.connect(roomy)
    assert not [key for key, value in values.items() if read(store, key) != value]
