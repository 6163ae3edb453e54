"""A fleet shuts down even if its disks are too small, or its owners have only just started."""

import os
import signal
import time

import pytest
from disk_shim import DiskShim

import poolkv
from harness import KIB, MIB, Node, complaint, metric, payload, put_eventually, wait_until
from reboots import Start, boot, contents, shut_down, start_with_disks

PINS = {f"pin/{number}": payload(-number, 64 * KIB) for number in range(12)}


def fail_writes(owner: Node, shim: DiskShim) -> None:
    """Its disk then bounds nothing that it takes."""
    owner.restart(shim.command(owner.argv))
    wait_until(
        lambda: owner.is_ready() and metric(owner, 'disk_state{state="working"}'), "it works"
    )
    shim.set("full")
    with owner.connect() as store:
        put_eventually(store, "unwritten", b"value")
        wait_until(lambda: metric(owner, 'disk_state{state="failing"}'), "its disk fails")
        store.delete("unwritten")


def test_a_value_of_over_a_quarter_of_the_disk_outlasts_a_shutdown(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "16MiB")
    large = {"large": payload(1, 6 * MIB)}
    put_eventually(fleet.connect(0), "large", large["large"])
    shut_down(fleet.owners)
    boot(fleet.owners)
    assert contents(fleet.owners[1], large) == large


@pytest.mark.parametrize(("size", "count"), [(64 * KIB, 100), (0, 1500)])
def test_disks_that_cannot_hold_their_pools_keep_the_pins_and_what_fits(
    start_cluster: Start, size: int, count: int
) -> None:
    fleet = start_with_disks(start_cluster, "4MiB")
    values = {f"{number}": payload(number, size) for number in range(count)}
    with fleet.connect(0) as store:
        for key, value in (values | PINS).items():
            put_eventually(store, key, value, pin=key in PINS)
    with fleet.following_events() as events:
        shut_down(fleet.owners)
        boot(fleet.owners)
        fleet.tool("wait")
        assert contents(fleet.owners[1], PINS) == PINS
        found = contents(fleet.owners[1], values)
        kept = {key: value for key, value in found.items() if value is not None}
        assert kept.items() <= values.items()
        assert len(kept) > count / 3
        assert not [event for event in events() if event["event"] == "loss"]


def test_pins_that_fit_no_disk_hold_a_shutdown_and_outlast_a_forced_one(
    start_cluster: Start,
) -> None:
    fleet = start_with_disks(start_cluster, "4MiB", owners=1, flags="--drain-timeout 1s")
    (owner,) = fleet.owners
    shim = DiskShim(fleet.dir / "fault")
    fail_writes(owner, shim)
    pins = {f"{number}": payload(number, 512 * KIB) for number in range(12)}
    with owner.connect() as store:
        for key, value in pins.items():
            put_eventually(store, key, value, pin=True)
        shim.set(None)
        wait_until(lambda: metric(owner, "disk_copies") == 8, "its disk is full of pins")
        with pytest.raises(poolkv.Refused):
            store.put("another", b"pin", pin=True)
    wait_until(lambda: metric(owner, "pool_kept"), "its pool is kept")
    os.kill(owner.pid, signal.SIGTERM)
    wait_until(lambda: "staying beyond" in owner.log(), "it says why it stays")
    os.kill(owner.pid, signal.SIGINT)
    owner.exit_status()
    boot([owner])
    assert contents(owner, pins) == pins


def test_heirs_that_are_stopped_before_they_join_write_their_pools_out(
    start_cluster: Start,
) -> None:
    fleet = start_with_disks(start_cluster, "64MiB", flags="--disk-write-limit 1B")
    values = {f"{number}": payload(number, 64 * KIB) for number in range(24)} | PINS
    with fleet.connect(0) as store:
        for key, value in values.items():
            put_eventually(store, key, value, pin=key in PINS)
    wait_until(lambda: all(metric(owner, "pool_kept") for owner in fleet.owners), "pools are kept")
    fleet.masters[0].kill()
    for owner in fleet.owners:
        owner.stop_for_restart()
        owner.restart()
    wait_until(lambda: all("started with" in owner.log() for owner in fleet.owners), "they run")
    for owner in fleet.owners:
        os.kill(owner.pid, signal.SIGTERM)
    wait_until(lambda: all("away for" in owner.log() for owner in fleet.owners), "they stop")
    boot(fleet.masters)
    assert not any(owner.exit_status() for owner in fleet.owners)
    for keeper in fleet.keepers:
        keeper.kill()
    boot(fleet.owners)
    assert contents(fleet.owners[1], values) == values


def test_a_stop_evicts_nothing_from_a_small_disk_beside_a_large_one(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "64MiB")
    large, small = fleet.owners
    small.restart(small.argv_with("--disk-size", "1MiB"))
    wait_until(
        lambda: small.is_ready() and metric(small, 'disk_state{state="working"}'), "it works"
    )
    values = {f"{number}": payload(number, 64 * KIB) for number in range(48)}
    with fleet.following_events() as events:
        with fleet.connect(0) as store:
            for key, value in values.items():
                put_eventually(store, key, value)
            wait_until(lambda: sum(map(bool, map(store.where, values))) < 16, "1 MiB bounds both")
            time.sleep(1)  # Until every eviction has committed.
            kept = {key: value for key, value in values.items() if store.where(key)}
        assert len(kept) >= 12
        shut_down(fleet.owners)
        boot(fleet.owners)
        assert contents(large, values) == dict.fromkeys(values) | kept
        wait_until(
            lambda: sum(each["event"] == "eviction" for each in events()) == 48 - len(kept),
            "each of the others is told as an eviction",
        )
        assert not {"loss", "gap"} & {each["event"] for each in events()}


def test_a_drain_takes_the_place_of_a_holder_that_has_shut_down(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "64MiB", owners=3)
    awaited, leaver, target = fleet.owners
    machine = awaited.argv[awaited.argv.index("--machine") + 1]
    target.restart(target.argv_with("--machine", machine))
    wait_until(target.is_ready, "it has joined")
    store = fleet.connect(0)

    def is_placed() -> bool:
        put_eventually(store, "key", b"value")
        return set(store.where("key").owners) == {awaited.name, leaver.name}

    wait_until(is_placed, "the first two hold the value")
    shut_down([awaited])
    # One machine is too few for the drain to finish. Repairs would wait for 60 s.
    assert "still leaving" in complaint(
        "poolkv", "drain", leaver.name, "--timeout", "1s", "--dir", fleet.dir
    )
    os.kill(leaver.pid, signal.SIGTERM)
    wait_until(lambda: not leaver.is_running(), "it has ended", patience=40)
    assert not leaver.exit_status()
    assert contents(target, ["key"]) == {"key": b"value"}


def test_an_owner_that_restarts_is_not_taken_for_a_fleet_that_stops(start_cluster: Start) -> None:
    flags = ("--shards", 2, "--disk", "64MiB")
    fleet = start_cluster(masters=1, owners=2, replicas=1, pool_mib=32, flags=flags)
    leaver, restarting = fleet.owners
    fail_writes(leaver, DiskShim(fleet.dir / "fault"))
    values = {f"{number}": payload(number, 2 * MIB) for number in range(4)}
    with fleet.connect(0) as store:
        for key, value in values.items():
            put_eventually(store, key, value)
    wait_until(lambda: metric(restarting, "pool_kept"), "its pool is kept")
    restarting.stop_for_restart()
    os.kill(leaver.pid, signal.SIGTERM)
    time.sleep(3)
    restarting.restart()
    assert not leaver.exit_status()
    boot([leaver])
    assert contents(restarting, values) == values
