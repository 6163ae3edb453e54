"""An owner whose value has moved keeps its row until the new holder's disk has one."""

import os
import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from subprocess import CompletedProcess

import pytest
from disk_shim import DiskShim

from harness import KIB, Cluster, Node, metric, payload, put_eventually, run, wait_until
from known_bugs import known_bug, promise
from reboots import Start, boot, contents, cut_power, shut_down

VALUES = {f"old {number}": payload(number, 64 * KIB) for number in range(40)}


def fill_the_first(start_cluster: Start, pin: bool, owners: int = 2) -> Cluster:
    """It has the only copy of each value, and has synced it. The others are off."""
    flags = ("--shards", 2, "--disk", "64MiB")
    fleet = start_cluster(masters=1, owners=owners, replicas=1, pool_mib=32, flags=flags)
    shut_down(fleet.owners[1:])
    with fleet.connect(0) as store:
        for key, value in VALUES.items():
            put_eventually(store, key, value, pin=pin)
    wait_until(lambda: metric(fleet.owners[0], "disk_copies") == len(VALUES), "all is written")
    time.sleep(2)
    return fleet


def start_without_disk(owner: Node) -> None:
    argv = list(owner.argv)
    for flag in ("--disk", "--disk-size"):
        del argv[argv.index(flag) : argv.index(flag) + 2]
    owner.restart(argv)
    wait_until(owner.is_ready, f"{owner.name} is ready")


def drain(fleet: Cluster, timeout: str) -> CompletedProcess[bytes]:
    return run("poolkv", "drain", fleet.owners[0].name, "--timeout", timeout, "--dir", fleet.dir)


def await_move_to(fleet: Cluster, owner: Node) -> None:
    with owner.connect() as store:
        wait_until(
            lambda: all(list(store.where(key).owners) == [owner.name] for key in VALUES),
            "every value has moved",
        )


def test_a_drain_of_unpinned_values_to_an_owner_without_a_disk_ends(start_cluster: Start) -> None:
    fleet = fill_the_first(start_cluster, pin=False)
    start_without_disk(fleet.owners[1])
    assert drain(fleet, "30s").returncode == 0
    assert contents(fleet.owners[1], VALUES) == VALUES


def test_a_drain_of_pins_ends_once_an_owner_with_a_disk_has_joined(start_cluster: Start) -> None:
    fleet = fill_the_first(start_cluster, pin=True, owners=3)
    _, diskless, late = fleet.owners
    start_without_disk(diskless)
    drain(fleet, "100ms")
    await_move_to(fleet, diskless)
    assert b"sound disks for its pins" in drain(fleet, "2s").stderr

    boot([late])
    assert drain(fleet, "30s").returncode == 0
    cut_power(fleet, fleet.owners)
    boot([late])
    assert contents(late, VALUES) == VALUES


@contextmanager
def moved_and_unsynced(fleet: Cluster) -> Iterator[None]:
    """From the first owner to the second, which syncs nothing until this ends."""
    successor = fleet.owners[1]
    shim = DiskShim(fleet.dir / "fault")
    successor.restart(shim.command(successor.argv))
    wait_until(
        lambda: successor.is_ready() and metric(successor, 'disk_state{state="working"}'),
        "its disk works",
    )
    shim.hold_syncs()
    try:
        drain(fleet, "100ms")
        await_move_to(fleet, successor)
        yield
    finally:
        shim.set(None)


def test_a_row_that_a_power_cut_has_torn_releases_no_former_holder(start_cluster: Start) -> None:
    """Bug 935."""
    fleet = fill_the_first(start_cluster, pin=False)
    former, successor = fleet.owners
    with moved_and_unsynced(fleet):
        wait_until(lambda: metric(successor, "disk_copies") == len(VALUES), "all is written")
        cut_power(fleet, fleet.owners)
    data = successor.disk / "poolkv.values"
    with data.open("r+b") as pages:
        pages.write(bytes(data.stat().st_size))
    boot(fleet.owners)
    wait_until(lambda: all(owner.is_ready() for owner in fleet.owners), "both are ready")
    time.sleep(2)  # For the leaders to ask, before a read finds the damage.
    assert contents(former, VALUES) == VALUES


@pytest.mark.parametrize("pin", [False, True])
@pytest.mark.parametrize("reboots", [False, True])
def test_values_fall_back_if_their_new_holder_dies_before_it_has_synced(
    start_cluster: Start, pin: bool, reboots: bool
) -> None:
    fleet = fill_the_first(start_cluster, pin)
    former, successor = fleet.owners
    with moved_and_unsynced(fleet):
        successor.kill()
    if reboots:
        cut_power(fleet, [former])
        boot([former])
    fleet.tool("remove", successor.name, "--force")
    assert contents(former, VALUES) == VALUES


@pytest.mark.parametrize("disk", ["unusable", "blank"])
def test_pins_come_back_from_a_new_holder_that_boots_without_its_disk(
    start_cluster: Start, disk: str
) -> None:
    """Bug 982."""
    fleet = fill_the_first(start_cluster, pin=True)
    former, successor = fleet.owners
    with moved_and_unsynced(fleet):
        cut_power(fleet, fleet.owners)
    if disk == "blank":
        shutil.rmtree(successor.disk)
    else:
        os.link(successor.disk / "poolkv.index", successor.disk / "link")  # No owner opens that.
    boot(fleet.owners)
    assert contents(former, VALUES) == VALUES


@known_bug(983)
def test_an_owner_without_a_disk_powers_off_after_a_former_holder(start_cluster: Start) -> None:
    fleet = fill_the_first(start_cluster, pin=True)
    former, diskless = fleet.owners
    diskless.argv += ["--drain-timeout", "2s"]
    start_without_disk(diskless)
    shut_down([former])
    await_move_to(fleet, diskless)
    os.kill(diskless.pid, signal.SIGTERM)
    try:
        with promise():
            wait_until(lambda: not diskless.is_running(), "it has gone", 25)
    finally:
        diskless.kill()
