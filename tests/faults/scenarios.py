"""What is done to the cluster while its workers run."""

import contextlib
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace

from faults import hasty_chains, relief, shelves
from faults.direct import await_direct_reads
from faults.inject import card_faults, kept_pools, procedures, slips, upgrades, wrecks
from faults.inject import disk_faults as disk
from faults.inject import drive_faults as drive
from faults.inject import late_faults as late
from faults.inject import network_faults as network
from faults.inject import owner_disk_faults as tier
from faults.inject import process_faults as process
from faults.inject.cluster import Master, Shape
from faults.inject.rig import Rig
from faults.record import audit
from faults.record.store import fresh_value
from faults.record.tool import wait_for
from faults.record.workloads import (
    COLD,
    CONTESTED,
    LONG_CHAIN,
    LONG_CHAIN_BLOCKS,
    PREFIX,
    RESTORED_BLOCKS,
    RESTORED_KEYS,
)
from faults.removals import remove_and_come_back

# While any one of these lasts, the rest of the cluster must go on serving every key.
TOLERATED = [
    process.kill_worker,
    process.stop_worker,
    process.kill_machine,
    process.stop_owner,
    process.terminate_owner,
    process.remove_living_owner,
    process.kill_leader,
    process.stop_leader,
    process.terminate_leader,
    network.isolate_leader,
    network.cut_leader_from_masters,
    network.isolate_owner,
    network.strand_leader_with_owner,
    disk.wipe_disk,
    disk.format_disk,
    disk.roll_back_disk,
    disk.tear_disk,
    disk.corrupt_disk,
    disk.stall_disk,
    disk.fill_disk,
]
# These may stop it until they are healed.
DISRUPTIVE = [
    process.kill_majority,
    process.stop_majority,
    process.stop_followers,
    process.starve_masters,
    process.stop_many_owners,
    process.fill_pools,
    network.cut_owner_from_leader,
    network.split,
    network.split_one_way,
    network.cut_random_paths,
    network.reset_connections,
    network.lose_packets,
    network.flip_bytes,
    network.spoil_new_connections,
    network.throttle,
    disk.cut_all_power,
    disk.kill_all_and_damage_one,
]
FAULTS = TOLERATED + DISRUPTIVE
LATE_OWNERS = [
    late.deafen_owner,
    late.answer_owner_late,
    late.feed_owner_scraps,
    late.hear_owner_late,
]
HALF_A_SHARE = 8  # Of the shards, with three masters.
BEYOND_EVERY_LEASE = 25
TRANSFER_LEASE = 11  # Seconds, for the largest value here.


def rounds(rig: Rig, seconds: float):
    """At least one round, each followed by a full recovery."""
    deadline = time.monotonic() + seconds
    while True:
        yield
        rig.await_recovery()
        if time.monotonic() > deadline:
            return


def strike_alone(rig: Rig, fault):
    """One that finds no victim is tried again, so that none is left out unnoticed."""

    def complaint():
        before = rig.passed_over[fault.__name__]
        with rig.inject(fault) as victims:
            rig.pause(0.5, 2)
            if fault in TOLERATED:
                rig.await_service(avoiding=victims)
        rig.await_recovery()
        return rig.passed_over[fault.__name__] > before and "it finds no victim"

    wait_for(f"{fault.__name__} to strike", complaint)


def one_leader(rig: Rig, seconds: float) -> None:
    """Each fault of a leader, where it leads every shard."""
    for _ in rounds(rig, seconds):
        for fault in (fault for fault in TOLERATED if "leader" in fault.__name__):
            strike_alone(rig, fault)


def tour(module) -> Callable:
    """Each fault of that module, alone."""

    def run(rig: Rig, seconds: float):
        for _ in rounds(rig, seconds):
            for fault in (fault for fault in FAULTS if fault.__module__ == module.__name__):
                strike_alone(rig, fault)

    return run


