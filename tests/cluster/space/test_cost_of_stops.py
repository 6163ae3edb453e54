"""Bug 70: the pins that may be leave room for an owner's stop."""

import time

import pytest
from test_room_for_repairs import MASTERS, POOL_MIB, VALUE_BYTES, await_last_move, start_owners

import poolkv
from harness import MIB, PATIENCE, payload, read
from hosts import Hosts


def test_other_hosts_can_put_after_a_stop_with_all_the_pins_that_may_be(hosts: Hosts) -> None:
    hosts.found(MASTERS, "--shards", 6)
    owners = start_owners(hosts, range(3))
    stores = [hosts.connect(owner) for owner in owners]
    pool_in_values = POOL_MIB * MIB // VALUE_BYTES
    pins, refusals = {}, []
    for number in range(int(0.62 * 3 * pool_in_values / 2)):  # They would just fit two pools.
        key, value = f"key {number}", payload(number, VALUE_BYTES)
        try:
            stores[number % 3].put(key, value, pin=True, timeout=PATIENCE)
            pins[key] = value
        except poolkv.Refused as refusal:
            refusals.append(str(refusal))
            time.sleep(0.02)  # Meanwhile the root shares out what is left.
    assert len(pins) == pytest.approx(0.8 * pool_in_values, abs=4)
    assert all("80% of the pools without the largest machine" in text for text in refusals)

    owners[0].terminate()
    await_last_move(hosts)
    assert not any(stores[1].put_many(["key"], [payload(0, 4 * MIB)]))
    assert not [key for key, value in pins.items() if read(stores[1], key) != value]
