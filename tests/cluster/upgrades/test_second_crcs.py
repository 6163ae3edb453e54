"""Values from before format 12 get their second CRC, and none is taken for another (bug K16)."""

import struct
import subprocess
import sys
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from old_fleets import (
    await_second_crcs,
    old_tool,
    pin_with_client,
    say_that_no_other_keeper_has_its_pool,
    start_as,
    start_as_new,
    stop_with_pools_kept,
    upgrade_by_a_stop,
)
from same_crcs import RIGHT, as_copy, misplace

import poolkv
from harness import KIB, PATIENCE, ROOT, Cluster, Node, metric, output_of, payload, read, wait_until
from known_bugs import known_bug, promise
from reboots import Start, shut_down
from released import RELEASE_0_2, RELEASE_0_3, with_client

LONGER_THAN_REPAIR_WAITS = 20  # Seconds, for an owner that has crashed.

MISPLACES = """
import sys, types, poolkv
from harness import address_of, back_door
from same_crcs import WRONG
owner = types.SimpleNamespace(pid=int(sys.argv[2]), name="its owner")
view = poolkv.connect(sys.argv[1], timeout=60).get("key", timeout=60)
with view, back_door(owner, address_of(view)) as write:
    write(WRONG)
"""


def start_old_fleet(
    start_cluster: Start,
    owners: int,
    *more: str,
    trust: str = "no",
    value: bytes = RIGHT,
    replicas: int = 0,
) -> Cluster:
    flags = ("--shards", 2, f"--owner-flags=--trust-memory {trust} --scrub-rate 0", *more)
    shape = {"masters": 1, "owners": owners, "replicas": replicas or owners, "pool_mib": 32}
    fleet = start_cluster(**shape, flags=flags, programs=RELEASE_0_2 / "bin")
    wait_until(lambda: all(metric(owner, "pool_kept") for owner in fleet.owners), "they are kept")
    if more:
        await_on_all(fleet, 'disk_state{state="working"}')
    pin_with_client("0.2", fleet.owners[0], {"key": value})
    if more:
        await_on_all(fleet, "disk_written_bytes_total")
    return fleet


def await_on_all(fleet: Cluster, name: str) -> None:
    wait_until(lambda: all(metric(owner, name) for owner in fleet.owners), name)


def misplace_under_0_2(fleet: Cluster) -> None:
    command = sys.executable, "-c", MISPLACES, fleet.owners[0].socket, str(fleet.owners[0].pid)
    subprocess.run(command, cwd=ROOT / "tests", env=with_client("0.2"), check=True)


def upgrade_without_the_other_holder(fleet: Cluster) -> Node:
    placement = "where", "key", "--socket", fleet.owners[0].socket
    holders = output_of(str(RELEASE_0_2 / "bin/poolkv"), *placement).decode()
    (late,) = (owner for owner in fleet.owners[1:] if owner.name in holders)
    others = [owner for owner in fleet.owners if owner is not late]
    for owner in others:
        owner.stop_for_restart()
    shut_down(fleet.masters)
    late.crash()
    start_as_new(fleet.masters + others)
    return late


@pytest.mark.parametrize("restarts", [False, True])
def test_a_value_that_is_misplaced_afterwards_is_not_taken_for_it(
    start_cluster: Start, restarts: bool
) -> None:
    fleet = start_old_fleet(start_cluster, owners=1)
    for _ in range(1 + restarts):
        upgrade_by_a_stop(fleet)
        fleet.tool("wait")
        await_second_crcs(fleet)
    assert read(fleet.connect(0), "key") == RIGHT
    misplace(fleet)
    assert as_copy(fleet.connect(0)) is None


@pytest.mark.parametrize("trust", ["no", "yes"])
def test_copies_that_disagree_are_a_reported_loss_and_never_served(
    start_cluster: Start, trust: str
) -> None:
    fleet = start_old_fleet(start_cluster, owners=3, trust=trust)
    misplace_under_0_2(fleet)
    stop_with_pools_kept(fleet)
    start_as_new(fleet.masters + fleet.owners[:2])

    store = fleet.connect(0)
    wait_until(lambda: fleet.status()["lacking_second_crc"] == 1, "the status counts it")
    assert "lack their second CRC" in str(fleet.status()["warnings"])
    with pytest.raises(poolkv.Retry):
        store.get("key", timeout=3)
    with suppress(poolkv.Retry):
        assert store.restore(["key"], timeout=3) == []

    with fleet.following_events() as events:
        start_as_new(fleet.owners[2:])
        assert read(store, "key") is None
        wait_until(lambda: "loss" in [each["event"] for each in events()], "it is reported")
    await_second_crcs(fleet)


