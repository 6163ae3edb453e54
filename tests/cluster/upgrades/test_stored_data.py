"""What each release has stored opens whole: masters' disks, owners' disks and kept pools."""

import shutil

import pytest
from old_fleets import (
    await_second_crcs,
    pin_with_client,
    put_with_client,
    start_as_new,
    upgrade_status,
)

from harness import (
    KIB,
    MIB,
    Cluster,
    complaint,
    metric,
    output_of,
    payload,
    run,
    wait_until,
)
from reboots import Start, contents, shut_down
from released import RELEASED_BIN, RELEASED_FORMAT, RELEASES, use_programs

PINS = {f"pin {number}": payload(number, number * KIB) for number in range(60)}
# More than the pools hold, so some are only on the disks.
LARGE = {f"key {number}": payload(number, 512 * KIB) for number in range(80)}


def old_tool(release: str, fleet: Cluster, *arguments: str) -> str:
    return output_of(str(RELEASES[release] / "bin/poolkv"), *arguments, "--dir", fleet.dir).decode()


def check_upgrade(fleet: Cluster, release: str) -> None:
    """Only a fleet that could go back to 0.3 waits for the order."""
    if release == "0.3":
        assert upgrade_status(fleet)["fleet_format"] == RELEASED_FORMAT
        fleet.tool("upgrade", "finish")
    assert upgrade_status(fleet)["finished"]
    await_second_crcs(fleet)


@pytest.mark.parametrize("was_reset", [False, True])
def test_the_masters_disks_of_0_1_open(start_cluster: Start, was_reset: bool) -> None:
    """Its owners stored nothing, so they first pass their values on to owners of 0.3."""
    fleet = start_cluster(owners=3, pool_mib=16, programs=RELEASES["0.1"] / "bin")
    if was_reset:
        for master in fleet.masters[1:]:
            master.kill()
            shutil.rmtree(master.data_dir)
        for master in fleet.masters:
            master.restart()
        status = str(RELEASES["0.1"] / "bin/poolkv"), "status", "--dir", fleet.dir
        wait_until(lambda: b"poolkv reset" in run(*status).stdout, "every group is lost")
        old_tool("0.1", fleet, "reset", "--without", "m1,m2")
        old_tool("0.1", fleet, "wait")
    pin_with_client("0.1", fleet.owners[0], PINS)
    for owner in fleet.owners:
        owner.terminate()
        use_programs(owner, RELEASED_BIN)
        owner.restart()
        old_tool("0.1", fleet, "wait", owner.name)
    for master in fleet.masters:
        master.kill()

    start_as_new(fleet.masters)
    fleet.tool("wait")
    assert all("read 49 groups" in master.log() for master in fleet.masters)
    assert fleet.status()["values"] == len(PINS)
    assert contents(fleet.owners[1], PINS) == PINS
    for owner in fleet.owners:
        owner.terminate()
        start_as_new([owner])
        fleet.tool("wait", owner.name)
    wait_until(lambda: upgrade_status(fleet)["finished"], "the masters have finished the upgrade")
    await_second_crcs(fleet)
    assert contents(fleet.owners[2], PINS) == PINS


