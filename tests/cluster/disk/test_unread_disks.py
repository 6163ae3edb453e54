"""An owner that has not seen the disk of its last run gives none of its values up."""

import fcntl
import os
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager

import pytest
from roll_calls import awaited

from harness import (
    KIB,
    Cluster,
    Node,
    metric,
    output_of,
    payload,
    put_eventually,
    read,
    wait_until,
)
from reboots import Start, boot, contents, cut_power, shut_down, start_with_disks

PINS = {f"pin/{number}": payload(number, 64 * KIB) for number in range(12)}
Mistake = Callable[[Node], AbstractContextManager[None]]


@contextmanager
def linked(owner: Node) -> Iterator[None]:
    os.link(owner.disk / "poolkv.index", owner.disk / "link")
    yield
    (owner.disk / "link").unlink()


@contextmanager
def too_large(owner: Node) -> Iterator[None]:
    argv, owner.argv = owner.argv, owner.argv_with("--disk-size", "15TiB")
    yield
    owner.argv = argv


@contextmanager
def unmounted(owner: Node) -> Iterator[None]:
    away = owner.disk.rename(f"{owner.disk}.away")
    yield
    shutil.rmtree(owner.disk)
    away.rename(owner.disk)


@pytest.fixture
def fleet(start_cluster: Start) -> Cluster:
    """Its owners have shut down, with pins on their disks."""
    started = start_with_disks(start_cluster, "16MiB")
    with started.connect(0) as store:
        for key, value in PINS.items():
            put_eventually(store, key, value, pin=True)
    shut_down(started.owners)
    return started


def boot_without_disks(fleet: Cluster) -> None:
    former = max(owner["incarnation"] for owner in fleet.status()["owners"])
    boot(fleet.owners)

    def is_advised() -> bool:
        status = fleet.status()
        are_back = all(owner["incarnation"] > former for owner in status["owners"])
        return are_back and "--force`): o0, o1" in str(status["problems"])

    wait_until(is_advised, "the status says whose copies are awaited")


@pytest.mark.parametrize("mistake", [linked, too_large, unmounted])
def test_values_outlast_starts_with_disks_that_cannot_be_read(
    fleet: Cluster, mistake: Mistake
) -> None:
    with mistake(fleet.owners[0]), mistake(fleet.owners[1]):
        for _ in range(2):
            boot_without_disks(fleet)
            time.sleep(1.5)  # Enough for a label, and for a report that gives the copies up.
            with fleet.owners[0].connect() as store:
                put_eventually(store, "new", b"served")
                assert read(store, "new") == b"served"
            assert not any(owner.is_ready() for owner in fleet.owners)
            cut_power(fleet, fleet.owners)
    boot(fleet.owners)
    fleet.tool("wait")
    assert contents(fleet.owners[1], PINS) == PINS


@pytest.mark.parametrize("mistake", [linked, unmounted])
def test_such_owners_can_be_stopped_to_mend_their_disks(fleet: Cluster, mistake: Mistake) -> None:
    with mistake(fleet.owners[0]), mistake(fleet.owners[1]):
        boot_without_disks(fleet)
        shut_down(fleet.owners)
    boot(fleet.owners)
    fleet.tool("wait")
    assert contents(fleet.owners[1], PINS) == PINS


@pytest.mark.parametrize("mistake", [linked, unmounted])
def test_a_fresh_start_ends_the_wait(fleet: Cluster, mistake: Mistake) -> None:
    with mistake(fleet.owners[0]), mistake(fleet.owners[1]):
        boot_without_disks(fleet)
        for owner in fleet.owners:
            owner.crash()
            fleet.tool("remove", "--force", owner.name)
            owner.restart([*owner.argv, "--fresh"])
        fleet.tool("wait")
        assert not any(contents(fleet.owners[1], PINS).values())


def test_a_new_drive_is_used_once_the_other_holder_has_made_up_for_the_old(fleet: Cluster) -> None:
    owner = fleet.owners[0]
    shutil.rmtree(owner.disk)
    boot(fleet.owners)
    fleet.tool("wait")
    wait_until(lambda: metric(owner, "disk_copies") == len(PINS), "the pins are on the new drive")


