"""A fleet heals by itself after one drive was replaced, though no third machine can take copies."""

import shutil

import pytest

from harness import KIB, payload
from reboots import Start, boot, contents, put_on_disks, shut_down, start_with_disks

VALUES = {f"key {number}": payload(number, 512 * KIB) for number in range(100)}


@pytest.mark.parametrize("how", ["reboot", "kept pool"])
def test_a_new_drive_is_used_though_the_pool_cannot_hold_the_old_ones_values(
    start_cluster: Start, how: str
) -> None:
    fleet = start_with_disks(start_cluster, "128MiB")
    put_on_disks(fleet, VALUES.items())
    owner = fleet.owners[0]
    owner.stop_for_restart() if how == "kept pool" else shut_down([owner])
    shutil.rmtree(owner.disk)
    boot([owner])
    fleet.tool("wait")
    assert contents(owner, VALUES) == VALUES
