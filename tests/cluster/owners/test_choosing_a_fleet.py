"""An owner serves only from the fleet that most of its configured masters name (bug 1)."""

import time

import pytest
from changing_fleet import ChangingFleet
from roll_calls import paused

from harness import Node, put_eventually, read, wait_until
from hosts import Hosts, master_address, masters_at
from known_bugs import throughout

OURS = masters_at("m0", "m1", "m2")
STRAY = {"m0": OURS["m0"]}
FEW_SHARDS = ("--shards", 6)


def start_owners(hosts, *numbers, masters=OURS):
    owners = [hosts.start_owner(number, masters) for number in numbers]
    await_leases(*owners)
    return owners


def await_leases(*owners):
    for owner in owners:
        wait_until(owner.is_ready, f"{owner.name} has its leases")


@pytest.mark.parametrize("silence", [0.2, 6], ids=["briefly", "for long"])
def test_owners_do_not_join_a_stray_master_while_their_own_are_silent(hosts, silence):
    m0, m1, m2 = hosts.found(OURS, *FEW_SHARDS)
    elder = hosts.connect(start_owners(hosts, 0, 1)[0])
    put_eventually(elder, "key", b"old", pin=True)
    m0.kill()
    hosts.format("m0", STRAY, *FEW_SHARDS, disk="stray")
    stray = hosts.start_master("m0", STRAY, disk="stray")
    wait_until(stray.is_ready, "the stray master leads")

    with m1.paused(), m2.paused():
        newcomers = [hosts.start_owner(number, OURS) for number in (2, 3)]
        wait_until(lambda: all("linked to m0" in each.log() for each in newcomers), "they dial")
        time.sleep(silence)
        assert not any(owner.is_ready() for owner in newcomers)

    await_leases(*newcomers)
    newcomer = hosts.connect(newcomers[0])
    assert read(newcomer, "key") == b"old"
    put_eventually(newcomer, "key", b"new", pin=True)
    assert read(elder, "key") == b"new"
    stray.kill()
    hosts.start_master("m0", OURS, disk="empty")
    hosts.await_health(OURS)
    assert read(newcomer, "key") == b"new"


def test_an_owner_of_a_fleet_that_has_shrunk_names_the_step_that_brings_it_back(hosts):
    _, *retired = hosts.found(OURS, *FEW_SHARDS)
    restarted, _ = start_owners(hosts, 0, 1)
    for master in retired:
        assert hosts.tool(OURS, "remove-master", master.name).returncode == 0
        master.kill()

    restarted.restart()

    wait_until(lambda: "set --masters" in restarted.log(), "it says what to do")
    assert not restarted.is_ready()
    restarted.restart(restarted.argv_with("--masters", OURS["m0"]))
    await_leases(restarted)


def test_an_owner_that_has_no_link_during_a_new_founding_follows_it(hosts):
    fleet = ChangingFleet(hosts)
    sleeper, store = fleet.owners[0], fleet.writer
    put_eventually(store, "key", b"old", pin=True)

    with sleeper.paused():
        fleet.found_anew()
        fleet.assert_is_empty()

    put_eventually(store, "fresh", b"value")
    assert read(store, "key") is None


@pytest.mark.parametrize(
    "setting",
    [("--replicas", 3), ("--shards", 5), ("--shard-replicas", 3), ("--max-value", "1MiB")],
)
def test_a_founder_with_other_settings_is_refused_and_named(hosts, setting):
    for name in OURS:
        hosts.format(name, OURS, *(setting if name == "m2" else ()))
    *alike, odd = [hosts.start_master(name, OURS) for name in OURS]

    def is_named():
        return any("m2 is of another fleet" in master.log() for master in alike)

    wait_until(is_named, "the others refuse it")
    assert not odd.is_ready()


def test_a_founder_that_spells_an_address_otherwise_is_refused_and_named(hosts):
    for name in OURS:
        hosts.format(name, OURS | ({"m0": "first.example:7100"} if name == "m2" else {}))
    *alike, odd = [hosts.start_master(name, OURS) for name in OURS]

    def is_named():
        return any("m2 is of another fleet" in master.log() for master in alike)

    wait_until(is_named, "the others refuse it")
    assert not odd.is_ready()


def test_the_status_names_founders_that_refuse_each_other(hosts):
    """Bug 134."""
    for name in OURS:
        hosts.format(name, OURS, "--shards", 5 if name == "m2" else 6)
        hosts.start_master(name, OURS)

    def are_named():
        return "or settings: m0 and m2, m1 and m2'" in str(hosts.status(OURS).get("problems"))

    wait_until(are_named, "the status names both pairs")


def test_a_fleet_does_not_claim_an_empty_disk_at_an_address_that_it_has_left(hosts):
    """Bug 132. The command lines of b and c still have that address."""
    former = ChangingFleet(hosts, "abc", 2)
    address = former.listed["a"]
    former.replace_host("a")
    founders = {name: master_address(30 + host) for host, name in enumerate(OURS)}
    newcomer = hosts.start_master("m3", founders, at=address)

    def has_been_dialled():
        return "link from" in newcomer.log() or (newcomer.data_dir / "cluster-id").exists()

    def is_added():
        return hosts.tool(founders, "add-master", "m3", address).returncode == 0

    wait_until(has_been_dialled, "the former fleet has been there first")
    hosts.found(founders, *FEW_SHARDS)

    wait_until(is_added, "the newcomer is added")
    wait_until(newcomer.is_ready, "it has joined its own fleet")
    former.await_health()


@pytest.mark.parametrize("name", ["m3", "a"])
def test_nor_does_a_master_that_starts_on_an_empty_disk_with_that_address_in_its_list(hosts, name):
    former = ChangingFleet(hosts, "abc", 2)
    old_list = dict(former.listed)
    former.replace_host("a")
    newcomer = hosts.start_master(name, {"m0": master_address(30)}, disk="new", at=old_list["a"])
    wait_until(lambda: "link from" in newcomer.log(), "the newcomer listens")

    former.wipe("b")
    with former.nodes["a2"].paused():  # So it learns the cluster id long before the root's state.
        former.start("b", listed=old_list)
        wait_until((hosts.dir / "b/cluster-id").exists, "it has met its fleet")
        time.sleep(1)
    wait_until(former.nodes["b"].is_ready, "it has caught up")
    assert not (newcomer.data_dir / "cluster-id").exists()


def miss_a_replacement(hosts: Hosts) -> tuple[ChangingFleet, Node]:
    """Master c is down. Another fleet's empty a is where c last knew its own."""
    former = ChangingFleet(hosts, "abcde", 2)
    address = former.listed["a"]
    former.kill("c")
    former.replace_host("a")
    newcomer = hosts.start_master("a", {"m0": master_address(30)}, disk="new", at=address)
    wait_until(lambda: "link from" in newcomer.log(), "the newcomer listens")
    return former, newcomer


def test_nor_does_a_master_that_was_down_while_that_address_was_left(hosts: Hosts) -> None:
    former, newcomer = miss_a_replacement(hosts)
    former.start("c")
    wait_until(former.nodes["c"].is_ready, "it has caught up")
    assert not (newcomer.data_dir / "cluster-id").exists()


def test_nor_does_it_if_it_hears_no_other_master(hosts: Hosts) -> None:
    former, newcomer = miss_a_replacement(hosts)
    with paused(former.masters("a2", *"bde")):
        former.start("c")
        throughout(lambda: not (newcomer.data_dir / "cluster-id").exists())
