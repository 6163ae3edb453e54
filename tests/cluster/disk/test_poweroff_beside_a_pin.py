"""Bug 791: a host with a bad disk powers off last, though the other had a pin."""

import os
import signal
import time

import pytest

from harness import KIB, metric, put_eventually, wait_until
from known_bugs import known_bug, promise
from reboots import Start, boot, shut_down


@pytest.mark.parametrize("pin", [False, True])
@pytest.mark.parametrize("masters_go", [False, pytest.param(True, marks=known_bug(684))])
def test_a_host_with_a_bad_disk_powers_off_beside_a_pin(
    start_cluster: Start, pin: bool, masters_go: bool
) -> None:
    flags = ("--shards", 2, "--disk", "512MiB", "--owner-flags=--drain-timeout 8s")
    fleet = start_cluster(masters=1, owners=2, pool_mib=256, flags=flags)
    sound, bad = fleet.owners
    shut_down([bad])
    os.link(bad.disk / "poolkv.index", bad.disk / "link")  # No owner opens such a file.
    boot([bad])
    fleet.tool("wait")
    store = fleet.connect(0)
    put_eventually(store, "pin", b"value", pin=pin)
    for number in range(1, 6001):  # More than a disk reads while its owner exits.
        put_eventually(store, f"{number}", bytes(32 * KIB))
        if number % 100 == 0:
            due = number * 32 * KIB
            wait_until(lambda: metric(sound, "disk_written_bytes_total") >= due, "it is written")  # noqa: B023
    time.sleep(3)  # Every holder has heard how each put has ended.
    shut_down(fleet.masters if masters_go else [])
    shut_down([sound])
    os.kill(bad.pid, signal.SIGTERM)
    try:
        with promise():
            wait_until(lambda: not bad.is_running(), "it has gone", 25)
    finally:
        bad.kill()
