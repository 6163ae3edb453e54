"""Faults of the masters' disks."""

import signal

from faults.inject.disk import Disk
from faults.inject.process_faults import dead
from faults.inject.rig import Rig


def come_back_damaged(rig: Rig, damage, others: list):
    victim = rig.leader() if rig.random.random() < 0.5 else rig.any(rig.cluster.masters)
    victims = [victim, *(master for master in others if master is not victim)]
    with rig.claim(victims):
        rig.damage_disk(victim)
        if damage is Disk.roll_back:
            victim.signal(signal.SIGSTOP)
            victim.disk.back_up()
            victim.signal(signal.SIGCONT)
            rig.pause(0.5, 2)
        with dead(victims):
            damage(victim.disk, rig.random)
            yield victims


def wipe_disk(rig: Rig):
    yield from come_back_damaged(rig, Disk.wipe, [])


def roll_back_disk(rig: Rig):
    yield from come_back_damaged(rig, Disk.roll_back, [])


def tear_disk(rig: Rig):
    yield from come_back_damaged(rig, Disk.tear, [])


def corrupt_disk(rig: Rig):
    yield from come_back_damaged(rig, Disk.corrupt, [])


def format_disk(rig: Rig):
    """An operator's mistake: the master runs as the founder of another fleet until it is wiped."""
    master = rig.leader()
    with rig.claim([master]):
        rig.damage_disk(master)
        with dead([master]):
            master.disk.wipe(rig.random)
            rig.cluster.format(master)
        yield [master]
        with dead([master]):
            master.disk.wipe(rig.random)


def kill_all_and_damage_one(rig: Rig):
    """The damaged master and one that lagged make a majority that misses committed writes."""
    damage = rig.random.choice([Disk.wipe, Disk.roll_back, Disk.tear, Disk.corrupt])
    yield from come_back_damaged(rig, damage, rig.cluster.masters)


def cut_all_power(rig: Rig):
    masters = rig.cluster.masters
    with rig.claim(masters):
        for master in masters:
            master.signal(signal.SIGSTOP)
        for master in masters:
            master.disk.cut_power()
        for master in masters:
            master.kill()
            master.disk.restore_power()
        yield masters
        for master in rig.random.sample(masters, len(masters)):
            master.start()
            rig.pause(0, 0.3)


def stall_disk(rig: Rig):
    master = rig.leader()
    master.disk.require_file_system()
    with rig.claim([master]), master.disk.stalled():
        yield [master]


def fill_disk(rig: Rig):
    master = rig.leader()
    master.disk.require_file_system()
    with rig.claim([master]), master.disk.full():
        yield [master]
