"""A change of members leaves no group weaker than it seems, or stuck.

Bugs 13, 14, 116, 140, 147 and 151.
"""

import itertools
import os
import signal
import subprocess
import time
from contextlib import ExitStack, contextmanager

import pytest
from changing_fleet import ChangingFleet
from roll_calls import assert_none_elects, paused

from harness import PATIENCE, wait_until
from hosts import master_address
from network import between, dropping

SLOW_SYNC = b"""
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) { usleep(100000); return syscall(SYS_fdatasync, fd); }
"""


@contextmanager
def slow_syncs(hosts, monkeypatch):
    """For the daemons that are started meanwhile."""
    library = hosts.dir / "slow.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SLOW_SYNC, check=True
    )
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library), prepend=":")
        patch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
        yield


def assert_it_heals_by_itself(fleet):
    def is_healthy():
        status = fleet.status()
        assert not status.get("lost_groups"), status["problems"]
        return status.get("healthy")

    wait_until(is_healthy, "the fleet is healthy")
    fleet.assert_serves("saved")
    assert fleet.nodes["c"].exit_status() == 3


@pytest.mark.parametrize("delay", [0, 0.15])
def test_another_disk_may_be_lost_while_a_healthy_master_is_replaced(hosts, delay):
    fleet = ChangingFleet(hosts, shards=48)
    fleet.put("saved")
    fleet.start_on_new_host("c2")
    fleet.announce("c")
    fleet.await_replicas("c2")
    time.sleep(delay)

    fleet.wipe("b")
    time.sleep(2)  # Its leaders count on it for a while yet.
    fleet.start("b")

    assert_it_heals_by_itself(fleet)


@pytest.mark.parametrize("delay", [0.05, 0.2])
def test_both_hosts_of_a_master_may_be_lost_while_it_is_replaced(hosts, delay):
    fleet = ChangingFleet(hosts, shards=48)
    fleet.put("saved")
    fleet.start_on_new_host("c2")
    fleet.announce("c")
    fleet.await_replicas("c2")
    time.sleep(delay)

    fleet.kill("c", "c2")

    wait_until(lambda: fleet.status().get("leaderless_shards") == 0, "a and b lead every shard")
    fleet.assert_serves("saved")
    fleet.add("c3")
    fleet.await_health()
    fleet.assert_serves("saved")


def test_another_host_may_fall_silent_while_a_slow_master_is_replaced(hosts, monkeypatch):
    fleet = ChangingFleet(hosts, shards=48)
    fleet.kill("c")
    with slow_syncs(hosts, monkeypatch):
        fleet.start("c")
    fleet.await_health("c")
    fleet.put("saved")
    with fleet.saving("saved"):
        fleet.start_on_new_host("c2")
        fleet.announce("c")
        fleet.await_replicas("c2")
        os.kill(fleet.nodes["b"].pid, signal.SIGSTOP)
        time.sleep(2)
    fleet.wipe("b")
    fleet.start("b")

    assert_it_heals_by_itself(fleet)


def test_a_former_host_that_still_votes_is_not_taken_for_a_lost_disk(hosts):
    fleet = ChangingFleet(hosts)
    fleet.put("saved")
    fleet.start_on_new_host("c2")
    fleet.kill("c2")
    fleet.announce("c")
    fleet.put("saved")

    with paused(fleet.owners):  # So that the groups stay without leaders.
        fleet.kill("a")
        fleet.wipe("b")
        fleet.start("a", "b", "c2")
        assert_none_elects(fleet.nodes["a"])
        status = fleet.status()

    assert status["leaderless_shards"] > 0
    assert not status["lost_groups"], status["problems"]
    assert_it_heals_by_itself(fleet)


def test_a_dead_master_whose_groups_have_moved_on_is_no_lost_disk_after_a_power_loss(hosts):
    fleet = ChangingFleet(hosts)
    fleet.put("saved")
    fleet.kill("c")
    fleet.start_on_new_host("d")
    fleet.kill("d")
    fleet.announce("d")
    # It runs out of time, so no later entry goes to the shards when they have moved.
    wait_until(
        lambda: "still leaving" in fleet.tool("remove-master", "c", "--timeout", "1s").stderr,
        "c is leaving",
    )
    del fleet.listed["c"]
    fleet.start("d")
    wait_until(lambda: fleet.status().get("spare_masters") == 1, "one more master may fail")

    fleet.cut_power()
    fleet.wipe("b")
    fleet.start("a", "b", "d")

    fleet.assert_serves("saved")