def test_a_lock_on_the_folder_keeps_no_owner_from_its_disk(fleet: Cluster) -> None:
    with ExitStack() as locks:
        for owner in fleet.owners:
            folder = os.open(owner.disk, os.O_RDONLY)
            locks.callback(os.close, folder)
            fcntl.flock(folder, fcntl.LOCK_EX)
        boot(fleet.owners)
        fleet.tool("wait")
        assert contents(fleet.owners[1], PINS) == PINS


@contextmanager
def held_by_a_hung_run(owner: Node) -> Iterator[None]:
    """It is of release 0.2, which has the files open and locks only the folder."""
    with (owner.disk / "poolkv.index").open("r+b"):
        folder = os.open(owner.disk, os.O_RDONLY)
        fcntl.flock(folder, fcntl.LOCK_EX)
        yield
        os.close(folder)


def test_disks_that_open_late_still_object_to_a_backup(fleet: Cluster) -> None:
    (master,) = fleet.masters
    backup, right = fleet.dir / "backup", fleet.dir / "right"
    boot(fleet.owners)
    fleet.tool("wait")
    with master.paused():
        shutil.copytree(master.data_dir, backup)
    with fleet.owners[0].connect() as store:
        put_eventually(store, "later", b"saved", pin=True)
    shut_down(fleet.owners)
    shut_down([master])
    master.data_dir.rename(right)
    backup.rename(master.data_dir)

    with held_by_a_hung_run(fleet.owners[0]), held_by_a_hung_run(fleet.owners[1]):
        boot([master, *fleet.owners])
        time.sleep(8)  # Owners check in without their disks after five.
    wait_until(lambda: awaited(fleet.status(), "objectors"), "the owners object")
    assert not master.is_ready()

    shut_down([master])
    shutil.rmtree(master.data_dir)
    right.rename(master.data_dir)
    boot([master])
    fleet.tool("wait")
    assert contents(fleet.owners[1], [*PINS, "later"]) == PINS | {"later": b"saved"}


def test_a_disk_is_not_erased_when_its_owner_outlives_another_fleet(fleet: Cluster) -> None:
    (master,), (first, second) = fleet.masters, fleet.owners
    shut_down([master])
    right = master.data_dir.rename(fleet.dir / "right")
    for _ in range(2):
        output_of(*master.argv, "--format")
        boot([master, *(owner for owner in fleet.owners if not owner.is_running())])
        wait_until(lambda: len(fleet.status()["owners"]) == 2, "both have joined the new fleet")
        wait_until(lambda: first.is_ready() and second.is_ready(), "they know that")
        shut_down([master])
        shutil.rmtree(master.data_dir)
    cut_power(fleet, fleet.owners)
    right.rename(master.data_dir)
    boot([master, *fleet.owners])
    fleet.tool("wait")
    assert contents(second, PINS) == PINS


def test_stale_files_under_the_mount_point_do_not_pass_for_the_disk(fleet: Cluster) -> None:
    """An earlier start before the mount leaves such files, once repair has ended its wait."""
    for owner in fleet.owners:
        shutil.copytree(owner.disk, f"{owner.disk}.stale")
    boot(fleet.owners)
    fleet.tool("wait")
    with fleet.owners[0].connect() as store:
        put_eventually(store, "later", b"saved", pin=True)
    shut_down(fleet.owners)
    with unmounted(fleet.owners[0]), unmounted(fleet.owners[1]):
        for owner in fleet.owners:
            os.rename(f"{owner.disk}.stale", owner.disk)
        for _ in range(2):
            boot_without_disks(fleet)
            time.sleep(1.5)  # Enough for a label, and for a report that gives the copies up.
            cut_power(fleet, fleet.owners)
    boot(fleet.owners)
    fleet.tool("wait")
    assert contents(fleet.owners[1], [*PINS, "later"]) == PINS | {"later": b"saved"}
