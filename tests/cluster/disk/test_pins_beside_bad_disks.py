"""Another owner's bad disk holds up no stop that moves pins (bug 810)."""

import os
import signal
import time

import pytest
from disk_shim import DiskShim

from harness import payload, put_eventually, wait_until
from reboots import Start, boot, shut_down, start_with_disks


@pytest.mark.parametrize(("fault", "owners"), [(None, 3), ("hung", 3), ("slow", 4)])
def test_pins_move_beside_a_bad_disk(start_cluster: Start, fault: str | None, owners: int) -> None:
    fleet = start_with_disks(start_cluster, "64MiB", owners=owners)
    stopping, _, ill, *sound = fleet.owners
    shut_down([ill, *sound])
    store = fleet.connect(1)
    for number in range(2000):
        put_eventually(store, f"pin {number}", payload(number, 4000), pin=True)
    shim = DiskShim(fleet.dir / "fault")
    shim.set("hung" if fault == "hung" else None)  # That disk never opens.
    boot(sound)
    ill.restart(shim.command(ill.argv))
    wait_until(lambda: all(owner.is_ready() for owner in fleet.owners), "all are ready")
    time.sleep(1)
    shim.set(fault)

    os.kill(stopping.pid, signal.SIGTERM)
    try:
        wait_until(lambda: not stopping.is_running(), "it has stopped", 20)
    finally:
        stopping.kill()
        shim.set(None)
