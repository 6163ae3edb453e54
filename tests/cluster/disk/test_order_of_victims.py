"""A full disk makes room as a pool does: from cleared values, and then in the order of quotas."""

import time

import pytest

from harness import KIB, MIB, PATIENCE, Cluster, metric, put_eventually, wait_until
from reboots import Start, boot, shut_down, start_with_disks

BLOCK = 256 * KIB


def fill(fleet: Cluster, namespace: str, size: int, mib: int) -> list[str]:
    """Through each owner in turn, and no faster than the disks write."""

    def written() -> float:
        return sum(metric(owner, "disk_written_bytes_total") for owner in fleet.owners)

    def put(store, batch: list[str]) -> None:
        due = written() + min(len(stores), 2) * len(batch) * size
        for key, result in zip(batch, store.put_many(batch, [value] * len(batch)), strict=True):
            if isinstance(result, Exception):
                put_eventually(store, key, value)
        wait_until(lambda: written() >= due, "the disks have caught up")

    stores, value = [owner.connect(namespace) for owner in fleet.owners], bytes(size)
    keys, count = [str(number) for number in range(mib * MIB // size)], 2 * MIB // size
    for turn, first in enumerate(range(0, len(keys), count)):
        put(stores[turn % len(stores)], keys[first : first + count])
    for store in stores:
        store.close()
    return keys


def missing(fleet: Cluster, namespace: str, keys: list[str]) -> int:
    with fleet.owners[-1].connect(namespace) as store:
        return sum(store.where(key) is None for key in keys)


def reboot(fleet: Cluster) -> None:
    shut_down(fleet.owners)
    for keeper in fleet.keepers:
        keeper.kill()
    boot(fleet.owners)


def start_with_full_disks(start_cluster: Start, shards: int) -> tuple[Cluster, list[str]]:
    """The oldest values are just within their quota."""
    flags = ("--shards", shards, "--disk", "80MiB")
    fleet = start_cluster(masters=1, owners=3, pool_mib=32, flags=flags)
    fleet.tool("namespace", "set", "modest", "--quota", "18MiB")
    keys = fill(fleet, "modest", 16 * KIB, 16)
    fill(fleet, "other", BLOCK, 140)
    assert missing(fleet, "modest", keys) == 0
    return fleet, keys


def test_puts_at_a_boot_evict_no_value_within_its_quota(start_cluster: Start) -> None:
    """Bug 600."""
    fleet, keys = start_with_full_disks(start_cluster, shards=2)
    for turn in range(3):
        reboot(fleet)
        with fleet.owners[0].connect() as store:
            for number in range(64):
                put_eventually(store, f"{turn}/{number}", bytes(BLOCK))
                time.sleep(0.005)  # So that they span the reclaiming.
    assert missing(fleet, "modest", keys) == 0


def test_a_drain_evicts_no_value_within_its_quota(start_cluster: Start) -> None:
    """Bug 600."""
    fleet, keys = start_with_full_disks(start_cluster, shards=48)
    reboot(fleet)
    for owner in fleet.owners:
        wait_until(owner.is_ready, f"{owner.name} is ready")
    fleet.tool("drain", fleet.owners[0].name)
    assert missing(fleet, "modest", keys) == 0


def test_a_disk_uses_cleared_room_before_it_evicts(start_cluster: Start) -> None:
    """Bug 601."""
    flags = ("--shards", 2, "--disk", "256MiB")
    fleet = start_cluster(masters=1, owners=1, replicas=1, pool_mib=32, flags=flags)
    old_keys = fill(fleet, "old", BLOCK, 64)
    keys = fill(fleet, "kept", 4 * KIB, 184)
    old = fleet.connect(0, "old")
    for key in old_keys:
        old.get(key).release()
    old.clear()
    fill(fleet, "new", BLOCK, 32)
    assert fleet.connect(0, "kept").contains_many(keys, timeout=PATIENCE).count(False) == 0


@pytest.mark.parametrize("pin", [False, True])
def test_large_values_evict_nothing_within_a_quota(start_cluster: Start, pin: bool) -> None:
    """Bug 701. The tenant's values lie all over the disks."""
    fleet = start_with_disks(start_cluster, "128MiB")
    fleet.tool("namespace", "set", "tenant", "--quota", "24MiB")
    others, tenant = fleet.connect(0), fleet.connect(0, "tenant")
    keys = [f"{number}" for number in range(4000)]
    for number, key in enumerate(keys):
        put_eventually(others if number % 8 else tenant, key, bytes(32 * KIB))
    shut_down(fleet.owners)  # So that they are in no pool.
    boot(fleet.owners)
    fleet.tool("wait")
    for number in range(32):
        put_eventually(others, f"large {number}", bytes(4096 * KIB), pin=pin and number < 4)
        assert all(tenant.contains_many(keys[::8], timeout=20))
