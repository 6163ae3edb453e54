"""A backup from before a change of members never takes the fleet back in time (bug 18)."""

import time

import pytest
from changing_fleet import KEYS, ChangingFleet
from roll_calls import assert_none_elects, await_refusal, paused, recover

from harness import put_eventually, read, wait_until


def assert_no_wrong_answer_for_a_while(fleet):
    """Long enough for an owner to find a leader, if the backup has elected one."""
    end = time.monotonic() + 3
    while time.monotonic() < end:
        fleet.assert_no_wrong_answer("new")
        time.sleep(0.1)


def assert_the_good_disks_win(fleet, *late):
    assert_no_wrong_answer_for_a_while(fleet)
    fleet.start(*late)
    fleet.assert_serves("new")
    fleet.await_health()


def await_three_voters(fleet):
    fleet.await_health()
    wait_until(lambda: fleet.status().get("spare_masters") == 1, "a master may fail")


def grow_a_lone_master_and_restore_it(hosts):
    fleet = ChangingFleet(hosts, "a")
    fleet.put("old")
    fleet.back_up("a")
    fleet.add("b")
    fleet.add("c")
    await_three_voters(fleet)
    fleet.put("new")
    put_eventually(fleet.writer, "later", b"new", pin=True)
    fleet.cut_power()
    fleet.restore("a")
    return fleet


def test_the_backup_of_a_lone_master_does_not_wipe_those_that_joined_it(hosts):
    fleet = grow_a_lone_master_and_restore_it(hosts)

    fleet.start("a")
    fleet.assert_waits("a", saved="new")

    assert_the_good_disks_win(fleet, "b", "c")


@pytest.mark.parametrize("has_old_image", [True, False], ids=["image", "hosts"])
def test_a_backup_and_two_replaced_hosts_do_not_revive_the_founders(hosts, has_old_image):
    fleet = ChangingFleet(hosts)
    founders = dict(fleet.listed)
    fleet.put("old")
    fleet.back_up("b")
    fleet.back_up("c")
    fleet.kill("a")
    fleet.add("a2")
    fleet.await_health()
    fleet.replace_host("b")
    fleet.await_health()
    fleet.put("new")
    fleet.cut_power()
    fleet.restore("c")
    if has_old_image:
        fleet.restore("b")

    fleet.start("c")
    fleet.start("a", "b", listed=founders)
    fleet.assert_waits("c", saved="new")

    assert_the_good_disks_win(fleet, "a2", "b2")
    assert [fleet.nodes[former].exit_status() for former in "ab"] == [3, 3]


@pytest.mark.parametrize("are_owners_heard", [True, False], ids=["heard", "unheard"])
def test_a_backup_from_when_the_fleet_had_shrunk_does_not_elect_itself(hosts, are_owners_heard):
    fleet = ChangingFleet(hosts)
    fleet.remove("b")
    fleet.remove("c")
    fleet.put("old")
    fleet.back_up("a")
    fleet.add("b2")
    fleet.add("c2")
    await_three_voters(fleet)
    fleet.put("new")
    fleet.cut_power()
    fleet.restore("a")

    with paused([] if are_owners_heard else fleet.owners):
        fleet.start("a")
        assert_none_elects(fleet.nodes["a"])

    assert_the_good_disks_win(fleet, "b2", "c2")