@pytest.mark.parametrize("comes_back", [True, False])
def test_no_repair_takes_the_place_of_a_holder_that_is_late(
    start_cluster: Start, comes_back: bool
) -> None:
    """Bug 978: the repair would copy the bad bytes, and both holders would then agree."""
    fleet = start_old_fleet(start_cluster, owners=3, replicas=2)
    if comes_back:
        misplace_under_0_2(fleet)
    late = upgrade_without_the_other_holder(fleet)

    store = fleet.connect(0)
    with pytest.raises(poolkv.Retry):
        store.get("key", timeout=LONGER_THAN_REPAIR_WAITS)
    if comes_back:
        start_as_new([late])
    else:
        fleet.tool("remove", late.name)
    assert read(store, "key") == (None if comes_back else RIGHT)
    fleet.tool("wait")


@known_bug(978)
def test_an_old_value_is_read_while_a_holder_is_away(start_cluster: Start) -> None:
    value = payload("plain", 64 * KIB)
    fleet = start_old_fleet(start_cluster, owners=3, value=value, replicas=2)
    upgrade_without_the_other_holder(fleet)
    store, found = fleet.connect(0), None
    with suppress(poolkv.Retry):
        view = store.get("key", timeout=10)
        assert view is not None
        found = bytes(view)
    with promise():
        assert found == value


@pytest.mark.parametrize("owners", [1, 2])
@pytest.mark.parametrize("trust", ["no", "yes"])
def test_a_disk_has_the_right_bytes_of_a_copy_in_memory(
    start_cluster: Start, owners: int, trust: str
) -> None:
    fleet = start_old_fleet(start_cluster, owners, "--disk", "64MiB", trust=trust)
    misplace_under_0_2(fleet)
    upgrade_by_a_stop(fleet)
    for host in range(owners):
        assert read(fleet.connect(host), "key") == RIGHT
    await_second_crcs(fleet)


def test_so_has_a_disk_whose_rows_are_yet_to_be_claimed(start_cluster: Start) -> None:
    """Bug 1006. After a crash of all nodes, the disk is in doubt, and no row is claimed unasked."""
    fleet = start_old_fleet(start_cluster, 1, "--disk", "64MiB")
    misplace_under_0_2(fleet)
    fleet.owners[0].stop_for_restart()
    fleet.owners[0].restart()  # Its stop has synced the row, and this run closes no disk.
    wait_until(fleet.owners[0].is_ready, "it has its copy back")
    for node in fleet.owners + fleet.masters:
        node.crash()
    start_as_new(fleet.masters + fleet.owners)
    say_that_no_other_keeper_has_its_pool(fleet.owners[0])
    wait_until(fleet.masters[0].is_ready, "the master serves")
    await_second_crcs(fleet)
    assert read(fleet.connect(0), "key") == RIGHT


def test_a_value_whose_second_crc_is_zero_is_served(start_cluster: Start) -> None:
    head = payload("head", 1000)
    # Its own CRC behind a message gives a constant, which these four bytes then cancel.
    value = head + struct.pack("<I", zlib.crc32(head) ^ 0x6DD90A9D)
    assert zlib.crc32(value) == 0
    fleet = start_old_fleet(start_cluster, owners=2, value=value)
    upgrade_by_a_stop(fleet)
    assert read(fleet.connect(1), "key") == value
    fleet.tool("wait")
    fleet.connect(0).put("new", value, timeout=PATIENCE)
    assert read(fleet.connect(1), "new") == value
    await_second_crcs(fleet)


def test_values_that_a_fleet_of_0_3_has_taken_over_are_migrated(start_cluster: Start) -> None:
    fleet = start_old_fleet(start_cluster, owners=2)
    stop_with_pools_kept(fleet)
    start_as(RELEASE_0_3 / "bin", fleet.masters + fleet.owners)
    old_tool("0.3", fleet, "wait")
    old_tool("0.3", fleet, "upgrade", "finish")
    upgrade_by_a_stop(fleet)
    fleet.tool("wait")
    assert read(fleet.connect(0), "key") == RIGHT
    await_second_crcs(fleet)
    misplace(fleet)
    assert read(fleet.connect(0), "key") == RIGHT


def test_many_are_migrated_beside_readers_while_nodes_fail(start_cluster: Start) -> None:
    fleet = start_cluster(owners=3, pool_mib=64, programs=RELEASE_0_2 / "bin")
    wait_until(lambda: all(metric(owner, "pool_kept") for owner in fleet.owners), "they are kept")
    values = {f"key {number}": payload(number, 1 + number % 4096) for number in range(6000)}
    pin_with_client("0.2", fleet.owners[0], values, at_once=100)
    stop_with_pools_kept(fleet)
    start_as_new(fleet.masters + fleet.owners)

    def wrong_keys(host: int) -> list[str]:
        store = fleet.connect(host)
        return [key for key in list(values)[host::3] if read(store, key) != values[key]]

    with ThreadPoolExecutor() as pool:
        readers = [pool.submit(wrong_keys, host) for host in range(2)]
        wait_until(fleet.owners[2].is_ready, "it has its copies back")
        for node in (fleet.owners[2], fleet.masters[0]):
            node.crash()
            node.restart()
        assert [reader.result() for reader in readers] == [[], []]
    await_second_crcs(fleet)
    assert wrong_keys(2) == []
