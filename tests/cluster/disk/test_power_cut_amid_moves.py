"""A pin's durable copy is given up only once the one that replaces it is durable (bug 703)."""

import os
import signal
import time

import pytest

from harness import KIB, Cluster, metric, payload, put_eventually, run, wait_until
from reboots import Start, boot, contents, cut_power, shut_down, start_with_disks
from volumes import lose_what_is_unsynced, thin_store

PINS = {f"pin {number}": payload(number, 64 * KIB) for number in range(120)}


def test_old_pins_outlast_a_power_cut_during_a_shutdown(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "64MiB", owners=4)
    volumes = [fleet.dir / f"{owner.name}.volume" for owner in fleet.owners]
    with thin_store() as drives:
        for owner, volume in zip(fleet.owners, volumes, strict=True):
            drives.make_volume(volume)
            owner.argv = owner.argv_with("--disk", volume / "disk")
            owner.restart()
            wait_until(owner.is_ready, f"{owner.name} is ready")
        wait_until(
            lambda: all(metric(owner, 'disk_state{state="working"}') for owner in fleet.owners),
            "the disks work",
        )
        stores = fleet.connect_to_all()
        for number, (key, value) in enumerate(PINS.items()):
            put_eventually(stores[number % 4], key, value, pin=True)
        time.sleep(3)  # Each pin is durable on two disks.

        def holders(key: str) -> set[str]:
            return set(stores[3].where(key).owners)

        shared = next(key for key in PINS if fleet.owners[3].name not in holders(key))
        stopping = holders(shared)
        for owner in fleet.owners:
            if owner.name in stopping:
                os.kill(owner.pid, signal.SIGTERM)
        wait_until(lambda: not stopping & holders(shared), "a pin has moved from both holders")
        for owner in fleet.owners:
            os.kill(owner.pid, signal.SIGSTOP)
        for volume in volumes:
            lose_what_is_unsynced(volume)
        cut_power(fleet, fleet.owners)
        for volume in volumes:
            drives.reboot(volume)
        boot(fleet.owners)
        found = contents(fleet.owners[0], PINS)
        for owner in fleet.owners:
            owner.kill()
    assert sum(found[key] != value for key, value in PINS.items()) == 0


def pin_beside_bad_disks(start_cluster: Start, disks_open: bool) -> tuple[Cluster, list[str]]:
    """Only the first two disks are sure to work. It returns the pins that are on both."""
    fleet = start_with_disks(start_cluster, "64MiB", owners=4, flags="--drain-timeout 20s")
    sound, targets = fleet.owners[:2], fleet.owners[2:]
    shut_down(targets)
    for owner in [] if disks_open else targets:
        os.link(owner.disk / "poolkv.index", owner.disk / "link")  # No owner opens such a file.
    boot(targets)
    fleet.tool("wait")
    with sound[0].connect() as store:
        for key, value in PINS.items():
            put_eventually(store, key, value, pin=True)
        names = {owner.name for owner in sound}
        durable = [key for key in PINS if set(store.where(key).owners) == names]
    assert durable
    return fleet, durable


def lost_to_a_power_cut(fleet: Cluster, keys: list[str]) -> list[str]:
    cut_power(fleet, [owner for owner in fleet.owners if owner.is_running()])
    for owner in fleet.owners:
        (owner.disk / "link").unlink(missing_ok=True)
    boot(fleet.owners)
    wait_until(lambda: all(owner.is_ready() for owner in fleet.owners), "the owners serve")
    found = contents(fleet.owners[0], keys)
    return [key for key in keys if found[key] != PINS[key]]


@pytest.mark.parametrize("disks_open", [True, False])
def test_old_pins_outlast_a_move_to_owners_without_disks(
    start_cluster: Start, disks_open: bool
) -> None:
    fleet, durable = pin_beside_bad_disks(start_cluster, disks_open)
    shut_down(fleet.owners[:2])
    assert contents(fleet.owners[2], PINS) == PINS
    assert lost_to_a_power_cut(fleet, durable) == []


@pytest.mark.parametrize("stopped", [False, True])
def test_old_pins_outlast_a_drain_beside_bad_disks(start_cluster: Start, stopped: bool) -> None:
    fleet, durable = pin_beside_bad_disks(start_cluster, disks_open=False)
    for owner in fleet.owners[:2]:
        drain = run("poolkv", "drain", owner.name, "--timeout", "5s", "--dir", fleet.dir)
    assert b"sound disks for its pins" in drain.stderr
    if stopped:
        shut_down(fleet.owners[:2])
    assert lost_to_a_power_cut(fleet, durable) == []
