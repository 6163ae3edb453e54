"""A drain clears no value from a sound disk before the next one has synced it (bug 841)."""

import time

import pytest
from disk_shim import DiskShim

from harness import KIB, metric, payload, put_eventually, run, wait_until
from reboots import Start, boot, contents, cut_power, shut_down

VALUES = {f"old {number}": payload(number, 64 * KIB) for number in range(40)}


@pytest.mark.parametrize(("pin", "drains"), [(False, False), (True, True), (False, True)])
def test_old_values_outlast_a_power_cut_amid_a_drain(
    start_cluster: Start, pin: bool, drains: bool
) -> None:
    flags = ("--shards", 2, "--disk", "64MiB")
    fleet = start_cluster(masters=1, owners=2, replicas=1, pool_mib=32, flags=flags)
    source, target = fleet.owners
    shim = DiskShim(fleet.dir / "fault")
    shut_down([target])
    target.restart(shim.command(target.argv))
    wait_until(
        lambda: target.is_ready() and metric(target, 'disk_state{state="working"}'), "it works"
    )
    with fleet.connect(0) as store:
        for key, value in VALUES.items():
            put_eventually(store, key, value, pin=pin)
    time.sleep(3)  # A power cut may take the last second.

    index = target.disk / "poolkv.index"
    shim.hold_syncs()  # For less than the second between two syncs.
    try:
        synced = index.read_bytes()
        if drains:
            run("poolkv", "drain", source.name, "--timeout", "800ms", "--dir", fleet.dir)
        cut_power(fleet, fleet.owners)
    finally:
        shim.set(None)
    index.write_bytes(synced)
    boot(fleet.owners)

    lost = [key for key, value in contents(target, VALUES).items() if value != VALUES[key]]
    assert len(lost) == 0
