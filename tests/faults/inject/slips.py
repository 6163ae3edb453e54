"""What a tired operator does, and hosts that come back when nobody expects them.

None of these goes beyond R-1 machines and a minority of the disks, so nothing may be lost.
"""


from faults.inject.cluster import Master
from faults.inject.network_faults import cut, one_way
from faults.inject.process_faults import dead
from faults.inject.rig import Rig
from faults.record import audit
from faults.record.tool import Stuck, wait_for

FENCED = 3  # The exit status of a node whose name another has.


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
            ["add-master", master.name, master.address],
            ["reset"],
        ]
        for names in (master.name, f"{master.name},{other.name}", everyone, owner.name):
            orders += [["recover", "--without", names], ["reset", "--without", names]]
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


TWINS = [clone_owner]
MISTAKES = [
    swap_data_folders,
    damage_label,
    format_used_disk,
    give_wrong_orders,
    add_master_that_never_comes,
]
