"""A fleet before format 13 takes no harm from this release, and its way up loses nothing."""

import json
import re
import time
from pathlib import Path

import pytest
from old_fleets import (
    old_tool,
    pin_with_client,
    put_on_old_disks,
    put_with_client,
    say_that_no_other_keeper_has_its_pool,
    start_as,
    start_as_new,
    start_unfinished,
    stop_with_pools_kept,
    upgrade_status,
)

from harness import BIN, KIB, Cluster, Node, complaint, metric, payload, running, wait_until
from reboots import Start, contents, cut_power, shut_down
from released import RELEASE_0_3, RELEASES, use_programs

PINS = {f"pin {number}": payload(number, 16 * KIB) for number in range(40)}
WAY_UP = "must first be upgraded to release 0.4, up to `poolkv upgrade finish`"
LONGER_THAN_MASTERS_LISTEN = 6  # Seconds, before they take a fleet for stopped.
EITHER_RELEASE = pytest.mark.parametrize("release", ["0.3", "0.4"])


def start_in_format_12(start_cluster: Start, release: str, **shape: object) -> Cluster:
    shape = {"owners": 2, "pool_mib": 32, "flags": ("--shards", 2, "--disk", "32MiB")} | shape
    if release == "0.4":
        fleet = start_unfinished(start_cluster, **shape)
    else:
        fleet = start_cluster(**shape, programs=RELEASE_0_3 / "bin")
    wait_until(lambda: all(metric(owner, "pool_kept") for owner in fleet.owners), "they are kept")
    pin_with_client(release, fleet.owners[0], PINS)
    return fleet


def try_as_new(nodes: list[Node]) -> None:
    start_as_new(nodes)
    for node in nodes:
        wait_until(lambda node=node: WAY_UP in node.log(), f"{node.name} says how to go on")
    time.sleep(LONGER_THAN_MASTERS_LISTEN)


def check_unharmed(fleet: Cluster, release: str) -> None:
    """It serves as before, and can still take the way up."""
    old_tool(release, fleet, "wait")
    assert json.loads(old_tool(release, fleet, "upgrade", "status", "--json"))["fleet_format"] == 12
    later = {"later": b"value"}
    pin_with_client(release, fleet.owners[0], later)
    stop_with_pools_kept(fleet)
    start_as_new(fleet.masters + fleet.owners)
    assert contents(fleet.owners[1], PINS | later) == PINS | later


@EITHER_RELEASE
@pytest.mark.parametrize("count", [1, 2, 3])
def test_new_masters_leave_a_running_fleet_as_it_is(
    start_cluster: Start, release: str, count: int
) -> None:
    fleet = start_in_format_12(start_cluster, release)
    masters = fleet.masters[:count]
    for master in masters:
        master.crash()
    try_as_new(masters)
    if count == 1:
        assert not masters[0].is_ready()
        pin_with_client(release, fleet.owners[0], {"meanwhile": b"value"})

    for master in masters:
        master.crash()
    start_as(RELEASES[release] / "bin", masters)
    check_unharmed(fleet, release)


@EITHER_RELEASE
def test_new_owners_leave_their_pools_and_disks_as_they_are(
    start_cluster: Start, release: str
) -> None:
    fleet = start_in_format_12(start_cluster, release, masters=1)
    for owner in fleet.owners:
        owner.stop_for_restart()
    try_as_new(fleet.owners)
    assert not any(owner.is_ready() for owner in fleet.owners)

    fleet.owners[0].stop_for_restart()
    fleet.owners[1].crash()
    start_as(RELEASES[release] / "bin", fleet.owners)
    check_unharmed(fleet, release)
    assert all("dropping" not in owner.log() for owner in fleet.owners)


def test_an_owner_that_waits_joins_once_0_4_has_finished(start_cluster: Start) -> None:
    fleet = start_in_format_12(start_cluster, "0.4", masters=1, replicas=1)
    owner = fleet.owners[0]
    owner.stop_for_restart()
    start_as_new([owner])
    wait_until(lambda: WAY_UP in owner.log(), "it says how to go on")
    fleet.tool("upgrade", "finish")
    assert contents(owner, PINS) == PINS


def test_the_masters_rise_once_the_last_old_owner_has_stopped(start_cluster: Start) -> None:
    """Bug 1600: not because a master that has stood still has heard nobody meanwhile."""
    fleet = start_in_format_12(start_cluster, "0.3", masters=1, owners=3)
    *stopped, last = fleet.owners
    for owner in stopped:
        owner.stop_for_restart()
    shut_down(fleet.masters)
    start_as_new(stopped)
    try_as_new(fleet.masters)
    with last.paused():  # So that no greeting awaits the master.
        with fleet.masters[0].paused():
            time.sleep(LONGER_THAN_MASTERS_LISTEN)
        time.sleep(0.5)
    time.sleep(2)
    assert upgrade_status(fleet)["fleet_format"] == 12
    assert WAY_UP in fleet.status()["problems"][0]  # Bug 1601.
    assert last.name in complaint("poolkv", "upgrade", "finish", "--dir", fleet.dir)

    last.crash()
    start_as_new([last])
    assert contents(stopped[0], PINS) == PINS


