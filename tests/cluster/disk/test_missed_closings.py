"""An owner with a bad disk goes once the other holders have read its values back, and closed."""

import os
import signal
import time

import pytest

from harness import KIB, Cluster, Node, metric, payload, put_eventually, wait_until
from reboots import Start, boot, contents, shut_down, start_with_disks

VALUES = {f"{number}": payload(number, 64 * KIB) for number in range(8)}


def put_values(fleet: Cluster) -> None:
    fleet.tool("wait")
    with fleet.owners[1].connect() as store:
        for key, value in VALUES.items():
            put_eventually(store, key, value)


def restart_without_disk(owner: Node) -> None:
    owner.stop_for_restart()
    os.link(owner.disk / "poolkv.index", owner.disk / "later link")
    boot([owner])
    with owner.connect() as store:
        assert store.get("0", timeout=30)


@pytest.mark.parametrize("trigger", ["none", "paused", "restarted"])
def test_an_owner_with_a_bad_disk_goes_after_the_others(start_cluster: Start, trigger: str) -> None:
    fleet = start_with_disks(start_cluster, "16MiB", flags="--drain-timeout 3s")
    bad, sound = fleet.owners
    shut_down([bad])
    os.link(bad.disk / "poolkv.index", bad.disk / "link")  # No owner opens such a file.
    boot([bad])
    put_values(fleet)

    if trigger == "paused":
        with bad.paused():
            shut_down([sound])
    else:
        shut_down([sound])
    if trigger == "restarted":
        restart_without_disk(bad)
    os.kill(bad.pid, signal.SIGTERM)
    try:
        wait_until(lambda: not bad.is_running(), "it has gone", 25)
    finally:
        bad.kill()
    boot([sound])
    assert contents(sound, VALUES) == VALUES


def test_it_stays_for_a_closed_disk_that_nobody_has_read(start_cluster: Start) -> None:
    """Its own disk went bad only after the other had closed, so its copies may be the last."""
    fleet = start_with_disks(start_cluster, "16MiB", flags="--drain-timeout 3s")
    bad, sound = fleet.owners
    put_values(fleet)
    wait_until(lambda: metric(bad, "disk_copies") == len(VALUES), "they are written")
    shut_down([sound])
    restart_without_disk(bad)

    os.kill(bad.pid, signal.SIGTERM)
    wait_until(lambda: "since 8 values have no other holder" in bad.log(), "it says why it stays")
    time.sleep(12)  # Until it would take a last resort.
    assert bad.is_running()
    boot([sound])
    assert bad.exit_status() == 0
    assert contents(sound, VALUES) == VALUES
