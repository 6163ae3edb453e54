"""A pin's durable copy is given up only once the one that replaces it is durable (bug 703)."""

import fcntl
import os
import signal
import struct
import time
from pathlib import Path

import pytest

from harness import KIB, metric, payload, put_eventually, wait_until
from known_bugs import known_bug, promise
from reboots import Start, boot, contents, cut_power, shut_down, start_with_disks
from volumes import thin_store

PINS = {f"pin {number}": payload(number, 64 * KIB) for number in range(120)}
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)


def lose_what_is_unsynced(volume: Path) -> None:
    folder = os.open(volume, os.O_RDONLY)
    assert volume.is_mount(), "it would shut down the filesystem around it"
    fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)
    os.close(folder)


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
        time.sleep(1)  # Until each `poolkv-disk` has gone.
        for volume in volumes:
            drives.reboot(volume)
        boot(fleet.owners)
        found = contents(fleet.owners[0], PINS)
        for owner in fleet.owners:
            owner.kill()
    assert sum(found[key] != value for key, value in PINS.items()) == 0


@pytest.mark.parametrize("disks_open", [True, pytest.param(False, marks=known_bug(703))])
def test_old_pins_outlast_a_move_to_owners_without_disks(
    start_cluster: Start, disks_open: bool
) -> None:
    fleet = start_with_disks(start_cluster, "64MiB", owners=4, flags="--drain-timeout 20s")
    sound, targets = fleet.owners[:2], fleet.owners[2:]
    shut_down(targets)
    links = [] if disks_open else [owner.disk / "link" for owner in targets]
    for link in links:
        os.link(link.with_name("poolkv.index"), link)  # No owner opens such a file.
    boot(targets)
    fleet.tool("wait")
    with sound[0].connect() as store:
        for key, value in PINS.items():
            put_eventually(store, key, value, pin=True)
        names = {owner.name for owner in sound}
        durable = [key for key in PINS if set(store.where(key).owners) == names]
    assert durable
    shut_down(sound)
    cut_power(fleet, targets)
    for link in links:
        link.unlink()
    boot(fleet.owners)
    found = contents(sound[0], durable)
    with promise():
        assert [key for key in durable if found[key] != PINS[key]] == []
