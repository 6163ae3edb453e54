"""A drain that cannot end holds up neither a restart nor a power-off (bug 723)."""

import os
import signal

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
