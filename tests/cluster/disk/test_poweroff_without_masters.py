"""What an owner leaves behind if it stops while the masters are out of its reach."""

import os
import shutil
import signal
import time
from contextlib import AbstractContextManager

import pytest

from harness import KIB, Cluster, Node, metric, payload, put_eventually, wait_until
from hosts import Hosts, masters_at
from known_bugs import known_bug, promise
from network import between, dropping
from reboots import Start, boot, contents, shut_down, start_with_disks

VALUES = {f"{number}": payload(number, 64 * KIB) for number in range(8)}


def put_values(fleet: Cluster) -> None:
    fleet.tool("wait")
    with fleet.owners[0].connect() as store:
        for key, value in VALUES.items():
            put_eventually(store, key, value)
    wait_until(lambda: all(metric(owner, "pool_kept") for owner in fleet.owners), "pools are kept")


def fill_a_bad_disk_and_a_sound_one(start_cluster: Start) -> Cluster:
    fleet = start_with_disks(start_cluster, "16MiB", flags="--drain-timeout 2s")
    bad = fleet.owners[0]
    shut_down([bad])
    os.link(bad.disk / "poolkv.index", bad.disk / "link")  # No owner opens such a file.
    boot([bad])
    put_values(fleet)
    return fleet


def close_a_disk_beside_a_bad_one(start_cluster: Start) -> Cluster:
    fleet = fill_a_bad_disk_and_a_sound_one(start_cluster)
    shut_down([fleet.owners[1]])
    return fleet


def fill_two_of_three(hosts: Hosts) -> tuple[Node, Node, Node, Node]:
    """Returns the master, a holder without a disk, a holder with one, and an empty owner."""
    masters = masters_at("m0")

    def start_owner(host: int, has_disk: bool) -> Node:
        disk = ("--disk", hosts.dir / f"disk{host}", "--disk-size", "64MiB") if has_disk else ()
        owner = hosts.start_owner(host, masters, *disk, "--drain-timeout", "2s", pool_mib=32)
        wait_until(owner.is_ready, f"{owner.name} is ready")
        return owner

    (master,) = hosts.found(masters, "--shards", 2)
    diskless, sound = start_owner(0, has_disk=False), start_owner(1, has_disk=True)
    store = hosts.connect(diskless)
    for key, value in VALUES.items():
        put_eventually(store, key, value)
    return master, diskless, sound, start_owner(2, has_disk=True)


def test_no_heir_counts_on_the_disk_of_an_owner_that_was_removed(start_cluster: Start) -> None:
    fleet = close_a_disk_beside_a_bad_one(start_cluster)
    bad, sound = fleet.owners
    fleet.tool("remove", sound.name, "--force")
    with bad.connect() as store:
        wait_until(lambda: list(store.where("0").owners) == [bad.name], "it has heard of that")
    shut_down(fleet.masters)
    bad.crash()
    boot([bad])
    wait_until(lambda: bad.log().count("running without the disk") == 2, "it runs")

    os.kill(bad.pid, signal.SIGTERM)
    time.sleep(15)  # Until it would take a last resort.
    assert bad.is_running()
    boot([*fleet.masters, sound])
    assert bad.exit_status() == 0
    assert contents(sound, VALUES) == VALUES


def test_one_that_is_only_cut_off_counts_on_no_closed_disk(hosts: Hosts) -> None:
    """Bug 980."""
    masters = masters_at("m0")
    _, cut_off, closed, spare = fill_two_of_three(hosts)
    shut_down([closed])

    with dropping(*between(cut_off.address, masters["m0"])):
        wait_until(lambda: not cut_off.is_ready(), "its leases have ended")
        shutil.rmtree(closed.disk)
        os.kill(cut_off.pid, signal.SIGTERM)
        time.sleep(15)  # Until it would take a last resort.
        assert cut_off.is_running()
    assert cut_off.exit_status() == 0
    assert contents(spare, VALUES) == VALUES


def cut_from_master(*owners: Node) -> AbstractContextManager[None]:
    master = masters_at("m0")["m0"]
    return dropping(*(rule for owner in owners for rule in between(owner.address, master)))


def test_nor_does_it_count_on_a_holder_that_is_cut_off_too(hosts: Hosts) -> None:
    """Bug 995. The masters may have replaced that holder, and neither would know."""
    _, diskless, sound, spare = fill_two_of_three(hosts)
    with cut_from_master(diskless, sound):
        wait_until(lambda: not diskless.is_ready(), "its leases have ended")
        os.kill(diskless.pid, signal.SIGTERM)
        time.sleep(15)  # Until it would take a last resort.
        assert diskless.is_running()
    assert diskless.exit_status() == 0
    assert contents(spare, VALUES) == VALUES


def test_nor_does_it_if_the_masters_have_come_back_unheard(hosts: Hosts) -> None:
    """Bug 997."""
    master, diskless, sound, spare = fill_two_of_three(hosts)
    for host in (3, 4):  # So that most owners answer the master's roll call.
        wait_until(hosts.start_owner(host, masters_at("m0")).is_ready, "another owner is ready")
    shut_down([master])
    wait_until(lambda: not diskless.is_ready() and not spare.is_ready(), "the leases have ended")
    with cut_from_master(diskless, sound):
        boot([master])
        wait_until(spare.is_ready, "the master serves again")
        os.kill(diskless.pid, signal.SIGTERM)
        time.sleep(15)  # Until it would take a last resort.
        assert diskless.is_running()
    assert diskless.exit_status() == 0
    assert contents(spare, VALUES) == VALUES


@known_bug(684)
def test_an_owner_with_a_bad_disk_stops_after_the_masters_have_crashed(
    start_cluster: Start,
) -> None:
    fleet = fill_a_bad_disk_and_a_sound_one(start_cluster)
    bad = fleet.owners[0]
    for master in fleet.masters:
        master.kill()
    wait_until(lambda: not bad.is_ready(), "its leases have ended")
    os.kill(bad.pid, signal.SIGTERM)
    try:
        with promise():
            wait_until(lambda: not bad.is_running(), "it has gone", 25)
    finally:
        bad.kill()


@pytest.mark.parametrize("crashes", [False, pytest.param(True, marks=known_bug(940))])
def test_an_heir_that_has_never_reached_the_masters_stops(
    start_cluster: Start, crashes: bool
) -> None:
    fleet = start_with_disks(start_cluster, "16MiB", flags="--drain-timeout 2s")
    owner = fleet.owners[0]
    put_values(fleet)
    wait_until(lambda: metric(owner, "disk_copies") == len(VALUES), "they are written")
    shut_down(fleet.masters)
    owner.crash() if crashes else owner.stop_for_restart()
    boot([owner])
    wait_until(lambda: "started with" in owner.log(), "it runs")
    os.kill(owner.pid, signal.SIGTERM)
    try:
        with promise():
            wait_until(lambda: not owner.is_running(), "it has gone", 25)
    finally:
        owner.kill()
    boot([*fleet.masters, owner])
    wait_until(owner.is_ready, "it has taken its values back")
    assert contents(owner, VALUES) == VALUES
