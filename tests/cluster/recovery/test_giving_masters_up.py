"""No voter is given up over the head of a node that may know better (bugs 15, 17, 19 and 93)."""

import resource
import subprocess
from contextlib import contextmanager

import pytest
from changing_fleet import KEYS, ChangingFleet
from roll_calls import assert_none_elects, await_refusal, awaited, excuse, paused

from harness import BIN, PATIENCE, read, wait_until
from hosts import master_address, masters_at
from network import between, dropping

TOOL = "127.0.0.1"
NEWCOMER = "127.0.2.3"


def assert_no_order_is_advised_or_taken(fleet, *disks, gone):
    advice = fleet.assert_waits(*disks, saved="new") + fleet.problems()
    for master in fleet.masters(*disks):
        advice += await_refusal(master, "--without", gone, saying="add --without d")
    fleet.assert_no_wrong_answer("new")
    assert "poolkv recover" not in advice
    assert "format the fleet anew" not in advice


def assert_the_order_waits_for_the_owners(fleet):
    for master in fleet.masters(*"bc"):
        await_refusal(master, "--without", "a", saying="waits for the owners o0, o1")
    assert_none_elects(*fleet.masters(*"bc"))


def assert_all_is_there_with(fleet, *late):
    fleet.start(*late)
    fleet.assert_serves("new")


@pytest.mark.parametrize("has_moved", [True, False], ids=["moved", "unmounted"])
def test_an_empty_disk_at_a_masters_address_loses_nothing_beside_a_backup(hosts, has_moved):
    fleet = ChangingFleet(hosts)
    fleet.put("old")
    fleet.back_up("c")
    former = fleet.listed["a"]
    fleet.kill("b")
    if has_moved:
        moving = ("add-master", "a", master_address(9))
        wait_until(lambda: fleet.tool(*moving).returncode == 0, "a has its new address")
    fleet.put("new")
    fleet.cut_power()
    fleet.restore("c")

    with paused(fleet.owners):
        fleet.start("a-empty", "b", "c")
        assert "the owners o0, o1" in assert_none_elects(*fleet.masters(*"bc"))

    assert "have seen" in fleet.assert_waits("b", "c", saved="new")
    fleet.kill("a-empty")
    fleet.listed["a"] = master_address(9) if has_moved else former
    assert_all_is_there_with(fleet, "a")


def test_one_lost_volume_heals_by_itself_in_a_running_fleet(hosts):
    fleet = ChangingFleet(hosts)
    fleet.put("saved")

    fleet.wipe("a")
    fleet.start("a")

    fleet.await_health("a")
    fleet.assert_serves("saved")


def swap_a_for_d_while_b_is_down(hosts):
    fleet = ChangingFleet(hosts)
    fleet.put("old")
    fleet.back_up("c")
    fleet.kill("b")
    fleet.add("d")
    fleet.remove("a")
    fleet.wipe("a")
    fleet.put("new")
    fleet.cut_power()
    fleet.restore("c")
    return fleet


def test_the_wiped_host_of_a_removed_master_does_not_revive_the_former_members(hosts):
    fleet = swap_a_for_d_while_b_is_down(hosts)

    fleet.start("a", at=master_address(0))
    fleet.start("b", "c")

    fleet.assert_waits("b", "c", saved="new")
    assert_all_is_there_with(fleet, "d")


def test_two_bad_disks_of_five_do_not_revive_the_three_founders(hosts):
    fleet = ChangingFleet(hosts)
    fleet.put("old")
    fleet.back_up("c")
    fleet.kill("b")
    fleet.add("d")
    fleet.add("e")
    wait_until(lambda: fleet.status().get("spare_masters") == 1, "both newcomers vote")
    fleet.put("new")
    fleet.cut_power()
    fleet.restore("c")
    fleet.wipe("a")

    fleet.start("a", "b", "c")

    fleet.assert_waits("b", "c", saved="new")
    fleet.start("d", "e")
    fleet.assert_serves("new")


def test_a_master_that_was_down_for_a_change_does_not_recover_without_the_newcomer(hosts):
    fleet = swap_a_for_d_while_b_is_down(hosts)

    fleet.start("b", "c")

    assert_no_order_is_advised_or_taken(fleet, "b", "c", gone="a")
    assert_all_is_there_with(fleet, "d")


