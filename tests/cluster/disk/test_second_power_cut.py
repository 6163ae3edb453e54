"""A full disk that awaits `reclaim-disks` makes room for new pins (bug 702)."""

import time

import pytest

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

PINS = {f"pin {number}": payload(number, MIB) for number in range(10)}


def black_out(fleet: Cluster) -> None:
    time.sleep(4)  # A power cut may take only the last second.
    cut_power(fleet, fleet.owners + fleet.masters)
    boot(fleet.masters + fleet.owners)
    await_call_for_order(fleet)


def test_pins_outlast_a_second_power_cut(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "64MiB")
    put_on_disks(fleet, ((f"{number}", bytes(MIB)) for number in range(80)))
    black_out(fleet)
    store = fleet.connect(0)
    for key, value in PINS.items():
        put_eventually(store, key, value, pin=True)
    black_out(fleet)
    fleet.tool("reclaim-disks")
    lost = [key for key, found in contents(fleet.owners[0], PINS).items() if found != PINS[key]]
    assert lost == []


@pytest.mark.parametrize("among_pins", [False, True])
def test_a_large_pin_outlasts_a_second_power_cut(start_cluster: Start, among_pins: bool) -> None:
    fleet = start_with_disks(start_cluster, "16MiB")
    store = fleet.connect(0)
    for number in range(58):
        put_eventually(store, f"small {number}", b"value", pin=among_pins)
        put_on_disks(fleet, [(f"gap {number}", bytes(256 * KIB))])
    black_out(fleet)
    large = payload("large", 3 * MIB)
    put_eventually(store, "large", large, pin=True)
    black_out(fleet)
    fleet.tool("reclaim-disks")
    assert contents(fleet.owners[0], ["large"]) == {"large": large}
