"""Bugs 63, 97 and 185: a fleet needs no order after one lost disk and one restart."""

from changing_fleet import ChangingFleet

from harness import wait_until


def lose_a_disk_and_restart_a_second(hosts, names):
    """Returns once the second has caught up, or the status asks for an order."""
    fleet = ChangingFleet(hosts, names)
    fleet.put("saved")
    fleet.kill("b")
    fleet.wipe("a")
    fleet.start("a", "b")
    wait_until(
        lambda: fleet.nodes["b"].is_ready() or "poolkv recover" in fleet.problems(),
        "the masters have gone on or stopped",
    )
    return fleet


def test_four_masters_resume_by_themselves_after_a_lost_disk_and_a_restart(hosts):
    fleet = lose_a_disk_and_restart_a_second(hosts, "abcd")

    wait_until(fleet.nodes["b"].is_ready, "b has caught up", patience=10)
    fleet.assert_serves("saved")


def test_three_masters_resume_by_themselves_after_a_lost_disk_and_a_restart(hosts):
    fleet = lose_a_disk_and_restart_a_second(hosts, "abc")

    wait_until(fleet.nodes["b"].is_ready, "b has caught up", patience=10)
    fleet.assert_serves("saved")


def test_so_do_they_if_the_lost_disks_place_is_taken_by_the_one_that_it_succeeded(hosts):
    fleet = ChangingFleet(hosts)
    fleet.kill("a")
    fleet.start("a2")
    wait_until(fleet.nodes["a2"].is_ready, "it has the votes")
    fleet.await_health()
    fleet.put("saved")
    fleet.cut_power()

    fleet.start(*"abc")

    fleet.assert_serves("saved")
    assert fleet.nodes["a"].exit_status() == 3
