"""Faults that make a node late, but not silent. Most need a cluster that is `relayed`."""

import contextlib
import os
import subprocess

from faults.inject.cluster import Master, Owner
from faults.inject.network_faults import both_ways, one_way
from faults.inject.process import Daemon
from faults.inject.process_faults import rationed
from faults.inject.rig import Rig

FOR_EVER = 3600


def late(rig: Rig, victim: Daemon, paths: list[tuple[str, str]], seconds: float):
    with rig.cluster.network.delay(paths, seconds):
        yield [victim]


def an_owner_and_its_answers(rig: Rig) -> tuple[Owner, list[tuple[str, str]]]:
    owner, masters = rig.any(rig.cluster.owners), rig.cluster.masters
    senders = rig.random.choice([masters, masters, [rig.random.choice(masters)]])
    return owner, one_way(senders, [owner])


def deafen_owner(rig: Rig):
    """Its renewals arrive, and it hears nothing."""
    yield from late(rig, *an_owner_and_its_answers(rig), FOR_EVER)


def deafen_owner_of_slow_link(rig: Rig):
    """On a link that has slowed down, a master keeps its frames further apart."""
    owner = rig.any(rig.cluster.owners)
    paths = one_way(rig.cluster.masters, [owner])
    with rig.cluster.network.delay(paths, rig.random.choice([0, 0.01, 0.06])):
        rig.pause(0.7, 1)
        yield from late(rig, owner, paths, FOR_EVER)


def answer_owner_late(rig: Rig):
    """Mostly by a little less than a lease, so that it keeps one and still confirms too late."""
    seconds = rig.random.uniform(*rig.random.choice([(0.4, 1), (0.4, 1), (1, 3)]))
    yield from late(rig, *an_owner_and_its_answers(rig), seconds)


def hear_owner_late(rig: Rig):
    owner = rig.any(rig.cluster.owners)
    yield from late(rig, owner, one_way([owner], rig.cluster.masters), rig.random.uniform(0.3, 1.2))


def feed_owner_scraps(rig: Rig):
    """It hears a part of its backlog now and then: a renewal, say, and not what follows it."""
    owner, paths = an_owner_and_its_answers(rig)
    with rig.cluster.network.delay(paths, FOR_EVER):
        for _ in range(rig.random.randint(1, 6)):
            rig.pause(0.05, 0.5)
            rig.cluster.network.release(paths, rig.random.random())
        yield [owner]


def slow_master_link(rig: Rig, master: Master):
    others = rig.random.choice([rig.cluster.owners, rig.cluster.daemons])
    yield from late(rig, master, both_ways([master], others), rig.random.uniform(0.06, 0.15))


def hide_master_from_owners(rig: Rig, master: Master):
    yield from late(rig, master, both_ways([master], rig.cluster.owners), FOR_EVER)


def starve_master(rig: Rig, master: Master):
    """The longer rest is so near to a leader's lease that it may be deposed instead."""
    moment, rest = rig.random.choice([(0.003, 0.1), (0.01, 0.2)])
    with rig.claim([master]), rationed([master], moment, rest):
        yield [master]


def crowd_master(rig: Rig):
    """It shares one core with busy loops, for long enough that it may begin to hand over."""
    master, cores = rig.any(rig.cluster.masters), os.sched_getaffinity(0)
    core = {rig.random.choice(sorted(cores))}
    with contextlib.ExitStack() as stack:
        for _ in range(rig.random.randint(4, 16)):
            # The scheduler may share a core by sessions, so each has its own.
            loop = subprocess.Popen(["sh", "-c", "while :; do :; done"], start_new_session=True)
            stack.enter_context(loop)
            stack.callback(loop.kill)
            os.sched_setaffinity(loop.pid, core)
        master.confine(core)
        rig.pause(3, 5)
        yield [master]
    master.confine(cores)
