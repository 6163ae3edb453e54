"""Owners stop, crash and lose power, and come back with their disks."""

import contextlib
import signal

from faults.inject import disk_faults, network_faults, process_faults
from faults.inject.cluster import Owner
from faults.inject.process_faults import dead
from faults.inject.rig import Rig

LONGEST_LOOP = 8


@contextlib.contextmanager
def stopped_as_planned(owners: list[Owner]):
    """It gives no excuse for a lost value."""
    for owner in owners:
        owner.signal(signal.SIGTERM)
    for owner in owners:
        owner.await_exit()
    yield
    for owner in owners:
        owner.start()


@contextlib.contextmanager
def misbehaving(owners: list[Owner], how: str):
    for owner in owners:
        owner.disk.misbehave(how)
    yield
    for owner in owners:
        owner.disk.misbehave("")


def stop_as_planned(rig: Rig, owners: list[Owner]):
    with rig.claim(owners), stopped_as_planned(owners):
        yield owners


def stop_some_as_planned(rig: Rig):
    yield from stop_as_planned(rig, rig.some_owners())


def stop_all_as_planned(rig: Rig):
    yield from stop_as_planned(rig, rig.cluster.owners)


def roll_in_haste(rig: Rig):
    """Each is stopped before the one before it has recovered, or even registered."""
    owners = rig.cluster.owners
    with rig.claim(owners):
        for owner in rig.random.sample(owners, len(owners)):
            with stopped_as_planned([owner]):
                pass
            rig.pause(0, 0.5)
        yield owners


def fail_masters_in_recovery(rig: Rig):
    """The disks are slow, so that the recovery lasts."""
    faults = [process_faults.kill_leader, process_faults.kill_majority, process_faults.stop_leader]
    faults += [disk_faults.cut_all_power, disk_faults.wipe_disk, network_faults.isolate_leader]
    owners = rig.some_owners()
    with rig.claim(owners), contextlib.ExitStack() as slowness:
        with stopped_as_planned(owners):
            slowness.enter_context(misbehaving(owners, "slow"))
        rig.pause(0, 1)
        with rig.inject(rig.random.choice(faults)):
            rig.pause(0.3, 1.5)
        yield owners


def crash_in_recovery(rig: Rig):
    """Again and again, with a part of the copies taken back each time, or none."""
    owners = rig.victims()
    with rig.claim(owners):
        rig.lose_pools(owners)
        with misbehaving(owners, rig.random.choice(["", "slow"])):
            for _ in range(rig.random.randint(2, LONGEST_LOOP)):
                with dead(owners):
                    pass
                rig.pause(0.1, 0.7)
        yield owners


def crash_owners(rig: Rig):
    owners = rig.victims()
    with rig.claim(owners):
        rig.lose_pools(owners)
        with dead(owners):
            yield owners


def cut_owners_power(rig: Rig):
    owners = rig.victims()
    owners[0].disk.require_file_system()
    with rig.claim(owners):
        rig.lose_pools(owners)
        for owner in owners:
            owner.signal(signal.SIGSTOP)
        for owner in owners:
            owner.disk.cut_power()
        with dead(owners):
            for owner in owners:
                owner.disk.restore_power()
            yield owners


def tear_owners_writes(rig: Rig):
    """A power loss on drives that had written the last moments in any order, and in part."""
    owners = rig.victims()
    with rig.claim(owners):
        rig.lose_pools(owners)
        for owner in owners:
            owner.disk.back_up()
        rig.pause(0, 1)
        with dead(owners):
            for owner in owners:
                owner.disk.tear_writes(rig.random)
            yield owners


def drain_and_wipe(rig: Rig):
    """What lies only on its disk must move too, perhaps before it has been taken back."""
    owner = rig.any(rig.cluster.owners)
    rig.require_calm()
    with rig.alone():
        if rig.random.random() < 0.5:
            with stopped_as_planned([owner]):
                pass
            rig.await_ready(owner)
        rig.order("drain", owner.name, "--timeout", "20s")
        with dead([owner]):
            owner.disk.wipe(rig.random)
            yield [owner]


PLANNED = [stop_some_as_planned, stop_all_as_planned, roll_in_haste, fail_masters_in_recovery]
CRASHES = [crash_owners, crash_in_recovery, cut_owners_power, tear_owners_writes]
