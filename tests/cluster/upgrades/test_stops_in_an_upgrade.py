"""Owners of this release and of 0.4 stop beside each other, and a rollback finds its pool."""

import os
import signal
import time

import pytest

from harness import BIN, KIB, Cluster, metric, payload, put_eventually, wait_until
from reboots import Start, boot, contents, shut_down
from released import RELEASED_BIN, use_programs

VALUES = {f"{number}": payload(number, 64 * KIB) for number in range(16)}


def close_a_disk_beside_a_bad_one(start_cluster: Start, is_bad_one_new: bool) -> Cluster:
    flags = ("--shards", 2, "--disk", "16MiB", "--owner-flags=--drain-timeout 2s")
    fleet = start_cluster(masters=1, owners=2, pool_mib=32, flags=flags, programs=RELEASED_BIN)
    bad, sound = fleet.owners
    shut_down(fleet.owners)
    os.link(bad.disk / "poolkv.index", bad.disk / "link")  # No owner opens such a file.
    use_programs(bad if is_bad_one_new else sound, BIN)
    boot(fleet.owners)
    fleet.tool("wait")
    with bad.connect() as store:
        for number, (key, value) in enumerate(VALUES.items()):
            put_eventually(store, key, value, pin=number % 2 == 0)
    wait_until(lambda: metric(bad, "pool_kept"), "its pool is kept")
    shut_down([sound])
    return fleet


@pytest.mark.parametrize("is_bad_one_new", [False, True])
def test_an_owner_with_a_bad_disk_goes_after_one_of_the_other_release(
    start_cluster: Start, is_bad_one_new: bool
) -> None:
    bad, sound = close_a_disk_beside_a_bad_one(start_cluster, is_bad_one_new).owners
    shut_down([bad])
    boot([sound])
    assert contents(sound, VALUES) == VALUES


def test_an_heir_that_has_stayed_without_masters_may_go_back(start_cluster: Start) -> None:
    fleet = close_a_disk_beside_a_bad_one(start_cluster, is_bad_one_new=True)
    bad, sound = fleet.owners
    shut_down(fleet.masters)
    bad.crash()
    boot([bad])
    wait_until(lambda: bad.log().count("running without the disk") == 2, "it runs")
    os.kill(bad.pid, signal.SIGTERM)
    time.sleep(15)  # Until it would take a last resort.
    assert bad.is_running()

    bad.crash()
    use_programs(bad, RELEASED_BIN)
    boot([*fleet.masters, bad, sound])
    assert contents(bad, VALUES) == VALUES
    assert bad.log().count(f"took over the kept pool, with {len(VALUES)} blocks") == 2