def storm(rig: Rig, seconds: float, faults: list = FAULTS):
    """Faults that overlap, three at most, and follow each other with no time to recover."""
    for _ in rounds(rig, seconds):
        with contextlib.ExitStack() as round_:
            active = []
            for fault in rig.random.choices(faults, k=rig.random.randint(2, 8)):
                active.append(round_.enter_context(contextlib.ExitStack()))
                active[-1].enter_context(rig.inject(fault))
                rig.pause(0, rig.random.choices([0.1, 1, 3, BEYOND_EVERY_LEASE], [6, 6, 6, 1])[0])
                while len(active) > rig.random.randint(0, 2):
                    active.pop(rig.random.randrange(len(active))).close()


def master_storm(rig: Rig, seconds: float):
    faults = [fault for fault in FAULTS if fault.__module__ == disk.__name__]
    faults += [process.kill_leader, process.kill_majority, process.stop_leader]
    storm(rig, seconds, [*faults, network.isolate_leader, network.cut_random_paths])


def owner_storm(rig: Rig, seconds: float):
    faults = [process.kill_machine, process.terminate_owner, process.remove_living_owner]
    faults += [process.stop_owner, process.stop_many_owners, process.fill_pools]
    faults += [process.kill_worker, process.stop_worker, process.kill_leader]
    faults += [network.isolate_owner, network.cut_owner_from_leader, network.flip_bytes]
    storm(rig, seconds, [*faults, network.reset_connections])


def keep_pools(rig: Rig, seconds: float) -> None:
    for _ in rounds(rig, seconds):
        for fault in kept_pools.FAULTS:
            strike_alone(rig, fault)
        with rig.inject(kept_pools.crash_all_owners), rig.inject(disk.roll_back_disk):
            rig.pause(0.5, 1)


def kept_storm(rig: Rig, seconds: float) -> None:
    faults = [process.kill_leader, process.kill_majority, process.stop_owner, process.stop_worker]
    faults += [process.fill_pools, process.terminate_owner, process.remove_living_owner]
    faults += [network.isolate_owner, network.split, disk.roll_back_disk, disk.cut_all_power]
    storm(rig, seconds, kept_pools.FAULTS * 2 + faults)
    kept_pools.need_keepers(rig, rig.cluster.owners)


def on_stocked_disks(*faults: Callable, share_left: float = 0.95) -> Callable:
    """Each fault alone. It is reported, every host serves, and no value is lost."""

    def run(rig: Rig, seconds: float) -> None:
        rig.unlucky_machine = rig.machine()[0].machine
        for _ in rounds(rig, seconds):
            shelves.stock(rig)
            rig.pause(2, 3)  # Beyond a sync.
            for fault in faults:
                with rig.inject(fault) as victims:
                    rig.pause(0.5, 1.5)
                    if fault in tier.REPORTED:
                        shelves.await_state(rig, victims, tier.REPORTED[fault])
                        rig.await_service(avoiding=[])
                rig.await_recovery()
            shelves.check_stock(rig, share_left)
            shelves.await_hits(rig)

    return run


def disk_storm(rig: Rig, seconds: float) -> None:
    rig.unlucky_machine = rig.machine()[0].machine
    storm_on_disks(rig, seconds)


def disk_wreck_storm(rig: Rig, seconds: float) -> None:
    """On any number of machines. Values go, but each loss is told and no older value returns."""
    rig.losable_machines = len(rig.cluster.owners)
    try:
        storm_on_disks(rig, seconds)
    finally:
        rig.lose_all_pools()


def storm_on_disks(rig: Rig, seconds: float) -> None:
    faults = [process.kill_machine, process.stop_owner, process.kill_leader, process.stop_leader]
    faults += [network.isolate_owner, network.split, disk.roll_back_disk]
    rig.reclaims_disks = True
    shelves.stock(rig)
    storm(rig, seconds, tier.FAULTS + faults)
    shelves.await_hits(rig)


def clears(rig: Rig, seconds: float) -> None:
    """Namespaces are cleared while an owner cannot hear of it, leaders fail, and pools are kept."""
    faults = [network.isolate_owner, process.kill_leader, kept_pools.crash_owner]
    faults += [network.strand_leader_with_owner, process.stop_owner, disk.cut_all_power]
    for _ in rounds(rig, seconds):
        for fault in faults:
            rig.pause(0.5, 1)
            with rig.inject(fault):
                rig.pause(1.2, 2)  # Beyond a serving lease.
            rig.await_recovery()


