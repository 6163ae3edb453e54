"""A disk from before the fleet grew, or was founded anew, begins no history (bugs 18 and K9)."""

import time

import pytest
from changing_fleet import KEYS, ChangingFleet
from roll_calls import assert_none_elects, awaited, excuse, paused

from harness import metric, output_of, put_eventually, wait_until
from hosts import Hosts, master_address
from reboots import Start, boot, contents, shut_down, start_with_disks

UNTIL_RECORDED = 2  # Seconds. Nothing shows when an owner has written its witness record.


@pytest.mark.parametrize("who_lists_all", ["master", "owners", "nobody"])
def test_the_founders_old_disk_begins_no_history(hosts: Hosts, who_lists_all: str):
    fleet = ChangingFleet(hosts, "a", 2)
    founder = dict(fleet.listed)
    fleet.back_up("a")
    fleet.add("b")
    fleet.add("c")
    wait_until(lambda: fleet.status().get("spare_masters") == 1, "a master may fail")
    later = fleet.hand_over_to_later_owners("new")
    fleet.cut_power()
    fleet.restore("a")

    with paused(later):
        fleet.start("a", listed=fleet.listed if who_lists_all == "master" else founder)
        known = fleet.listed if who_lists_all == "owners" else founder
        for owner in fleet.owners:
            if who_lists_all == "nobody":
                owner.exit_status()  # So it starts without --fresh, and keeps its witness record.
            owner.restart(owner.argv_with("--masters", ",".join(known.values())))
        assert_none_elects(fleet.nodes["a"])

    fleet.start("b", "c")
    fleet.assert_serves("new")
    assert set(contents(fleet.owners[0], KEYS).values()) == {b"new"}


def test_owners_that_come_back_empty_object_to_a_backup_until_they_start_fresh(hosts: Hosts):
    fleet = ChangingFleet(hosts, "a", 2)
    fleet.back_up("a")
    fleet.put_through_every_owner("new")
    time.sleep(UNTIL_RECORDED)
    fleet.cut_power()
    for owner in fleet.owners:
        owner.crash()
    fleet.restore("a")

    fleet.start("a")
    boot(fleet.owners)
    assert_none_elects(fleet.nodes["a"])
    assert "o0, o1" in fleet.problems()

    for owner in fleet.owners:
        owner.kill()
    boot(fleet.owners)
    fleet.put("anew")


def test_a_listed_master_that_was_never_added_can_be_excused(hosts: Hosts):
    fleet = ChangingFleet(hosts, "a", 2)
    fleet.put("saved")
    fleet.cut_power()

    fleet.start("a", listed=fleet.listed | {"b": master_address(9)})

    fleet.assert_waits("a", saved="saved")
    assert awaited(fleet.status(), "awaited_masters") == {"a": ["b"]}
    excuse(fleet.masters("a"), "--without", "b")
    fleet.assert_serves("saved")


def test_a_former_fleets_master_captures_no_owner_with_the_true_fleets_disk(start_cluster: Start):
    fleet = start_with_disks(start_cluster, "64MiB")
    master, former_id = fleet.masters[0], fleet.status()["fleet"]
    master.terminate()
    former = master.data_dir.rename(fleet.dir / "former")
    output_of(*master.argv, "--format")
    master.restart()
    for owner in fleet.owners:
        fleet.tool("wait", owner.name)
    fleet.tool("erase-disks", former_id)
    wait_until(
        lambda: all(metric(owner, 'disk_state{state="working"}') for owner in fleet.owners),
        "the disks work",
    )
    with fleet.owners[0].connect() as store:
        put_eventually(store, "pin", b"true", pin=True)
    shut_down(fleet.owners)
    master.terminate()
    true = master.data_dir.rename(fleet.dir / "true")
    former.rename(master.data_dir)

    boot([master, *fleet.owners])
    assert_none_elects(master)
    assert any("owners of another fleet" in line for line in fleet.status()["problems"])

    master.terminate()
    master.data_dir.rename(former)
    true.rename(master.data_dir)
    master.restart()
    fleet.tool("wait")
    assert contents(fleet.owners[1], ["pin"]) == {"pin": b"true"}
