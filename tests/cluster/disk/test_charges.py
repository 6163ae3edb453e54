"""Each copy has its room on the disk before it is taken, whether it is written or not."""

import json
import os
import signal

import pytest
from disk_shim import DiskShim
from old_fleets import old_tool, put_on_old_disks, put_with_client, upgrade_by_a_stop

import poolkv
from harness import KIB, MIB, Cluster, metric, payload, put_eventually, wait_until
from reboots import (
    Start,
    boot,
    contents,
    cut_power,
    roll,
    shut_down,
    start_with_disks,
)
from released import RELEASE_0_3

BLOCK = 256 * KIB


def put_blocks(fleet: Cluster, name: str, count: int) -> dict[str, bytes]:
    blocks = {f"{name} {number}": payload(f"{name} {number}", BLOCK) for number in range(count)}
    with fleet.connect(0) as store:
        for key, value in blocks.items():
            put_eventually(store, key, value)
    return blocks


def present(fleet: Cluster, values: dict[str, bytes]) -> dict[str, bytes]:
    with fleet.connect(0) as store:
        return {key: value for key, value in values.items() if store.where(key)}


def power_off_masters_first(fleet: Cluster) -> None:
    shut_down(fleet.masters)
    shut_down(fleet.owners)
    cut_power(fleet, [])
    boot(fleet.masters + fleet.owners)
    fleet.tool("wait")


@pytest.mark.parametrize("limit", ["0", "1B"])
def test_a_disk_smaller_than_its_pool_keeps_the_newest_values(
    start_cluster: Start, limit: str
) -> None:
    fleet = start_with_disks(start_cluster, "8MiB", owners=1, flags=f"--disk-write-limit {limit}")
    blocks = put_blocks(fleet, "key", 100)
    wait_until(lambda: len(present(fleet, blocks)) < 8 * MIB // BLOCK, "evictions have committed")
    kept = present(fleet, blocks)
    assert list(kept) == list(blocks)[-len(kept) :]
    assert len(kept) >= 7 * MIB // BLOCK
    power_off_masters_first(fleet)
    assert contents(fleet.owners[0], kept) == kept


def test_a_value_larger_than_the_disk_is_refused_and_evicts_nothing(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "8MiB", owners=1)
    blocks = put_blocks(fleet, "key", 16)
    with pytest.raises(poolkv.Refused):
        fleet.connect(0).put("large", bytes(9 * MIB))
    assert contents(fleet.owners[0], blocks) == blocks


@pytest.mark.parametrize("fault", ["hung", "full"])
def test_a_failed_disk_leaves_the_whole_pool_to_puts(start_cluster: Start, fault: str) -> None:
    fleet = start_with_disks(start_cluster, "8MiB", owners=1)
    (owner,), shim = fleet.owners, DiskShim(fleet.dir / "fault")
    owner.restart(shim.command(owner.argv))
    wait_until(
        lambda: owner.is_ready() and metric(owner, 'disk_state{state="working"}'), "it works"
    )
    shim.set(fault)
    try:
        put_blocks(fleet, "first", 1)
        wait_until(lambda: not metric(owner, 'disk_state{state="working"}'), "it has failed")
        blocks = put_blocks(fleet, "key", 64)
        assert contents(owner, blocks) == blocks
    finally:
        shim.set(None)
    wait_until(lambda: len(present(fleet, blocks)) < 8 * MIB // BLOCK, "it is charged again")
    kept = present(fleet, blocks)
    assert len(kept) >= 7 * MIB // BLOCK
    power_off_masters_first(fleet)
    assert contents(owner, kept) == kept


def test_a_disk_that_recovers_in_a_stop_needs_no_masters(start_cluster: Start) -> None:
    """Bug 1005."""
    fleet = start_with_disks(start_cluster, "8MiB", owners=1, flags="--drain-timeout 10m")
    (owner,), shim = fleet.owners, DiskShim(fleet.dir / "fault")
    owner.restart(shim.command(owner.argv))
    wait_until(
        lambda: owner.is_ready() and metric(owner, 'disk_state{state="working"}'), "it works"
    )
    shim.set("full")
    try:
        wait_until(lambda: metric(owner, 'disk_state{state="failing"}'), "a sync has failed")
        blocks = put_blocks(fleet, "key", 4)
        shut_down(fleet.masters)
        os.kill(owner.pid, signal.SIGTERM)
        wait_until(lambda: "moving values away" in owner.log(), "it passes its disk over")
    finally:
        shim.set(None)
    assert owner.exit_status() == 0
    cut_power(fleet, [])
    boot([*fleet.masters, owner])
    fleet.tool("wait")
    assert contents(owner, blocks) == blocks


def test_a_disk_that_release_0_3_has_overcharged_evicts_until_it_is_not(
    start_cluster: Start,
) -> None:
    flags = ("--shards", 2, "--disk", "64MiB")
    fleet = start_cluster(
        masters=1, owners=2, pool_mib=32, flags=flags, programs=RELEASE_0_3 / "bin"
    )
    written = {f"written {number}": payload(number, BLOCK) for number in range(250)}
    put_on_old_disks("0.3", fleet, written)
    for owner in fleet.owners:
        owner.argv = [*owner.argv, "--disk-write-limit", "1B"]
    roll(fleet, RELEASE_0_3 / "bin")
    unwritten = {f"unwritten {number}": payload(-number, BLOCK) for number in range(80)}
    put_with_client("0.3", fleet.owners[0], unwritten)
    values = written | unwritten
    status = json.loads(old_tool("0.3", fleet, "status", "--json"))
    assert status["values"] > 70 * MIB // BLOCK

    upgrade_by_a_stop(fleet)
    fleet.tool("wait")
    wait_until(lambda: len(present(fleet, values)) <= 63 * MIB // BLOCK, "it has evicted enough")
    kept = present(fleet, values)
    assert len(kept) >= 56 * MIB // BLOCK
    assert unwritten.keys() <= kept.keys()
    power_off_masters_first(fleet)
    assert contents(fleet.owners[0], kept) == kept
