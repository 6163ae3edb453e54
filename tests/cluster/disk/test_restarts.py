"""Values come back from the disks when their machines do."""

import os
import signal
import subprocess

import pytest

from harness import KIB, MIB, PATIENCE, Cluster, Node, metric, payload, put_eventually, wait_until
from reboots import (
    Start,
    await_call_for_order,
    boot,
    contents,
    cut_power,
    put_on_disks,
    shut_down,
    start_with_disks,
)

VALUES = {f"value/{number}": payload(number, 1 + number * 7919) for number in range(24)}
PINS = {f"pin/{number}": payload(-number, 64 * KIB) for number in range(12)}


def put_all(fleet: Cluster) -> None:
    with fleet.connect(0) as store:
        for key, value in (VALUES | PINS).items():
            put_eventually(store, key, value, pin=key in PINS)


@pytest.mark.parametrize("at_once", [1, 4])
def test_a_whole_fleet_is_shut_down_and_has_every_value_again(
    start_cluster: Start, at_once: int
) -> None:
    fleet = start_with_disks(start_cluster, "64MiB", owners=4, flags="--disk-write-limit 1B")
    put_all(fleet)
    assert metric(fleet.owners[0], "disk_skipped_bytes_total") > 0
    for first in range(0, len(fleet.owners), at_once):
        shut_down(fleet.owners[first : first + at_once])
    fleet.masters[0].terminate()
    boot(fleet.masters + fleet.owners)
    fleet.tool("wait")
    assert contents(fleet.owners[1], VALUES | PINS) == VALUES | PINS


def test_a_size_that_would_cut_values_off_is_refused(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "64MiB")
    put_all(fleet)
    shut_down(fleet.owners)
    for owner in fleet.owners:
        argv = [str(word) for word in owner.argv_with("--disk-size", "1MiB")]
        before = {path: path.read_bytes() for path in owner.disk.iterdir()}
        ended = subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE, check=False)
        assert ended.returncode > 0
        assert f"Keep --disk-size {64 * MIB}" in ended.stderr
        assert all(path.read_bytes() == held for path, held in before.items())
    boot(fleet.owners)
    fleet.tool("wait")
    assert contents(fleet.owners[1], VALUES | PINS) == VALUES | PINS


def test_a_drained_disk_may_shrink(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "64MiB", owners=3)
    put_on_disks(fleet, (VALUES | PINS).items())
    owner = max(fleet.owners, key=lambda one: metric(one, "disk_written_bytes_total"))
    fleet.tool("drain", owner.name)
    owner.terminate()
    owner.restart(owner.argv_with("--disk-size", "1MiB"))
    wait_until(owner.is_ready, "it has joined")
    wait_until(lambda: metric(owner, 'disk_state{state="working"}'), "its disk works")
    assert (owner.disk / "poolkv.values").stat().st_size == MIB


def test_a_fleet_is_shut_down_though_one_disk_is_unusable(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "64MiB", flags="--drain-timeout 1s")
    sound, bad = fleet.owners
    bad.restart(bad.argv_with("--disk", fleet.dir / "cluster.json"))
    wait_until(bad.is_ready, "it has joined")
    with fleet.connect(0) as store:
        put_eventually(store, "key", b"value")
    shut_down([sound])
    os.kill(bad.pid, signal.SIGTERM)
    wait_until(lambda: not bad.is_running(), "it has ended", patience=10)
    assert not bad.exit_status()
    boot([sound])
    assert contents(sound, ["key"]) == {"key": b"value"}


def test_pins_outlive_machines_that_never_come_back(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "64MiB", owners=4)
    put_all(fleet)
    holders = fleet.connect(0).where("pin/0").owners
    shut_down([owner for owner in fleet.owners if owner.name in holders])
    for name in holders:
        fleet.tool("remove", "--force", name)
    assert contents(next(filter(Node.is_running, fleet.owners)), PINS) == PINS


@pytest.mark.parametrize("end", [Node.crash, Node.stop_for_restart])
def test_a_kept_pool_and_its_disk_come_back_together(start_cluster: Start, end) -> None:
    fleet = start_with_disks(start_cluster, "64MiB", owners=1)
    beyond_memory = {f"{number}": payload(number, 1000 * KIB) for number in range(48)}
    put_on_disks(fleet, beyond_memory.items())
    for _ in range(2):
        end(fleet.owners[0])
        boot(fleet.owners)
        fleet.tool("wait")
    assert contents(fleet.owners[0], beyond_memory) == beyond_memory


def test_a_power_cut_needs_an_order_only_if_it_takes_the_masters_too(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "64MiB", masters=3)
    put_on_disks(fleet, VALUES.items())
    cut_power(fleet, fleet.owners + fleet.masters[:1])
    boot(fleet.owners + fleet.masters[:1])
    fleet.tool("wait")
    assert "No owner waits" in fleet.tool("reclaim-disks")

    cut_power(fleet, fleet.owners + fleet.masters)
    boot(fleet.owners + fleet.masters)
    await_call_for_order(fleet)
    wait_until(lambda: "`poolkv reclaim-disks`" in str(fleet.status()["problems"]), "it is advised")
    assert "2 owners reclaim" in fleet.tool("reclaim-disks")
    fleet.tool("wait")
    assert contents(fleet.owners[1], VALUES) == VALUES


@pytest.mark.parametrize("why", ["fresh", "removed"])
def test_what_an_operator_has_given_up_stays_gone(start_cluster: Start, why: str) -> None:
    fleet = start_with_disks(start_cluster, "64MiB", owners=1)
    (owner,) = fleet.owners
    put_all(fleet)
    shut_down([owner])
    if why == "removed":
        fleet.tool("remove", "--force", owner.name)
    for flags in (["--fresh"] * (why == "fresh"), []):
        owner.restart(owner.argv + flags)
        if flags:
            wait_until(lambda: "has the last copies" in owner.log(), "it waits for the operator")
            fleet.tool("remove", "--force", owner.name)
        fleet.tool("wait", owner.name)
        assert not any(contents(owner, VALUES | PINS).values())
        shut_down([owner])
