"""An heir with a sound disk evicts as its predecessor did (bugs 707 and 1275)."""

from pathlib import Path

import pytest
from disk_shim import DiskShim

from harness import KIB, MIB, PATIENCE, put_eventually, wait_until
from reboots import Start, start_with_disks


@pytest.mark.parametrize("twice", [False, True])
def test_a_restart_causes_no_bad_copy_and_no_repair(start_cluster: Start, twice: bool) -> None:
    fleet = start_with_disks(start_cluster, "256MiB", flags="--disk-write-limit 16KiB")
    owner, store = fleet.owners[0], fleet.connect(0)
    with fleet.following_events() as events:
        for lap in range(3):
            for batch in range(32):
                keys = [f"{lap} {batch} {number}" for number in range(256)]
                store.put_many(keys, [bytes(4 * KIB)] * len(keys), timeout=PATIENCE)
            owner.stop_for_restart()
            if twice:
                with fleet.masters[0].paused():
                    owner.restart()
                    runs = 2 * lap + 1
                    wait_until(
                        lambda runs=runs: owner.log().count("started with") == runs, "it runs"
                    )
                    owner.crash()
            owner.restart()
            for number in range(8):
                put_eventually(store, f"{lap} {number}", bytes(2 * MIB))
            fleet.tool("wait", owner.name)
        kinds = [event["event"] for event in events()]
    assert set(kinds) - {"fence"} == {"eviction"}


def test_nor_do_evictions_before_the_disk_has_opened(start_cluster: Start, tmp_path: Path) -> None:
    fleet = start_with_disks(start_cluster, "256MiB", flags="--disk-write-limit 16KiB")
    owner, store, shim = fleet.owners[0], fleet.connect(0), DiskShim(tmp_path / "fault")
    for batch in range(32):
        keys = [f"{batch} {number}" for number in range(256)]
        store.put_many(keys, [bytes(4 * KIB)] * len(keys), timeout=PATIENCE)
    with fleet.following_events() as events:
        owner.stop_for_restart()
        shim.set("hung")
        owner.restart(shim.command(owner.argv))
        for number in range(8):
            put_eventually(store, f"new {number}", bytes(2 * MIB))
        shim.set(None)
        fleet.tool("wait", owner.name)
        kinds = [event["event"] for event in events()]
    assert set(kinds) - {"fence"} == {"eviction"}
