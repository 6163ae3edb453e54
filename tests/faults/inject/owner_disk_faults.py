"""Faults of owners that have disks. Only one that harms bytes, or takes a pool away before it is
written out, excuses any loss."""

import contextlib
import random
import signal
from collections.abc import Callable, Iterator

from faults.inject import disk_faults
from faults.inject.cluster import Owner
from faults.inject.owner_disk import OwnerDisk
from faults.inject.process_faults import dead
from faults.inject.rig import Rig

Fault = Iterator[list[Owner]]


@contextlib.contextmanager
def shut_down(owners: list[Owner]) -> Iterator[None]:
    for owner in owners:
        owner.signal(signal.SIGTERM)
    for owner in owners:
        owner.await_exit()
    yield
    for owner in owners:
        owner.start()


@contextlib.contextmanager
def without_power(rig: Rig, owners: list[Owner]) -> Iterator[None]:
    for owner in owners:
        owner.signal(signal.SIGSTOP)
    for owner in owners:
        owner.disk.cut_power()
    with dead([owner.keeper for owner in owners if rig.cluster.shape.keepers] + owners):
        for owner in owners:
            owner.disk.restore_power()
        yield


@contextlib.contextmanager
def misbehaving(owners: list[Owner], how: str) -> Iterator[None]:
    for owner in owners:
        owner.disk.shim.set(how)
    yield
    for owner in owners:
        owner.disk.shim.set(None)


@contextlib.contextmanager
def lost_machine(rig: Rig) -> Fault:
    owners = rig.machine()
    with rig.claim(owners):
        rig.lose_pool(owners[0])
        rig.log.write("disks_harmed", nodes=[owner.name for owner in owners])
        yield owners


def shut_down_owner(rig: Rig) -> Fault:
    owners = [rig.any(rig.cluster.owners)]
    with rig.alone(), shut_down(owners):
        yield owners


def shut_down_all(rig: Rig) -> Fault:
    with rig.alone(), shut_down(rig.cluster.owners):
        yield rig.cluster.owners


def crash_while_reclaiming(rig: Rig) -> Fault:
    with lost_machine(rig) as owners:
        for _ in range(rig.random.randint(2, 6)):
            with dead(owners):
                pass
            rig.pause(0.05, 0.6)
        yield owners


def cut_machines_power(rig: Rig) -> Fault:
    rig.cluster.owners[0].disk.require_file_system()
    with lost_machine(rig) as owners, without_power(rig, owners):
        yield owners


def cut_fleets_power(rig: Rig) -> Fault:
    """Nobody can then tell that the masters are not on backups, until the operator says so."""
    owners = rig.cluster.owners
    owners[0].disk.require_file_system()
    with rig.claim(owners):
        rig.require_health()
        rig.lose_all_pools()
        rig.log.write("disks_harmed", nodes=[owner.name for owner in owners])
        with without_power(rig, owners), rig.inject(disk_faults.cut_all_power):
            yield owners
        rig.await_status(
            "every owner to await the order",
            lambda status: all(owner["awaits_order"] for owner in status["owners"]),
        )
        rig.order("reclaim-disks")


def slow_owner_disks(rig: Rig) -> Fault:
    with rig.claim(rig.cluster.owners), misbehaving(rig.cluster.owners, "slow"):
        yield rig.cluster.owners


def hinder(rig: Rig, how: str) -> Fault:
    with lost_machine(rig) as owners, misbehaving(owners, how):
        yield owners


def hang_owner_disk(rig: Rig) -> Fault:
    yield from hinder(rig, "hung")


def fill_owner_disk(rig: Rig) -> Fault:
    yield from hinder(rig, "full")


def fail_owner_disk(rig: Rig) -> Fault:
    yield from hinder(rig, "failing")


def misread_owner_disk(rig: Rig) -> Fault:
    yield from hinder(rig, "flipping")


def lose_owners_writes(rig: Rig) -> Fault:
    yield from hinder(rig, "forgetful")


def damage(rig: Rig, harm: Callable[[OwnerDisk, random.Random], None]) -> Fault:
    """Under the running owners, or between two of their runs."""
    with lost_machine(rig) as owners:
        with dead(rig.random.choice([owners, []])):
            for owner in owners:
                harm(owner.disk, rig.random)
        yield owners


def flip_owners_bits(rig: Rig) -> Fault:
    yield from damage(rig, OwnerDisk.flip_bits)


def cut_owners_files(rig: Rig) -> Fault:
    yield from damage(rig, OwnerDisk.cut_short)


def go_back(rig: Rig, undo: Callable[[OwnerDisk, random.Random], None]) -> Fault:
    """Values are saved and ended while the fault lasts, and the disks then forget that."""
    with lost_machine(rig) as owners:
        with rig.random.choice([dead, contextlib.nullcontext])(owners):
            for owner in owners:
                owner.disk.back_up()
        yield owners
        with dead(owners):
            for owner in owners:
                undo(owner.disk, rig.random)


def tear_owners_writes(rig: Rig) -> Fault:
    yield from go_back(rig, OwnerDisk.tear_writes)


def roll_back_owner_disk(rig: Rig) -> Fault:
    yield from go_back(rig, OwnerDisk.roll_back)


def borrow_owner_disk(rig: Rig) -> Fault:
    """Afterwards they get back their own, whose values have been repaired or have ended."""
    with lost_machine(rig) as owners:
        lender = rig.random.choice([other for other in rig.cluster.owners if other not in owners])
        with dead(owners):
            for owner in owners:
                owner.disk.set_aside()
                owner.disk.copy(lender.disk)
        yield owners
        with dead(owners):
            for owner in owners:
                owner.disk.put_back()


RESTARTS = [shut_down_owner, shut_down_all, crash_while_reclaiming, cut_machines_power]
AILMENTS = [slow_owner_disks, hang_owner_disk, fill_owner_disk, fail_owner_disk, misread_owner_disk]
DAMAGES = [lose_owners_writes, flip_owners_bits, cut_owners_files, tear_owners_writes]
DAMAGES += [roll_back_owner_disk, borrow_owner_disk]
FAULTS = RESTARTS + AILMENTS + DAMAGES
# What the status must come to say of the disk while the fault lasts.
REPORTED = {
    hang_owner_disk: "stalled",
    fill_owner_disk: "failing",
    fail_owner_disk: "failing",
    misread_owner_disk: "failing",
    borrow_owner_disk: "unusable",
}
