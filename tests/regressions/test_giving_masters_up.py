"""Only the operator gives a voter up, and never over the head of a master that may know better
(bugs 15, 17 and 19).
"""

import resource
import subprocess

import pytest
from changing_fleet import ChangingFleet

from harness import BIN, PATIENCE, wait_until
from hosts import master_address, masters_at
from known_bugs import known_bug, promise
from network import between, dropping

# One of these is in the log of a master that has waited for five seconds, or that has gone on.
VERDICTS = ("recovery waits", "have stopped", "caught up in all")


def assert_it_waits(fleet, disk):
    """Gives what the master says about that."""
    verdict = fleet.await_log(disk, *VERDICTS)
    fleet.assert_no_wrong_answer("new")
    assert "caught up" not in verdict
    return verdict


def assert_no_order_is_advised_or_taken(fleet, disk, gone, asks_after=""):
    advice = fleet.await_log(disk, *VERDICTS) + fleet.problems()
    for order in ("recover", "reset"):
        refusal = fleet.tool(order, "--without", gone, "--timeout", "10s")
        assert (asks_after or fleet.listed["d"]) in refusal.stderr
        advice += refusal.stderr
    fleet.assert_no_wrong_answer("new")
    assert "caught up" not in advice
    assert "poolkv recover" not in advice
    assert "poolkv reset" not in advice


def assert_all_is_there_with(fleet, *late):
    fleet.start(*late)
    fleet.assert_serves("new")


@pytest.mark.parametrize("has_moved", [True, False], ids=["moved", "unmounted"])
def test_an_empty_disk_at_a_masters_address_does_not_give_that_master_up(hosts, has_moved):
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

    with fleet.owners[0].paused(), fleet.owners[1].paused():  # They would stop the others anyway.
        fleet.start("a-empty", "b", "c")
        assert "recover --without a`" in assert_it_waits(fleet, "b")

    fleet.await_log("b", "this disk lacks writes")
    fleet.assert_no_wrong_answer("new")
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

    assert_it_waits(fleet, "b")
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

    assert_it_waits(fleet, "b")
    fleet.start("d", "e")
    wait_until(lambda: "--without a`" in fleet.problems(), "the status asks for an order")
    fleet.order("recover", "--without", "a")
    fleet.assert_serves("new")


def test_a_master_that_was_down_for_a_change_does_not_recover_without_the_newcomer(hosts):
    fleet = swap_a_for_d_while_b_is_down(hosts)

    fleet.start("b", "c")

    assert_no_order_is_advised_or_taken(fleet, "b", gone="a")
    assert_all_is_there_with(fleet, "d")


def test_the_owners_speak_for_a_newcomer_that_no_list_of_masters_has(hosts):
    fleet = swap_a_for_d_while_b_is_down(hosts)
    current, fleet.listed = fleet.listed, masters_at(*"abc")

    fleet.start("b", "c")

    wait_until(lambda: "lack: a, d" in fleet.problems(), "the owners have told of d")
    assert_no_order_is_advised_or_taken(fleet, "b", gone="a", asks_after="d does not answer")
    fleet.listed = current
    assert_all_is_there_with(fleet, "d")


def await_refusal(fleet, *order, saying):
    """A master that is slow to answer makes the tool refuse for another reason."""

    def is_refused():
        done = fleet.tool(*order, "--timeout", "1s")
        assert done.returncode != 0 and "order was given" not in done.stderr
        return saying in done.stderr

    wait_until(is_refused, f"the tool says '{saying}'")


def test_no_order_is_taken_while_the_owners_that_could_tell_of_a_newcomer_are_unheard(hosts):
    fleet = swap_a_for_d_while_b_is_down(hosts)
    current, fleet.listed = fleet.listed, masters_at(*"abc")

    with fleet.owners[0].paused(), fleet.owners[1].paused():
        fleet.start("b", "c")
        fleet.await_log("b", *VERDICTS)
        await_refusal(fleet, "recover", "--without", "a", saying="--without-owners o0,o1")

    fleet.listed = current
    assert_all_is_there_with(fleet, "d")


def test_an_owner_that_reaches_only_an_empty_disk_does_not_count_as_heard(hosts):
    fleet = swap_a_for_d_while_b_is_down(hosts)
    current, fleet.listed = fleet.listed, masters_at(*"abc")
    pairs = [(owner.address, fleet.listed[name]) for owner in fleet.owners for name in "bc"]

    with dropping(*(rule for pair in pairs for rule in between(*pair))):
        fleet.start("a", at=master_address(0))
        fleet.start("b", "c")
        fleet.await_log("b", *VERDICTS)
        await_refusal(fleet, "recover", "--without", "a", saying="--without-owners o0,o1")

    fleet.listed = current
    assert_all_is_there_with(fleet, "d")


def test_a_fleet_recovers_without_an_owner_that_is_named_as_down(hosts):
    fleet = ChangingFleet(hosts)
    fleet.put("saved")
    fleet.cut_power()

    with fleet.owners[0].paused():
        fleet.start("b", "c")
        await_refusal(fleet, "recover", "--without", "a", saying="--without-owners o0\n")
        order = ("recover", "--without", "a", "--without-owners", "o0")
        wait_until(lambda: fleet.tool(*order).returncode == 0, "the order is taken")

    fleet.assert_serves("saved")


@known_bug(17, by_a_race=True)
def test_no_order_is_taken_while_only_owners_that_no_disk_knows_could_tell_of_a_newcomer(hosts):
    fleet = ChangingFleet(hosts)
    fleet.put("old")
    fleet.back_up("c")
    fleet.kill("b")
    fleet.add("d")
    fleet.remove("a")
    for owner in fleet.owners:
        owner.kill()
    later = [hosts.start_owner(host, fleet.listed) for host in (2, 3)]
    wait_until(lambda: all("joined the fleet" in each.log() for each in later), "they have joined")
    fleet.writer, fleet.reader = map(hosts.connect, later)
    fleet.put("new")
    fleet.cut_power()
    fleet.restore("c")
    fleet.listed = masters_at(*"abc")

    with later[0].paused(), later[1].paused():
        fleet.owners[0].restart()  # The order needs some owner, and this one knows nothing.
        fleet.start("b", "c")
        fleet.await_log("b", *VERDICTS)
        order = fleet.tool("recover", "--without", "a", "--without-owners", "o0,o1")

    with promise():
        assert order.returncode != 0, "b and c have gone on without the writes that d has"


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

    assert "recover --without c`" in fleet.await_log("a", *VERDICTS)
    fleet.order("recover", "--without", "c")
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

    def has_recovered():
        """The former host may hear that it is retired, and end, before it has answered."""
        former = {"former": first["c"]} if fleet.nodes["c"].is_running() else {}
        hosts.tool(fleet.listed | former, "recover", "--without", "a", "--timeout", "10s")
        return fleet.status().get("leaderless_shards") == 0

    wait_until(has_recovered, "the order has worked")

    fleet.assert_serves("saved")
    assert fleet.nodes["c"].exit_status() == 3
