"""An owner whose disk is bad ends no value that the disk of a rebooting holder has."""

import os

import pytest
from disk_shim import DiskShim

from harness import KIB, Node, metric, payload, put_eventually, wait_until
from reboots import Start, boot, contents, cut_power, put_on_disks, shut_down, start_with_disks

SIZE = 512 * KIB
VALUES = {f"key {number}": payload(number, SIZE) for number in range(150)}


def missing(owner: Node, keys: list[str]) -> list[str]:
    return [key for key, found in contents(owner, keys).items() if found != VALUES[key]]


def test_a_shutdown_floods_no_owner_that_lacks_its_disk(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "128MiB")
    bad, sound = fleet.owners
    put_on_disks(fleet, VALUES.items())
    shut_down([bad])
    os.link(bad.disk / "poolkv.index", bad.disk / "link")  # No owner opens such a file.
    boot([bad])
    wait_until(lambda: 0 < fleet.status()["under_replicated"] < 110, "its pool has what fits")
    shut_down([sound])
    boot([sound])
    assert missing(sound, list(VALUES)) == []


@pytest.mark.parametrize("how", ["shutdown", "power cut"])
def test_puts_beside_a_full_disk_end_nothing_that_a_rebooting_holder_has(
    start_cluster: Start, how: str
) -> None:
    fleet = start_with_disks(start_cluster, "128MiB", owners=3)
    bad, sound, third = fleet.owners
    shim = DiskShim(fleet.dir / "fault")
    bad.restart(shim.command(bad.argv))
    wait_until(bad.is_ready, "it is ready")
    wait_until(lambda: metric(bad, 'disk_state{state="working"}'), "its disk works")
    shim.set("full")
    early, late = list(VALUES)[:40], list(VALUES)[40:]

    with bad.connect() as store:
        shut_down([third])
        for count, key in enumerate(early, 1):
            put_eventually(store, key, VALUES[key])
            if how == "power cut":  # A disk that is behind skips values, until a shutdown.
                wait_until(lambda: metric(sound, "disk_copies") == count, "it is written")  # noqa: B023
        wait_until(lambda: metric(bad, 'disk_state{state="failing"}'), "its disk fails")
        boot([third])
        fleet.tool("wait", third.name)
        if how == "shutdown":
            shut_down([sound])
        else:
            cut_power(fleet, [sound])
            wait_until(lambda: "silent owners" in str(fleet.status()["problems"]), "it is silent")
        for key in late:
            put_eventually(store, key, VALUES[key])
    boot([sound])
    assert missing(third, early) == []


def test_a_shutdown_beside_a_bad_disk_counts_on_no_copy_that_has_rotted(
    start_cluster: Start,
) -> None:
    fleet = start_with_disks(start_cluster, "128MiB", flags="--scrub-rate 0")
    bad, sound = fleet.owners
    shut_down([bad])
    os.link(bad.disk / "poolkv.index", bad.disk / "link")
    boot([bad])
    fleet.tool("wait")
    keys = list(VALUES)[:8]
    with sound.connect() as store:
        for key in keys:
            put_eventually(store, key, VALUES[key])
    wait_until(lambda: metric(sound, "disk_copies") == len(keys), "they are written")
    with open(sound.disk / "poolkv.values", "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes(4 * KIB), 2 * SIZE)
        os.fsync(file.fileno())

    shut_down([sound])
    shut_down([bad])
    (bad.disk / "link").unlink()
    boot(fleet.owners)
    assert missing(sound, keys) == []
