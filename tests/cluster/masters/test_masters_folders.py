"""A master does not count on a folder that its next start would refuse (bugs 541, 572 and 573)."""

import shutil
import time
from pathlib import Path

import pytest

from harness import Cluster, put_eventually, wait_until
from reboots import Start, boot, contents, shut_down

SAVED = {f"pin {number}": b"saved" for number in range(40)}


@pytest.fixture
def fleet(start_cluster: Start) -> Cluster:
    return start_cluster(masters=3, owners=2, pool_mib=32, flags=("--shards", 2))


def save(fleet: Cluster) -> None:
    store = fleet.connect(0)
    for key, value in SAVED.items():
        put_eventually(store, key, value, pin=True)


def assert_a_restart_of_all_loses_nothing(fleet: Cluster) -> None:
    fleet.tool("wait")
    shut_down(fleet.masters)
    boot(fleet.masters)
    fleet.tool("wait")
    assert contents(fleet.owners[1], SAVED) == SAVED


def without_disks(fleet: Cluster) -> set[str]:
    return {master["name"] for master in fleet.status()["masters"] if master["disk_stalled"]}


@pytest.mark.parametrize("pattern", ["label", "manifest", "cluster*", "log-*", "snapshot-*"])
def test_the_status_tells_of_a_missing_file_until_it_is_back(fleet: Cluster, pattern: str):
    master = fleet.masters[0]
    file = min(master.data_dir.glob(pattern))

    away = file.rename(fleet.dir / "away")
    wait_until(lambda: without_disks(fleet) == {master.name}, "the status tells of it")
    status = fleet.status()
    assert not status["healthy"]
    assert status["spare_masters"] == 0

    away.rename(file)
    fleet.tool("wait")


def test_masters_that_have_all_lost_their_folders_can_be_restarted_in_turn(fleet: Cluster):
    save(fleet)
    for master in fleet.masters:
        master.data_dir.rename(f"{master.data_dir}.gone")
        master.data_dir.mkdir()
    left = {master.name for master in fleet.masters}
    wait_until(lambda: without_disks(fleet) == left, "the status tells of all")

    for master in fleet.masters:
        master.terminate()
        master.restart()
        left.remove(master.name)
        wait_until(master.is_ready, f"{master.name} has caught up")
        wait_until(lambda: without_disks(fleet) == left, f"{master.name} has a disk")

    assert_a_restart_of_all_loses_nothing(fleet)


def test_a_backup_that_is_unpacked_over_a_folder_costs_no_disk_later(fleet: Cluster):
    backups = {master: Path(f"{master.data_dir}.backup") for master in fleet.masters[:2]}
    for master, backup in backups.items():
        with master.paused():
            shutil.copytree(master.data_dir, backup, ignore=shutil.ignore_patterns("spare-*"))
    save(fleet)
    for master in backups:  # Each run begins a segment, which the backup will leave in place.
        master.restart()
        fleet.tool("wait")

    for master, backup in backups.items():
        master.terminate()
        shutil.copytree(backup, master.data_dir, dirs_exist_ok=True)
        master.restart()
        fleet.tool("wait")

    assert_a_restart_of_all_loses_nothing(fleet)


def test_a_folder_that_was_covered_for_a_while_lacks_nothing(start_cluster: Start):
    fleet = start_cluster(masters=1, owners=2, pool_mib=32, flags=("--shards=2",))
    for master in fleet.masters:
        master.argv += ["--log-size", "1MiB"]  # Only so that snapshots come sooner.
        master.restart()
        fleet.tool("wait")
    store = fleet.connect(0)

    def turn_the_log_over() -> None:
        for _ in range(400):
            store.put_many(["hot"] * 300, [b"x"] * 300)

    def save_into_snapshots(value: bytes) -> None:
        for key in SAVED:
            put_eventually(store, key, value, pin=True)
        time.sleep(3)  # Until every group but the hot key's has had its last entry.
        turn_the_log_over()

    save_into_snapshots(b"old")
    covered = [master.data_dir for master in fleet.masters]
    for folder in covered:  # As a mount over it would.
        folder.rename(f"{folder}.under")
        folder.mkdir()
    turn_the_log_over()  # The segment that was open would outlast the cover.
    save_into_snapshots(b"saved")
    for folder in covered:  # "Undo that", says the log.
        folder.rename(f"{folder}.over")
        Path(f"{folder}.under").rename(folder)
    wait_until(lambda: turn_the_log_over() or fleet.status()["healthy"], "the fleet is healthy")

    assert_a_restart_of_all_loses_nothing(fleet)
