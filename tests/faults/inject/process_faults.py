"""A fault is a generator: it strikes, yields its victims, and heals."""

import contextlib
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from faults.inject.rig import Rig, Unsuitable
from faults.record import audit
from faults.record.tool import wait_for

STAYING = "staying beyond the --drain-timeout"
CANNOT_KEEP_AN_OWNER = ("kill_worker", "stop_worker", "terminate_owner")


@contextlib.contextmanager
def dead(victims: list):
    for victim in victims:
        victim.signal(signal.SIGKILL)
    for victim in victims:
        victim.kill()
    yield
    for victim in victims:
        victim.start()


@contextlib.contextmanager
def rationed(victims: list, moment: float, rest: float):
    healed = threading.Event()

    def ration():
        while not healed.wait(moment):
            for victim in victims:
                victim.signal(signal.SIGSTOP)
            healed.wait(rest)
            for victim in victims:
                victim.signal(signal.SIGCONT)

    with ThreadPoolExecutor() as pool:
        rationing = pool.submit(ration)
        try:
            yield
        finally:
            healed.set()
        rationing.result()


def kill(rig: Rig, victims: list):
    with rig.claim(victims), dead(victims):
        yield victims


def stop(rig: Rig, victims: list):
    with rig.claim(victims):
        for victim in victims:
            victim.signal(signal.SIGSTOP)
        try:
            yield victims
        finally:  # A fault that was to follow may have been unsuitable.
            for victim in victims:
                victim.signal(signal.SIGCONT)


def terminate(rig: Rig, victim):
    """Other faults can leave an owner with last copies that nobody can take until they are healed.
    It must then say so, and go at a second signal. Otherwise it must go by itself."""
    with rig.claim([victim]):
        said_before = victim.times_logged(STAYING)
        victim.signal(signal.SIGTERM)
        yield [victim]

        def complaint():
            others = [name for name in rig.faults_in_force if name not in CANNOT_KEEP_AN_OWNER]
            if others and victim.times_logged(STAYING) > said_before:
                victim.insist()
                return None
            return not victim.has_exited and "it still runs"

        wait_for(f"{victim.name} to end", complaint)
        victim.await_exit()
        victim.start()


def majority(rig: Rig) -> list:
    return rig.random.sample(rig.cluster.masters, len(rig.cluster.masters) // 2 + 1)


def kill_worker(rig: Rig):
    yield from kill(rig, [rig.any(rig.cluster.workers)])


def stop_worker(rig: Rig):
    yield from stop(rig, [rig.any(rig.cluster.workers)])


def kill_machine(rig: Rig):
    owners = rig.machine()
    with rig.claim(owners):
        rig.lose_pool(owners[0])
        with dead(owners):
            since = rig.log.clock.latest()
            yield owners
            rig.log.write("dead", since=since, nodes=[owner.name for owner in owners])


def kill_zone(rig: Rig):
    """No pool counts as lost, so that the record excuses the loss of no value."""
    yield from kill(rig, rig.zone())


def stop_zone(rig: Rig):
    yield from stop(rig, rig.zone())


def stop_owner(rig: Rig):
    yield from stop(rig, [rig.any(rig.cluster.owners)])


def stop_many_owners(rig: Rig):
    """Every holder of some values is silent, which must not cost them their last copies."""
    owners = rig.cluster.owners
    yield from stop(rig, rig.random.sample(owners, rig.random.randint(2, len(owners))))


def remove_living_owner(rig: Rig):
    """It is fenced while stopped, its workers read on, and it wakes up believing in its copies."""
    owner = rig.any(rig.cluster.owners)
    if not (rig.cluster.tool.status() or {}).get("healthy"):
        raise Unsuitable
    with rig.claim([owner]):
        rig.lose_pool(owner)
        owner.signal(signal.SIGSTOP)
        rig.cluster.tool.order("remove", owner.name)
        yield [owner]
        owner.signal(signal.SIGCONT)
        rig.pause(0, 1)
        owner.kill()
        owner.start()


def terminate_owner(rig: Rig):
    owner = rig.any(rig.cluster.owners)
    rig.lose_pool(owner)
    yield from terminate(rig, owner)


def kill_leader(rig: Rig):
    yield from kill(rig, [rig.leader()])


def stop_leader(rig: Rig):
    yield from stop(rig, [rig.leader()])


def terminate_leader(rig: Rig):
    yield from terminate(rig, rig.leader())


def replace_master(rig: Rig):
    """Its replicas move away, and back to a new one, while other faults strike."""
    master = rig.any(rig.cluster.masters)

    def replace():
        rig.order("remove-master", master.name, "--timeout", "20s")
        with dead([master]):
            master.disk.wipe(rig.random)
        rig.order("add-master", master.name, master.address)

    with rig.claim([master]), ThreadPoolExecutor() as pool:
        replaced = pool.submit(replace)
        yield [master]
        replaced.result()


def kill_majority(rig: Rig):
    yield from kill(rig, majority(rig))


def stop_majority(rig: Rig):
    yield from stop(rig, majority(rig))


def stop_followers(rig: Rig):
    """The leader runs on with no quorum, and no successor is elected meanwhile."""
    leader = rig.leader()
    yield from stop(rig, [master for master in rig.cluster.masters if master is not leader])


def starve_masters(rig: Rig):
    """Some masters run for a moment in every 100 ms: too little for the work, enough to lead."""
    victims = rig.random.choice([rig.cluster.masters, [rig.leader()]])
    moment = rig.random.choice([0.0002, 0.001, 0.003])
    with rig.claim(victims), rationed(victims, moment, rest=0.1):
        yield victims


def fill_pools(rig: Rig):
    """Not healed here, since deletes can be refused until every other fault is."""
    rig.has_ballast = True
    audit.fill(rig.stores, rig.ballast_slots)
    yield rig.cluster.owners