def without_disk(owner: Node) -> list[str]:
    place = owner.argv.index("--disk")
    return owner.argv[:place] + owner.argv[place + 4 :]  # And without --disk-size.


def has_reclaimed(fleet: Cluster) -> bool:
    """Whether the only owner has its copies back. It gets the order that it may wait for."""
    if "poolkv reclaim-disks" in fleet.owners[0].log():
        fleet.tool("reclaim-disks")
    return fleet.owners[0].is_ready()


def await_all_on_hand(fleet: Cluster, values: dict[str, bytes]) -> None:
    wait_until(lambda: has_reclaimed(fleet), "the owner has its copies back")
    assert contents(fleet.owners[0], values) == values


@EITHER_RELEASE
def test_the_way_up_gives_no_last_copy_away(start_cluster: Start, release: str) -> None:
    """Bugs 1412 and 1413: not by a removal, nor for an owner that comes without its disk."""
    fleet = start_in_format_12(start_cluster, release, masters=1, owners=1, replicas=1)
    (owner,) = fleet.owners
    shut_down([owner])
    cut_power(fleet, fleet.masters)
    start_as_new(fleet.masters)
    use_programs(owner, BIN)
    owner.restart(without_disk(owner))
    wait_until(lambda: "has the last copies of" in owner.log(), "it is held back")
    assert "has the last copies of" in complaint("poolkv", "remove", "o0", "--dir", fleet.dir)
    owner.crash()
    owner.restart()
    assert contents(owner, PINS) == PINS


@pytest.mark.parametrize("slip", ["no disk", "no disk later", "--fresh"])
def test_nor_those_on_a_disk_of_0_2(start_cluster: Start, slip: str) -> None:
    """Bug 1530. That release told the root nothing of its disks."""
    flags, old = ("--shards", 2, "--disk", "64MiB"), RELEASES["0.2"] / "bin"
    fleet = start_cluster(masters=1, owners=1, replicas=1, pool_mib=16, flags=flags, programs=old)
    (owner,) = fleet.owners
    beyond_the_pool = {f"key {number}": payload(number, 256 * KIB) for number in range(96)}
    put_on_old_disks("0.2", fleet, beyond_the_pool)
    stop_with_pools_kept(fleet)
    start_as_new(fleet.masters)
    use_programs(owner, BIN)
    if slip == "no disk later":
        owner.restart()
        await_all_on_hand(fleet, beyond_the_pool)
        owner.stop_for_restart()

    for _ in range(2):
        owner.restart([*owner.argv, slip] if slip == "--fresh" else without_disk(owner))
        wait_until(lambda: re.search("last copies of|are missing", owner.log()), "it says why")
        owner.crash()
        owner.forget_log()
    owner.restart()
    await_all_on_hand(fleet, beyond_the_pool)


@pytest.mark.parametrize("release", ["0.2", "0.3"])
@pytest.mark.parametrize("crashes", [False, True])
def test_an_outdated_pool_does_not_pass_for_the_last_runs(
    start_cluster: Start, release: str, crashes: bool
) -> None:
    """The rest of bug 1290. The disk has passed the first pool's id on to the second."""
    flags, old = ("--shards", 2, "--disk", "64MiB"), RELEASES[release] / "bin"
    fleet = start_cluster(masters=1, owners=1, replicas=1, pool_mib=32, flags=flags, programs=old)
    (owner,) = fleet.owners
    put_on_old_disks(release, fleet, {"first": b"value"})
    wait_until(lambda: metric(owner, "pool_kept"), "its pool is kept")
    owner.stop_for_restart()
    second = f"{owner.socket}.second"
    with running(old / "poolkv-keeper", "--socket", second):
        wait_until(Path(second).is_socket, "the second keeper listens")
        owner.restart([*owner.argv, "--keeper", second, "--disk-write-limit", "1B"])
        unwritten = {f"key {number}": payload(number, 256 * KIB) for number in range(64)}
        put_with_client(release, owner, unwritten)
        wait_until(lambda: metric(owner, "pool_kept"), "the second pool is kept")
        owner.crash() if crashes else owner.stop_for_restart()
        owner.forget_log()
        shut_down(fleet.masters)

        start_as_new(fleet.masters + fleet.owners)
        wait_until(lambda: "last copies of" in owner.log() or has_reclaimed(fleet), "it decides")
        assert "joined the fleet" not in owner.log()
        owner.crash()
        owner.restart([*owner.argv, "--keeper", second])
        if crashes:
            say_that_no_other_keeper_has_its_pool(owner)
        await_all_on_hand(fleet, unwritten)
