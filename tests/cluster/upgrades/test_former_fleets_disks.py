"""Owners count at a roll call, though the root has not heard of their disks' fleet (bug 544)."""

import os
import shutil
from functools import partial

import pytest
from old_fleets import upgrade_by_a_stop

from harness import BIN, output_of, wait_until
from reboots import Start, boot, shut_down, start_with_disks
from released import RELEASE_0_2, RELEASED_BIN, use_programs


@pytest.mark.parametrize("who_remembers", ["the root", "the owners"])
def test_an_upgraded_fleet_starts_though_owners_have_former_disks(
    start_cluster: Start, who_remembers: str
) -> None:
    fleet = start_with_disks(partial(start_cluster, programs=RELEASED_BIN), "64MiB")
    master = fleet.masters[0]
    nodes = [master, *fleet.owners]
    shut_down(fleet.owners)
    shut_down([master])
    shutil.rmtree(master.data_dir)
    output_of(*master.argv, "--format")
    boot(nodes)
    for owner in fleet.owners:
        fleet.tool("wait", owner.name)
    for node in nodes:
        use_programs(node, BIN)
        shut_down([node])
        node.restart()
        fleet.tool("wait", node.name)

    shut_down(fleet.owners)
    shut_down([master])
    if who_remembers == "the root":
        for owner in fleet.owners:
            owner.argv += ["--state-dir", str(fleet.dir / "empty")]
    boot(nodes)

    wait_until(master.is_ready, "the master serves", 20)


def test_so_does_one_that_release_0_2_has_founded_anew(start_cluster: Start) -> None:
    """Unlike 0.3, that release has noted the former fleet nowhere."""
    fleet = start_with_disks(partial(start_cluster, programs=RELEASE_0_2 / "bin"), "64MiB")
    master = fleet.masters[0]
    nodes = [master, *fleet.owners]
    shut_down(fleet.owners)
    shut_down([master])
    shutil.rmtree(master.data_dir)
    output_of(*master.argv, "--format")
    boot(nodes)
    wait_until(lambda: all(owner.is_ready() for owner in fleet.owners), "they have joined")
    upgrade_by_a_stop(fleet)
    for owner in fleet.owners:
        fleet.tool("wait", owner.name)

    shut_down(fleet.owners)
    shut_down([master])
    for owner in fleet.owners:
        owner.argv += ["--state-dir", str(fleet.dir / "empty")]
    boot(nodes)

    wait_until(master.is_ready, "the master serves", 20)


def test_a_fleet_starts_though_former_disks_open_only_now(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "16MiB")
    master = fleet.masters[0]
    nodes = [master, *fleet.owners]
    shut_down(fleet.owners)
    shut_down([master])
    shutil.rmtree(master.data_dir)
    output_of(*master.argv, "--format")
    for owner in fleet.owners:
        os.link(owner.disk / "poolkv.index", owner.disk / "link")  # No owner opens such a file.
    boot(nodes)
    for owner in fleet.owners:
        fleet.tool("wait", owner.name)

    shut_down(fleet.owners)
    shut_down([master])
    for owner in fleet.owners:
        (owner.disk / "link").unlink()
    boot(nodes)
    wait_until(master.is_ready, "the master serves")