def removals(rig: Rig, seconds: float) -> None:
    for _ in rounds(rig, seconds):
        remove_and_come_back(rig)
        rig.await_recovery()


def membership(rig: Rig, seconds: float):
    faults = [process.kill_leader, process.stop_leader, process.kill_machine]
    faults += [network.isolate_leader, network.split, network.reset_connections]
    for _ in rounds(rig, seconds):
        with rig.inject(process.replace_master):
            for fault in rig.random.choices(faults, k=3):
                rig.pause(0, 1)
                with rig.inject(fault):
                    rig.pause(0, 2)


def double_loss(rig: Rig, seconds: float):
    """Two machines and two masters go at once, and come back with nothing."""
    for _ in rounds(rig, seconds):
        with contextlib.ExitStack() as stack:
            victims = []
            for fault in [process.kill_machine, disk.wipe_disk] * 2:
                victims += stack.enter_context(rig.inject(fault))
            rig.await_service(avoiding=victims)


def zones(rig: Rig, seconds: float) -> None:
    """A zone comes back empty at once, stays away until all is repaired, or stands still."""

    def is_spread(status: dict) -> bool:
        return not (status["leaderless_shards"] or status["in_one_zone"])

    def is_repaired(status: dict) -> bool:
        is_noticed = any(owner["state"] == "silent" for owner in status["owners"])
        return is_noticed and is_spread(status) and not status["under_replicated"]

    steps = [(process.kill_zone, False), (process.kill_zone, True), (process.stop_zone, True)]
    for _ in rounds(rig, seconds):
        for fault, lasts in steps:
            rig.pause(1, 2)
            rig.await_status("every value to be in two zones", is_spread)
            with rig.inject(fault) as victims:
                if lasts:
                    rig.await_service(avoiding=victims)
                    rig.await_status("repairs in the other zones", is_repaired)
            rig.await_recovery()


def disaster(rig: Rig, seconds: float):
    """More is lost than R covers. Values go, but each loss is told and no older value returns."""
    rig.losable_machines = rig.cluster.shape.replicas
    for _ in rounds(rig, seconds):
        with rig.inject(process.kill_machine), rig.inject(process.kill_machine):
            rig.pause(0, 2)
        storm(rig, 0)


def stale_routes(rig: Rig, seconds: float):
    """Owners refill the offsets that old routes point to, while the leader fails over."""
    failovers = [process.kill_leader, process.stop_leader, network.strand_leader_with_owner]
    for _ in rounds(rig, seconds):
        reader = rig.any(rig.cluster.owners)
        # The reader is stopped with routes in hand, and uses them only after the refill.
        with rig.inject(process.stop, [reader]), rig.inject(rig.random.choice(failovers)):
            with rig.inject(process.kill_machine):
                rig.pause(0, 0.3)
            rig.pause(0.2, 2.5)


def stalls(rig: Rig, seconds: float):
    """Faults that end about when a lease does, or a successor is elected, and then strike again."""
    faults = [process.stop_leader, process.stop_followers, process.stop_owner]
    faults += [network.cut_leader_from_masters, network.cut_leader_from_masters]
    faults += [network.isolate_leader, network.strand_leader_with_owner]
    faults += [network.isolate_owner, network.cut_owner_from_leader, network.cut_random_paths]
    for _ in rounds(rig, seconds):
        rig.pause(0.5, 1)
        for _ in range(8):
            with contextlib.ExitStack() as stack:
                for fault in rig.random.choices(faults, k=rig.random.randint(1, 2)):
                    stack.enter_context(rig.inject(fault))
                rig.pause(0.3, 1.2)
            rig.pause(0, rig.random.choice([0.05, 0.5, 1.5]))


def overload(rig: Rig, seconds: float):
    """Masters have more to do than they can, and writes queue, while other faults strike."""
    faults = [process.kill_machine, process.stop_owner, process.kill_worker]
    faults += [network.cut_leader_from_masters, network.cut_owner_from_leader, network.throttle]
    faults += [network.reset_connections, network.lose_packets]
    for _ in rounds(rig, seconds):
        rig.pause(0.5, 1)
        with rig.inject(process.starve_masters):
            for fault in rig.random.choices(faults, k=2):
                rig.pause(1, 2)
                with rig.inject(fault):
                    rig.pause(0.3, 1.5)


