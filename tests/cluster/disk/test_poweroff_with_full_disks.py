"""Bug 790: a host whose disk is full powers off too, though the masters have gone before it."""

import os
import signal
import time
from itertools import count

import pytest

from harness import KIB, MIB, metric, put_eventually, wait_until
from reboots import Start, shut_down, start_with_disks


@pytest.mark.parametrize(
    ("disk", "masters_go"),
    [("1GiB", True), ("64MiB", False), ("64MiB", True)],
)
def test_hosts_power_off_with_full_disks(start_cluster: Start, disk: str, masters_go: bool) -> None:
    flags = "--drain-timeout 2s --disk-write-limit 4MiB"  # So some values are only in memory.
    fleet = start_with_disks(start_cluster, disk, flags=flags)
    store, keys = fleet.connect(0), map(str, count())
    names = ("disk_written_bytes_total", "disk_skipped_bytes_total")
    while min(metric(owner, name) for owner in fleet.owners for name in names) < 100 * MIB:
        for _ in range(64):
            put_eventually(store, next(keys), bytes(256 * KIB))
    time.sleep(3)  # Every holder has heard how each put has ended.
    shut_down(fleet.masters if masters_go else [])
    for owner in fleet.owners:
        os.kill(owner.pid, signal.SIGTERM)
    try:
        wait_until(lambda: not any(one.is_running() for one in fleet.owners), "they go", 25)
    finally:
        for owner in fleet.owners:
            owner.kill()
