"""Bugs 2, 3, 57, 64, 81, 108 and 163: no owner stops too soon, by `/readyz`, by `poolkv wait`
or by itself. Bugs 65 and 86: nor does it stay for nothing. Bug 128 is what that costs.
"""

import os
import signal
import subprocess
import time
from contextlib import ExitStack

import pytest

import poolkv
from harness import (
    BIN,
    KIB,
    MIB,
    PATIENCE,
    address_of,
    back_door,
    metric,
    payload,
    put_eventually,
    read,
    running,
    spoil,
    wait_until,
)
from hosts import Hosts, masters_at
from network import dropping, throttled

MASTERS = masters_at("m0", "m1", "m2")
DATA_LINKS = ("tcp dport 7200", "tcp sport 7200")
MASTERS_LINKS = ("tcp dport 7100", "tcp sport 7100")


def start_fleet(hosts, owners=3, replicas=2, shards=6):
    """Every drain times out at once."""
    hosts.found(MASTERS, "--shards", shards, "--replicas", replicas)
    started = [hosts.start_owner(host, MASTERS, "--drain-timeout", "0s") for host in range(owners)]
    for owner in started:
        wait_until(owner.is_ready, f"{owner.name} is ready")
    hosts.await_health(MASTERS)
    return started


def pin_values(hosts, owners, count=60, size=16 * KIB):
    stores = [hosts.connect(owner) for owner in owners]
    values = {f"key {number}": payload(number, size) for number in range(count)}
    for number, (key, value) in enumerate(values.items()):
        put_eventually(stores[number % len(stores)], key, value, pin=True)
    hosts.await_health(MASTERS)
    return values


def lost(hosts, owner, values):
    store = hosts.connect(owner)
    return [key for key, value in values.items() if read(store, key) != value]


def times_joined(owner):
    return owner.log().count("joined the fleet")


