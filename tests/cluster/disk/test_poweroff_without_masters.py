"""What an owner leaves behind if it stops while the masters are out of its reach."""

import os
import shutil
import signal
import time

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


def close_a_disk_beside_a_bad_one(start_cluster: Start) -> Cluster:
    fleet = start_with_disks(start_cluster, "16MiB", flags="--drain-timeout 2s")
    bad, sound = fleet.owners
    shut_down([bad])
    os.link(bad.disk / "poolkv.index", bad.disk / "link")  # No owner opens such a file.
    boot([bad])
    put_values(fleet)
    shut_down([sound])
    return fleet


def test_no_heir_goes_on_the_receipt_of_an_owner_that_was_removed(start_cluster: Start) -> None:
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


def test_one_that_goes_on_receipts_leaves_its_pool_with_the_keeper(start_cluster: Start) -> None:
    """So its copies outlast even the loss of that disk, of which it could not hear."""
    fleet = close_a_disk_beside_a_bad_one(start_cluster)
    bad, sound = fleet.owners
    shut_down(fleet.masters)
    wait_until(lambda: not bad.is_ready(), "its leases have ended")
    shut_down([bad])
    assert "stopping without the masters" in bad.log()
    boot([*fleet.masters, bad])
    sound.restart([*sound.argv, "--fresh"])
    assert contents(bad, VALUES) == VALUES


def test_one_that_is_only_cut_off_counts_on_no_closed_disk(hosts: Hosts) -> None:
    """Bug 980."""
    masters = masters_at("m0")

    def start_owner(host: int, has_disk: bool) -> Node:
        disk = ("--disk", hosts.dir / f"disk{host}", "--disk-size", "64MiB") if has_disk else ()
        owner = hosts.start_owner(host, masters, *disk, "--drain-timeout", "2s", pool_mib=32)
        wait_until(owner.is_ready, f"{owner.name} is ready")
        return owner

    hosts.found(masters, "--shards", 2)
    cut_off, closed = start_owner(0, has_disk=False), start_owner(1, has_disk=True)
    store = hosts.connect(cut_off)
    for key, value in VALUES.items():
        put_eventually(store, key, value)
    spare = start_owner(2, has_disk=True)
    shut_down([closed])

    with dropping(*between(cut_off.address, masters["m0"])):
        wait_until(lambda: not cut_off.is_ready(), "its leases have ended")
        shutil.rmtree(closed.disk)
        os.kill(cut_off.pid, signal.SIGTERM)
        time.sleep(15)  # Until it would take a last resort.
        assert cut_off.is_running()
    assert cut_off.exit_status() == 0
    assert contents(spare, VALUES) == VALUES


@known_bug(940)
def test_an_heir_that_has_never_reached_the_masters_stops(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "16MiB", flags="--drain-timeout 2s")
    owner = fleet.owners[0]
    put_values(fleet)
    wait_until(lambda: metric(owner, "disk_copies") == len(VALUES), "they are written")
    shut_down(fleet.masters)
    owner.crash()
    boot([owner])
    wait_until(lambda: "started with" in owner.log(), "it runs")
    os.kill(owner.pid, signal.SIGTERM)
    try:
        with promise():
            wait_until(lambda: not owner.is_running(), "it has gone", 25)
    finally:
        owner.kill()
