"""What the run itself does with the values on the owners' disks, between faults and during them."""

from faults.inject.cluster import Owner
from faults.inject.rig import Rig
from faults.record import audit
from faults.record.store import colliding_value
from faults.record.tool import Stuck
from faults.record.workloads import SHELVED, SHELVED_BLOCKS, UNTOUCHED


def stock(rig: Rig) -> None:
    """More than the pools hold."""

    def save(keys: list[str]) -> list[str]:
        values = [colliding_value(rig.random.choice(SHELVED_BLOCKS)) for _ in keys]
        return rig.random.choice(rig.stores).save(keys, values)

    audit.insist("the blocks to be saved", UNTOUCHED + SHELVED, save, at_once=4)


def check_stock(rig: Rig, share_left: float) -> None:
    """The record would let all of it be evicted, or lost in a blackout."""
    found: list[bool] = []

    def get(keys: list[str]) -> list[str]:
        words = [word for word, _ in rig.random.choice(rig.stores).get(keys)]
        found.extend(word != "absent" for word in words if word not in audit.NO_ANSWER)
        return words

    audit.insist("the stock to be read", UNTOUCHED, get, at_once=4)
    if sum(found) < share_left * len(UNTOUCHED):
        raise Stuck(f"only {sum(found)} of the {len(UNTOUCHED)} values on the disks are left")


def disks_in(status: dict, owners: list[Owner]) -> list[dict]:
    names = {owner.name for owner in owners}
    return [entry["disk"] or {} for entry in status["owners"] if entry["name"] in names]


def await_state(rig: Rig, owners: list[Owner], state: str) -> None:
    rig.await_status(
        f"the disks to be called {state}",
        lambda status: {disk.get("state") for disk in disks_in(status, owners)} == {state},
    )


def await_hits(rig: Rig) -> None:
    """So that no run passes on pools alone."""
    rig.await_status(
        "a hit from a disk",
        lambda status: any(disk.get("hits") for disk in disks_in(status, rig.cluster.owners)),
    )
