"""What each release has stored opens whole: masters' disks, owners' disks and kept pools."""

import shutil

import pytest
from old_fleets import (
    await_second_crcs,
    old_tool,
    pin_with_client,
    put_on_old_disks,
    start_as,
    start_as_new,
    start_unfinished,
    stop_with_pools_kept,
    upgrade_by_a_stop,
    upgrade_status,
)

from harness import (
    BIN,
    KIB,
    Cluster,
    complaint,
    metric,
    payload,
    run,
    wait_until,
)
from reboots import Start, contents, roll, shut_down
from released import RELEASE_0_3, RELEASED_BIN, RELEASES

PINS = {f"pin {number}": payload(number, number * KIB) for number in range(60)}
# More than the pools hold, so some are only on the disks.
LARGE = {f"key {number}": payload(number, 512 * KIB) for number in range(80)}


STORERS = pytest.mark.parametrize("release", ["0.2", "0.3", "0.4 unfinished", "0.4"])


def start_release(start_cluster: Start, release: str, **shape: object) -> Cluster:
    if release == "0.4 unfinished":
        return start_unfinished(start_cluster, **shape)
    return start_cluster(**shape, programs=RELEASES[release] / "bin")


def check_upgrade(fleet: Cluster) -> None:
    assert upgrade_status(fleet)["finished"]
    await_second_crcs(fleet)


def start_0_1_with_pins(start_cluster: Start, was_reset: bool) -> Cluster:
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
    return fleet


@pytest.mark.parametrize("was_reset", [False, True])
def test_the_masters_disks_of_0_1_open(start_cluster: Start, was_reset: bool) -> None:
    """Its owners stored nothing, so their values end with them."""
    fleet = start_0_1_with_pins(start_cluster, was_reset)
    for node in fleet.masters + fleet.owners:
        node.kill()

    start_as_new(fleet.masters + fleet.owners)
    fleet.tool("wait")
    check_upgrade(fleet)
    assert all("read 49 groups" in master.log() for master in fleet.masters)
    assert all(owner["incarnation"] > len(fleet.owners) for owner in fleet.status()["owners"])
    pin_with_client("newest", fleet.owners[0], PINS)
    assert contents(fleet.owners[1], PINS) == PINS


@pytest.mark.parametrize("was_reset", [False, True])
def test_the_values_of_0_1_come_by_way_of_0_3_and_0_4(
    start_cluster: Start, was_reset: bool
) -> None:
    fleet = start_0_1_with_pins(start_cluster, was_reset)
    for owner in fleet.owners:
        owner.terminate()
        start_as(RELEASE_0_3 / "bin", [owner])
        old_tool("0.1", fleet, "wait", owner.name)
    for master in fleet.masters:
        master.kill()
    start_as(RELEASED_BIN, fleet.masters)
    fleet.tool("wait")
    for owner in fleet.owners:
        owner.terminate()
        start_as(RELEASED_BIN, [owner])
        fleet.tool("wait", owner.name)
    wait_until(lambda: upgrade_status(fleet)["finished"], "the masters have finished the upgrade")
    roll(fleet, BIN)
    await_second_crcs(fleet)
    assert contents(fleet.owners[2], PINS) == PINS


@STORERS
def test_disks_open_whole(start_cluster: Start, release: str) -> None:
    flags = ("--shards", 2, "--disk", "256MiB")
    fleet = start_release(start_cluster, release, owners=2, pool_mib=32, flags=flags)
    put_on_old_disks(release[:3], fleet, LARGE)
    pin_with_client(release[:3], fleet.owners[0], PINS)
    shut_down(fleet.owners)
    for node in fleet.keepers + fleet.masters:
        node.kill()

    start_as_new(fleet.keepers + fleet.masters + fleet.owners)
    fleet.tool("wait")
    assert contents(fleet.owners[0], LARGE | PINS) == LARGE | PINS
    check_upgrade(fleet)

    # The rows still have the checksums that the old release gave them.
    shut_down(fleet.owners)
    for node in fleet.keepers + fleet.masters:
        node.kill()
    start_as_new(fleet.keepers + fleet.masters + fleet.owners)
    fleet.tool("wait")
    assert fleet.status()["lacking_second_crc"] == 0
    assert contents(fleet.owners[1], LARGE | PINS) == LARGE | PINS


def start_with_kept_pools(start_cluster: Start, release: str) -> Cluster:
    fleet = start_release(start_cluster, release, owners=2, pool_mib=32)
    pin_with_client(release[:3], fleet.owners[0], PINS)
    wait_until(lambda: all(metric(owner, "pool_kept") for owner in fleet.owners), "they are kept")
    return fleet


@STORERS
@pytest.mark.parametrize("crashes", [False, True])
def test_kept_pools_open_whole(start_cluster: Start, release: str, crashes: bool) -> None:
    """The keepers stay those of the old release."""
    fleet = start_with_kept_pools(start_cluster, release)
    for _ in range(2):
        if crashes:
            for node in fleet.masters + fleet.owners:
                node.crash()
        else:
            stop_with_pools_kept(fleet)
        start_as_new(fleet.masters + fleet.owners)
        fleet.tool("wait")
        assert contents(fleet.owners[1], PINS) == PINS
        check_upgrade(fleet)


def test_old_masters_that_never_return_hold_no_upgrade_up(start_cluster: Start) -> None:
    fleet = start_with_kept_pools(start_cluster, "0.2")
    for owner in fleet.owners:
        owner.stop_for_restart()
    for master in fleet.masters:
        master.kill()
    start_as_new(fleet.masters[:2] + fleet.owners)
    for master in fleet.masters[:2]:
        order = "recover", "--data-dir", master.data_dir, "--without", "m2"
        wait_until(lambda order=order: run("poolkv", *order).returncode == 0, "it goes on")

    assert contents(fleet.owners[1], PINS) == PINS
    assert upgrade_status(fleet)["finished"]
    fleet.masters[2].restart()  # Still as 0.2, so it is refused.
    wait_until(lambda: "this program is too old" in fleet.masters[2].log(), "it says why")
    fleet.masters[2].kill()
    assert "too old" in complaint(str(RELEASES["0.2"] / "bin/poolkv"), "status", "--dir", fleet.dir)


def test_a_fleet_of_0_3_that_never_finished_its_upgrade_opens(start_cluster: Start) -> None:
    fleet = start_with_kept_pools(start_cluster, "0.2")
    stop_with_pools_kept(fleet)
    start_as(RELEASE_0_3 / "bin", fleet.masters + fleet.owners)
    old_tool("0.3", fleet, "wait")
    later = {"later": b"value"}
    pin_with_client("0.3", fleet.owners[0], later)
    assert '"fleet_format":11' in "".join(
        old_tool("0.3", fleet, "upgrade", "status", "--json").split()
    )

    upgrade_by_a_stop(fleet)
    fleet.tool("wait")
    check_upgrade(fleet)
    assert contents(fleet.owners[0], PINS | later) == PINS | later
