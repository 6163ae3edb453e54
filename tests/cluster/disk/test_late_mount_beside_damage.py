"""A start before the mount gives up no copy that the other holder turns out to lack (bug 580)."""

import os
import shutil
import time

from harness import KIB, MIB, payload, wait_until
from reboots import boot, contents, put_on_disks, shut_down, start_with_disks


def test_a_late_mount_saves_a_value_whose_other_copy_is_damaged(start_cluster):
    values = {f"key {number}": payload(number, 512 * KIB) for number in range(300)}
    # A real disk's scrub takes hours for a lap.
    fleet = start_with_disks(start_cluster, "256MiB", flags="--scrub-rate 0")
    late, other = fleet.owners
    put_on_disks(fleet, values.items())
    shut_down([late])
    drive = late.disk.rename(fleet.dir / "drive")
    with open(other.disk / "poolkv.values", "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes(4 * KIB), 2 * MIB)
        os.fsync(file.fileno())

    boot([late])
    time.sleep(9)  # Twice as long as it takes until the bare folder is used.
    wait_until(lambda: "--force`): o0" in str(fleet.status()["problems"]), "the status names it")
    late.stop_for_restart()
    shutil.rmtree(late.disk)
    drive.rename(late.disk)
    boot([late])

    fleet.tool("wait")
    lost = [key for key, found in contents(late, values).items() if found != values[key]]
    assert lost == []
