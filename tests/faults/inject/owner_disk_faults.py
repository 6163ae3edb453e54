"""Faults of the owners' disks."""

import contextlib
import time

from faults.inject.cluster import Owner
from faults.inject.owner_disk import OwnerDisk
from faults.inject.owner_restarts import misbehaving, stopped_as_planned
from faults.inject.process_faults import dead
from faults.inject.rig import Rig

SCRUB_LAP = 16  # Seconds for the fullest disk here, with the rest between two laps.
UNUSABLE = 'poolkv_owner_disk_state{state="unusable"} 1'


def hinder(rig: Rig, how: str):
    """No byte is harmed, so this excuses no loss, on however many machines."""
    owners = rig.victims()
    with rig.claim(owners), misbehaving(owners, how):
        if how == "full":
            rig.log.write("disks_full", machines=[owner.machine for owner in owners])
        yield owners


def slow_owner_disks(rig: Rig):
    yield from hinder(rig, "slow")


def hang_owner_disks(rig: Rig):
    yield from hinder(rig, "hung")


def fill_owner_disks(rig: Rig):
    yield from hinder(rig, "full")


@contextlib.contextmanager
def harmed(rig: Rig):
    owners = rig.victims()
    with rig.claim(owners):
        rig.lose_disks(owners)
        yield owners


def bring_to_light(rig: Rig, owners: list[Owner]):
    """Damage must be found by a restart, or else by the scrub. Later faults count on that."""
    if rig.random.random() < 0.2:
        time.sleep(SCRUB_LAP)
    else:
        with rig.random.choice([dead, stopped_as_planned])(owners):
            pass


def restart_if_unusable(owners: list[Owner]):
    """An owner that was just starting runs without its disk until an operator does this."""
    with stopped_as_planned([o for o in owners if UNUSABLE in (o.page("/metrics") or "")]):
        pass


def fail_owner_disks(rig: Rig):
    with harmed(rig) as owners:
        with misbehaving(owners, "failing"):
            yield owners
        restart_if_unusable(owners)


def misread_owner_disks(rig: Rig):
    with harmed(rig) as owners:
        with misbehaving(owners, "flipping"):
            yield owners
        restart_if_unusable(owners)


def drop_owners_writes(rig: Rig):
    with harmed(rig) as owners:
        with misbehaving(owners, "forgetful"):
            yield owners
        bring_to_light(rig, owners)


def damage(rig: Rig, harm):
    with harmed(rig) as owners:
        if rig.random.random() < 0.5:
            with dead(owners):
                for owner in owners:
                    harm(owner.disk, rig.random)
            yield owners
            return
        for owner in owners:
            harm(owner.disk, rig.random)
        yield owners
        bring_to_light(rig, owners)


def flip_owners_bits(rig: Rig):
    yield from damage(rig, OwnerDisk.flip_bits)


def cut_owners_files(rig: Rig):
    yield from damage(rig, OwnerDisk.cut_short)


def roll_back_owner_disks(rig: Rig):
    """They come back as they were when the fault began."""
    with harmed(rig) as owners:
        for owner in owners:
            owner.disk.back_up()
        yield owners
        with dead(owners):
            for owner in owners:
                owner.disk.roll_back(rig.random)


@contextlib.contextmanager
def without_own_disks(owners: list[Owner], meanwhile=lambda: None):
    with dead(owners):
        for owner in owners:
            owner.disk.set_aside()
        meanwhile()
    yield
    with dead(owners):
        for owner in owners:
            owner.disk.put_back()


def mislay_owner_disks(rig: Rig):
    """They run on empty ones, and then get back those whose values have been given up."""
    with harmed(rig) as owners, without_own_disks(owners):
        yield owners


def borrow_owner_disk(rig: Rig):
    owner, lender = rig.random.sample(rig.cluster.owners, 2)
    stamps = {}

    def borrow():
        owner.disk.copy(lender.disk)
        stamps.update(owner.disk.stamps())

    with rig.claim([owner, lender]):
        rig.require_calm()
        rig.require_health()  # Or the lender's disk may be one that bears no name.
        rig.lose_disks([owner])
        with without_own_disks([owner], borrow):
            yield [owner]
            if owner.disk.stamps() != stamps:
                text = f"{owner.name} wrote to the disk of {lender.name}"
                rig.log.write("violation", promise="disks", text=text)


HINDRANCES = [slow_owner_disks, hang_owner_disks, fill_owner_disks]
HARMS = [
    fail_owner_disks,
    misread_owner_disks,
    drop_owners_writes,
    flip_owners_bits,
    cut_owners_files,
    roll_back_owner_disks,
    mislay_owner_disks,
    borrow_owner_disk,
]
# What the status must come to say of the disk while the fault lasts.
REPORTED = {
    hang_owner_disks: "stalled",
    fill_owner_disks: "failing",
    fail_owner_disks: "failing",
    misread_owner_disks: "failing",
    borrow_owner_disk: "unusable",
}
