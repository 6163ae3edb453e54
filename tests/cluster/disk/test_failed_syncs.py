"""An owner leaves its last copies only to a disk whose syncs succeed."""

import os
import signal
import time

from harness import KIB, metric, payload, put_eventually, wait_until
from reboots import Start, boot, contents, shut_down, start_with_disks

VALUES = {f"value/{number}": payload(number, 64 * KIB) for number in range(12)}


def test_an_owner_stays_until_its_files_are_back_in_place(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "16MiB", owners=1, flags="--drain-timeout 1s")
    (owner,) = fleet.owners
    away = owner.disk.rename(fleet.dir / "away")
    with owner.connect() as store:
        for key, value in VALUES.items():
            put_eventually(store, key, value)
    os.kill(owner.pid, signal.SIGTERM)
    time.sleep(3)
    assert owner.is_running()
    away.rename(owner.disk)
    assert not owner.exit_status()
    boot([owner])
    assert contents(owner, VALUES) == VALUES


def test_a_fleet_shuts_down_after_its_syncs_have_failed_for_a_while(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "16MiB")
    for owner in fleet.owners:
        owner.disk.rename(f"{owner.disk}.away")
    with fleet.owners[0].connect() as store:
        for key, value in VALUES.items():
            put_eventually(store, key, value)
    wait_until(
        lambda: all(metric(owner, 'disk_state{state="failing"}') for owner in fleet.owners),
        "the disks are failing",
    )
    for owner in fleet.owners:
        os.rename(f"{owner.disk}.away", owner.disk)
    shut_down(fleet.owners)
    boot(fleet.owners)
    fleet.tool("wait")
    assert contents(fleet.owners[1], VALUES) == VALUES
