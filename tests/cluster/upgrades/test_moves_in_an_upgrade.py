"""Amid an upgrade from 0.4 too, a pin leaves a disk only once another has synced it."""

import os
import time

import pytest
from disk_shim import DiskShim

from harness import BIN, KIB, Cluster, metric, payload, put_eventually, run, wait_until
from reboots import Start, boot, contents, cut_power, shut_down
from released import RELEASED_BIN, use_programs

PINS = {f"pin {number}": payload(number, 64 * KIB) for number in range(40)}
UPGRADED = pytest.mark.parametrize("upgraded", ["m0", "m0 o0", "m0 o1", "m0 o0 o1", "o0 o1"])


def pin_on_the_first(start_cluster: Start, upgraded: str) -> Cluster:
    """It has the only copy of each, and has synced it. The second owner is off."""
    flags = ("--shards", 2, "--disk", "64MiB")
    fleet = start_cluster(
        masters=1, owners=2, replicas=1, pool_mib=32, flags=flags, programs=RELEASED_BIN
    )
    master, (source, target) = fleet.masters[0], fleet.owners
    for node in (master, source, target):
        if node.name in upgraded.split():
            use_programs(node, BIN)
    master.terminate()
    master.restart()
    wait_until(master.is_ready, "the master is ready")
    shut_down([target])
    source.stop_for_restart()
    boot([source])
    wait_until(source.is_ready, "the source is ready")
    with source.connect() as store:
        for key, value in PINS.items():
            put_eventually(store, key, value, pin=True)
    wait_until(lambda: metric(source, "disk_copies") == len(PINS), "the pins are written")
    time.sleep(2)
    return fleet


def drain(fleet: Cluster, timeout: str) -> int:
    return run("poolkv", "drain", "o0", "--timeout", timeout, "--dir", fleet.dir).returncode


@UPGRADED
def test_pins_outlast_a_power_cut_amid_a_drain(start_cluster: Start, upgraded: str) -> None:
    fleet = pin_on_the_first(start_cluster, upgraded)
    target = fleet.owners[1]
    shim = DiskShim(fleet.dir / "fault")
    target.restart(shim.command(target.argv))
    wait_until(
        lambda: target.is_ready() and metric(target, 'disk_state{state="working"}'), "it works"
    )
    index = target.disk / "poolkv.index"
    shim.hold_syncs()
    try:
        synced = index.read_bytes()
        assert drain(fleet, "2s") != 0
        cut_power(fleet, fleet.owners)
    finally:
        shim.set(None)
    index.write_bytes(synced)
    boot(fleet.owners)
    assert contents(target, PINS) == PINS

    wait_until(fleet.owners[0].is_ready, "the source is ready")
    assert drain(fleet, "60s") == 0
    cut_power(fleet, fleet.owners)
    boot([target])
    assert contents(target, PINS) == PINS


@UPGRADED
def test_pins_outlast_a_drain_beside_a_bad_disk(start_cluster: Start, upgraded: str) -> None:
    fleet = pin_on_the_first(start_cluster, upgraded)
    target = fleet.owners[1]
    os.link(target.disk / "poolkv.index", target.disk / "link")  # No owner opens such a file.
    boot([target])
    wait_until(target.is_ready, "the target is ready")
    assert drain(fleet, "3s") != 0
    cut_power(fleet, fleet.owners)
    (target.disk / "link").unlink()
    boot(fleet.owners)
    assert contents(target, PINS) == PINS
