"""More disks go than the masters can spare. Values may then be lost, but only on an order."""

import contextlib
import signal
import time
from collections.abc import Sequence

from faults.inject.cluster import Master, Owner
from faults.inject.disk import Disk
from faults.inject.late_order import late_reset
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


def without(masters: list[Master], owners: Sequence[Owner] = ()) -> list[str]:
    """The flags that give these up."""
    flags = ["--without", ",".join(master.name for master in masters)]
    return flags + ["--without-owners", ",".join(owner.name for owner in owners)] * bool(owners)


@contextlib.contextmanager
def with_sleeper(rig: Rig):
    """Gives a client, and any other owner that sleeps through it, with old copies and writes."""
    sleepers = rig.random.sample(rig.cluster.owners, rig.random.randint(0, 1))
    for owner in sleepers:
        owner.signal(signal.SIGSTOP)
    yield rig.store(avoiding=sleepers), sleepers
    for owner in sleepers:
        owner.signal(signal.SIGCONT)


def await_owners(rig: Rig):
    """They follow a reset by themselves, also those that had no link at the time."""

    def have_joined(status: dict) -> bool:
        live = sum(owner["state"] == "live" for owner in status["owners"])
        return live >= len(rig.cluster.owners)

    rig.await_status("every owner to join", have_joined)


def reset(rig: Rig, store: RecordedStore, flags: list[str], are_hosts_gone: bool = False):
    """The fleet must stay stopped and say so, until the order. Only what had stopped may go."""
    tool = rig.cluster.tool
    rig.pause(2, 2)
    deadline = time.monotonic() + BEYOND_ELECTIONS
    while time.monotonic() < deadline:
        if (tool.status() or {}).get("healthy"):
            raise Stuck("a majority of the disks is gone, and the status is healthy")
    if not are_hosts_gone:
        await_call_for_reset(rig)
    stopped = audit.unanswered(store, USUAL_KEYS + audit.PROBES)
    ordered = rig.log.clock.earliest()
    rig.log.write("stopped", t=ordered, keys=stopped)
    digest = store.client.digest(COLD[0])

    def is_stopped():
        status = tool.status()
        return "the order fails" if not status or status["leaderless_shards"] else None

    if rig.random.random() < 0.5:
        tool.order("reset", *flags, seconds=rig.random.uniform(0.01, 0.2))  # Cut short by Ctrl-C.
    wait_for("the reset", lambda: tool.order("reset", *flags) and is_stopped())
    tool.order("reset", *flags)  # The first seemed slow.
    if are_hosts_gone:
        await_owners(rig)
    rig.cluster.await_leaders()  # The root may have lost too few disks for a reset.
    audit.await_service(store)
    with audit.keeping_values(store):
        tool.order("reset", *flags)  # A colleague has not heard, and by now there is more to lose.
    if store.client.digest(COLD[0]) != digest:  # The root was among them.
        rig.log.write("stopped", t=ordered, keys=USUAL_KEYS + audit.PROBES)
        audit.write_setup(store, rig.cluster.shape.replicas)


def wipe(rig: Rig, masters: list[Master], damage=Disk.wipe):
    with dead(masters):
        for master in masters:
            damage(master.disk, rig.random)


def await_call_for_reset(rig: Rig):
    rig.await_status("the status to ask for a reset", lambda s: "reset" in str(s["problems"]))


def wipe_most_disks(rig: Rig, damage=Disk.wipe):
    """The disk that is left is behind, so to go on from it would bring old values back."""
    with rig.alone() as daemons, with_sleeper(rig) as (store, sleepers):
        behind, *others = a_shards_masters(rig)
        with dead([behind]):
            audit.pin(store, COLD[:200])
            wipe(rig, others, damage)
        reset(rig, store, without(others, sleepers))
        yield daemons


def damage_most_disks(rig: Rig):
    """Each must find its own damage, or the group would go on without what it has forgotten."""
    yield from wipe_most_disks(rig, Disk.maim)


@contextlib.contextmanager
def with_disk_mislaid(rig: Rig):
    """Of three masters, two start on empty disks, and then one gets its own again."""
    found, lost = rig.random.sample(rig.cluster.masters, 2)
    with dead([found, lost]):
        found.disk.back_up()
        found.disk.wipe(rig.random)
        lost.disk.wipe(rig.random)
    await_call_for_reset(rig)
    yield without([found, lost])
    wipe(rig, [found], Disk.roll_back)

    def complaint():
        rig.cluster.recover_if_asked()
        return lost.page("/readyz") is None and "not ready"

    wait_for("the empty disk to catch up", complaint)
    wipe_if_retired(rig, found)  # The last leader may have seen its successor.
    rig.cluster.await_health()


def reset_after_disk_is_found(rig: Rig):
    """One order arrives when the fleet has recovered, and one in the next such incident."""
    rig.cluster.network.require_faults()
    with rig.alone() as daemons, contextlib.ExitStack() as stack:
        with with_disk_mislaid(rig) as flags:
            late, later = [stack.enter_context(late_reset(rig.cluster, *flags)) for _ in range(2)]
        late()
        with with_disk_mislaid(rig):
            later()
    yield daemons


def reset_after_another_reset(rig: Rig):
    """No master starts between the two."""
    rig.cluster.network.require_faults()
    with rig.alone() as daemons:
        wipe(rig, masters := a_shards_masters(rig)[1:])
        await_call_for_reset(rig)
        with late_reset(rig.cluster, *without(masters)) as deliver:
            reset(rig, rig.stores[0], without(masters))
            with audit.keeping_values(rig.stores[0]):
                deliver()
        yield daemons


def wipe_all_disks(rig: Rig):
    """Of some shard."""
    with rig.alone() as daemons, with_sleeper(rig) as (store, sleepers):
        wipe(rig, masters := a_shards_masters(rig))
        reset(rig, store, without(masters, sleepers))
        yield daemons


def lose_most_hosts(rig: Rig):
    """They stay away until the rest has been reset, and come back on empty disks. Then the same
    hosts go again."""
    with rig.alone() as daemons:
        # The first in the list stays. It leads the root, and does so from one reset to the next.
        gone = sorted(a_shards_masters(rig), key=rig.cluster.masters.index)[1:]
        for _ in range(2):
            with dead(gone):
                reset(rig, rig.store(avoiding=[]), without(gone), are_hosts_gone=True)
                rig.pause(0, 2)
                for master in gone:
                    master.disk.wipe(rig.random)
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
        reset(rig, rig.store(avoiding=[]), without(masters))
        yield daemons


def format_all_disks(rig: Rig):
    """The owners run on, and must join the new fleet by themselves."""
    with rig.alone() as daemons:
        with dead(rig.cluster.masters):
            found_anew(rig, rig.cluster.masters)
        rig.await_service(avoiding=[])
        rig.cluster.await_health()
        rig.cluster.tool.await_word_of_founding()
        audit.write_setup(rig.stores[0], rig.cluster.shape.replicas)
        yield daemons


def found_anew(rig: Rig, masters: list[Master]):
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
            found_anew(rig, cluster.masters[:-3])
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
        rig.log.write("stopped", keys=[])  # Their shards never had a value in this fleet.
        rig.order("reset", *without(missed))
        audit.write_setup(rig.stores[0], cluster.shape.replicas)