def test_the_owners_speak_for_a_newcomer_that_no_list_of_masters_has(hosts):
    fleet = swap_a_for_d_while_b_is_down(hosts)
    current, fleet.listed = fleet.listed, masters_at(*"abc")

    fleet.start("b", "c")

    wait_until(lambda: "lack: a, d" in fleet.problems(), "the owners have told of d")
    assert_no_order_is_advised_or_taken(fleet, "b", "c", gone="a")
    fleet.listed = current
    assert_all_is_there_with(fleet, "d")


def test_no_order_is_taken_while_the_owners_that_could_tell_of_a_newcomer_are_unheard(hosts):
    fleet = swap_a_for_d_while_b_is_down(hosts)
    current, fleet.listed = fleet.listed, masters_at(*"abc")

    with paused(fleet.owners):
        fleet.start("b", "c")
        assert_the_order_waits_for_the_owners(fleet)

    fleet.listed = current
    assert_all_is_there_with(fleet, "d")


def test_an_owner_that_reaches_only_an_empty_disk_does_not_count_as_heard(hosts):
    fleet = swap_a_for_d_while_b_is_down(hosts)
    current, fleet.listed = fleet.listed, masters_at(*"abc")
    pairs = [(owner.address, fleet.listed[name]) for owner in fleet.owners for name in "bc"]

    with dropping(*(rule for pair in pairs for rule in between(*pair))):
        fleet.start("a", at=master_address(0))
        fleet.start("b", "c")
        assert_the_order_waits_for_the_owners(fleet)

    fleet.listed = current
    assert_all_is_there_with(fleet, "d")


def test_no_order_is_taken_while_only_owners_that_no_disk_knows_could_tell_of_a_newcomer(hosts):
    fleet = ChangingFleet(hosts)
    fleet.put("old")
    fleet.back_up("c")
    fleet.kill("b")
    fleet.add("d")
    fleet.remove("a")
    later = fleet.hand_over_to_later_owners("new")
    fleet.cut_power()
    fleet.restore("c")
    current, fleet.listed = fleet.listed, masters_at(*"abc")

    with paused(later):
        fleet.owners[0].restart()  # It answers the roll call, and knows nothing.
        fleet.start("b", "c")
        assert_none_elects(*fleet.masters(*"bc"))
        assert fleet.tool("recover", "--without", "a", "--without-owners", "o0,o1").returncode != 0
        for master in fleet.masters(*"bc"):
            await_refusal(master, "--without", "a", saying="waits for the owners o1")
        assert_none_elects(*fleet.masters(*"bc"))

    fleet.listed = current
    wait_until(lambda: awaited(fleet.status(), "objectors").keys() == {"b", "c"}, "they are heard")
    fleet.owners[1].restart()
    assert_all_is_there_with(fleet, "d")


@contextmanager
def the_only_good_disk_cut_off(hosts, *also_from):
    """Only a has the values: b was down, and c has been restored from a backup. The owners that
    have seen the puts are paused. Afterwards every value must be there.
    """
    fleet = ChangingFleet(hosts, "abc", 2)
    fleet.back_up("c")
    fleet.kill("b")
    fleet.put("saved")
    fleet.cut_power()
    fleet.restore("c")
    far = [TOOL, fleet.listed["b"], fleet.listed["c"], *also_from]
    rules = [rule for address in far for rule in between(fleet.listed["a"], address)]
    with dropping(*rules), paused(fleet.owners):
        fleet.start(*"abc")
        yield fleet
        assert_none_elects(*fleet.masters(*"bc"))
    fleet.assert_serves("saved")


def test_no_master_gives_up_a_voter_that_an_owner_hears(hosts):
    with the_only_good_disk_cut_off(hosts) as fleet:
        hosts.start_owner(2, fleet.listed)
        assert_none_elects(*fleet.masters(*"bc"))
        for master in fleet.masters(*"bc"):
            order = ("--without", "a", "--without-owners", "o0,o1")
            await_refusal(master, *order, saying="o2 still hears a")


def test_nor_does_one_that_no_owner_reaches(hosts):
    with the_only_good_disk_cut_off(hosts) as fleet:
        for master in fleet.masters(*"bc"):
            await_refusal(master, "--without", "a", saying="waits for the owners o0, o1")


