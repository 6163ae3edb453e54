"""A disk that does not read ends no value, and its copies count again only once it does."""

import os
import signal
from pathlib import Path

import pytest
from disk_shim import DiskShim

import poolkv
from harness import KIB, Cluster, Node, metric, payload, wait_until
from reboots import Start, contents, put_on_disks, start_with_disks

VALUES = {f"{number}": payload(number, 250 * KIB) for number in range(160)}
OLDEST = list(VALUES)[:8]


def stock_behind_shim(fleet: Cluster, owners: list[Node]) -> DiskShim:
    shim = DiskShim(fleet.dir / "fault")
    for owner in owners:
        owner.restart(shim.command(owner.argv))
        wait_until(owner.is_ready, f"{owner.name} is ready")
    wait_until(
        lambda: all(metric(owner, 'disk_state{state="working"}') for owner in owners),
        "the disks work",
    )
    fleet.tool("wait")
    put_on_disks(fleet, VALUES.items())
    return shim


@pytest.mark.parametrize("fault", ["hung", "failing"])
def test_values_outlast_a_fault_of_all_their_disks(start_cluster: Start, fault: str) -> None:
    fleet = start_with_disks(start_cluster, "96MiB")
    shim = stock_behind_shim(fleet, fleet.owners)
    shim.set(fault)
    wait_until(lambda: fleet.status()["under_replicated"] > 0, "their copies do not count")
    with fleet.owners[0].connect() as store:
        for key in OLDEST:
            with pytest.raises(poolkv.Retry):
                store.get(key, timeout=0.2)
    shim.set(None)
    fleet.tool("wait")
    assert contents(fleet.owners[0], VALUES) == VALUES


def test_copies_on_one_hung_disk_do_not_count(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "96MiB")
    shim = stock_behind_shim(fleet, fleet.owners[:1])
    shim.set("hung")
    wait_until(lambda: fleet.status()["under_replicated"] > 0, "its copies do not count")
    shim.set(None)
    fleet.tool("wait")


def test_a_last_copy_outlasts_the_death_of_the_process_that_reads_it(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "96MiB", owners=1)
    owner = fleet.owners[0]
    put_on_disks(fleet, VALUES.items())
    os.kill(int(Path(f"/proc/{owner.pid}/task/{owner.pid}/children").read_text()), signal.SIGKILL)
    with owner.connect() as store, pytest.raises(poolkv.Retry):
        store.get(OLDEST[0], timeout=1)
    owner.crash()
    owner.restart()
    assert contents(owner, VALUES) == VALUES
