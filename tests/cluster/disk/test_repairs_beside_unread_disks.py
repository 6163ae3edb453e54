"""No repair into a pool without a disk takes the place of another owner's unread disk."""

import os
import time
from contextlib import suppress

import pytest

import poolkv
from harness import KIB, payload
from reboots import Start, boot, contents, put_on_disks, shut_down, start_with_disks

VALUES = {f"key {number}": payload(number, 512 * KIB) for number in range(150)}


@pytest.mark.parametrize("in_turn", [False, True])
def test_no_value_ends_that_is_on_two_unread_disks(start_cluster: Start, in_turn: bool) -> None:
    fleet = start_with_disks(start_cluster, "256MiB", owners=3)
    put_on_disks(fleet, VALUES.items())
    for owners in [fleet.owners[:2], fleet.owners[2:]] if in_turn else [fleet.owners]:
        shut_down(owners)
        for owner in owners:
            os.link(owner.disk / "poolkv.index", owner.disk / "link")  # No owner opens it.
        boot(owners)
        time.sleep(4)  # Repairs fill the empty pools.
    with fleet.owners[0].connect() as store:
        for number in range(150):
            with suppress(poolkv.Refused, poolkv.OutcomeUnknown):
                store.put(f"new {number}", bytes(512 * KIB))
    for owner in fleet.owners:
        owner.crash()
        (owner.disk / "link").unlink()
    boot(fleet.owners)
    fleet.tool("wait")
    lost = [key for key, found in contents(fleet.owners[0], VALUES).items() if found is None]
    assert len(lost) == 0
