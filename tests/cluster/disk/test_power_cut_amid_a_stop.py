"""Bugs 756, 850 and 888: a large value is written among old pins, and costs none of them."""

import os
import signal
import time

import pytest
from disk_shim import DiskShim

from harness import KIB, MIB, metric, payload, put_eventually, wait_until
from reboots import Start, boot, contents, cut_power, put_on_disks, shut_down, start_with_disks


@pytest.mark.parametrize("kibibytes", [64, 2560])
def test_a_pin_that_is_in_the_way_outlasts_a_power_cut(
    start_cluster: Start, kibibytes: int
) -> None:
    fleet = start_with_disks(start_cluster, "16MiB", owners=1)
    (owner,) = fleet.owners
    shim = DiskShim(fleet.dir / "fault")
    shut_down([owner])
    owner.restart(shim.command(owner.argv))
    wait_until(
        lambda: owner.is_ready() and metric(owner, 'disk_state{state="working"}'), "it works"
    )
    pin = payload("pin", kibibytes * KIB)
    with fleet.connect(0) as store:
        put_eventually(store, "pin", pin, pin=True)
        wait_until(lambda: metric(owner, "disk_copies") == 1, "it is written")
        gaps = [f"gap {number}" for number in range((15 * KIB - kibibytes) // 132)]
        for gap in gaps:
            put_eventually(store, f"before {gap}", b"pin", pin=True)
            put_on_disks(fleet, [(gap, bytes(128 * KIB))])
        assert not any(store.delete_many(gaps))
        time.sleep(2.5)  # A power cut may take the last second.
        put_eventually(store, "large", bytes(3 * MIB))
    shim.hold_syncs()
    try:
        os.kill(owner.pid, signal.SIGTERM)
        wait_until(lambda: "writing values to the disk" in owner.log(), "it stops")
        time.sleep(3)  # It gets as far as it can without a sync.
        cut_power(fleet, [owner])
    finally:
        shim.set(None)
    boot([owner])
    assert contents(owner, ["pin"]) == {"pin": pin}


@pytest.mark.parametrize("is_pinned", [False, True])
@pytest.mark.parametrize("large_pins", [1, 5])
def test_the_stop_ends_though_pins_in_the_way_fit_no_gap(
    start_cluster: Start, large_pins: int, is_pinned: bool
) -> None:
    """With five, there is one in every part of the disk."""
    fleet = start_with_disks(start_cluster, "16MiB", owners=1)
    (owner,) = fleet.owners
    kept, gaps = {}, []
    with fleet.connect(0) as store:

        def pin(size: int) -> None:
            key = f"pin {len(kept)}"
            kept[key] = payload(key, size)
            put_eventually(store, key, kept[key], pin=True)
            wait_until(
                lambda: metric(owner, "disk_copies") == len(kept) + len(gaps), "it is written"
            )

        for _ in range(large_pins):
            pin(MIB)
            for _ in range((15 * KIB // large_pins - KIB) // 132):
                gaps.append(f"gap {len(gaps)}")
                put_on_disks(fleet, [(gaps[-1], bytes(128 * KIB))])
                pin(KIB)
        pin(512 * KIB)
        assert not any(store.delete_many(gaps))
        kept["large"] = bytes(3584 * KIB)
        put_eventually(store, "large", kept["large"], pin=is_pinned)
    shut_down([owner])
    cut_power(fleet, [])
    boot([owner])
    assert contents(owner, kept) == kept


@pytest.mark.parametrize("kibibytes", [512, 1024])
def test_a_pin_is_written_between_pins_as_large(start_cluster: Start, kibibytes: int) -> None:
    fleet = start_with_disks(start_cluster, "16MiB", owners=1)
    (owner,), store = fleet.owners, fleet.connect(0)
    gaps = [f"gap {number}" for number in range(13)]
    for number, gap in enumerate(gaps):
        put_eventually(store, f"before {gap}", bytes(1140 * KIB), pin=True)
        wait_until(lambda: metric(owner, "disk_copies") > 2 * number, "it is written")  # noqa: B023
        put_on_disks(fleet, [(gap, bytes(96 * KIB))])
    assert not any(store.delete_many(gaps))
    wait_until(lambda: metric(owner, "disk_copies") == len(gaps), "only the pins are left")

    put_eventually(store, "new", bytes(kibibytes * KIB), pin=True)
    wait_until(lambda: metric(owner, "disk_copies") > len(gaps), "it is written", 20)


@pytest.mark.parametrize("kibibytes", [256, 1152])
def test_a_stop_ends_among_smaller_pins(start_cluster: Start, kibibytes: int) -> None:
    fleet = start_with_disks(start_cluster, "16MiB", owners=1, flags="--drain-timeout 2s")
    (owner,) = fleet.owners
    gaps = [f"gap {number}" for number in range(55)]
    with owner.connect() as store:
        for number, gap in enumerate(gaps):
            put_eventually(store, f"before {gap}", bytes(256 * KIB), pin=True)
            wait_until(lambda: metric(owner, "disk_copies") > 2 * number, "it is written")  # noqa: B023
            put_on_disks(fleet, [(gap, bytes(32 * KIB))])
        assert not any(store.delete_many(gaps))
        put_eventually(store, "new", bytes(kibibytes * KIB), pin=True)
    os.kill(owner.pid, signal.SIGTERM)
    try:
        wait_until(lambda: not owner.is_running(), "it has stopped", 30)
    finally:
        owner.kill()