@pytest.mark.parametrize("release", ["0.2", "0.3"])
def test_disks_open_whole(start_cluster: Start, release: str) -> None:
    flags = ("--shards", 2, "--disk", "256MiB")
    fleet = start_cluster(owners=2, pool_mib=32, flags=flags, programs=RELEASES[release] / "bin")

    def on_both_disks(name: str, least: int) -> None:
        wait_until(lambda: all(metric(owner, name) >= least for owner in fleet.owners), name)

    on_both_disks('disk_state{state="working"}', 1)
    keys = list(LARGE)
    for end in range(8, len(keys) + 1, 8):  # So that none is evicted before it is written.
        batch = {key: LARGE[key] for key in keys[end - 8 : end]}
        put_with_client(release, fleet.owners[0], batch, pin=False)
        on_both_disks("disk_written_bytes_total", end * MIB // 2)
    pin_with_client(release, fleet.owners[0], PINS)
    shut_down(fleet.owners)
    for node in fleet.keepers + fleet.masters:
        node.kill()

    start_as_new(fleet.keepers + fleet.masters + fleet.owners)
    fleet.tool("wait")
    assert contents(fleet.owners[0], LARGE | PINS) == LARGE | PINS
    check_upgrade(fleet, release)

    # The rows still have the checksums that the old release gave them.
    shut_down(fleet.owners)
    for node in fleet.keepers + fleet.masters:
        node.kill()
    start_as_new(fleet.keepers + fleet.masters + fleet.owners)
    fleet.tool("wait")
    assert fleet.status()["lacking_second_crc"] == 0
    assert contents(fleet.owners[1], LARGE | PINS) == LARGE | PINS


def start_with_kept_pools(start_cluster: Start, release: str) -> Cluster:
    fleet = start_cluster(owners=2, pool_mib=32, programs=RELEASES[release] / "bin")
    pin_with_client(release, fleet.owners[0], PINS)
    wait_until(lambda: all(metric(owner, "pool_kept") for owner in fleet.owners), "they are kept")
    return fleet


def stop_with_pools_kept(fleet: Cluster) -> None:
    for owner in fleet.owners:
        owner.stop_for_restart()
    shut_down(fleet.masters)


@pytest.mark.parametrize("release", ["0.2", "0.3"])
def test_kept_pools_open_whole(start_cluster: Start, release: str) -> None:
    """The keepers stay those of the old release."""
    fleet = start_with_kept_pools(start_cluster, release)
    for _ in range(2):
        stop_with_pools_kept(fleet)
        start_as_new(fleet.masters + fleet.owners)
        fleet.tool("wait")
        assert contents(fleet.owners[1], PINS) == PINS
        if not upgrade_status(fleet)["finished"] or release != "0.3":
            check_upgrade(fleet, release)


def test_old_masters_that_never_return_hold_no_upgrade_up(start_cluster: Start) -> None:
    fleet = start_with_kept_pools(start_cluster, "0.2")
    for owner in fleet.owners:
        owner.stop_for_restart()
    for master in fleet.masters:
        master.kill()
    start_as_new(fleet.masters[:2] + fleet.owners)
    fleet.masters[2].restart()  # Still as 0.2, so it is refused.
    wait_until(lambda: "this program is too old" in fleet.masters[2].log(), "it says why")
    for master in fleet.masters[:2]:
        order = "recover", "--data-dir", master.data_dir, "--without", "m2"
        wait_until(lambda order=order: run("poolkv", *order).returncode == 0, "it goes on")

    assert contents(fleet.owners[1], PINS) == PINS
    assert upgrade_status(fleet)["finished"]
    fleet.masters[2].kill()
    assert "too old" in complaint(str(RELEASES["0.2"] / "bin/poolkv"), "status", "--dir", fleet.dir)


@pytest.mark.parametrize("first", ["masters", "owners"])
def test_a_fleet_of_0_3_that_never_finished_its_upgrade_is_rolled(
    start_cluster: Start, first: str
) -> None:
    fleet = start_with_kept_pools(start_cluster, "0.2")
    stop_with_pools_kept(fleet)
    for node in fleet.masters + fleet.owners:
        use_programs(node, RELEASED_BIN)
        node.restart()
    fleet.tool("wait")
    later = {"later": b"value"}
    pin_with_client("0.3", fleet.owners[0], later)
    assert upgrade_status(fleet)["fleet_format"] == 11

    if first == "owners":
        fleet.owners[0].stop_for_restart()
        start_as_new(fleet.owners[:1])
        wait_until(lambda: "poolkv upgrade finish" in fleet.owners[0].log(), "it says what to do")
        old_tool("0.3", fleet, "upgrade", "finish")
        fleet.tool("wait", "o0")
    for node in fleet.masters + fleet.owners:
        assert contents(fleet.owners[1], PINS | later) == PINS | later
        node.stop_for_restart() if node in fleet.owners else node.terminate()
        start_as_new([node])
        fleet.tool("wait", node.name)

    if first == "owners":
        fleet.tool("upgrade", "finish")
    wait_until(lambda: upgrade_status(fleet)["finished"], "the upgrade is finished")
    await_second_crcs(fleet)
    assert contents(fleet.owners[0], PINS | later) == PINS | later
