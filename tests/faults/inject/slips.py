"""What a tired operator does, and hosts that come back when nobody expects them.

None of these goes beyond R-1 machines and a minority of the disks, so nothing may be lost.
"""

import signal

from faults.inject.cluster import Master
from faults.inject.network_faults import both_ways, cut, one_way
from faults.inject.procedures import (
    move_master_with_disk,
    recover_needlessly,
    recovered_without,
    take_over,
)
from faults.inject.process_faults import dead
from faults.inject.rig import Rig
from faults.record import audit
from faults.record.tool import Stuck, wait_for
from faults.record.workloads import COLD

FENCED = 3  # The exit status of a node whose name another has.


def halves(rig: Rig, old: Master, new: Master) -> list[tuple[str, str]]:
    """A cut that leaves each of the twins with owners, and with what looks like a majority."""
    others = [master for master in rig.cluster.masters if master is not new]
    rig.random.shuffle(others)
    one = [old, *others[::2], *rig.cluster.owners[::2]]
    return both_ways(one, [daemon for daemon in rig.cluster.daemons if daemon not in one])


def wake_replaced_master(rig: Rig):
    """It only hung. It wakes before a partition or inside one, and others may restart there."""
    with rig.alone():
        old = rig.cluster.leaders()[0]
        old.signal(signal.SIGSTOP)
        rig.pause(0, 2)
        new = take_over(rig, old)
        if rig.random.random() < 0.5:
            old.signal(signal.SIGCONT)
            rig.pause(2, 4)
        with rig.cluster.network.treat(halves(rig, old, new), "drop"):
            old.wake()
            rig.pause(0, 3)
            with dead(rig.random.sample(rig.cluster.masters, rig.random.choice([0, 0, 1, 3]))):
                pass  # What they knew of the replacement must be on their disks.
            rig.pause(4, 5)
        yield [old, new]
        old.await_exit(FENCED)


def reboot_replaced_master(rig: Rig):
    """The old host boots on its old disk, and ends. It ends again while its successor is down."""
    with rig.alone():
        old = rig.cluster.leaders()[0]
        old.kill()
        new = take_over(rig, old)
        with rig.cluster.network.treat(halves(rig, old, new), "drop"):
            old.start()
            rig.pause(2, 4)
        old.await_exit(FENCED)
        with dead([new]):
            old.start()
            rig.pause(1, 3)
            old.await_exit(FENCED)
        yield [old, new]


