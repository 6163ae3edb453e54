"""A drain waits for a sound disk for its pins, under a new leader too (bug 885)."""

import os
import signal
import time

from disk_shim import DiskShim

from harness import KIB, Cluster, metric, payload, put_eventually, run, wait_until
from reboots import Start, boot, contents, cut_power, shut_down

PINS = {f"pin {number}": payload(number, 64 * KIB) for number in range(60)}


def pin_beside_full_disks(start_cluster: Start) -> Cluster:
    flags = ("--shards", 4, "--disk", "64MiB")
    fleet = start_cluster(owners=3, replicas=1, pool_mib=32, flags=flags)
    first, *others = fleet.owners
    shim = DiskShim(fleet.dir / "fault")
    shut_down(others)
    with first.connect() as store:
        for key, value in PINS.items():
            put_eventually(store, key, value, pin=True)
    wait_until(lambda: metric(first, "disk_copies") >= len(PINS), "the pins are written")

    for owner in others:
        owner.restart(shim.command(owner.argv))
        wait_until(owner.is_ready, "it serves")
    working = 'disk_state{state="working"}'
    wait_until(lambda: all(metric(owner, working) for owner in others), "the disks work")
    shim.set("full")
    for owner in others:
        with owner.connect() as store:
            put_eventually(store, owner.name, b"so that it meets the fault", pin=True)
    wait_until(lambda: not any(metric(owner, working) for owner in others), "the disks fail")
    return fleet


def test_a_drain_is_held_through_a_failover(start_cluster: Start) -> None:
    fleet = pin_beside_full_disks(start_cluster)
    drain = run("poolkv", "drain", "o0", "--timeout", "5s", "--dir", fleet.dir)
    assert b"sound disks for its pins" in drain.stderr
    for master in fleet.masters:
        with fleet.owners[0].paused():  # So that the next leader hears the others first.
            os.kill(master.pid, signal.SIGTERM)
            time.sleep(0.5)
        master.exit_status()
        master.restart()
        time.sleep(3)
    cut_power(fleet, fleet.owners)
    boot(fleet.owners)
    assert contents(fleet.owners[-1], PINS) == PINS