def test_an_upgrade_that_goes_by_readiness_loses_nothing_when_its_drains_time_out(hosts):
    owners = start_fleet(hosts)
    values = pin_values(hosts, owners, size=MIB // 2)
    with throttled("100mbit"):
        for owner in owners[:2]:
            owner.terminate()
            owner.restart()
            wait_until(owner.is_ready, f"{owner.name} is ready")
    assert not lost(hosts, owners[2], values)


def test_a_successor_serves_but_is_not_ready_until_the_copies_are_made_again(hosts):
    owners = start_fleet(hosts)
    values = pin_values(hosts, owners)
    with dropping(*DATA_LINKS):
        owners[0].restart()
        wait_until(lambda: times_joined(owners[0]) == 2, "it has joined")
        assert all(hosts.connect(owners[0]).contains_many(list(values), timeout=PATIENCE))
        wait_until(lambda: owners[0].is_ready() or "not ready until" in owners[0].log(), "it says")
        assert not owners[0].is_ready()
        # Kubernetes would replace all the others at once, if they were unready too.
        wait_until(lambda: owners[1].is_ready() and owners[2].is_ready(), "the others are ready")
    wait_until(owners[0].is_ready, "the copies are made again")
    owners[1].restart()
    assert not lost(hosts, owners[2], values)


def times_stayed(owner):
    return owner.log().count("staying beyond")


def has_decided(owner):
    return times_stayed(owner) or not owner.is_running()


def stop_together(owners):
    for owner in owners:
        os.kill(owner.pid, signal.SIGTERM)


def stop_and_see_it_stay(owner):
    os.kill(owner.pid, signal.SIGTERM)
    wait_until(lambda: has_decided(owner), "it has decided")
    assert owner.is_running()


def test_an_owner_outstays_its_timeout_until_its_last_copies_have_moved(hosts):
    owners = start_fleet(hosts, replicas=1)
    values = pin_values(hosts, owners)
    with dropping(*DATA_LINKS):
        stop_and_see_it_stay(owners[0])
    assert owners[0].exit_status() == 0
    owners[0].restart()
    assert not lost(hosts, owners[1], values)


def test_an_owner_without_a_last_copy_does_not_wait_until_its_values_have_moved(hosts):
    values, leaver, other, heir = start_two_holders_and_an_heir(hosts)
    with dropping(*(f"ip daddr {heir.address.split(':')[0]} {link}" for link in DATA_LINKS)):
        leaver.terminate()
    assert "stopping at the --drain-timeout" in leaver.log()
    assert not lost(hosts, other, values)


def test_an_owner_stays_with_its_last_copies_while_the_others_are_only_silent(hosts):
    owners = start_fleet(hosts, owners=2, replicas=1)
    values = pin_values(hosts, owners)

    def is_silent():
        return any(each["state"] == "silent" for each in hosts.status(MASTERS)["owners"])

    with owners[1].paused():
        wait_until(is_silent, "the other owner is silent")
        stop_and_see_it_stay(owners[0])
    assert owners[0].exit_status() == 0
    owners[0].restart()
    assert not lost(hosts, owners[1], values)


def test_an_owner_stays_with_its_last_copies_through_an_outage_of_the_masters(hosts):
    owners = start_fleet(hosts, replicas=1)
    values = pin_values(hosts, owners)
    leaver = owners[0]
    with dropping(*MASTERS_LINKS):
        stop_and_see_it_stay(leaver)
        # It says so every five seconds.
        wait_until(lambda: times_stayed(leaver) >= 4 or not leaver.is_running(), "it has waited")
        assert leaver.is_running()
    assert leaver.exit_status() == 0
    leaver.restart()
    assert not lost(hosts, owners[1], values)


def test_an_owner_stays_with_its_last_copies_while_it_is_cut_off_from_all_others(hosts):
    owners = start_fleet(hosts, replicas=1)
    values = pin_values(hosts, owners)
    leaver = owners[0]
    with dropping(*MASTERS_LINKS, *DATA_LINKS):
        stop_and_see_it_stay(leaver)
        wait_until(lambda: times_stayed(leaver) >= 8 or not leaver.is_running(), "it has waited")
        assert leaver.is_running()
    assert leaver.exit_status() == 0
    leaver.restart()
    assert not lost(hosts, owners[1], values)


def test_an_owner_stays_if_the_other_copy_has_gone_bad_while_the_masters_are_away(hosts):
    leaver, other = owners = start_fleet(hosts, owners=2)
    values = pin_values(hosts, owners)
    view = hosts.connect(other).get("key 0", timeout=PATIENCE)
    with dropping(*MASTERS_LINKS):
        with view, back_door(other, address_of(view)) as write:
            write(b"spoiled!")
        wait_until(lambda: metric(other, "damaged_copies_total"), "the scrub has found it")
        os.kill(leaver.pid, signal.SIGTERM)
        wait_until(lambda: has_decided(leaver), "it has decided")
    replace_as_they_end([leaver])
    assert not lost(hosts, other, values)


def start_two_holders_and_an_heir(hosts):
    hosts.found(MASTERS, "--shards", 6)
    holders = [hosts.start_owner(host, MASTERS, "--drain-timeout", "8s") for host in range(2)]
    for owner in holders:
        hosts.await_health(MASTERS, owner.name)
    values = pin_values(hosts, holders)
    heir = hosts.start_owner(2, MASTERS)
    hosts.await_health(MASTERS, heir.name)
    return values, *holders, heir


def links_to_masters(owner):
    host = owner.address.split(":")[0]
    return f"ip daddr {host} tcp sport 7100", f"ip saddr {host} tcp dport 7100"


def test_an_owner_does_not_go_on_the_word_of_a_holder_whose_copies_have_moved_since(hosts):
    values, leaver, former, heir = start_two_holders_and_an_heir(hosts)
    with dropping(*links_to_masters(leaver)):
        os.kill(leaver.pid, signal.SIGTERM)
        time.sleep(0.6)  # For the other holder to confirm the values. Nothing shows when it has.
        hosts.tool(MASTERS, "drain", former.name, "--timeout", "2s")
        heir.kill()
        wait_until(lambda: has_decided(leaver), "it has decided")
    heir.restart()
    replace_as_they_end([leaver])
    assert not lost(hosts, heir, values)


def test_an_owner_does_not_go_on_the_word_of_a_former_holder_that_is_cut_off_too(hosts):
    values, leaver, former, heir = start_two_holders_and_an_heir(hosts)
    with dropping(*links_to_masters(leaver), *links_to_masters(former)):
        hosts.tool(MASTERS, "drain", former.name, "--timeout", "2s")
        heir.kill()
        os.kill(leaver.pid, signal.SIGTERM)
        wait_until(lambda: has_decided(leaver), "it has decided")
    heir.restart()
    replace_as_they_end([leaver])
    assert not lost(hosts, heir, values)


def test_nor_does_it_go_as_soon_as_it_has_its_leases_back(hosts):
    """Those come before the audit of its records."""
    values, leaver, former, heir = start_two_holders_and_an_heir(hosts)
    with dropping(*links_to_masters(former)):
        with dropping(*links_to_masters(leaver)):
            hosts.tool(MASTERS, "drain", former.name, "--timeout", "2s")
            heir.kill()
            stop_and_see_it_stay(leaver)
        stayed = times_stayed(leaver)
        wait_until(lambda: times_stayed(leaver) > stayed or not leaver.is_running(), "it decides")
    heir.restart()
    replace_as_they_end([leaver])
    assert not lost(hosts, heir, values)


def test_an_owner_does_not_go_on_the_word_of_a_holder_that_has_not_read_its_copy(hosts):
    """Bug 163."""
    hosts.found(MASTERS, "--shards", 2)
    leaver, other = (hosts.start_owner(host, MASTERS, "--scrub-rate", "0") for host in range(2))
    for owner in (leaver, other):
        hosts.await_health(MASTERS, owner.name)
    values = pin_values(hosts, [leaver, other])
    spoil(other, hosts.connect(other), "key 0")
    leaver.terminate()
    leaver.restart()
    assert not lost(hosts, leaver, values)


def test_an_owner_stays_with_the_only_copy_of_its_own_undecided_put(hosts):
    writer, other = start_fleet(hosts, owners=2, replicas=1)
    store, reader = hosts.connect(writer), hosts.connect(other)
    put_eventually(reader, "key", b"old", pin=True)

    def is_put_unheard():
        """A put that finds its owner without a lease is refused, and has no effect."""
        wait_until(writer.is_ready, "the writer has its leases")
        with dropping(f"ip daddr {writer.address.split(':')[0]} tcp sport 7100"):
            with pytest.raises(poolkv.Error):
                store.put("key", b"new", pin=True, timeout=1)
            if read(reader, "key") != b"new":
                return False
            stop_and_see_it_stay(writer)
            return True

    wait_until(is_put_unheard, "the put is committed, and its writer has not heard")
    replace_as_they_end([writer])
    assert read(reader, "key") == b"new"


def test_an_owner_that_stood_still_does_not_take_its_fleet_for_gone(hosts):
    owners = start_fleet(hosts, replicas=1)
    values = pin_values(hosts, owners)
    with dropping(*DATA_LINKS):
        stop_and_see_it_stay(owners[0])
        with owners[0].paused():
            time.sleep(12)
    assert owners[0].exit_status() == 0
    owners[0].restart()
    assert not lost(hosts, owners[1], values)


@pytest.mark.parametrize("cut", [(), MASTERS_LINKS], ids=["with masters", "without masters"])
def test_a_whole_fleet_stops_at_the_second_signal_that_its_logs_ask_for(hosts, cut):
    owners = start_fleet(hosts, replicas=1)
    pin_values(hosts, owners)
    with dropping(*DATA_LINKS, *cut):  # Or the first to stop could move all its values.
        stop_together(owners)
        wait_until(lambda: all(map(has_decided, owners)), "all have decided")
        for owner in owners:
            assert owner.is_running()
            assert "whole fleet is shut down, send a second signal" in owner.log()
            os.kill(owner.pid, signal.SIGINT)
            assert owner.exit_status() == 0
            assert "stopping at once, with what may be the last copies" in owner.log()


def replace_as_they_end(owners, patience=PATIENCE, all_but=0):
    """As a DaemonSet does."""
    old = list(owners)

    def are_replaced():
        for owner in [each for each in old if not each.is_running()]:
            assert owner.exit_status() == 0
            owner.restart()
            old.remove(owner)
        return len(old) <= all_but

    wait_until(are_replaced, "every owner is replaced", patience)


def test_all_owners_may_be_stopped_at_once_for_an_upgrade(hosts):
    owners = start_fleet(hosts, owners=4)
    values = pin_values(hosts, owners)
    stop_together(owners)
    replace_as_they_end(owners)
    assert not lost(hosts, owners[0], values)
    wait_until(lambda: all(owner.is_ready() for owner in owners), "their successors are ready")


def test_owners_that_are_stopped_at_once_come_back_though_no_pool_could_hold_all_pins(hosts):
    owners = start_fleet(hosts, owners=6)
    values = pin_values(hosts, owners, count=384, size=256 * KIB)
    stop_together(owners)
    replace_as_they_end(owners)
    wait_until(lambda: all(owner.is_ready() for owner in owners), "their successors are ready")
    assert not lost(hosts, owners[0], values)


def save_pinned(store, keys, value):
    wait_until(
        lambda: not any(store.put_many(keys, [value] * len(keys), pin=True)), "all are saved"
    )


@pytest.mark.timeout(10 * PATIENCE)
def test_owners_that_are_stopped_at_once_come_back_though_their_shard_has_many_pins(hosts):
    owners = start_fleet(hosts, owners=6, shards=1)
    keys = [f"key {number}" for number in range(34560)]
    with hosts.spare_owner(MASTERS):
        for number, owner in enumerate(owners):
            store = hosts.connect(owner)
            for first in range(number * 5760, (number + 1) * 5760, 128):
                save_pinned(store, keys[first : first + 128], bytes(4 * KIB))
        hosts.await_health(MASTERS)
    stop_together(owners)
    try:
        # The third goes only once the second successor has all that its predecessor had.
        replace_as_they_end(owners, 6 * PATIENCE, all_but=3)
    finally:
        for owner in owners:
            owner.kill()


def test_owners_that_are_stopped_at_once_come_back_though_one_stands_still_for_a_while(hosts):
    owners = start_fleet(hosts, owners=6)
    with hosts.spare_owner(MASTERS):
        pin_values(hosts, owners, count=2150, size=64 * KIB)
    ages = {each["name"]: each["incarnation"] for each in hosts.status(MASTERS)["owners"]}
    first, second, *rest = sorted(owners, key=lambda owner: ages[owner.name])
    try:
        with dropping(*DATA_LINKS):  # So that the oldest goes first, however late it is told.
            stop_together(owners)
            wait_until(lambda: all(map(has_decided, owners)), "all have decided")
        assert first.exit_status() == 0
        with second.paused():
            first.restart()
            time.sleep(8)
        replace_as_they_end([second, *rest], 30)
    finally:
        for owner in owners:
            owner.kill()


def test_with_one_copy_owners_that_are_stopped_at_once_make_way_for_each_other(
    hosts: Hosts,
) -> None:
    owners = start_fleet(hosts, owners=4, replicas=1)
    values = pin_values(hosts, owners, count=460, size=256 * KIB)
    with dropping(*DATA_LINKS):  # Or the first to stop could move all its values.
        stop_together(owners)
        wait_until(lambda: all(map(has_decided, owners)), "all have decided")
    replace_as_they_end(owners)
    assert not lost(hosts, owners[0], values)


def test_with_one_copy_one_more_machine_frees_owners_that_are_stopped_at_once(hosts):
    owners = start_fleet(hosts, owners=4, replicas=1)
    values = pin_values(hosts, owners, count=460, size=256 * KIB)
    stop_together(owners)
    wait_until(lambda: all(map(has_decided, owners)), "all have decided")
    newcomer = hosts.start_owner(4, MASTERS)
    wait_until(lambda: times_joined(newcomer), "the new owner has joined")
    wait_until(lambda: metric(newcomer, "pinned_bytes") > 16 * MIB, "it takes pins")
    wait_until(lambda: not all(each.is_running() for each in owners), "one goes", 15)
    replace_as_they_end(owners)
    assert not lost(hosts, owners[0], values)


def test_a_drain_that_is_stuck_does_not_hold_up_the_next(hosts):
    owners = start_fleet(hosts, owners=2, replicas=1)
    with hosts.spare_owner(MASTERS):
        values = pin_values(hosts, owners, count=230, size=256 * KIB)
    stuck, leaver = sorted(owners, key=lambda owner: metric(owner, "pinned_bytes"))
    with dropping(*(f"ip saddr {stuck.address.split(':')[0]} {link}" for link in DATA_LINKS)):
        with dropping(*DATA_LINKS):
            stop_together(owners)
            wait_until(lambda: all(map(has_decided, owners)), "both have decided")
        hosts.start_owner(2, MASTERS)
        assert leaver.exit_status() == 0
    leaver.restart()
    replace_as_they_end([stuck])
    assert not lost(hosts, leaver, values)


def test_all_owners_may_be_stopped_at_once_while_the_masters_are_away(hosts):
    owners = start_fleet(hosts, owners=4)
    values = pin_values(hosts, owners)
    with dropping(*MASTERS_LINKS):
        stop_together(owners)
        wait_until(lambda: all(map(has_decided, owners)), "all have decided")
    replace_as_they_end(owners)
    assert not lost(hosts, owners[0], values)
    wait_until(lambda: all(owner.is_ready() for owner in owners), "their successors are ready")


def test_a_second_signal_gives_the_last_copies_up(hosts):
    owners = start_fleet(hosts, replicas=1)
    pin_values(hosts, owners)
    with dropping(*DATA_LINKS):
        stop_and_see_it_stay(owners[0])
        os.kill(owners[0].pid, signal.SIGINT)
        assert owners[0].exit_status() == 0


def test_a_slot_that_is_never_committed_does_not_keep_its_owner(hosts):
    owners = start_fleet(hosts)
    values = pin_values(hosts, owners)
    slot = hosts.connect(owners[0]).reserve("key 0", KIB, timeout=PATIENCE)
    owners[0].terminate()
    slot.abort()
    assert not lost(hosts, owners[1], values)


def test_both_holders_of_a_value_may_be_stopped_at_once(hosts):
    owners = start_fleet(hosts)
    values = pin_values(hosts, owners)
    for owner in owners[:2]:
        os.kill(owner.pid, signal.SIGTERM)
    for owner in owners[:2]:
        assert owner.exit_status() == 0
    for owner in owners[:2]:
        owner.restart()
    assert not lost(hosts, owners[2], values)


def test_wait_does_not_pass_on_an_owner_that_has_just_stood_still(hosts):
    owner = start_fleet(hosts)[0]
    with owner.paused():
        done = hosts.tool(MASTERS, "wait", owner.name, "--timeout", "3s")
    assert "gave up waiting" in done.stderr
    hosts.await_health(MASTERS, owner.name)


def await_first_of_many_waits(owner):
    """The predecessor could pass for its successor only for a moment, which one of them meets."""
    command = [BIN / "poolkv", "wait", owner.name, "--masters", ",".join(MASTERS.values())]
    with ExitStack() as stack:
        waits = []
        for _ in range(10):
            if any(wait.poll() == 0 for wait in waits):
                break
            waits.append(stack.enter_context(running(*command, stderr=subprocess.DEVNULL)))
            time.sleep(0.01)
        wait_until(lambda: any(wait.poll() == 0 for wait in waits), "a wait has passed")


def test_owners_that_are_killed_in_turn_with_only_wait_between_lose_nothing(hosts):
    owners = start_fleet(hosts, owners=4)
    values = pin_values(hosts, owners, count=400)
    for owner in owners * 3:
        before = times_joined(owner)
        owner.restart()
        await_first_of_many_waits(owner)
        assert times_joined(owner) == before + 1
    assert not lost(hosts, owners[0], values)


def test_a_value_that_lacks_two_copies_is_counted_once(hosts):
    owners = start_fleet(hosts, owners=4)
    values = pin_values(hosts, owners, count=200)
    store = hosts.connect(owners[3])
    with dropping(*DATA_LINKS):  # So that nothing is repaired.
        holders = [set(store.where(key, timeout=PATIENCE).owners) for key in values]
        gone = max(holders, key=holders.count)
        for owner in owners:
            if owner.name in gone:
                owner.kill()

        def is_counted():
            status = hosts.status(MASTERS)
            silent = {each["name"] for each in status["owners"] if each["state"] == "silent"}
            short = sum(bool(each & gone) for each in holders)
            return silent == gone and status["under_replicated"] == short

        wait_until(is_counted, "each value that is short counts once")