def dead_holders(rig: Rig, seconds: float):
    """A put with `if_absent` neither counts on a dead holder nor replaces a pinned value."""
    for _ in rounds(rig, seconds):
        for fault in (process.kill_machine, process.stop_owner, network.isolate_owner):
            keys = rig.random.sample(COLD, 100)
            for index, store in enumerate(rig.stores):
                audit.pin(store, keys[index :: len(rig.stores)])
            for store in rig.stores:
                audit.read(store, keys)  # So that each host could answer from a copy of its own.
            with rig.inject(fault) as victims:
                if victims:
                    names = {victim.name for victim in victims}
                    audit.save_at_once(rig.store(victims), keys)
                    audit.check_saves_avoid(names, rig.store(victims), rig.cluster.tool, keys)
            rig.await_recovery()


def trickles(rig: Rig, seconds: float):
    """Links that only trickle must be replaced, even if too little is asked of them to pile up."""
    for _ in rounds(rig, seconds):
        keys = rig.random.sample(COLD, 1500)
        for some in audit.batches(keys):
            values = [fresh_value(int(16 * 1024 ** rig.random.random())) for _ in some]
            rig.random.choice(rig.stores).put(some, values, pin=True)
        with rig.inject(network.spoil_new_connections, rig.cluster.owners):
            rig.pause(1.4, 1.4)
        rig.pause(1.5, 1.5)
        with rig.inject(process.stop, rig.cluster.workers), ThreadPoolExecutor() as pool:
            list(pool.map(audit.check_light_reads_resume, rig.stores, [keys] * len(rig.stores)))


def late_owners(rig: Rig, seconds: float):
    """An owner renews, but confirms late or never, while its workers read what others overwrite."""
    for _ in rounds(rig, seconds):
        for fault in LATE_OWNERS:
            rig.pause(0.5, 0.8)
            with contextlib.ExitStack() as after, rig.inject(fault) as owners:
                if not owners:
                    return
                rig.pause(*rig.random.choice([(0, 1.2), (1.2, 2.2)]))
                if rig.random.random() < 0.4:
                    with rig.inject(process.stop, owners):
                        rig.pause(0.1, 1.2)
                if rig.random.random() < 0.3:  # It wakes to find the whole backlog.
                    after.enter_context(rig.inject(process.stop, owners))
                    after.callback(rig.pause, 0, 1)
                rig.pause(0, 0.5)


def late_evictions(rig: Rig, seconds: float):
    """An eviction's revocation waits for other traffic, and a renewal must not get past it."""
    for _ in rounds(rig, seconds):
        for _ in range(3):
            with rig.inject(late.deafen_owner_of_slow_link) as owners:
                if not owners:
                    return
                # Only now are the keys read: one that is read all the time is not evicted.
                deaf = rig.stores[rig.cluster.owners.index(owners[0])]
                audit.compare_hosts(deaf, rig.store(avoiding=owners), CONTESTED, seconds=1.4)


def late_storm(rig: Rig, seconds: float):
    faults = [process.kill_leader, process.stop_leader, process.terminate_leader]
    faults += [process.stop_owner, process.kill_machine, late.crowd_master, late.crowd_master]
    storm(rig, seconds, faults + LATE_OWNERS * 2)


def slow_masters(rig: Rig, seconds: float):
    """Faults strike while a master is slow, while it hands over, and while it gets groups back."""
    faults = [process.kill_leader, process.stop_leader, process.stop_followers]
    faults += [process.stop_owner, process.kill_machine]

    def strike(master: Master):
        rig.pause(0, 0.5)
        aimed = [(process.kill, [master]), (process.stop, [master])]
        with rig.inject(*rig.random.choice(aimed + [(fault,) for fault in faults])):
            rig.pause(0.3, 1.5)

    master = None
    for _ in rounds(rig, seconds):
        if master:
            relief.await_shards(master, 1)
            strike(master)
            rig.await_recovery()
        master = rig.random.choice(rig.cluster.masters)
        with rig.inject(late.slow_master_link, master):
            audit.await_slow_service(rig.stores[0])
            strike(master)
        rig.await_recovery()
        relief.await_shards(master, HALF_A_SHARE)
        reliefs = master.metrics()[relief.RELIEFS]
        fault = rig.random.choice([late.hide_master_from_owners, late.starve_master])
        with rig.inject(fault, master) as victims:
            if not victims:
                return
            relief.await_start(master, reliefs, rig.log)
            with rig.inject(late.deafen_owner):  # Its leases outlast the leader that gave them.
                rig.pause(0, 1)
                strike(master)
            strike(master)
            if fault is late.starve_master:
                relief.check_is_given_no_group(master)