def test_the_backup_of_a_master_that_a_shard_has_left_does_not_lead_it_too(hosts):
    fleet = ChangingFleet(hosts, "abc", 15, "--shard-replicas", 1, "--accept-loss-by-a-minority")

    def have_moved():
        status = fleet.status()
        shares = [(master["leads"], master["replicas"]) for master in status["masters"]]
        return status["healthy"] and shares == [(3, 3)] * 5

    def answers():
        found = {}
        for key, view in zip(KEYS, fleet.reader.get_many(KEYS, timeout=1), strict=True):
            if view is None:
                found[key] = "not-found"
            elif not isinstance(view, Exception):
                with view:
                    found[key] = bytes(view).decode()
        return found

    def values_beyond_a():
        """Nothing while the reader still has a lease from a, and could answer for its shards."""
        status = fleet.status()
        if status["leaderless_shards"] != 3:
            return None
        stopped = set(range(1, 16)) - set(map(int, status["latest_events"]))
        reader = next(owner for owner in status["owners"] if owner["name"] == "o1")
        return status["values"] if set(reader["unleased_shards"]) == stopped else None

    def are_all_known():
        elsewhere.update(answers())
        return len(elsewhere) == values_beyond_a()

    fleet.put("old")
    fleet.back_up("a")
    fleet.add("d")
    fleet.add("e")
    wait_until(have_moved, "two shards have left a, and none is on its way")
    fleet.put("new")
    fleet.kill("a")
    wait_until(values_beyond_a, "the leases of a's shards have run out")
    elsewhere = set()
    wait_until(are_all_known, "every key on the other masters has been answered")
    fleet.cut_power()
    fleet.restore("a")

    def are_all_there():
        found = {key: value for key, value in answers().items() if key in elsewhere}
        assert set(found.values()) <= {"new"}
        return len(found) == len(elsewhere)

    fleet.start("a")
    assert_none_elects(fleet.nodes["a"], meanwhile=are_all_there)
    fleet.start("b", "c", "d", "e")
    wait_until(are_all_there, "every key on the other masters is answered")
    # The backup was the only voter of the rest, which have lost their last writes.
    wait_until(lambda: fleet.status()["leaderless_shards"] == 3, "only those have stopped")
    fleet.assert_no_wrong_answer("new")
    wait_until(lambda: "format the fleet anew" in fleet.problems(), "the status names the way on")
    wait_until(are_all_there, "every key on the other masters is still answered")


def test_a_backup_says_why_it_has_stopped_and_can_be_founded_anew_if_the_others_are_gone(hosts):
    fleet = grow_a_lone_master_and_restore_it(hosts)

    fleet.start("a")

    wait_until(lambda: "from before a change of members" in fleet.problems(), "the status tells")
    assert "format the fleet anew" not in fleet.problems()
    fleet.listed = {"a": fleet.listed["a"]}
    await_refusal(fleet.nodes["a"], "--without-owners", "o0,o1", saying="add --without b,c")
    assert recover(fleet.nodes["a"], "--without", "b,c", "--timeout", "1s").returncode == 1
    fleet.assert_waits("a", saved="new")
    fleet.found_anew()
    for owner in fleet.owners:  # They follow no founding that lacks most of their masters.
        owner.restart()
    fleet.assert_is_empty()
    wait_until(lambda: fleet.status().get("healthy"), "the owners have joined the new fleet")


def test_a_new_owner_takes_no_answer_from_a_backup_that_no_witness_reaches(hosts):
    fleet = grow_a_lone_master_and_restore_it(hosts)

    with paused(fleet.owners):
        fleet.start("a")
        newcomer = hosts.start_owner(2, {"a": fleet.listed["a"]})
        assert_none_elects(fleet.nodes["a"])
        assert not newcomer.is_ready()

    assert_the_good_disks_win(fleet, "b", "c")
    assert read(hosts.connect(newcomer), "later") == b"new"


def test_nor_from_a_backup_on_which_every_owner_is_silent(hosts):
    fleet = ChangingFleet(hosts, "a", 2)
    with paused(fleet.owners):
        wait_until(lambda: "silent owners: o0, o1" in fleet.problems(), "both are silent")
        time.sleep(1)  # For the master to write down that this is committed.
        fleet.back_up("a")
    fleet.put("new")

    with paused(fleet.owners):
        fleet.restore("a")
        fleet.start("a")
        newcomer = hosts.start_owner(2, fleet.listed)
        assert_none_elects(fleet.nodes["a"])
        assert not newcomer.is_ready()