@pytest.mark.parametrize("loses_a_disk", [False, True])
def test_a_replaced_host_counts_for_nothing_after_a_power_loss(hosts, loses_a_disk):
    fleet = ChangingFleet(hosts)
    fleet.put("saved")
    fleet.replace_host("b")
    fleet.await_health()

    fleet.cut_power()
    if loses_a_disk:
        fleet.wipe("c")
    fleet.start("a", "b2", "c")

    fleet.await_health()
    fleet.assert_serves("saved")


def test_a_fleet_that_has_shrunk_to_one_master_can_grow_again(hosts):
    fleet = ChangingFleet(hosts)
    fleet.remove("b")
    fleet.remove("c")

    fleet.add("d")
    fleet.add("e")

    wait_until(lambda: fleet.status().get("spare_masters") == 1, "a master may fail")


def test_two_dead_masters_of_five_are_replaced_under_new_names(hosts):
    fleet = ChangingFleet(hosts, "abcde")
    fleet.put("saved")
    fleet.kill("d", "e")

    for name in "fg":
        fleet.start_on_new_host(name)
        fleet.announce(name)
    for name in "de":
        fleet.order("remove-master", name, "--timeout", f"{PATIENCE}s")

    fleet.await_health()
    fleet.assert_serves("saved")


@pytest.mark.parametrize("restart", [False, True])
def test_the_only_master_is_replaced_though_its_shards_move_long_after_the_root(
    hosts, monkeypatch, restart
):
    fleet = ChangingFleet(hosts, "a", 96)
    fleet.put("saved")
    first = dict(fleet.listed)
    with slow_syncs(hosts, monkeypatch):
        fleet.start_on_new_host("a2")
    assert hosts.tool(first, "add-master", "a", fleet.listed["a"]).returncode == 0
    if restart:
        wait_until(lambda: len([*(hosts.dir / "a2").glob("snapshot-*")]) > 48, "half have moved")
        if fleet.nodes["a"].is_running():
            fleet.nodes["a"].restart()

    assert fleet.nodes["a"].exit_status() == 3
    fleet.assert_serves("saved")


def test_a_shard_moves_on_though_its_only_voter_has_missed_the_new_host_of_the_roots_leader(hosts):
    fleet = ChangingFleet(hosts, "abc", 12, "--shard-replicas", 1, "--accept-loss-by-a-minority")
    fleet.put("saved")
    fleet.await_health()
    fleet.start_on_new_host("b2")  # First, so that a2's own list does not have the old host.
    with fleet.nodes["b"].paused():
        fleet.replace_host("a")
        fleet.announce("b")
        fleet.await_replicas("b2")
        time.sleep(3)  # The root does without the old disk by then, and nobody who leads dials it.

    assert fleet.nodes["b"].exit_status() == 3
    fleet.assert_serves("saved")


def test_a_successor_is_taken_in_though_it_is_cut_off_from_the_roots_leader(hosts):
    fleet = ChangingFleet(hosts)
    fleet.kill("c")
    with dropping(*between(fleet.listed["a"], master_address(10))):
        fleet.start_on_new_host("c2")
        fleet.announce("c")
        wait_until(fleet.nodes["c2"].is_ready, "the successor has caught up", patience=15)


def test_shards_serve_though_the_roots_leader_is_cut_off_from_two_former_hosts(hosts):
    fleet = ChangingFleet(hosts, shards=48)
    former = [fleet.listed["b"], fleet.listed["c"]]
    for disk in ("x", "b2", "c2"):
        fleet.start_on_new_host(disk)

    def cuts(names):
        pairs = itertools.product(map(fleet.listed.get, names), former)
        return dropping(*itertools.chain.from_iterable(itertools.starmap(between, pairs)))

    with ExitStack() as stack:
        stack.callback(fleet.kill, "b", "c")  # They may have retired by then.
        with cuts("xbc"):  # So that the root moves before the shards.
            for name in "xbc":
                fleet.announce(name)
            time.sleep(0.6)
            stack.enter_context(cuts("a"))
        time.sleep(8)
        keys = [str(number) for number in range(200)]
        assert not any(fleet.writer.put_many(keys, [b"value"] * len(keys), timeout=5))
