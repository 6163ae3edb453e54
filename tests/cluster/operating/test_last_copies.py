"""Short of `--force`, nothing that an operator does gives up last copies (bugs 945 and 946)."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import PATIENCE, Cluster, Node, metric, payload, put_eventually, run, wait_until
from reboots import Start, boot, contents, cut_power, shut_down, start_with_disks

PINS = {f"pin {number}": payload(number, 20_000) for number in range(30)}


def start_with_pins(start_cluster: Start, masters: int = 1) -> Cluster:
    """Each of its two owners has every pin."""
    fleet = start_with_disks(start_cluster, "64MiB", masters=masters, flags="--drain-timeout 1s")
    with fleet.connect(0) as store:
        for key, value in PINS.items():
            put_eventually(store, key, value, pin=True)
    wait_until(
        lambda: all(metric(owner, "disk_copies") == len(PINS) for owner in fleet.owners),
        "they are written",
    )
    return fleet


def remove(fleet: Cluster, owner: Node) -> str:
    """The tool's complaint. It is empty if the owner has been removed."""
    done = run("poolkv", "remove", owner.name, "--dir", fleet.dir)
    return done.stderr.decode() if done.returncode else ""


def await_silence(fleet: Cluster, count: int) -> None:
    wait_until(
        lambda: [owner["state"] for owner in fleet.status()["owners"]].count("silent") == count,
        "the masters miss them",
    )


def test_dead_owners_with_last_copies_are_removed_only_by_force(start_cluster: Start) -> None:
    fleet = start_with_pins(start_cluster, masters=3)
    first, second = fleet.owners
    shut_down(fleet.owners)
    await_silence(fleet, 2)
    complaint = remove(fleet, first)
    assert f"has the last copies of {len(PINS)} values" in complaint
    assert f"`poolkv remove --force {first.name}`" in complaint
    assert "may yet take effect" not in complaint

    boot([first])
    assert contents(first, PINS) == PINS
    assert not remove(fleet, second)
    assert "last copies" in remove(fleet, first)
    assert contents(first, PINS) == PINS

    cut_power(fleet, [first])
    fleet.tool("remove", "--force", first.name)
    boot([first])
    assert not any(contents(first, PINS).values())


def test_two_removals_do_not_count_on_each_other(start_cluster: Start) -> None:
    fleet = start_with_pins(start_cluster, masters=3)
    with ThreadPoolExecutor() as pool:
        complaints = list(pool.map(lambda owner: remove(fleet, owner), fleet.owners))
    assert sorted(map(bool, complaints)) == [False, True]
    survivor, removed = fleet.owners if complaints[0] else reversed(fleet.owners)
    removed.kill()
    assert contents(survivor, PINS) == PINS


def test_an_owner_that_is_being_given_only_copies_must_be_drained(start_cluster: Start) -> None:
    fleet = start_cluster(masters=1, owners=2, replicas=1)
    owner = fleet.owners[0]
    assert "`poolkv drain` it first" in remove(fleet, owner)
    fleet.tool("drain", owner.name)
    assert not remove(fleet, owner)
    owner.kill()


def without_disk(argv: list[str]) -> list[str]:
    argv = list(argv)
    for flag in ("--disk", "--disk-size"):
        del argv[argv.index(flag) : argv.index(flag) + 2]
    return argv


@pytest.mark.parametrize("how", ["fresh", "without the setting"])
def test_no_successor_leaves_last_copies_behind(start_cluster: Start, how: str) -> None:
    fleet = start_with_pins(start_cluster)
    owner = fleet.owners[0]
    shut_down(fleet.owners)
    await_silence(fleet, 2)
    owner.restart([*owner.argv, "--fresh"] if how == "fresh" else without_disk(owner.argv))
    wait_until(lambda: f"last copies of {len(PINS)} values" in owner.log(), "it says why it waits")
    assert not owner.is_ready()

    os.kill(owner.pid, signal.SIGKILL)
    owner.exit_status()
    boot([owner])
    assert contents(owner, PINS) == PINS


@pytest.mark.parametrize("way_out", ["the other holder", "force"])
def test_such_a_successor_joins_by_itself_once_it_may(start_cluster: Start, way_out: str) -> None:
    fleet = start_with_pins(start_cluster)
    owner, other = fleet.owners
    shut_down(fleet.owners)
    await_silence(fleet, 2)
    owner.restart([*owner.argv, "--fresh"])
    wait_until(lambda: "last copies" in owner.log(), "it waits")
    if way_out == "force":
        fleet.tool("remove", "--force", owner.name)
        wait_until(lambda: metric(owner, 'disk_state{state="working"}'), "it has joined")
        assert metric(owner, "disk_copies") == 0
    boot([other])
    fleet.tool("wait")
    assert contents(owner, PINS) == PINS


def start_with_pins_in_memory(start_cluster: Start) -> Cluster:
    fleet = start_cluster(masters=1, owners=2, pool_mib=32, flags=("--shards", 2))
    with fleet.connect(0) as store:
        for key, value in PINS.items():
            put_eventually(store, key, value, pin=True)
    wait_until(lambda: all(metric(owner, "pool_kept") for owner in fleet.owners), "they are kept")
    return fleet


def test_no_removal_counts_on_a_holder_that_has_just_died(start_cluster: Start) -> None:
    fleet = start_with_pins_in_memory(start_cluster)
    fleet.owners[1].kill()
    assert "last copies" in remove(fleet, fleet.owners[0])


def test_fresh_drops_a_kept_pool_only_once_it_has_no_last_copies(start_cluster: Start) -> None:
    fleet = start_with_pins_in_memory(start_cluster)
    for owner in fleet.owners:
        owner.stop_for_restart()
    for owner in fleet.owners:
        owner.restart([*owner.argv, "--fresh"])
    wait_until(lambda: all("last copies" in owner.log() for owner in fleet.owners), "they wait")

    mended, fresh = fleet.owners
    mended.terminate()
    mended.exit_status()
    mended.restart()
    fleet.tool("wait")
    assert "dropping the kept pool" in fresh.log()
    assert fleet.status()["owners"][1]["pool_bytes"] == fleet.pool_bytes
    assert contents(fresh, PINS) == PINS


def test_a_drain_ends_once_another_disk_has_the_pins(start_cluster: Start) -> None:
    """Bug 1457. The leaver's places go to an owner without a disk."""
    fleet = start_with_disks(start_cluster, "64MiB", owners=3)
    leaver, stayer, third = fleet.owners
    fleet.tool("drain", third.name)
    shut_down([third])
    with leaver.connect() as store:
        for key, value in PINS.items():
            put_eventually(store, key, value, pin=True)
    third.restart(without_disk(third.argv))
    fleet.tool("wait")

    fleet.tool("drain", leaver.name, "--timeout", f"{PATIENCE}s")
    leaver.kill()
    assert not remove(fleet, leaver)
    cut_power(fleet, [stayer, third])
    boot([stayer, third])
    assert contents(stayer, PINS) == PINS
