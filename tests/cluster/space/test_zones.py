"""A value's copies lie in different zones, and come to do so again after every change."""

from contextlib import ExitStack

import pytest

import poolkv
from harness import (
    KIB,
    PATIENCE,
    Cluster,
    Node,
    complaint,
    payload,
    put_eventually,
    read,
    wait_until,
)

VALUES = {f"key {number}": payload(number, 16 * KIB) for number in range(120)}


def zone_of(node: Node) -> str:
    return node.argv[node.argv.index("--zone") + 1]


def save_all(stores: list[poolkv.Client]) -> None:
    for number, (key, value) in enumerate(VALUES.items()):
        put_eventually(stores[number % len(stores)], key, value, pin=number % 5 == 0)


def await_spread(store: poolkv.Client, owners: list[Node]) -> None:
    """Over these owners alone."""
    zones = {owner.name: zone_of(owner) for owner in owners}

    def is_spread(key: str) -> bool:
        holders = store.where(key, timeout=PATIENCE).owners
        return len({zones[holder] for holder in holders if holder in zones}) == 2

    wait_until(lambda: all(map(is_spread, VALUES)), "every value is in two zones")


def await_warning(fleet: Cluster, words: str) -> None:
    wait_until(lambda: words in " ".join(fleet.status()["warnings"]), f"it warns of {words}")


@pytest.mark.parametrize("how", ["killed", "stopped"])
def test_no_value_is_lost_with_a_zone_and_repairs_keep_copies_apart(
    start_cluster, how: str
) -> None:
    fleet = start_cluster(owners=6, pool_mib=32, flags=("--zones", 3))
    stores = fleet.connect_to_all()
    save_all(stores)
    await_spread(stores[0], fleet.owners)
    lost = [owner for owner in fleet.owners if zone_of(owner) == "z2"]
    assert len(lost) == 2
    with ExitStack() as stack:
        for owner in lost:
            owner.kill() if how == "killed" else stack.enter_context(owner.paused())
        assert {key: read(stores[0], key) for key in VALUES} == VALUES
        await_spread(stores[0], [owner for owner in fleet.owners if owner not in lost])


def test_values_that_were_saved_while_a_zone_was_down_move_apart(start_cluster) -> None:
    fleet = start_cluster(masters=1, owners=4, pool_mib=32, flags=("--zones", 2))
    for owner in fleet.owners[1::2]:
        owner.kill()
    await_warning(fleet, "zone z0 has over 75% of the live pools")
    store = fleet.connect(0)
    save_all([store])
    await_warning(fleet, f"{len(VALUES)} values have all their copies in one zone")

    for owner in fleet.owners[1::2]:
        owner.restart()
    await_spread(store, fleet.owners)
    wait_until(lambda: not fleet.status()["warnings"], "nothing is at risk")
    for owner in fleet.owners[::2]:
        owner.kill()
    survivor = fleet.connect(1)
    assert {key: read(survivor, key) for key in VALUES} == VALUES


def test_a_fleet_is_given_zones_by_a_rolling_restart(start_cluster) -> None:
    fleet = start_cluster(masters=1, owners=4, pool_mib=32)
    save_all(fleet.connect_to_all())
    for number, owner in enumerate(fleet.owners):
        owner.terminate()
        owner.argv += ["--zone", f"rack-{number // 2}"]
        owner.restart()
        fleet.tool("wait")
        if number == 0:
            await_warning(fleet, "owners without a --zone: o1, o2, o3")
    await_spread(fleet.connect(0), fleet.owners)


def test_the_status_warns_of_masters_that_share_a_zone_and_is_healthy(start_cluster) -> None:
    fleet = start_cluster(owners=2, pool_mib=32, flags=("--zones", 2))
    expected = "Healthy.\nAt risk:\n  masters m0, m2 share zone z0, whose loss would stop shards\n"
    wait_until(lambda: fleet.tool("status").startswith(expected), "the status says so")
    assert [owner["zone"] for owner in fleet.status()["owners"]] == ["z0", "z1"]


def test_bad_zones_are_refused(tmp_path) -> None:
    assert "5 zones need as many owners" in complaint(
        "poolkv", "up", "--dir", tmp_path, "--zones", 5
    )
    flags = ["--name=o", "--masters=m=127.0.0.1:1", f"--socket={tmp_path}/s", "--pool=16MiB"]
    assert "the zone 'rack 1' must be" in complaint("poolkv-owner", *flags, "--zone=rack 1")