def starved_master(rig: Rig, seconds: float):
    """A master that was deposed, and so never handed over, gets nothing back while it starves."""
    for _ in rounds(rig, seconds):
        master = rig.random.choice(rig.cluster.masters)
        relief.await_shards(master, HALF_A_SHARE)
        with rig.inject(process.stop, [master]):
            rig.await_service(avoiding=[])
        with rig.inject(late.starve_master, master):
            relief.check_is_given_no_group(master)
        relief.await_shards(master, HALF_A_SHARE)


def calls(rig: Rig, seconds: float):
    """Every call meets a slow holder, a failover and its own owner's restart, and also a calm."""
    faults = [process.stop_owner, process.kill_leader, process.kill_machine, process.stop_worker]
    for _ in rounds(rig, seconds):
        for fault in faults:
            rig.pause(4, 5)
            with rig.inject(fault):
                rig.pause(0.5, 2)


def slides(rig: Rig, seconds: float):
    """Of three owners on two machines, the last has every value."""
    for _ in rounds(rig, seconds):
        for _ in range(5):
            audit.check_pins_make_way(rig.stores[-1], rig.random)


def hasty_restores(rig: Rig, seconds: float) -> None:
    for _ in rounds(rig, seconds):
        hasty_chains.run_round(rig)


def stock_for_restorers(rig: Rig) -> None:
    for key in COLD[:RESTORED_KEYS]:
        size = rig.random.choices(RESTORED_BLOCKS, [20, 1])[0]
        rig.random.choice(rig.stores).put([key], [fresh_value(size)])


def dead_cards(rig: Rig, seconds: float) -> None:
    stock_for_restorers(rig)
    for _ in rounds(rig, seconds):
        for fault in card_faults.FAULTS:
            with rig.inject(fault):
                rig.pause(0.5, 2)
                rig.await_service(avoiding=[])
                await_direct_reads(rig)
            rig.await_recovery()


def card_storm(rig: Rig, seconds: float) -> None:
    storm(rig, seconds, FAULTS + 8 * card_faults.FAULTS)


def direct_reads(rig: Rig, seconds: float) -> None:
    faults = [process.stop_worker, process.kill_worker, process.stop_owner, process.kill_machine]
    faults += [process.remove_living_owner, network.isolate_owner, process.stop_leader]
    stock_for_restorers(rig)
    for _ in rounds(rig, seconds):
        for fault in faults:
            with rig.inject(fault) as victims:
                rig.pause(1.2, 2)  # Beyond a serving lease.
                await_direct_reads(rig, avoiding=victims)
            rig.await_recovery()
        with rig.inject(network.flip_bytes):
            rig.pause(1, 2)


def long_streams(rig: Rig, seconds: float):
    """A chain passes through smaller pools: whole while all is well, and then under faults."""
    faults = [process.stop_owner, process.kill_leader, process.stop_worker, process.kill_machine]

    def pin_block(keys: list[str]):
        value = fresh_value(rig.random.randint(*LONG_CHAIN_BLOCKS))
        return rig.random.choice(rig.stores).put(keys, [value], pin=True)

    for _ in rounds(rig, seconds):
        for key in LONG_CHAIN:
            audit.insist("a block to be pinned", [key], pin_block)
        rig.await_recovery()
        for store in rig.stores:
            audit.check_chain_comes_whole(store, LONG_CHAIN, LONG_CHAIN_BLOCKS[1])
        for fault in faults:
            rig.pause(1, 2)
            with rig.inject(fault):
                rig.pause(0.5, 2)


