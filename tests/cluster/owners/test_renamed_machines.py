"""Heirs that turn out to share a machine keep their copies, and repair then parts them."""

from contextlib import suppress

from harness import KIB, Cluster, Node, metric, payload, put_eventually, wait_until
from reboots import Start, contents

PINS = {f"{number}": payload(number, 4 * KIB) for number in range(90)}


def is_up(owner: Node) -> bool:
    with suppress(OSError):
        owner.fetch("/healthz")
        return True
    return False


def restart_two_holders_on_one_machine(fleet: Cluster) -> list[Node]:
    for host in range(3):
        with fleet.connect(host) as store:
            for key in list(PINS)[host::3]:
                put_eventually(store, key, PINS[key], pin=True)
    with fleet.connect(0) as store:
        names = set(store.where("0").owners)
    pair = [owner for owner in fleet.owners if owner.name in names]
    wait_until(lambda: all(metric(owner, "pool_kept") for owner in pair), "their pools are kept")
    fleet.tool("wait")

    for owner in pair:
        owner.stop_for_restart()
    with fleet.masters[0].paused():  # So that both have registered before either claims.
        for owner in pair:
            owner.restart(owner.argv_with("--machine", "shared"))
        wait_until(lambda: all(is_up(owner) for owner in pair), "both run")
    return pair


def check_that_all_is_kept_and_parted(fleet: Cluster, pair: list[Node]) -> None:
    wait_until(lambda: all(owner.is_ready() for owner in pair), "both are ready")
    fleet.tool("wait")
    assert contents(pair[0], PINS) == PINS
    with pair[0].connect() as store:
        assert all(set(store.where(key).owners) != {each.name for each in pair} for key in PINS)


def test_two_heirs_on_one_machine_lose_nothing(start_cluster: Start) -> None:
    fleet = start_cluster(masters=1, owners=3, pool_mib=32)
    check_that_all_is_kept_and_parted(fleet, restart_two_holders_on_one_machine(fleet))
