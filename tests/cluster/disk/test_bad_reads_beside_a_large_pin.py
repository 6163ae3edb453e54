"""A passing fault of reads while a large pin is written among unclaimed ones (bugs 895 and 896)."""

import time

import pytest
from disk_shim import DiskShim

from harness import KIB, MIB, Cluster, payload, put_eventually
from reboots import (
    Start,
    await_call_for_order,
    boot,
    contents,
    cut_power,
    put_on_disks,
    start_with_disks,
)

SMALL = {f"small {number}": payload(number, 100) for number in range(58)}
LARGE = payload("large", 3 * MIB)


def black_out(fleet: Cluster, shim: DiskShim) -> None:
    time.sleep(3)
    cut_power(fleet, fleet.owners + fleet.masters)
    boot(fleet.masters)
    for owner in fleet.owners:
        owner.restart(shim.command(owner.argv))
    await_call_for_order(fleet)


def pin_amid(start_cluster: Start, fault: str | None, seconds: float, rest: float) -> Cluster:
    fleet = start_with_disks(start_cluster, "16MiB")
    shim = DiskShim(fleet.dir / "fault")
    store = fleet.connect(0)
    for key, value in SMALL.items():
        put_eventually(store, key, value, pin=True)
        put_on_disks(fleet, [(f"gap after {key}", bytes(256 * KIB))])
    black_out(fleet, shim)
    shim.set(fault)
    put_eventually(store, "large", LARGE, pin=True)
    time.sleep(seconds)
    shim.set(None)
    time.sleep(rest)
    black_out(fleet, shim)
    fleet.tool("reclaim-disks")
    return fleet


@pytest.mark.parametrize("fault", ["flipping", None])
def test_old_pins_outlast_a_moment_of_bad_reads(start_cluster: Start, fault: str | None) -> None:
    fleet = pin_amid(start_cluster, fault, 0.5, rest=0)
    found = contents(fleet.owners[0], SMALL)
    assert [key for key in SMALL if found[key] != SMALL[key]] == []


@pytest.mark.parametrize("seconds", [16, 1])
def test_a_large_pin_is_written_once_the_disk_is_mended(start_cluster: Start, seconds: int) -> None:
    fleet = pin_amid(start_cluster, "failing", seconds, rest=15)
    assert contents(fleet.owners[0], ["large"]) == {"large": LARGE}
