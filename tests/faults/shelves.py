"""What the run itself does with the values on the owners' disks, between and during faults."""

import operator

from faults.inject.cluster import Owner
from faults.inject.process_faults import stop
from faults.inject.rig import Rig
from faults.record import audit, witness
from faults.record.store import fresh_value
from faults.record.workloads import KEPT, KEPT_PINS, SHELVED, SHELVED_BLOCKS

ROOMY = "256MiB"  # A disk that the workloads never fill.


def stock(rig: Rig):
    def save(keys: list[str]):
        values = [fresh_value(rig.random.randint(*SHELVED_BLOCKS)) for _ in keys]
        return rig.random.choice(rig.stores).save(keys, values)

    audit.insist("the blocks to be saved", SHELVED, save)


def vouch(rig: Rig):
    """For half of the keys, so that the other half's values meet many faults."""
    rig.log.write("aimed_at_disks")
    pinned, loose = (rig.random.sample(keys, len(keys) // 2) for keys in (KEPT_PINS, KEPT))
    disks = {owner.name: owner.disk.data for owner in rig.cluster.owners}
    never_full = rig.cluster.shape.disk == ROOMY
    witness.vouch(rig.random.choice(rig.stores), pinned, loose if never_full else [], disks)


def meddle(rig: Rig, avoiding: list):
    """Ends values that are on the disks, while some of their holders cannot hear of it."""
    if len(avoiding) < len(rig.cluster.owners):
        store, keys = rig.store(avoiding), rig.random.sample(KEPT_PINS + KEPT, 4)
        store.delete(keys[:2])
        store.put(keys[2:], [fresh_value(rig.random.randint(*witness.SIZES)) for _ in keys[2:]])


def look(rig: Rig, avoiding=()):
    audit.read(rig.store(avoiding), KEPT_PINS + KEPT + rig.random.sample(SHELVED, 50))


def look_without_another(rig: Rig, victims: list[Owner]):
    """The fleet says that it has healed, so the victims must have every copy that it counts on."""
    machines = {owner.machine for owner in rig.cluster.owners}
    machine = rig.random.choice(sorted(machines - {v.machine for v in victims} or machines))
    with rig.inject(stop, [o for o in rig.cluster.owners if o.machine == machine]) as stopped:
        look(rig, avoiding=stopped)
    rig.await_recovery()


def await_report(rig: Rig, owners: list[Owner], state: str):
    """An earlier fault may have left a disk failing, so that takes a new error too."""

    def errors(status: dict) -> list[int]:
        return [entry["disk_errors"] for entry in entries(status)]

    def entries(status: dict) -> list[dict]:
        return [entry for entry in status["owners"] if entry["name"] in {o.name for o in owners}]

    def holds(status: dict) -> bool:
        if state == "failing" and any(map(operator.le, errors(status), before)):
            return False
        return not status["healthy"] and {e["disk_state"] for e in entries(status)} == {state}

    before = errors(rig.cluster.tool.status())
    rig.await_status(f"a disk to be called {state}", holds)
