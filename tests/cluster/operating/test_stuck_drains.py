"""A drain that cannot end holds up neither a restart nor a power-off (bugs 723 and 811)."""

import os
import signal
import time

import pytest

from harness import metric, payload, put_eventually, run, wait_until
from reboots import Start, boot, contents, put_on_disks, shut_down, start_with_disks

DRAINED = pytest.mark.parametrize("drained", [False, True])


@DRAINED
def test_a_restart_cancels_a_drain_that_is_stuck(start_cluster: Start, drained: bool) -> None:
    flags = ("--shards", 2, "--owner-flags=--drain-timeout 2s")
    fleet = start_cluster(masters=1, owners=2, replicas=1, pool_mib=32, flags=flags)
    owner, stores = fleet.owners[0], fleet.connect_to_all()
    values = {f"key/{number}": payload(number, 500_000) for number in range(80)}
    for number, (key, value) in enumerate(values.items()):
        put_eventually(stores[number % 2], key, value, pin=True)
    wait_until(lambda: metric(owner, "pool_kept"), "the pool is kept")
    if drained:
        done = run("poolkv", "drain", owner.name, "--timeout", "3s", "--dir", fleet.dir)
        assert b"is still leaving" in done.stderr

    os.kill(owner.pid, signal.SIGUSR2)
    wait_until(lambda: not owner.is_running(), "it has stopped for its restart", 30)
    owner.exit_status()
    boot([owner])
    assert contents(owner, values) == values


@DRAINED
def test_a_host_with_a_sound_disk_powers_off_last(start_cluster: Start, drained: bool) -> None:
    fleet = start_with_disks(start_cluster, "64MiB", masters=3, flags="--drain-timeout 2s")
    last, first = fleet.owners
    values = {f"key/{number}": payload(number, 5000) for number in range(8)}
    put_on_disks(fleet, values.items())
    if drained:
        done = run("poolkv", "drain", last.name, "--timeout", "3s", "--dir", fleet.dir)
        assert b"is still leaving" in done.stderr
    shut_down([first])
    shut_down(fleet.masters[1:])
    wait_until(lambda: not last.is_ready(), "its leases have ended")

    os.kill(last.pid, signal.SIGTERM)
    wait_until(lambda: not last.is_running(), "the last owner has stopped", 30)
    last.exit_status()
    boot([*fleet.masters[1:], *fleet.owners])
    assert contents(last, values) == values


@pytest.mark.parametrize("other_drains", [False, True])
def test_a_retired_owner_takes_no_last_copy_along(start_cluster: Start, other_drains: bool) -> None:
    flags = ("--shards", 2, "--disk", "64MiB", "--owner-flags=--drain-timeout 2s")
    fleet = start_cluster(masters=1, owners=2, replicas=1, pool_mib=32, flags=flags)
    (retired, other), stores = fleet.owners, fleet.connect_to_all()
    pins = {f"pin {number}": payload(number, 500_000) for number in range(80)}
    for number, (key, value) in enumerate(pins.items()):
        put_eventually(stores[number % 2], key, value, pin=True)
    for owner in fleet.owners if other_drains else [retired]:
        run("poolkv", "drain", owner.name, "--timeout", "1s", "--dir", fleet.dir)
    if not other_drains:
        shut_down([other])

    os.kill(retired.pid, signal.SIGTERM)
    time.sleep(8)
    assert retired.is_running(), "it took last copies along"

    shut_down(fleet.masters)
    if other_drains:
        time.sleep(5)
        assert retired.is_running(), "it left though the other runs on"
        shut_down([other])
    wait_until(lambda: not retired.is_running(), "it stops with the fleet", 30)
    retired.exit_status()
    boot([*fleet.masters, *fleet.owners])
    assert contents(other, pins) == pins
