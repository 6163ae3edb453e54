"""Faults of one drive among an owner's several."""

import shutil

from faults.inject.owner_disk_faults import Fault, lost_machine, shut_down
from faults.inject.process_faults import dead
from faults.inject.rig import Rig
from faults.shelves import disks_in


def hinder(rig: Rig, how: str) -> Fault:
    """Until the owners have emptied it, and the status has named it alone."""

    def is_emptied(disk: dict) -> bool:
        ailing = [drive for drive in disk["drives"] if drive["state"] != "working"]
        return any(drive["saved_bytes"] == 0 for drive in ailing) and len(ailing) == 1

    with lost_machine(rig) as owners:
        for owner in owners:
            owner.disk.shim.set(how, owner.disk.drives[0])
        rig.await_service(avoiding=[])
        rig.await_status(
            "the drives to be emptied",
            lambda status: all(map(is_emptied, disks_in(status, owners))),
        )
        yield owners
        for owner in owners:
            owner.disk.shim.set(None)


def hang_drive(rig: Rig) -> Fault:
    yield from hinder(rig, "hung")


def fail_drive(rig: Rig) -> Fault:
    yield from hinder(rig, "failing")


def replace_drive(rig: Rig) -> Fault:
    with lost_machine(rig) as owners:
        with dead(owners):
            for owner in owners:
                shutil.rmtree(rig.random.choice(owner.disk.drives))
        yield owners


def roll_back_drive(rig: Rig) -> Fault:
    with lost_machine(rig) as owners:
        drives = [rig.random.choice(owner.disk.drives) for owner in owners]
        for drive in drives:
            shutil.copytree(drive, drive.with_suffix(".old"))
        yield owners
        with dead(owners):
            for drive in drives:
                shutil.rmtree(drive)
                drive.with_suffix(".old").rename(drive)


def swap_drives(rig: Rig) -> Fault:
    """Every owner finds two at each other's paths. That excuses no loss."""
    with rig.alone(), shut_down(rig.cluster.owners):
        for owner in rig.cluster.owners:
            one, other = rig.random.sample(owner.disk.drives, 2)
            aside = one.rename(one.with_suffix(".aside"))
            other.rename(one)
            aside.rename(other)
        yield rig.cluster.owners


FAULTS = [hang_drive, fail_drive, replace_drive, roll_back_drive, swap_drives]
