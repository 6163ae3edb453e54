"""A disk that is mended by a restart gets what it missed from the kept pool."""

import os
import time

import pytest

from harness import KIB, metric, put_eventually, wait_until
from reboots import Start, boot, put_on_disks, start_with_disks

VALUE = bytes(512 * KIB)


@pytest.mark.parametrize("older", [0, 1])
def test_a_mended_disk_ends_nothing_that_the_other_has(start_cluster: Start, older: int) -> None:
    """A disk with no older value counts as new, and is filled."""
    fleet = start_with_disks(start_cluster, "256MiB")
    sound, mended = fleet.owners
    put_on_disks(fleet, [("older", VALUE)] * older)
    mended.stop_for_restart()
    os.link(mended.disk / "poolkv.index", mended.disk / "link")  # No owner opens such a file.
    boot([mended])
    fleet.tool("wait")
    store, keys = fleet.connect(0), [f"{number}" for number in range(50)]
    for count, key in enumerate(keys, older + 1):
        put_eventually(store, key, VALUE)
        wait_until(lambda: metric(sound, "disk_copies") == count, "it is written")  # noqa: B023

    mended.stop_for_restart()
    (mended.disk / "link").unlink()
    with fleet.masters[0].paused():  # Its disk is open before its claims end, as with a large pool.
        boot([mended])
        time.sleep(0.5)
    fleet.tool("wait")
    time.sleep(3)  # Enough to catch up.
    put_on_disks(fleet, [(f"later {number}", VALUE) for number in range(100)])
    assert store.contains_many(keys).count(False) == 0