def operate(*acts) -> Callable:
    """Each of an operator's acts, alone."""

    def run(rig: Rig, seconds: float):
        for _ in rounds(rig, seconds):
            for act in acts:
                strike_alone(rig, act)

    return run


def firewalls(rig: Rig, seconds: float):
    """The masters must work round theirs. An owner's lasts for longer than the status may lie."""
    for _ in rounds(rig, seconds):
        for master in rig.cluster.masters:
            with rig.inject(slips.let_master_only_dial_out, master):
                rig.pause(2, 3)
                rig.await_service(avoiding=[])
            rig.await_recovery()
        with rig.inject(slips.let_owner_only_dial_out) as owners:
            if owners:
                rig.pause(BEYOND_EVERY_LEASE, BEYOND_EVERY_LEASE)


def operate_in_storm(*acts) -> Callable:
    """An operator's acts in any order, on a network that keeps failing for moments."""
    faults = [network.isolate_owner, network.split, network.split_one_way]
    faults += [network.cut_random_paths, network.reset_connections, network.lose_packets]

    def run(rig: Rig, seconds: float):
        for _ in rounds(rig, seconds):
            with rig.meanwhile(faults), rig.inject(rig.random.choice(acts)):
                rig.pause(0, 2)

    return run


def squeeze_prefix(rig: Rig) -> str | None:
    """A prefix so hot is evicted only when pins leave room for nothing else."""
    store = rig.stores[0]
    store.save(PREFIX, [fresh_value(500_000) for _ in PREFIX])
    with rig.inject(process.fill_pools):
        rig.pause(0.5, 0.5)
    rig.await_recovery()
    evicted = rig.cluster.tool.told["eviction"]
    return None if evicted & {*map(store.client.digest, PREFIX)} else "none yet"


def hot_prefix(rig: Rig, seconds: float):
    """Readers hold one prefix while it is evicted, overwritten and deleted, and owners fail."""
    sleepers = rig.cluster.workers[:3]
    with rig.inject(process.stop, sleepers):
        for _ in rounds(rig, seconds):
            with rig.inject(network.stop_while_receiving):
                rig.pause(TRANSFER_LEASE + 1, TRANSFER_LEASE + 2)
            wait_for("an eviction of the prefix", lambda: squeeze_prefix(rig))
            with rig.inject(process.kill_machine):
                rig.pause(0.5, 1)


@dataclass(frozen=True)
class Crew:
    """Worker processes, spread over the owners."""

    workload: str = "mixed"
    per_owner: int = 1
    threads: int = 3
    pause: float = 0.005
    released: bool = False  # They have the last release's client.


@dataclass(frozen=True)
class Scenario:
    run: Callable[[Rig, float], None]
    shape: Shape = field(default_factory=Shape)
    crews: tuple[Crew, ...] = (Crew(), Crew("hasty", threads=2, pause=0.002))
    has_sentry: bool = False  # Which holds the status against what the owners can do.
    has_tenants: bool = False  # Its workers use named namespaces too.


def operated(run: Callable, **shape) -> Scenario:
    """Its pools never fill, since no eviction is told while the masters are wrecked."""
    crews = (Crew("roomy", threads=2, pause=0.01), Crew("roomy-hasty", threads=2, pause=0.01))
    return Scenario(run, Shape(owners=4, **shape), crews, has_sentry=True)


