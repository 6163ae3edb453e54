"""After a boot, pins that are still only on the disk keep their room (bugs 700 and 755)."""

import os
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import pytest
from old_fleets import put_with_client, say_that_no_other_keeper_has_its_pool

import poolkv
from harness import (
    BIN,
    KIB,
    MIB,
    PATIENCE,
    Cluster,
    metric,
    payload,
    put_eventually,
    wait_until,
)
from reboots import (
    Start,
    await_call_for_order,
    boot,
    contents,
    cut_power,
    put_on_disks,
    shut_down,
    start_with_disks,
)
from released import RELEASE_0_2, RELEASED_BIN, use_programs

OLD = {f"old {number}": payload(number, 256 * KIB) for number in range(80)}


def pin_what_fits(store: poolkv.Client, mebibytes: int, patience: float = 0.2) -> None:
    for number in range(mebibytes):
        with suppress(poolkv.Refused, poolkv.OutcomeUnknown):
            store.put(f"new {number}", bytes(MIB), pin=True, timeout=5 if number == 0 else patience)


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


def start_with_one_copy(start_cluster: Start, owners: int = 1, programs: Path = BIN) -> Cluster:
    """Of two holders, each might happen to load the pins that the other has no room for."""
    flags = ("--shards", 2, "--disk", "256MiB")
    fleet = start_cluster(
        masters=1, owners=owners, replicas=1, pool_mib=32, flags=flags, programs=programs
    )
    wait_until(lambda: metric(fleet.owners[0], 'disk_state{state="working"}'), "the disk works")
    return fleet


def pin_old_values(fleet: Cluster) -> None:
    with fleet.connect(0) as store:
        for key, value in OLD.items():
            store.put(key, value, pin=True, if_absent=True, timeout=PATIENCE)
    wait_until(lambda: metric(fleet.owners[0], "disk_copies") == len(OLD), "they are written")


def black_out(fleet: Cluster, after_boot: Callable[[], None] = lambda: None) -> None:
    time.sleep(2.5)  # A power cut may take the last second.
    cut_power(fleet, fleet.owners + fleet.masters)
    boot(fleet.masters + fleet.owners)
    after_boot()
    wait_until(fleet.masters[0].is_ready, "the master serves")
    wait_until(
        lambda: any(owner["awaits_order"] for owner in fleet.status()["owners"]),
        "the holder waits for the order",
    )


@pytest.mark.parametrize("pins", [False, True])
def test_values_that_are_pinned_in_memory_leave_room(start_cluster: Start, pins: bool) -> None:
    """The writer's owner holds nothing, so it is for the holder to refuse."""
    fleet = start_with_one_copy(start_cluster, owners=2)
    writer = fleet.owners[1]
    shut_down([writer])
    for flag in ("--disk", "--disk-size"):
        place = writer.argv.index(flag)
        del writer.argv[place : place + 2]
    writer.argv.append("--cache-only")
    writer.restart([*writer.argv, "--fresh"])
    fleet.tool("wait")
    pin_old_values(fleet)
    black_out(fleet)
    store = fleet.connect(1)
    # The leaders refuse once they hear that pins fill a pool, so only the last one overfills it.
    new = {"first": bytes(6 * MIB), "last": bytes(8 * MIB)}
    for key, value in new.items():
        put_eventually(store, key, value)
    for key, value in new.items():
        with suppress(poolkv.Refused, poolkv.OutcomeUnknown):
            store.put(key, value, pin=pins, if_absent=True, timeout=20)
    fleet.tool("reclaim-disks")
    assert is_all_readable(store, list(OLD))


@pytest.mark.parametrize("mebibytes", [4, 20])
def test_pins_on_an_unread_disk_keep_their_room(start_cluster: Start, mebibytes: int) -> None:
    fleet = start_with_one_copy(start_cluster)
    (owner,) = fleet.owners
    pin_old_values(fleet)
    shut_down([owner])
    os.link(owner.disk / "poolkv.index", owner.disk / "link")  # No owner opens such a file.
    boot([owner])
    store = fleet.connect(0)
    put_eventually(store, "first", b"value")
    pin_what_fits(store, mebibytes, patience=5)
    owner.stop_for_restart()
    (owner.disk / "link").unlink()
    boot([owner])
    assert contents(owner, ["first"]) == {"first": b"value"}
    assert is_all_readable(store, list(OLD))


@pytest.mark.parametrize("pinned_later", [False, True])
def test_pins_of_release_0_2_keep_their_room(start_cluster: Start, pinned_later: bool) -> None:
    fleet = start_with_one_copy(start_cluster, programs=RELEASE_0_2 / "bin")
    for pin in [False, True] if pinned_later else [True]:
        put_with_client("0.2", fleet.owners[0], OLD, pin=pin, if_absent=True)
        wait_until(lambda: metric(fleet.owners[0], "disk_copies") == len(OLD), "they are written")
    for node in fleet.masters + fleet.owners:
        use_programs(node, BIN)
    black_out(fleet, lambda: say_that_no_other_keeper_has_its_pool(fleet.owners[0]))
    store = fleet.connect(0)
    put_eventually(store, "first", b"value")
    pin_what_fits(store, 20, patience=2)
    fleet.tool("reclaim-disks")
    assert is_all_readable(store, list(OLD))


@pytest.mark.parametrize("upgraded", ["masters", "owners"])
def test_pins_keep_their_room_amid_an_upgrade(start_cluster: Start, upgraded: str) -> None:
    fleet = start_with_one_copy(start_cluster, programs=RELEASED_BIN)
    pin_old_values(fleet)
    for node in getattr(fleet, upgraded):
        use_programs(node, BIN)
    black_out(fleet)
    store = fleet.connect(0)
    put_eventually(store, "first", b"value", pin=True)
    pin_what_fits(store, 20, patience=2)
    fleet.tool("reclaim-disks")
    assert is_all_readable(store, list(OLD))
