"""More disks go than the masters can spare. The fleet must stop, until it is founded anew."""

import contextlib
import signal
import time

from faults.inject.cluster import Master
from faults.inject.disk import Disk
from faults.inject.process_faults import dead
from faults.inject.rig import Rig
from faults.inject.slips import wipe_if_retired
from faults.record import audit
from faults.record.store import RecordedStore, fresh_value
from faults.record.tool import Stuck, wait_for
from faults.record.workloads import COLD, USUAL_KEYS

BEYOND_ELECTIONS = 6  # Seconds in which a group that must stop would have started instead.


def a_shards_masters(rig: Rig) -> list[Master]:
    """A founding places shards on neighbours in the list, if those divide evenly."""
    masters = rig.cluster.masters
    count = min(len(masters), rig.cluster.shape.shard_replicas)
    start = rig.random.randrange(0, len(masters), count)
    return rig.random.sample(masters[start : start + count], count)


@contextlib.contextmanager
def with_sleeper(rig: Rig):
    """Gives a client. Another owner may sleep through it, with old copies and writes."""
    sleepers = rig.random.sample(rig.cluster.owners, rig.random.randint(0, 1))
    for owner in sleepers:
        owner.signal(signal.SIGSTOP)
    yield rig.store(avoiding=sleepers)
    for owner in sleepers:
        owner.signal(signal.SIGCONT)


def check_it_stays_stopped(rig: Rig, store: RecordedStore, lost: list[Master]):
    """No order brings back a group that has lost those disks. The other groups lose nothing."""
    cluster, names = rig.cluster, ",".join(master.name for master in lost)
    rig.pause(2, 2)
    for master in cluster.masters:
        if master not in lost:
            cluster.tool.order(*master.recovery("--without", names, "--timeout", "1s"))
    deadline = time.monotonic() + BEYOND_ELECTIONS
    while time.monotonic() < deadline:
        if (cluster.tool.status() or {}).get("healthy"):
            raise Stuck("a majority of the disks is gone, and the status is healthy")
    if not audit.unanswered(store, USUAL_KEYS + audit.PROBES):
        raise Stuck("a majority of the disks is gone, and every key is answered")


def found_anew(rig: Rig, store: RecordedStore):
    """As the manual says. The owners run on, and must join the new fleet by themselves."""
    with dead(rig.cluster.masters):
        format_anew(rig, rig.cluster.masters)
    audit.await_service(store)
    rig.cluster.tool.await_word_of_founding()
    audit.write_setup(store, rig.cluster.shape.replicas)


def start_afresh(rig: Rig, store: RecordedStore, lost: list[Master]):
    """Those masters run on empty disks."""
    check_it_stays_stopped(rig, store, lost)
    await_call_to_format(rig)
    found_anew(rig, store)


def wipe(rig: Rig, masters: list[Master], damage=Disk.wipe):
    with dead(masters):
        for master in masters:
            damage(master.disk, rig.random)


def await_call_to_format(rig: Rig):
    rig.await_status(
        "the status to ask for that", lambda s: "format the fleet anew" in str(s["problems"])
    )


def wipe_most_disks(rig: Rig, damage=Disk.wipe):
    """The disk that is left is behind, so to go on from it would bring old values back."""
    with rig.alone() as daemons, with_sleeper(rig) as store:
        behind, *others = a_shards_masters(rig)
        with dead([behind]):
            audit.pin(store, COLD[:200])
            wipe(rig, others, damage)
        start_afresh(rig, store, others)
        yield daemons


def damage_most_disks(rig: Rig):
    """Each must find its own damage, or the group would go on without what it has forgotten."""
    yield from wipe_most_disks(rig, Disk.maim)


def mislay_disk(rig: Rig):
    """Of three masters, two start on empty disks. One gets its own again after the status has
    called the fleet lost, and the fleet comes back with every value."""
    with rig.alone() as daemons:
        found, lost = rig.random.sample(rig.cluster.masters, 2)
        with dead([found, lost]):
            found.disk.back_up()
            found.disk.wipe(rig.random)
            lost.disk.wipe(rig.random)
        await_call_to_format(rig)
        wipe(rig, [found], Disk.roll_back)
        wait_for("the empty disk to catch up", lambda: lost.page("/readyz") is None and "not ready")
        wipe_if_retired(rig, found)  # The last leader may have seen its successor.
    yield daemons


def wipe_all_disks(rig: Rig):
    """Of some shard."""
    with rig.alone() as daemons, with_sleeper(rig) as store:
        wipe(rig, masters := a_shards_masters(rig))
        start_afresh(rig, store, masters)
        yield daemons


def lose_most_hosts(rig: Rig):
    """They come back on empty disks, and the fleet is founded anew. Then they go again."""
    with rig.alone() as daemons:
        # The first in the list stays. It leads the root, and does so in each fleet.
        gone = sorted(a_shards_masters(rig), key=rig.cluster.masters.index)[1:]
        for _ in range(2):
            with dead(gone):
                check_it_stays_stopped(rig, rig.store(avoiding=[]), gone)
                rig.pause(0, 2)
                for master in gone:
                    master.disk.wipe(rig.random)
            await_call_to_format(rig)
            found_anew(rig, rig.store(avoiding=[]))
            rig.await_recovery()
        yield daemons


def format_most_disks(rig: Rig):
    """Two new disks are formatted instead of left empty. The operator wipes them again."""
    with rig.alone() as daemons:
        with dead(masters := a_shards_masters(rig)[1:]):
            for master in masters:
                master.disk.wipe(rig.random)
                rig.cluster.format(master)
        rig.pause(2, 4)
        wipe(rig, masters)
        start_afresh(rig, rig.store(avoiding=[]), masters)
        yield daemons


def format_all_disks(rig: Rig):
    with rig.alone() as daemons:
        found_anew(rig, rig.store(avoiding=[]))
        rig.await_service(avoiding=[])
        yield daemons


def format_anew(rig: Rig, masters: list[Master]):
    since = rig.log.clock.earliest()
    for master in masters:
        master.disk.wipe(rig.random)
        rig.cluster.format(master)
    rig.pause(2, 3)  # Workers read on until their owner's leases end.
    rig.log.write("founded", since=since)


def miss_masters_in_founding(rig: Rig):
    """The last three run on with the old fleet's shards. Puts may fail, but none may vanish."""
    cluster = rig.cluster
    with rig.alone() as daemons:
        # Owners that start in the same order as before get numbers that the old fleet knows.
        numbers = {owner["name"]: owner["incarnation"] for owner in cluster.tool.status()["owners"]}
        owners = sorted(cluster.owners, key=lambda owner: numbers[owner.name])
        missed = cluster.masters[-3:]
        for owner in owners:
            owner.kill()
        with dead(cluster.masters[:-3]):
            format_anew(rig, cluster.masters[:-3])
        for owner in owners:
            owner.start()
            rig.pause(0.3, 0.3)
        cluster.tool.await_word_of_founding()
        saved = []
        for store in rig.stores:
            keys = rig.random.sample(COLD, 200)
            words = store.put(keys, [fresh_value(64) for _ in keys], pin=True)
            saved += [key for key, word in zip(keys, words, strict=True) if word == "ok"]
            rig.store(avoiding=[]).get(keys)
        yield daemons
        with dead(missed):
            audit.read(rig.store(avoiding=[]), saved)
            for master in missed:
                master.disk.wipe(rig.random)
        await_call_to_format(rig)
        found_anew(rig, rig.store(avoiding=[]))