FIVE_MASTERS = Shape(masters=5, owners=6, replicas=3)
SMALL_POOLS = Shape(pool="24MiB")
FLOOD = Crew("flood", threads=16, pause=0.2)
RELAYED = Shape(relayed=True)
PLAIN = Shape(links="plain")
RACERS = (
    Crew("watcher", threads=2, pause=0.003),
    Crew("overwriter", threads=6, pause=0.15),
    Crew(threads=1),
)
RESTORERS = (Crew("restorer", threads=3, pause=0.02),)
SMALL_BUDGETS = Shape(owners=4, pool="48MiB")
EVERY_CALL = (
    Crew("every-call", threads=2, pause=0.02),
    Crew("every-cpp-call", threads=1, pause=0.05),
    Crew("resizer", threads=2, pause=0.01),
)
BOTH_CLIENTS = tuple(
    Crew(workload, threads=1, pause=pause, released=released)
    for workload, pause in (("roomy", 0.01), ("engine", 0.2))
    for released in (False, True)
)
KEPT = Shape(owners=4, pool="48MiB", keepers=True)
KEPT_CREWS = (Crew(threads=2), Crew("hasty", threads=1), Crew(threads=1, released=True))
TENANT_CREWS = (Crew("tenant", threads=2), Crew("clearer", threads=1, pause=1.5))
DISKS = Shape(owners=4, pool="32MiB", disk="192MiB")
DRIVES = replace(DISKS, disk="96MiB", drives=3)
FULL_DISKS = replace(DISKS, disk="48MiB", keepers=True)
SHELVERS = (Crew("shelver", threads=2, pause=0.05), Crew("roomy-hasty", threads=1, pause=0.01))
HARMLESS_ACTS = [*procedures.PROCEDURES, *slips.TWINS, *slips.SUCCESSIONS, *slips.MISTAKES]
WRECKS = [wrecks.wipe_most_disks, wrecks.lose_most_hosts, wrecks.format_most_disks]
WRECKS += [wrecks.damage_most_disks]
SCENARIOS = {
    "calls": Scenario(calls, SMALL_BUDGETS, EVERY_CALL, has_tenants=True),
    "calls-storm": Scenario(storm, SMALL_BUDGETS, EVERY_CALL, has_tenants=True),
    "procedures": operated(operate(*procedures.PROCEDURES, procedures.recover_without_owners)),
    "credentials": operated(operate(procedures.change_credentials)),
    "upgrade": Scenario(operate(*upgrades.STEPS), Shape(owners=4, released=True), BOTH_CLIENTS),
    "kept-upgrade": Scenario(
        operate(*upgrades.STEPS),
        replace(KEPT, links="plain", disk="96MiB", drives=2, released=True),
        BOTH_CLIENTS,
    ),
    "twins": operated(operate(*slips.TWINS)),
    "successions": operated(operate(*slips.SUCCESSIONS)),
    "mistakes": operated(operate(*slips.MISTAKES)),
    "firewalls": operated(firewalls),
    "bad-copy": operated(operate(slips.spoil_copy)),
    "lost-fleet": operated(operate(wrecks.wipe_most_disks, wrecks.lose_most_hosts)),
    "damaged-fleet": operated(operate(wrecks.damage_most_disks)),
    "mislaid-disks": operated(operate(wrecks.mislay_disk, wrecks.mislay_disk)),
    "formats": operated(operate(wrecks.format_most_disks, wrecks.format_all_disks)),
    "lost-shards": operated(
        operate(wrecks.wipe_most_disks, wrecks.wipe_all_disks), masters=6, shard_replicas=3
    ),
    "refounding": operated(operate(wrecks.miss_masters_in_founding), masters=9, shard_replicas=3),
    "operator-storm": operated(operate_in_storm(*HARMLESS_ACTS)),
    "operator-storm-5": operated(operate_in_storm(*HARMLESS_ACTS), masters=5),
    "wreck-storm": operated(operate_in_storm(*WRECKS, wrecks.format_all_disks)),
    "shard-wreck-storm": operated(
        operate_in_storm(*WRECKS, wrecks.wipe_all_disks), masters=6, shard_replicas=3
    ),
    "processes": Scenario(tour(process)),
    "network": Scenario(tour(network)),
    "plain-processes": Scenario(tour(process), PLAIN),
    "plain-network": Scenario(tour(network), PLAIN),
    "tls-processes": Scenario(tour(process), Shape(links="tls")),
    "tls-network": Scenario(tour(network), Shape(links="tls")),
    "disks": Scenario(tour(disk)),
    "storm": Scenario(storm),
    "storm-r3": Scenario(storm, FIVE_MASTERS),
    "master-storm": Scenario(master_storm, Shape(masters=5, shard_replicas=3)),
    "one-leader": Scenario(one_leader, Shape(spread_from=32)),
    "one-leader-storm": Scenario(storm, Shape(spread_from=32)),
    "owner-storm": Scenario(owner_storm, Shape(owners=4)),
    "large-storm": Scenario(
        owner_storm, Shape(pool="192MiB"), (Crew("large", threads=1, pause=0.05), Crew(threads=2))
    ),
    "kept-pools": Scenario(keep_pools, KEPT, KEPT_CREWS),
    "kept-storm": Scenario(kept_storm, KEPT, KEPT_CREWS),
    "clears": Scenario(clears, KEPT, TENANT_CREWS, has_tenants=True),
    "removals": Scenario(removals, Shape(owners=3, pool="256MiB"), TENANT_CREWS, has_tenants=True),
    "clear-storm": Scenario(kept_storm, KEPT, (*TENANT_CREWS, Crew(threads=1)), has_tenants=True),
    "disk-restarts": Scenario(on_stocked_disks(*tier.RESTARTS), DISKS, SHELVERS),
    "ailing-disks": Scenario(on_stocked_disks(*tier.AILMENTS, *tier.DAMAGES), DISKS, SHELVERS),
    "ailing-drives": Scenario(on_stocked_disks(*drive.FAULTS), DRIVES, SHELVERS),
    "blackout": Scenario(on_stocked_disks(tier.cut_fleets_power), DISKS, SHELVERS),
    "disk-storm": Scenario(disk_storm, DISKS, SHELVERS),
    "full-disk-storm": Scenario(disk_storm, FULL_DISKS, SHELVERS + TENANT_CREWS, has_tenants=True),
    "disk-wreck-storm": Scenario(disk_wreck_storm, FULL_DISKS, SHELVERS),
    "membership": Scenario(membership, Shape(masters=4, shard_replicas=3)),
    "double-loss": Scenario(double_loss, FIVE_MASTERS),
    "zones": Scenario(zones, Shape(owners=7, zones=3), (Crew("roomy", threads=2, pause=0.01),)),
    "disaster": Scenario(disaster),
    "stale-routes": Scenario(stale_routes, crews=(Crew("refill", threads=6),)),
    "stalls": Scenario(stalls),
    "small-pools": Scenario(stalls, SMALL_POOLS, (Crew("contested", threads=4),)),
    "slides": Scenario(
        slides, Shape(owners=3, pool="24MiB"), (Crew("tile-reader", threads=2, pause=0.002),)
    ),
    "long-streams": Scenario(
        long_streams, Shape(owners=6, pool="32MiB"), (Crew("streamer", threads=2, pause=0.2),)
    ),
    "direct-reads": Scenario(direct_reads, crews=RESTORERS),
    "plain-direct-reads": Scenario(direct_reads, PLAIN, RESTORERS),
    "cards": Scenario(dead_cards, Shape(cards=3), (*RESTORERS, Crew(threads=1))),
    "card-storm": Scenario(card_storm, Shape(cards=3), (*RESTORERS, Crew(threads=1))),
    "hasty-chains": Scenario(
        hasty_restores,
        Shape(owners=4, pool="256MiB"),
        (Crew("roomy-hasty", threads=1, pause=0.05),),
    ),
    "direct-storm": Scenario(storm, crews=RESTORERS),
    "overload": Scenario(overload, SMALL_POOLS, (FLOOD, Crew("contested", threads=2))),
    "dead-holders": Scenario(dead_holders, crews=(Crew(), Crew("flood", threads=2, pause=0.05))),
    "trickles": Scenario(trickles),
    "late-owners": Scenario(late_owners, RELAYED, RACERS),
    "late-evictions": Scenario(
        late_evictions, Shape(pool="24MiB", relayed=True), (Crew("contested", threads=4),)
    ),
    "late-storm": Scenario(
        late_storm,
        Shape(masters=5, shard_replicas=3, pool="24MiB", relayed=True),
        (*RACERS[:2], Crew("contested", threads=1)),
    ),
    "slow-masters": Scenario(slow_masters, RELAYED, RACERS),
    "starved-master": Scenario(starved_master, crews=RACERS),
    "hot-prefix": Scenario(
        hot_prefix,
        crews=(Crew("prefix-reader", 2, 500, 0.5), Crew("prefix-writer", 1, 1, 1), Crew(threads=2)),
    ),
}
