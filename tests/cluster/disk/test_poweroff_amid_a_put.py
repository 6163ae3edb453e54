"""Bug 792: hosts with sound disks power off, though a put was under way as the masters went."""

import os
import signal
import time
from contextlib import suppress

import pytest

import poolkv
from harness import put_eventually, wait_until
from reboots import Start, boot, contents, start_with_disks


@pytest.mark.parametrize("puts_late", [False, True])
def test_hosts_power_off_beside_an_undecided_put(start_cluster: Start, puts_late: bool) -> None:
    fleet = start_with_disks(start_cluster, "128MiB", flags="--drain-timeout 2s")
    store = fleet.connect(0)
    put_eventually(store, "key", b"value")
    time.sleep(2)  # Both holders have heard that it is saved.
    if puts_late:
        put_eventually(store, "first", b"value")
    os.kill(fleet.masters[0].pid, signal.SIGTERM)
    with suppress(poolkv.OutcomeUnknown, poolkv.Refused):
        while puts_late:
            store.put("late", b"value", timeout=1)
    fleet.masters[0].exit_status()
    store.close()
    for owner in fleet.owners:
        os.kill(owner.pid, signal.SIGTERM)
    try:
        wait_until(lambda: not any(one.is_running() for one in fleet.owners), "they go", 30)
    finally:
        for owner in fleet.owners:
            if owner.is_running():
                owner.kill()
            else:
                owner.exit_status()
    assert not any(owner.exit_status() for owner in fleet.owners)
    boot(fleet.masters + fleet.owners)
    assert contents(fleet.owners[0], ["key"]) == {"key": b"value"}
