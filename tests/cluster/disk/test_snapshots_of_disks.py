"""Bug 682: an old copy of a disk ends no wait, even if the last run had already begun."""

import shutil
import time

import pytest

from harness import metric, put_eventually, wait_until
from known_bugs import known_bug, promise
from reboots import Start, boot, contents, cut_power, shut_down, start_with_disks


@pytest.mark.parametrize(
    "run",
    [
        "earlier",
        "last",
        "crashed",
        pytest.param("just crashed", marks=known_bug(682, by_a_race=True)),
    ],
)
def test_a_snapshot_does_not_pass_for_the_disk(start_cluster: Start, run: str) -> None:
    fleet = start_with_disks(start_cluster, "16MiB")
    for owner in fleet.owners:
        with owner.paused():
            shutil.copytree(owner.disk, f"{owner.disk}.snapshot")
    if run == "earlier":
        shut_down(fleet.owners)
        boot(fleet.owners)
        fleet.tool("wait")
    with fleet.owners[0].connect() as store:
        put_eventually(store, "later", b"saved", pin=True)
    if run.endswith("crashed"):
        wait_until(lambda: all(metric(one, "disk_copies") for one in fleet.owners), "it is written")
        time.sleep(3 if run == "crashed" else 0)  # For the sync, and the root's mark of it.
        cut_power(fleet, fleet.owners)
        for keeper in fleet.keepers:
            keeper.restart()
    else:
        shut_down(fleet.owners)

    for owner in fleet.owners:
        shutil.move(owner.disk, f"{owner.disk}.real")
        shutil.move(f"{owner.disk}.snapshot", owner.disk)
    boot(fleet.owners)
    time.sleep(5)  # Enough for a label, and for a report that gives the copies up.
    for owner in fleet.owners:
        wait_until(lambda: metric(owner, "pool_kept"), "its pool is kept")  # noqa: B023
        owner.stop_for_restart()
        shutil.rmtree(owner.disk)
        shutil.move(f"{owner.disk}.real", owner.disk)
    boot(fleet.owners)
    fleet.tool("wait")
    with promise():
        assert contents(fleet.owners[1], ["later"]) == {"later": b"saved"}


def test_a_closed_disk_with_a_damaged_header_is_taken_for_no_snapshot(start_cluster: Start) -> None:
    """Bug 730. A pin has rotted on both disks, so a wait for better ones would never end."""
    fleet = start_with_disks(start_cluster, "16MiB")
    with fleet.owners[0].connect() as store:
        put_eventually(store, "sound", b"saved", pin=True)
        put_eventually(store, "rotten", b"will rot", pin=True)
    shut_down(fleet.owners)
    for owner in fleet.owners:
        with (owner.disk / "poolkv.index").open("r+b") as index:
            index.write(b"damaged!")
        with (owner.disk / "poolkv.values").open("r+b") as values:
            values.seek(values.read().index(b"will rot"))
            values.write(b"has gone")
    boot(fleet.owners)
    fleet.tool("wait")
    assert contents(fleet.owners[1], ["sound", "rotten"]) == {"sound": b"saved", "rotten": None}
