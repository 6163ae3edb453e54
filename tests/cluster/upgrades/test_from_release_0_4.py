"""Beside the real programs of release 0.4, with disks and kept pools."""

from collections.abc import Callable
from pathlib import Path

from harness import (
    BIN,
    KIB,
    Cluster,
    metric,
    output_of,
    payload,
    put_eventually,
    wait_until,
)
from reboots import boot, contents, put_on_disks, roll, shut_down
from released import RELEASED_BIN, use_programs

OLD = RELEASED_BIN


def start_old_fleet(start_cluster: Callable[..., Cluster]) -> tuple[Cluster, dict[str, bytes]]:
    """Its values are more than the pools hold, so some are only on the disks."""
    flags = ("--shards", 2, "--disk", "256MiB")
    fleet = start_cluster(owners=2, pool_mib=32, flags=flags, programs=OLD)
    wait_until(
        lambda: all(metric(owner, 'disk_state{state="working"}') for owner in fleet.owners),
        "the disks work",
    )
    values = {f"key {number}": payload(number, 512 * KIB) for number in range(80)}
    put_on_disks(fleet, values.items())
    with fleet.owners[0].connect() as store:
        for key in (f"pin {number}" for number in range(20)):
            values[key] = payload(key, 16 * KIB)
            put_eventually(store, key, values[key], pin=True)
    return fleet, values


def reboot_as(fleet: Cluster, programs: Path) -> None:
    shut_down(fleet.owners)
    for node in fleet.keepers + fleet.masters:
        node.kill()
    nodes = fleet.keepers + fleet.masters + fleet.owners
    for node in nodes:
        use_programs(node, programs)
    boot(nodes)
    fleet.tool("wait")


def test_a_fleet_goes_back_and_forth_with_all_its_values(
    start_cluster: Callable[..., Cluster],
) -> None:
    fleet, values = start_old_fleet(start_cluster)
    for programs in (BIN, OLD, BIN):
        roll(fleet, programs)
        assert contents(fleet.owners[1], values) == values
    assert "No upgrade is under way" in fleet.tool("upgrade", "finish")
    output_of(str(OLD / "poolkv"), "status", "--dir", fleet.dir)
    for programs in (BIN, OLD):
        reboot_as(fleet, programs)
        assert contents(fleet.owners[0], values) == values
