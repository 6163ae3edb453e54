"""Backups that elect a leader give no wrong answer, and the status says who knows better."""

from contextlib import ExitStack

import pytest
from changing_fleet import KEYS, ChangingFleet

from harness import put_eventually, wait_until
from hosts import master_address
from known_bugs import known_bug, promise


def put_through_every_owner(fleet, value):
    """So each of them is a witness of it."""
    for _ in fleet.owners:
        fleet.put(value)
        fleet.writer, fleet.reader = fleet.reader, fleet.writer


def restore_every_master(hosts, names, are_owners_heard):
    """The good disks are kept, as `NAME-good`."""
    fleet = ChangingFleet(hosts, names, 2)
    fleet.put("old")
    for name in names:
        fleet.back_up(name)
    latecomer = hosts.start_owner(2, fleet.listed)  # So the root goes on too.
    fleet.await_health(latecomer.name)
    put_through_every_owner(fleet, "new")
    fleet.await_health()
    fleet.cut_power()
    for name in names:
        (hosts.dir / name).rename(hosts.dir / f"{name}-good")
        (hosts.dir / f"{name}-backup").rename(hosts.dir / name)

    with ExitStack() as pauses:
        for owner in [] if are_owners_heard else [*fleet.owners, latecomer]:
            pauses.enter_context(owner.paused())
        fleet.start(*names)
        if not are_owners_heard:
            wait_until(fleet.nodes["a"].is_ready, "the backups have elected their leaders")

    def has_stopped():
        fleet.assert_no_wrong_answer("new")
        return "3 groups have stopped, because their disks lack" in fleet.problems()

    wait_until(has_stopped, "the status tells that every group has stopped")
    fleet.assert_no_wrong_answer("new")
    return fleet


@pytest.mark.parametrize("are_owners_heard", [True, False], ids=["heard", "unheard"])
@pytest.mark.parametrize("names", ["a", "abc"])
def test_backups_of_every_master_stop_until_the_good_disks_are_back(hosts, names, are_owners_heard):
    fleet = restore_every_master(hosts, names, are_owners_heard)

    fleet.cut_power()
    fleet.start(*(f"{name}-good" for name in names))

    fleet.assert_serves("new")
    fleet.await_health()


def test_the_backup_of_the_only_master_can_be_reset(hosts):
    fleet = restore_every_master(hosts, "a", are_owners_heard=True)

    wait_until(lambda: fleet.tool("reset").returncode == 0, "it is reset")

    wait_until(lambda: fleet.gets()["not-found"] == len(KEYS), "the fleet serves, empty")


def replicas_of(fleet, name):
    masters = fleet.status().get("masters", [])
    return sum(master["replicas"] for master in masters if master["name"] == name)


OBJECTION = "what master b lacks (restart them only if they joined a restored backup): o2"


def let_an_owner_join_a_backup_that_goes_its_own_way(hosts):
    """Its operator adds a new master to it, and those that seem to be missing."""
    fleet = ChangingFleet(hosts, "a", 2)
    fleet.back_up("a")
    fleet.add("b")
    fleet.add("c")
    wait_until(lambda: fleet.status().get("spare_masters") == 1, "a master may fail")
    put_through_every_owner(fleet, "new")
    fleet.await_health()
    fleet.cut_power()
    fleet.restore("a")
    listed = fleet.listed

    with fleet.owners[0].paused(), fleet.owners[1].paused():
        fleet.listed = {"a": listed["a"]}
        fleet.start("a")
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


@known_bug(62)
def test_an_owner_that_has_joined_a_backup_does_not_stop_the_good_masters(hosts):
    fleet, _ = let_an_owner_join_a_backup_that_goes_its_own_way(hosts)

    tally = fleet.gets(timeout=10)

    assert set(tally) <= {"new", "retry"}
    with promise():
        assert "retry" not in tally


def come_and_go(fleet, times):
    """Two changes of members each time, since a master that never runs gets no vote."""
    for _ in range(times):
        fleet.order("add-master", "c", master_address(20))
        fleet.order("remove-master", "c")


def test_a_backup_that_has_changed_its_members_many_times_still_stops_for_a_witness(hosts):
    fleet = ChangingFleet(hosts, "a", 1)
    fleet.back_up("a")
    fleet.add("b")
    put_through_every_owner(fleet, "new")
    fleet.cut_power()
    fleet.restore("a")
    del fleet.listed["b"]

    with fleet.owners[0].paused(), fleet.owners[1].paused():
        fleet.start("a")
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
    put_through_every_owner(fleet, "new")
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


def test_one_good_disk_among_backups_that_have_gone_on_replaces_their_state(hosts):
    """The good log has the later terms, so it is elected, and the false one is the longer."""
    fleet = ChangingFleet(hosts, "abc", 1)
    fleet.put("old")
    for name in "abc":
        fleet.back_up(name)
    for _ in range(6):
        fleet.cut_power()
        fleet.start(*"abc")
        fleet.await_health()
    latecomer = hosts.start_owner(4, fleet.listed)  # So the root goes on too.
    fleet.await_health(latecomer.name)
    put_through_every_owner(fleet, "new")
    fleet.await_health()
    fleet.cut_power()
    (hosts.dir / "a").rename(hosts.dir / "a-good")
    (hosts.dir / "a-backup").rename(hosts.dir / "a")
    fleet.restore("b")
    fleet.restore("c")

    with fleet.owners[0].paused(), fleet.owners[1].paused(), latecomer.paused():
        fleet.start(*"abc")
        newcomers = [hosts.start_owner(host, fleet.listed) for host in (2, 3)]
        for newcomer in newcomers:
            wait_until(newcomer.is_ready, "a new owner has joined the backups")
        client = hosts.connect(newcomers[0])
        for _ in range(200):
            put_eventually(client, KEYS[0], b"false")
        for newcomer in newcomers:
            newcomer.kill()
    wait_until(lambda: "2 groups have stopped" in fleet.problems(), "the backups have stopped")
    fleet.kill("a")
    fleet.start("a-good")

    fleet.assert_serves("new")
    fleet.await_health()
    fleet.kill("a-good")
    fleet.assert_serves("new")
