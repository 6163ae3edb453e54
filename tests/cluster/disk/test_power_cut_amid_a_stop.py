"""Bug 756: a stop that makes room for a large value leaves each old pin on the disk."""

import os
import signal
import time

import pytest
from disk_shim import DiskShim

from harness import KIB, MIB, metric, payload, put_eventually, wait_until
from known_bugs import known_bug, promise
from reboots import Start, boot, contents, cut_power, put_on_disks, shut_down, start_with_disks


@pytest.mark.parametrize("kibibytes", [64, pytest.param(2560, marks=known_bug(756))])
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
    is_kept = contents(owner, ["pin"]) == {"pin": pin}
    with promise():
        assert is_kept
