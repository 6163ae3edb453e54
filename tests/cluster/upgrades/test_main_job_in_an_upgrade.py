"""The main job runs with disks through an upgrade from the last release, and a whole shutdown.

It replays the chat workload, and also each trace in $POOLKV_TRACES, which spaces separate.
"""

import json
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness import BIN, KIB, PATIENCE, Cluster, payload, put_eventually, running, wait_until
from reboots import Start, boot, contents, roll, shut_down
from released import RELEASED_BIN

WORKLOADS = {"chat": ("--workload", "chat", "--shrink", 8, "--load", 1)} | {
    Path(trace).stem: ("--trace", trace, "--block-size", "16KiB", "--load", 10)
    for trace in os.environ.get("POOLKV_TRACES", "").split()
}
PINS = {f"pin/{number}": payload(number, 3 * KIB << number % 8) for number in range(100)}


@contextmanager
def main_job(fleet: Cluster, workload: str, seconds: int) -> Iterator[None]:
    """It has begun to save when the block is entered, and verifies every byte that it reads."""

    def saved_puts() -> int:
        return sum(owner["saved_puts"] for owner in fleet.status()["owners"])

    before, path = saved_puts(), fleet.dir / "report.json"
    flags = ("--dir", fleet.dir, "--store", "poolkv-copies", "--duration", seconds, "--json", path)
    with running(BIN / "poolkv-bench", "replay", *flags, *WORKLOADS[workload]) as replay:
        wait_until(lambda: saved_puts() > before + 100, "the main job runs")
        yield
        assert replay.wait(seconds + PATIENCE) == 0
    report = json.loads(path.read_text())
    assert report["wrong_answers"] == 0
    assert report["verified_gb_per_core_second"] > 0


@pytest.mark.parametrize("workload", WORKLOADS)
def test_every_byte_is_right_and_no_pin_is_lost(start_cluster: Start, workload: str) -> None:
    flags = ("--shards", 4, "--disk", "96MiB")
    fleet = start_cluster(owners=3, pool_mib=64, flags=flags, programs=RELEASED_BIN)
    with fleet.owners[0].connect() as store:
        for key, value in PINS.items():
            put_eventually(store, key, value, pin=True)

    with fleet.following_events() as events:
        with main_job(fleet, workload, seconds=30):
            roll(fleet, BIN)
        assert contents(fleet.owners[1], PINS) == PINS

        with main_job(fleet, workload, seconds=30):
            shut_down(fleet.owners)
            shut_down(fleet.masters)
            for keeper in fleet.keepers:
                keeper.kill()
            boot(fleet.masters + fleet.owners)
            fleet.tool("wait")
        assert contents(fleet.owners[2], PINS) == PINS
        wait_until(
            lambda: any(event["event"] == "eviction" for event in events()), "disks are full"
        )
        assert [event for event in events() if event["event"] == "loss"] == []
