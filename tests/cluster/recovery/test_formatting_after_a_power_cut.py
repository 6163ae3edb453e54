"""Owners that run while a fleet is formatted anew empty their disks and use them (bug 724)."""

import shutil

import pytest

from harness import metric, output_of, wait_until
from known_bugs import known_bug, promise
from reboots import Start, boot, cut_power, put_on_disks, start_with_disks


@pytest.mark.parametrize("rebooted", [False, pytest.param(True, marks=known_bug(724))])
def test_running_owners_use_their_disks_in_a_new_fleet(
    start_cluster: Start, rebooted: bool
) -> None:
    fleet = start_with_disks(start_cluster, "64MiB")
    (master,) = fleet.masters
    put_on_disks(fleet, [("key", b"value")])
    master.crash()
    if rebooted:
        cut_power(fleet, fleet.owners)
        boot(fleet.owners)
        wait_until(lambda: all("opened a disk" in each.log() for each in fleet.owners), "they run")
    shutil.rmtree(master.data_dir)
    output_of(*master.argv, "--format")
    boot([master])
    for owner in fleet.owners:
        fleet.tool("wait", owner.name)

    working = 'disk_state{state="working"}'
    with promise():
        wait_until(lambda: all(metric(each, working) for each in fleet.owners), "disks work", 15)
