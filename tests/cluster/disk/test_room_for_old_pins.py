"""After a boot, pins that are still only on the disk keep their room (bugs 700 and 755)."""

import time
from contextlib import suppress

import pytest

import poolkv
from harness import KIB, MIB, PATIENCE, payload, put_eventually
from reboots import (
    Start,
    await_call_for_order,
    boot,
    cut_power,
    put_on_disks,
    shut_down,
    start_with_disks,
)


def pin_what_fits(store: poolkv.Client, mebibytes: int) -> None:
    for number in range(mebibytes):
        with suppress(poolkv.Refused, poolkv.OutcomeUnknown):
            store.put(f"new {number}", bytes(MIB), pin=True, timeout=5 if number == 0 else 0.2)


def is_all_readable(store: poolkv.Client, keys: list[str]) -> bool:
    try:
        for key in keys:
            store.get(key, timeout=10).release()
    except poolkv.Retry:
        return False
    return True


@pytest.mark.parametrize("pinned_later", [False, True])
def test_pins_can_be_read_after_a_power_cut(start_cluster: Start, pinned_later: bool) -> None:
    fleet = start_with_disks(start_cluster, "256MiB")
    store = fleet.connect(0)
    keys = [f"old {number}" for number in range(80)]
    if pinned_later:
        put_on_disks(fleet, ((key, payload(key, 256 * KIB)) for key in keys))
    for key in keys:
        store.put(key, payload(key, 256 * KIB), pin=True, if_absent=True, timeout=PATIENCE)
    time.sleep(2.5)  # A power cut may take the last second.
    cut_power(fleet, fleet.owners + fleet.masters)
    boot(fleet.masters + fleet.owners)
    await_call_for_order(fleet)
    pin_what_fits(store, 20)
    fleet.tool("reclaim-disks")
    assert is_all_readable(store, keys)


def test_pins_can_be_read_after_a_reboot(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "256MiB")
    store = fleet.connect(0)
    keys = [f"old {number}" for number in range(1280)]
    for key in keys:
        put_eventually(store, key, payload(key, 16 * KIB), pin=True)
    shut_down(fleet.owners)
    boot(fleet.owners)
    pin_what_fits(store, 20)
    assert is_all_readable(store, keys)
