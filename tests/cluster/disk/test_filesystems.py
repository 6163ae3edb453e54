"""Disks that take most of a real filesystem, as a cache's do."""

import subprocess
from pathlib import Path

import pytest

from harness import KIB, MIB, metric, payload, put_eventually, wait_until
from reboots import Start, boot, contents, shut_down, start_with_disks
from volumes import private_mounts

PINS = {f"pin/{number}": payload(number, 64 * KIB) for number in range(12)}


def mount_new(kind: str, volume: Path) -> None:
    image = volume.with_suffix(".image")
    with image.open("wb") as file:
        file.truncate(400 * MIB)
    volume.mkdir()
    subprocess.run([f"/sbin/mkfs.{kind}", "-q", image], check=True)
    subprocess.run(["mount", "-o", "loop", image, volume], check=True)


@pytest.mark.parametrize("kind", ["ext4", "xfs", "btrfs"])
def test_values_outlast_a_restart_on_a_nearly_full_filesystem(
    start_cluster: Start, tmp_path: Path, kind: str
) -> None:
    fleet = start_with_disks(start_cluster, "8MiB")
    with private_mounts():
        for owner in fleet.owners:
            mount_new(kind, tmp_path / owner.name)
            owner.argv = owner.argv_with("--disk", tmp_path / owner.name)
            owner.argv = owner.argv_with("--disk-size", "256MiB")
            owner.restart()
        fleet.tool("wait")
        wait_until(
            lambda: all(metric(owner, 'disk_state{state="working"}') for owner in fleet.owners),
            "the disks work",
        )
        with fleet.connect(0) as store:
            for key, value in PINS.items():
                put_eventually(store, key, value, pin=True)
        shut_down(fleet.owners)
        boot(fleet.owners)
        fleet.tool("wait")
        assert contents(fleet.owners[1], PINS) == PINS