def test_nor_does_one_that_is_cut_off_together_with_a_new_owner(hosts):
    with the_only_good_disk_cut_off(hosts, NEWCOMER) as fleet:
        newcomer = hosts.start_owner(2, fleet.listed)
        assert_none_elects(*fleet.masters(*"bc"))
        assert fleet.tool("recover", "--without", "a", "--without-owners", "o0,o1").returncode != 0
        for master in fleet.masters(*"bc"):
            await_refusal(master, "--without", "a", saying="waits for the owners o0, o1")
        assert not newcomer.is_ready()

    store = hosts.connect(newcomer)
    assert {read(store, key) for key in KEYS} == {b"saved"}


@pytest.mark.parametrize("swaps", [{"a": "d"}, {"a": "d", "c": "e"}], ids=["one", "two"])
def test_a_master_whose_disk_was_full_for_a_change_does_not_go_on_without_newcomers(hosts, swaps):
    fleet = ChangingFleet(hosts)
    full = fleet.nodes["b"]
    full.restart(["env", "--ignore-signal=XFSZ", *full.argv])
    fleet.await_health("b")
    fleet.put("old")
    fleet.back_up("c")
    resource.prlimit(full.pid, resource.RLIMIT_FSIZE, (0, 0))
    with fleet.saving("old"):
        for newcomer in swaps.values():
            fleet.add(newcomer)
        for former in swaps:
            fleet.remove(former)
    fleet.put("new")
    fleet.cut_power()

    fleet.start("b")
    if "c" not in swaps:
        fleet.restore("c")
        fleet.start("c")

    assert_no_order_is_advised_or_taken(fleet, "b", gone=",".join(swaps))
    assert_all_is_there_with(fleet, *swaps.values())


@pytest.mark.parametrize("former_hosts", ["a", ""], ids=["with a former host", "alone"])
def test_a_backup_from_two_changes_ago_does_not_go_on_without_the_newcomers(hosts, former_hosts):
    fleet = ChangingFleet(hosts)
    founders = dict(fleet.listed)
    fleet.put("old")
    fleet.back_up("c")
    fleet.kill("a")
    fleet.remove("a")
    fleet.add("d")
    fleet.add("e")
    fleet.remove("b")
    fleet.put("new")
    fleet.cut_power()
    fleet.restore("c")

    fleet.start("c")
    fleet.start(*former_hosts, listed=founders)

    assert_no_order_is_advised_or_taken(fleet, "c", gone="b" if former_hosts else "a,b")
    assert_all_is_there_with(fleet, "d", "e")


def test_a_predecessor_can_be_given_up_while_its_successor_runs(hosts):
    fleet = ChangingFleet(hosts)
    fleet.put("saved")
    fleet.kill("b")
    fleet.start_on_new_host("c2")
    fleet.announce("c")
    fleet.await_replicas("c2")
    with fleet.nodes["c2"].paused():  # So that the old c keeps its votes.
        fleet.kill("a", "c")

    fleet.start("a", "b")

    assert "--without c`" in fleet.await_log("b", "the roll call of", "caught up in all")
    excuse(fleet.masters(*"ab"), "--without", "c")
    fleet.await_health()
    fleet.assert_serves("saved")


def test_nothing_waits_for_a_removed_master_however_soon_the_power_fails(hosts):
    fleet = ChangingFleet(hosts, "abcd", shards=48)
    fleet.put("saved")
    fleet.kill("d")
    del fleet.listed["d"]
    masters = ",".join(fleet.listed.values())
    command = [BIN / "poolkv", "remove-master", "d", "--timeout", f"{PATIENCE}s"]
    with subprocess.Popen([*command, "--masters", masters], stdout=subprocess.PIPE) as tool:
        told = tool.stdout.readline()
        fleet.cut_power()
    assert b"Nothing depends" in told

    fleet.start("a", "b", "c")

    fleet.await_health()
    fleet.assert_serves("saved")


def test_recover_works_while_a_host_runs_that_has_missed_its_replacement(hosts):
    """Bug 125."""
    fleet = ChangingFleet(hosts)
    fleet.put("saved")
    first = dict(fleet.listed)
    fleet.kill("c")
    fleet.add("c2")
    fleet.await_health()

    fleet.cut_power()
    fleet.start("b", "c2")
    fleet.start("c", listed=first)

    excuse(fleet.masters("b", "c2"), "--without", "a")

    fleet.assert_serves("saved")
    assert fleet.nodes["c"].exit_status() == 3
