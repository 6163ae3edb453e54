"""Bugs K3 and 681: a stop leaves every value all its copies, and evicts only what cannot fit."""

import pytest

from harness import KIB, Cluster, metric, payload, put_eventually, wait_until
from reboots import Start, boot, contents, cut_power, shut_down

OWNERS = 5
SIZE = 64 * KIB
VALUES_PER_OWNER = 256  # With two copies each, they would fill its pool.


def start_filled(
    start_cluster: Start, share: float, pin: bool = False
) -> tuple[Cluster, list[str]]:
    fleet = start_cluster(masters=1, owners=OWNERS + pin, pool_mib=32, flags=("--shards", 6))
    stores = fleet.connect_to_all()
    keys = [f"{number}" for number in range(int(share * OWNERS * VALUES_PER_OWNER))]
    for number, key in enumerate(keys):
        put_eventually(stores[number % OWNERS], key, payload(key, SIZE), pin=pin)
    if pin:
        fleet.retire_last_owner()
    return fleet, keys


def saved(fleet: Cluster, keys: list[str]) -> list[str]:
    with fleet.owners[-1].connect() as store:
        found = store.contains_many(keys, timeout=20)
    return [key for key, is_found in zip(keys, found, strict=True) if is_found]


@pytest.mark.parametrize(("share", "pin"), [(1.3, False), (0.72, True)])
def test_a_crash_just_after_a_stop_loses_nothing(
    start_cluster: Start, share: float, pin: bool
) -> None:
    fleet, keys = start_filled(start_cluster, share, pin)
    with fleet.following_events() as events:
        shut_down(fleet.owners[:1])
        cut_power(fleet, fleet.owners[1:2])
        boot(fleet.owners[:2])
        fleet.tool("wait")
        assert not {"loss", "gap"} & {each["event"] for each in events()}
    if pin:
        assert contents(fleet.owners[0], keys) == {key: payload(key, SIZE) for key in keys}


@pytest.mark.parametrize("share", [0.85, 1.3])
def test_a_rolling_restart_evicts_only_what_cannot_fit(start_cluster: Start, share: float) -> None:
    fleet, keys = start_filled(start_cluster, share)
    after_first_stop: list[str] = []
    for owner in fleet.owners:
        shut_down([owner])
        after_first_stop = after_first_stop or saved(fleet, keys)
        boot([owner])
        fleet.tool("wait", owner.name)
    assert len(after_first_stop) > 0.9 * (OWNERS - 1) * VALUES_PER_OWNER
    assert saved(fleet, keys) == after_first_stop


@pytest.mark.parametrize("keeps_pools", [False, True])
def test_three_full_pools_restart_whole_only_if_they_are_kept(
    start_cluster: Start, keeps_pools: bool
) -> None:
    """Two pools cannot hold two copies of all, so a stop that takes its pool along evicts."""
    flags = ("--shards", 6, *["--owner-flags=--restart-at-sigterm 10ms"] * keeps_pools)
    fleet = start_cluster(masters=1, owners=3, pool_mib=32, flags=flags)
    stores = fleet.connect_to_all()
    values = {f"{key}": payload(key, SIZE) for key in range(int(0.85 * 3 * VALUES_PER_OWNER))}
    for number, (key, value) in enumerate(values.items()):
        put_eventually(stores[number % 3], key, value)
    wait_until(lambda: all(metric(owner, "pool_kept") for owner in fleet.owners), "pools are kept")

    with fleet.following_events() as events:
        for owner in fleet.owners:
            shut_down([owner])
            boot([owner])
            fleet.tool("wait", owner.name)
        found = contents(fleet.owners[-1], values)
        kept = {key: value for key, value in found.items() if value is not None}
        gone = len(values) - len(kept)
        wait_until(
            lambda: sum(each["event"] == "eviction" for each in events()) == gone, "all are told"
        )
        assert not {"loss", "gap"} & {each["event"] for each in events()}
    assert kept.items() <= values.items()
    assert (gone == 0) == keeps_pools
    assert len(kept) > 0.9 * 2 * VALUES_PER_OWNER
