"""Pins that are put again before `reclaim-disks` take their room only once (bug 812)."""

import time

import pytest

import poolkv
from harness import KIB, PATIENCE, payload, put_eventually
from reboots import Start, await_call_for_order, boot, cut_power, start_with_disks

PINS = {f"pin {number}": payload(number, 256 * KIB) for number in range(80)}  # 62% of a pool.


def is_refused(store: poolkv.Client, key: str, value: bytes, pin: bool) -> bool:
    try:
        store.put(key, value, pin=pin, timeout=5)
    except poolkv.Refused:
        return True
    return False


@pytest.mark.parametrize("ordered", [True, False])
def test_pins_can_be_put_again_after_a_power_cut(start_cluster: Start, ordered: bool) -> None:
    fleet = start_with_disks(start_cluster, "256MiB")
    store = fleet.connect(0)
    for key, value in PINS.items():
        put_eventually(store, key, value, pin=True)
    time.sleep(2.5)  # A power cut may take the last second.
    cut_power(fleet, fleet.owners + fleet.masters)
    boot(fleet.masters + fleet.owners)
    await_call_for_order(fleet)
    if ordered:
        fleet.tool("reclaim-disks")
    put_eventually(store, "first", b"value")
    time.sleep(2)

    pins = sum(is_refused(store, key, value, True) for key, value in PINS.items())
    time.sleep(2)
    others = sum(is_refused(store, f"{number}", bytes(256 * KIB), False) for number in range(20))
    assert (pins, others) == (0, 0)


def test_pins_that_end_unheard_leave_their_room(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "256MiB")
    store = fleet.connect(0)
    for key, value in PINS.items():
        put_eventually(store, key, value, pin=True)
    time.sleep(2.5)  # A power cut may take the last second.
    cut_power(fleet, fleet.owners + fleet.masters)
    boot(fleet.masters + fleet.owners)
    await_call_for_order(fleet)
    put_eventually(store, "first", b"value")
    for key in list(PINS)[1:]:  # With none left, the disks would be dropped without an order.
        store.delete(key, timeout=PATIENCE)
    await_call_for_order(fleet)

    assert not any(is_refused(store, f"new {key}", value, True) for key, value in PINS.items())
