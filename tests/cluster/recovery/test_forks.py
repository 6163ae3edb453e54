"""Two histories never merge: the status names both sides, and a person ends one of them.

No rule prevents a fork if a backup's owners have restarted, and all who know better are unheard.
"""

import time

from changing_fleet import KEYS, ChangingFleet
from roll_calls import paused

from harness import put_eventually, read, wait_until
from hosts import Hosts

LONG_ENOUGH = 3  # Seconds. Replicas that may take another's log do so in about one.


def go_on_from(fleet: ChangingFleet, *backups: str) -> None:
    fleet.start(*backups, listed={disk[0]: fleet.listed[disk[0]] for disk in backups})
    for owner in fleet.owners:
        owner.restart()
    for owner in fleet.owners:
        wait_until(owner.is_ready, "it has joined the backups")
    misled = fleet.hosts.connect(fleet.owners[0])
    assert read(misled, KEYS[0]) is None
    for key in KEYS * 3:  # So the false log is the longer.
        put_eventually(misled, key, b"false", pin=True)


def await_word_of_the_fork(fleet: ChangingFleet) -> str:
    told: list[str] = []

    def is_told() -> bool:
        fleet.assert_no_wrong_answer("new")
        told.extend(line for line in fleet.problems().splitlines() if "two histories" in line)
        return bool(told)

    wait_until(is_told, "the status tells of the fork")
    end = time.monotonic() + LONG_ENOUGH
    while time.monotonic() < end:
        fleet.assert_no_wrong_answer("new")
    return told[0]


def fork_a_fleet_that_has_grown(hosts: Hosts) -> ChangingFleet:
    fleet = ChangingFleet(hosts, "a", 2)
    fleet.back_up("a")
    fleet.add("b")
    fleet.add("c")
    wait_until(lambda: fleet.status().get("spare_masters") == 1, "a master may fail")
    later = fleet.hand_over_to_later_owners("new")
    fleet.cut_power()
    fleet.restore("a")
    with paused(later):
        go_on_from(fleet, "a")
    fleet.start("b", "c")
    return fleet


def test_a_fork_overwrites_nothing_and_ends_once_one_side_starts_afresh(hosts: Hosts) -> None:
    fleet = fork_a_fleet_that_has_grown(hosts)
    print(await_word_of_the_fork(fleet))

    fleet.wipe("a")
    for owner in fleet.owners:
        owner.restart(owner.argv_with("--masters", ",".join(fleet.listed.values())))
    fleet.start("a")

    fleet.assert_serves("new")
    fleet.await_health()
    misled = hosts.connect(fleet.owners[0])
    assert {read(misled, key) for key in KEYS} == {b"new"}


def test_a_fork_ends_with_a_new_founding_too(hosts: Hosts) -> None:
    fleet = fork_a_fleet_that_has_grown(hosts)
    await_word_of_the_fork(fleet)

    fleet.found_anew()

    fleet.assert_is_empty()
    for owner in ("o0", "o1", "o2", "o3"):
        fleet.await_health(owner)
    assert read(hosts.connect(fleet.owners[0]), KEYS[0]) is None


def test_one_good_disk_and_backups_that_have_gone_on_both_keep_their_state(hosts: Hosts) -> None:
    """The good log has the later terms, and the false one is the longer."""
    fleet = ChangingFleet(hosts, "abc", 1)
    for name in "abc":
        fleet.back_up(name)
    for _ in range(6):
        fleet.cut_power()
        fleet.start(*"abc")
        fleet.await_health()
    later = fleet.hand_over_to_later_owners("new")
    fleet.cut_power()
    with paused(later):
        go_on_from(fleet, "a-backup", "b-backup", "c-backup")
        for owner in fleet.owners:
            owner.kill()
    wait_until(lambda: "2 groups have stopped" in fleet.problems(), "the backups have stopped")

    fleet.kill("a-backup")
    fleet.start("a")

    print(await_word_of_the_fork(fleet))
    assert fleet.gets() == {"retry": len(KEYS)}
    fleet.kill("b-backup", "c-backup")
    fleet.start("b", "c-empty")
    fleet.assert_serves("new")
    wait_until(fleet.nodes["c-empty"].is_ready, "the empty disk has caught up")
    fleet.kill("a")
    fleet.assert_serves("new")
