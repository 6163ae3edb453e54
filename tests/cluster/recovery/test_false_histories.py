"""Backups elect nobody unasked, give no wrong answer, and the status says who knows better."""

import pytest
from changing_fleet import ChangingFleet
from roll_calls import assert_none_elects, excuse, paused

from harness import wait_until
from hosts import master_address


def restore_every_master(hosts, names, owners):
    """The good disks are kept, as `NAME-good`."""
    fleet = ChangingFleet(hosts, names, 2)
    fleet.put("old")
    for name in names:
        fleet.back_up(name)
    latecomer = hosts.start_owner(2, fleet.listed)  # So the root goes on too.
    fleet.await_health(latecomer.name)
    fleet.put_through_every_owner("new")
    fleet.await_health()
    fleet.cut_power()
    for name in names:
        (hosts.dir / name).rename(hosts.dir / f"{name}-good")
        (hosts.dir / f"{name}-backup").rename(hosts.dir / name)

    with paused([] if owners == "heard" else [*fleet.owners, latecomer]):
        fleet.start(*names)
        if owners == "excused":
            excuse(fleet.masters(*names), "--without-owners", "o0,o1")
            wait_until(fleet.nodes["a"].is_ready, "the backups have elected their leaders")
        else:
            assert_none_elects(*fleet.masters(*names))

    def has_stopped():
        fleet.assert_no_wrong_answer("new")
        return "3 groups have stopped, because their disks lack" in fleet.problems()

    wait_until(has_stopped, "the status tells that every group has stopped")
    fleet.assert_no_wrong_answer("new")
    return fleet


@pytest.mark.parametrize("owners", ["heard", "unheard", "excused"])
@pytest.mark.parametrize("names", ["a", "abc"])
def test_backups_of_every_master_stop_until_the_good_disks_are_back(hosts, names, owners):
    fleet = restore_every_master(hosts, names, owners)

    fleet.cut_power()
    fleet.start(*(f"{name}-good" for name in names))

    fleet.assert_serves("new")
    fleet.await_health()


def test_the_backup_of_the_only_master_can_be_founded_anew(hosts):
    fleet = restore_every_master(hosts, "a", owners="heard")

    fleet.found_anew()

    fleet.assert_is_empty()


def replicas_of(fleet, name):
    masters = fleet.status().get("masters", [])
    return sum(master["replicas"] for master in masters if master["name"] == name)


OBJECTION = "master b lacks (restart them with --fresh only if they joined a restored backup): o2"


def grow_a_lone_master_and_restore_it(hosts):
    fleet = ChangingFleet(hosts, "a", 2)
    fleet.back_up("a")
    fleet.add("b")
    fleet.add("c")
    wait_until(lambda: fleet.status().get("spare_masters") == 1, "a master may fail")
    fleet.put_through_every_owner("new")
    fleet.await_health()
    fleet.cut_power()
    fleet.restore("a")
    return fleet


def let_an_owner_join_a_backup_that_goes_its_own_way(hosts):
    """Its operator excuses the owners, and adds a new master and those that seem to be missing."""
    fleet = grow_a_lone_master_and_restore_it(hosts)
    listed = fleet.listed

    with paused(fleet.owners):
        fleet.listed = {"a": listed["a"]}
        fleet.start("a")
        excuse(fleet.masters("a"), "--without-owners", "o0,o1")
        fleet.add("d")
        wait_until(lambda: replicas_of(fleet, "d") == 2, "both shards have changed their members")
        for name in "bc":
            fleet.listed[name] = listed[name]
            fleet.announce(name)
        newcomer = hosts.start_owner(2, {"a": listed["a"]})
        wait_until(newcomer.is_ready, "the new owner has joined the backup")
        fleet.kill("a", "d")
    fleet.listed = listed
    fleet.start("b", "c")
    wait_until(lambda: OBJECTION in fleet.problems(), "the status names the new owner")
    fleet.start("a")
    return fleet, newcomer


def test_the_status_names_an_owner_that_has_joined_a_backup_and_to_stop_it_is_enough(hosts):
    fleet, newcomer = let_an_owner_join_a_backup_that_goes_its_own_way(hosts)

    newcomer.kill()

    fleet.assert_serves("new")


def test_an_owner_that_has_called_on_a_backup_does_not_stop_the_good_masters(hosts):
    """Bug 62. The backup takes neither an owner nor a master."""
    fleet = grow_a_lone_master_and_restore_it(hosts)
    backup = {"a": fleet.listed["a"]}
    with paused(fleet.owners):
        fleet.start("a")
        newcomer = hosts.start_owner(2, backup)
        assert hosts.tool(backup, "add-master", "d", master_address(20)).returncode != 0
        assert_none_elects(fleet.nodes["a"])
        assert not newcomer.is_ready()
        fleet.kill("a")

    fleet.start("b", "c", "a")

    assert set(fleet.gets(timeout=10)) == {"new"}
    fleet.await_health(newcomer.name)


def come_and_go(fleet, times):
    """Two changes of members each time, since a master that never runs gets no vote."""
    for _ in range(times):
        fleet.order("add-master", "c", master_address(20))
        fleet.order("remove-master", "c")


def test_a_backup_that_has_changed_its_members_many_times_still_stops_for_a_witness(hosts):
    fleet = ChangingFleet(hosts, "a", 1)
    fleet.back_up("a")
    fleet.add("b")
    fleet.put_through_every_owner("new")
    fleet.cut_power()
    fleet.restore("a")
    del fleet.listed["b"]

    with paused(fleet.owners):
        fleet.start("a")
        excuse(fleet.masters("a"), "--without-owners", "o0,o1")
        wait_until(fleet.nodes["a"].is_ready, "the backup has elected itself")
        come_and_go(fleet, 30)

    def has_stopped():
        fleet.assert_no_wrong_answer("new")
        return "2 groups have stopped" in fleet.problems()

    wait_until(has_stopped, "the status tells that every group has stopped")
    fleet.assert_no_wrong_answer("new")


def test_a_backup_from_many_changes_of_members_ago_stops_and_then_catches_up(hosts):
    fleet = ChangingFleet(hosts, "a", 1)
    fleet.put("old")
    fleet.back_up("a")
    come_and_go(fleet, 20)
    fleet.add("b")
    fleet.add("d")
    wait_until(lambda: fleet.status().get("spare_masters") == 1, "a master may fail")
    fleet.put_through_every_owner("new")
    fleet.cut_power()
    fleet.restore("a")

    def has_stopped():
        fleet.assert_no_wrong_answer("new")
        return "from before a change of members" in fleet.problems()

    fleet.start("a")
    wait_until(has_stopped, "the status tells that the backup has stopped")
    fleet.start("b", "d")

    fleet.assert_serves("new")
    fleet.await_health()
