"""An heir that has its pool, and has not read its disk, evicts nothing that the disk has."""

import os
import time
from contextlib import suppress

import pytest
from disk_shim import DiskShim

import poolkv
from harness import KIB, Node, payload
from reboots import Start, boot, contents, put_on_disks, start_with_disks

VALUES = {f"key {number}": payload(number, 512 * KIB) for number in range(150)}


def read_for_a_while(owner: Node) -> None:
    with owner.connect() as store:
        deadline = time.monotonic() + 4
        while time.monotonic() < deadline:
            for key in VALUES:
                with suppress(poolkv.Retry):
                    store.get(key, timeout=0.05)


@pytest.mark.parametrize("fault", ["one opens late", "none opens"])
def test_reads_end_no_value_that_is_on_both_disks(start_cluster: Start, fault: str) -> None:
    fleet = start_with_disks(start_cluster, "256MiB", owners=3)
    put_on_disks(fleet, VALUES.items())
    owners = fleet.owners[1:2] if fault == "one opens late" else fleet.owners
    for owner in owners:
        owner.stop_for_restart()
    if fault == "one opens late":
        shim = DiskShim(fleet.dir / "fault")
        shim.set("hung")
        owners[0].restart(shim.command(owners[0].argv))
        read_for_a_while(owners[0])
        shim.set(None)
    else:
        for owner in owners:
            os.link(owner.disk / "poolkv.index", owner.disk / "link")
        boot(owners)
        for owner in owners:
            read_for_a_while(owner)
        for owner in owners:
            owner.crash()
            (owner.disk / "link").unlink()
        boot(owners)
    fleet.tool("wait")
    found = contents(fleet.owners[0], VALUES)
    left = sum(found[key] == value for key, value in VALUES.items())
    assert left == len(VALUES)