def reboot_most_replaced_masters(rig: Rig):
    """A majority is replaced, one by one. Their old hosts then boot together, with half of the
    owners and out of the other masters' reach."""
    cluster = rig.cluster
    cluster.network.require_faults()
    with rig.alone():
        retired = rig.random.sample(cluster.masters, len(cluster.masters) // 2 + 1)
        for old in retired:
            old.kill()
            take_over(rig, old)
            rig.await_disks()
        side = retired + cluster.owners[::2]
        rest = [daemon for daemon in cluster.daemons if daemon not in side]
        with cluster.network.treat(both_ways(side, rest), "drop"):
            for old in retired:
                old.start()
            rig.pause(4, 5)
        yield retired
        for old in retired:
            old.await_exit(FENCED)


def restore_retired_disk(rig: Rig):
    """A disk that was swapped for an empty one is put back, at the master's own address."""
    with rig.alone():
        master = rig.cluster.leaders()[0]
        rig.damage_disk(master)
        with dead([master]):
            master.disk.back_up()
            master.disk.wipe(rig.random)
        rig.cluster.await_health()
        with dead([master]):
            master.disk.roll_back(rig.random)
            for _ in range(2):
                master.start()
                master.await_exit(FENCED)
            master.disk.wipe(rig.random)
        yield [master]


def clone_master(rig: Rig):
    """Another host is given a running master's configuration, and perhaps a copy of its disk.
    Nobody adds it, so it must stay out, and the master must go on."""
    with rig.alone():
        master = rig.random.choice(rig.cluster.masters)
        clone = rig.cluster.spare_master(master.name)
        if rig.random.random() < 0.5:
            master.signal(signal.SIGSTOP)
            clone.disk.copy(master.disk)
            master.signal(signal.SIGCONT)
        clone.start()
        yield [clone]
        rig.pause(3, 4)
        clone.check_alive()
        if clone.page("/readyz") is not None:
            raise Stuck(f"a clone has taken the place of {master.name}")
        clone.kill()


def clone_owner(rig: Rig):
    """The later of two owners with one name fences the earlier, each in its turn."""
    owner = rig.any(rig.cluster.owners)
    with rig.claim([owner]):
        rig.require_health()
        rig.lose_pool(owner)
        clone = rig.cluster.spare_owner(like=owner)
        owner.out_of_service = True
        clone.start()
        owner.await_exit(FENCED)
        yield [owner]
        owner.start()
        clone.await_exit(FENCED)


def swap_data_folders(rig: Rig):
    """Each must refuse the other's disk, and leave it whole."""
    with rig.alone():
        pair = rig.random.sample(rig.cluster.masters, 2)
        with dead(pair):
            for master, other in (pair, reversed(pair)):
                master.start("--data-dir", other.disk.data)
                master.await_exit(1, 2)
            yield pair


def damage_label(rig: Rig):
    master = rig.leader()
    with rig.claim([master]):
        rig.damage_disk(master)
        with dead([master]):
            label = master.disk.data / "label"
            old = label.read_bytes()
            label.write_bytes(rig.random.choice([b"", old[:-1], rig.random.randbytes(len(old))]))
        yield [master]


def format_used_disk(rig: Rig):
    """It must be refused, whether or not the master runs."""
    master = rig.leader()
    with rig.claim([master]), dead([master] * rig.random.randint(0, 1)):
        if rig.cluster.try_format(master):
            raise Stuck(f"--format went through on the disk that {master.name} uses")
        yield [master]


def give_wrong_orders(rig: Rig):
    """The tool may take or refuse each of them."""
    cluster = rig.cluster
    with rig.alone() as daemons:
        master, other = rig.random.sample(cluster.masters, 2)
        owner = rig.random.choice(cluster.owners)
        everyone = ",".join(master.name for master in cluster.masters)
        orders = [
            ["drain", master.name, "--timeout", "1s"],
            ["remove", master.name],
            ["remove", "nobody"],
            ["remove-master", owner.name, "--timeout", "1s"],
            ["add-master", master.name, cluster.address_of(master)],
        ]
        for names in (master.name, f"{master.name},{other.name}", everyone, owner.name):
            orders += [["recover", "--without", names]]
            orders += [other.recovery("--without", names)]
        orders += [other.recovery("--without-owners", owner.name)]
        for words in rig.random.sample(orders * 2, 2 * len(orders)):
            cluster.tool.order(*words)
        yield daemons


def add_master_that_never_comes(rig: Rig):
    """Its address is mistyped: nobody is there, or another master is."""
    with rig.alone():
        name, other = rig.cluster.new_name("m"), rig.random.choice(rig.cluster.masters)
        nowhere = rig.cluster.network.new_address(other.host)
        refusal = rig.cluster.tool.order(
            "add-master", name, rig.random.choice([nowhere, other.address])
        )
        yield []
        if not refusal:
            rig.cluster.tool.retired.add(name)
            rig.order("remove-master", name, "--timeout", "20s")


def lose_disk_after_recovery(rig: Rig):
    """An order for one incident must not decide the next: here, only the master that was once given
    up on knows the latest writes."""
    with rig.alone() as daemons:
        gone, behind, wiped = rig.random.sample(rig.cluster.masters, 3)
        with recovered_without(rig, gone):
            rig.cluster.await_leaders()
        rig.await_recovery()
        recover_needlessly(rig, gone)  # Far too late.
        behind.kill()
        audit.pin(rig.store(avoiding=[]), COLD[:200])
        gone.signal(signal.SIGSTOP)
        rig.damage_disk(wiped)
        wiped.kill()
        wiped.disk.wipe(rig.random)
        for master in (behind, wiped):
            master.start()
        rig.pause(4, 5)
        recover_needlessly(rig, gone)  # It must refuse to go back.
        rig.pause(2, 3)
        yield daemons
        gone.signal(signal.SIGCONT)


def put_disk_back(rig: Rig):
    """Two of three masters start on empty disks, and then one gets its own again."""
    with rig.alone() as daemons:
        behind, found, lost = rig.random.sample(rig.cluster.masters, 3)
        with dead([behind]):
            audit.pin(rig.store(avoiding=[]), COLD[:200])
            with dead([found, lost]):
                found.disk.back_up()
                found.disk.wipe(rig.random)
                lost.disk.wipe(rig.random)
        rig.pause(2, 4)
        with dead([found]):
            found.disk.roll_back(rig.random)
            yield daemons
        if len(rig.cluster.masters) > 3:  # The rest have gone on, and may have retired that disk.
            rig.pause(1, 3)
            wipe_if_retired(rig, found)


def wipe_if_retired(rig: Rig, master: Master):
    status = rig.cluster.tool.status() or {"masters": []}
    states = {each["name"]: each["state"] for each in status["masters"]}
    if master.has_exited:
        master.await_exit(FENCED)
    elif states.get(master.name) != "retired":
        return
    master.kill()
    master.disk.wipe(rig.random)
    master.start()


def let_master_only_dial_out(rig: Rig, master: Master):
    """A firewall closes its port. The connections that it makes itself still carry Raft."""
    closed = f"tcp dport {master.address.split(':')[1]} drop"
    yield from cut(rig, [master], one_way(rig.cluster.daemons, [master]), closed)


def let_owner_only_dial_out(rig: Rig):
    owner = rig.any(rig.cluster.owners)
    closed = f"tcp dport {owner.address.split(':')[1]} drop"
    yield from cut(rig, [owner], one_way(rig.cluster.daemons, [owner]), closed)


def spoil_copy(rig: Rig):
    """A copy goes bad in its pool. Other hosts never see it, and it is replaced unasked."""
    owner = rig.any(rig.cluster.owners)
    store = rig.stores[rig.cluster.owners.index(owner)]
    with rig.alone():
        key, value, holders = audit.place_on(store, owner.name)
        digest, repaired = store.client.digest(key), rig.cluster.tool.told["repair"]
        repaired.discard(digest)
        owner.spoil(value)
        yield [owner]
        for other, its_store in zip(rig.cluster.owners, rig.stores, strict=True):
            if other is not owner and rig.random.random() < 0.2:
                audit.read(its_store, [key])
        # Its own host's workers may be given the bad bytes until then, so these are not recorded.
        wait_for("the bad copy to go", lambda: audit.differs(store, key, value))
        wait_for("its repair", lambda: digest not in repaired and "none was told")
        rig.await_recovery()
        good = [other for other in rig.cluster.owners if other.name in holders - {owner.name}]
        rig.lose_pool(good[0])
        with dead(good[:1]):
            for other, its_store in zip(rig.cluster.owners, rig.stores, strict=True):
                if other is not good[0]:
                    audit.read(its_store, [key])


TWINS = [wake_replaced_master, reboot_replaced_master, clone_master, clone_owner]
SUCCESSIONS = [restore_retired_disk, reboot_most_replaced_masters, move_master_with_disk]
MISTAKES = [
    swap_data_folders,
    damage_label,
    format_used_disk,
    give_wrong_orders,
    add_master_that_never_comes,
    lose_disk_after_recovery,
    put_disk_back,
]
