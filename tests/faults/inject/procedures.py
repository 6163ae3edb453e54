"""What the pages of docs/operating tell an operator to do, done as they say.

None of these is given an excuse for a lost value, not even where an owner's pool goes.
"""

import contextlib
import shutil
import signal
from collections.abc import Sequence

from faults.inject.cluster import ROLES, Master, Owner
from faults.inject.process import Daemon
from faults.inject.process_faults import dead
from faults.inject.rig import Rig


def restart(rig: Rig, daemon: Daemon):
    daemon.signal(signal.SIGTERM)
    daemon.await_exit()
    daemon.start()
    rig.order("wait", daemon.name, "--timeout", "20s")


def restart_everything(rig: Rig):
    with rig.alone() as daemons:
        for daemon in rig.random.sample(daemons, len(daemons)):
            restart(rig, daemon)
    yield daemons


def change_credentials(rig: Rig):
    cluster = rig.cluster
    old, new = cluster.credentials, cluster.make_credentials("new-credentials")

    def trust_both(role: str):
        with (old / role / "ca.pem").open("a") as authorities:
            authorities.write((new / role / "ca.pem").read_text())

    def present_the_new(role: str):
        for name in ("cert.pem", "key.pem"):
            shutil.copy(new / role / name, old / role)

    def trust_only_the_new(role: str):
        shutil.copy(new / role / "ca.pem", old / role)

    with rig.alone() as daemons:
        for change in (trust_both, present_the_new, trust_only_the_new):
            for role in ROLES:
                change(role)
            for daemon in rig.random.sample(daemons, len(daemons)):
                restart(rig, daemon)
    shutil.rmtree(new)
    yield daemons


def retire(rig: Rig, owner: Owner):
    rig.order("drain", owner.name, "--timeout", "20s")
    owner.out_of_service = True
    owner.kill()
    rig.order("remove", owner.name)
    rig.cluster.tool.retired.add(owner.name)


def add_owner(rig: Rig):
    """It takes copies for a while, and is retired again."""
    with rig.alone():
        owner = rig.cluster.spare_owner()
        owner.start()
        rig.order("wait", owner.name, "--timeout", "20s")
        yield [owner]
        retire(rig, owner)


def retire_owner(rig: Rig):
    """Its host comes back under another name, and its workers carry on."""
    owner = rig.any(rig.cluster.owners)
    with rig.alone():
        retire(rig, owner)
        yield [owner]
        owner.rename(rig.cluster.new_name("o"))
        owner.start()


def restart_during_drain(rig: Rig):
    owner = rig.any(rig.cluster.owners)
    with rig.claim([owner]):
        rig.lose_pool(owner)
        rig.cluster.tool.order("drain", owner.name, "--timeout", "100ms")
        with dead([owner]):
            yield [owner]


def give_up_on_owner(rig: Rig):
    owner = rig.any(rig.cluster.owners)
    with rig.claim([owner]):
        rig.require_health()
        rig.lose_pool(owner)
        with dead([owner]):
            rig.await_status(f"{owner.name}'s values to be repaired", has_replaced(owner))
            owner.out_of_service = True
            rig.order("remove", owner.name)
            yield [owner]


def has_replaced(owner: Owner):
    def holds(status: dict) -> bool:
        states = {entry["name"]: entry["state"] for entry in status["owners"]}
        return states.get(owner.name) == "silent" and not status["under_replicated"]

    return holds


def add_master(rig: Rig):
    """It takes its share of the shards, and is retired again, alive or dead."""
    with rig.alone():
        master = rig.cluster.spare_master(rig.cluster.new_name("m"))
        master.start()
        rig.order("add-master", master.name, master.address)
        rig.order("wait", master.name, "--timeout", "20s")
        yield [master]
        if rig.random.random() < 0.5:
            master.kill()
        rig.order("remove-master", master.name, "--timeout", "20s")
        rig.cluster.tool.retired.add(master.name)
        master.kill()


def take_over(rig: Rig, old: Master) -> Master:
    """Another host, with an empty disk, takes the master's name, and perhaps its address too."""
    rig.damage_disk(old)
    address = rig.cluster.address_of(old)
    new = rig.cluster.replace(old, keeps_address=rig.random.random() < 0.5)
    new.start()
    if rig.cluster.address_of(new) != address:
        rig.order("add-master", new.name, new.address)
    rig.order("wait", new.name, "--timeout", "20s")
    return new


def replace_master_host(rig: Rig):
    with rig.alone():
        old = rig.cluster.leaders()[0]
        old.kill()
        new = take_over(rig, old)
    yield [new]


def move_master_with_disk(rig: Rig):
    with rig.alone():
        old = rig.cluster.leaders()[0]
        old.signal(signal.SIGTERM)
        old.await_exit()
        new = rig.cluster.replace(old, keeps_address=False)
        new.disk.copy(old.disk)
        new.start()
        rig.order("add-master", new.name, new.address)
        rig.order("wait", new.name, "--timeout", "20s")
    yield [new]


def recover(rig: Rig, masters: Sequence[Master] = (), owners: Sequence[Owner] = ()):
    """Excuses those on every other master's host, once the status has named them."""
    flags = []
    for flag, missing in (("--without", masters), ("--without-owners", owners)):
        flags += [flag, ",".join(node.name for node in missing)] * bool(missing)

    def names_them(status: dict) -> bool:
        calls = status["roll_call"]
        named = {
            name for call in calls for name in call["awaited_masters"] + call["awaited_owners"]
        }
        return named >= {node.name for node in (*masters, *owners)}

    rig.await_status("the status to name whom the roll call awaits", names_them)
    for master in rig.cluster.masters:
        if master not in masters:
            rig.order(*master.recovery(*flags))


@contextlib.contextmanager
def recovered_without(rig: Rig, gone: Master):
    """All masters go down, and one of them for good. Afterwards it gets an empty disk."""
    rig.damage_disk(gone)
    with dead([gone]):
        with dead([master for master in rig.cluster.masters if master is not gone]):
            gone.disk.wipe(rig.random)
        rig.pause(0, 2)
        recover(rig, masters=[gone])
        yield


def recover_needlessly(rig: Rig, gone: Master):
    """Each of the other masters may take the order or refuse it."""
    for master in rig.cluster.masters:
        if master is not gone:
            rig.cluster.tool.order(*master.recovery("--without", gone.name, "--timeout", "1s"))


def recover_without_master(rig: Rig):
    gone = rig.random.choice(rig.cluster.masters)
    with rig.alone() as daemons, recovered_without(rig, gone):
        rig.await_service(avoiding=[])
        recover_needlessly(rig, gone)  # To be on the safe side.
        if is_removed := rig.random.random() < 0.5:
            rig.order("remove-master", gone.name, "--timeout", "20s")
        yield daemons
    if is_removed:
        rig.order("add-master", gone.name, rig.cluster.address_of(gone))


def recover_without_owners(rig: Rig):
    """All masters restart while half of the owners hang. Those wake after they were excused."""
    cluster = rig.cluster
    hung = rig.random.sample(cluster.owners, (len(cluster.owners) + 1) // 2)
    with rig.alone() as daemons:
        with dead(cluster.masters):
            for owner in hung:
                owner.signal(signal.SIGSTOP)
        recover(rig, owners=hung)
        cluster.await_leaders()
        yield daemons
        for owner in hung:
            owner.signal(signal.SIGCONT)


PROCEDURES = [
    restart_everything,
    add_owner,
    retire_owner,
    restart_during_drain,
    give_up_on_owner,
    add_master,
    replace_master_host,
    recover_without_master,
]
