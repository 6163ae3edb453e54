"""Disks that take most of a real filesystem, as a cache's do."""

import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import KIB, MIB, Cluster, metric, payload, put_eventually, wait_until
from reboots import Start, contents, shut_down, start_with_disks
from volumes import private_mounts

PINS = {f"pin/{number}": payload(number, 64 * KIB) for number in range(12)}


def mount_new(kind: str, volume: Path) -> None:
    image = volume.with_suffix(".image")
    with image.open("wb") as file:
        file.truncate(400 * MIB)
    volume.mkdir()
    subprocess.run([f"/sbin/mkfs.{kind}", "-q", image], check=True)
    subprocess.run(["mount", "-o", "loop", image, volume], check=True)


def move_sparsely(source: Path, target: Path) -> None:
    subprocess.run(["cp", "--archive", "--sparse=always", source, target], check=True)
    source.unlink()
    subprocess.run(["sync", "--file-system", source.parent], check=True)


def await_disks(fleet: Cluster) -> None:
    fleet.tool("wait")
    wait_until(
        lambda: all(metric(owner, 'disk_state{state="working"}') for owner in fleet.owners),
        "the disks work",
    )


@pytest.fixture(params=["ext4", "xfs", "btrfs"])
def fleet(
    start_cluster: Start, tmp_path: Path, request: pytest.FixtureRequest
) -> Iterator[Cluster]:
    started = start_with_disks(start_cluster, "8MiB")
    with private_mounts():
        for owner in started.owners:
            mount_new(request.param, tmp_path / owner.name)
            owner.argv = owner.argv_with("--disk", tmp_path / owner.name)
            owner.argv = owner.argv_with("--disk-size", "256MiB")
            owner.restart()
        await_disks(started)
        with started.connect(0) as store:
            for key, value in PINS.items():
                put_eventually(store, key, value, pin=True)
        yield started


def test_values_outlast_restarts_on_a_nearly_full_filesystem(
    fleet: Cluster, tmp_path: Path
) -> None:
    values = tmp_path / fleet.owners[0].name / "poolkv.values"
    for size in ("256MiB", "260MiB"):
        shut_down(fleet.owners)
        move_sparsely(values.rename(values.with_name("former")), values)
        for owner in fleet.owners:
            owner.restart(owner.argv_with("--disk-size", size))
        await_disks(fleet)
        assert contents(fleet.owners[1], PINS) == PINS


def test_a_page_that_is_overwritten_takes_no_new_room(fleet: Cluster, tmp_path: Path) -> None:
    shut_down(fleet.owners)
    volume = tmp_path / fleet.owners[0].name
    before = shutil.disk_usage(volume).free
    with (volume / "poolkv.values").open("r+b", buffering=0) as values:
        for size in (32 * MIB, 31 * MIB):  # As if the last pages were a pin's.
            os.pwrite(values.fileno(), bytes(size), 0)
            os.fsync(values)
    subprocess.run(["sync", "--file-system", volume], check=True)
    assert shutil.disk_usage(volume).free > before - 8 * MIB
