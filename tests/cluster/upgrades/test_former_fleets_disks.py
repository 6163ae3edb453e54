"""Owners that came over under 0.2 still count at a roll call after the upgrade (bug 544)."""

import shutil
from functools import partial

import pytest

from harness import BIN, output_of, wait_until
from reboots import Start, boot, shut_down, start_with_disks
from released import RELEASE_0_2, use_programs


@pytest.mark.parametrize("who_remembers", ["the root", "the owners"])
def test_an_upgraded_fleet_starts_though_owners_have_former_disks(
    start_cluster: Start, who_remembers: str
) -> None:
    fleet = start_with_disks(partial(start_cluster, programs=RELEASE_0_2 / "bin"), "64MiB")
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
    if who_remembers == "the root":
        fleet.tool("upgrade", "finish")

    shut_down(fleet.owners)
    shut_down([master])
    if who_remembers == "the root":
        for owner in fleet.owners:
            owner.argv += ["--state-dir", str(fleet.dir / "empty")]
    boot(nodes)

    wait_until(master.is_ready, "the master serves")
