"""No value is evicted, or counted on, against the room that the pools and disks have."""

import threading

from disk_shim import DiskShim

from harness import KIB, MIB, metric, payload, put_eventually, wait_until
from reboots import Start, contents, put_on_disks, shut_down, start_with_disks


def test_a_drain_waits_for_a_disk_that_is_opening(start_cluster: Start) -> None:
    """Bug 1533."""
    flags = ("--shards", 2, "--disk", "64MiB")
    fleet = start_cluster(masters=1, owners=2, replicas=1, pool_mib=8, flags=flags)
    old, new = fleet.owners
    new.kill()
    fleet.tool("remove", "--force", new.name)
    values = {f"key {number}": payload(number, 256 * KIB) for number in range(80)}
    with old.connect() as store:
        for count, (key, value) in enumerate(values.items(), start=1):
            put_eventually(store, key, value)
            wait_until(lambda: metric(old, "disk_copies") == count, "it is written")  # noqa: B023

    shim = DiskShim(fleet.dir / "fault")
    shim.set("hung")
    new.restart(shim.command(new.argv_with("--disk", fleet.dir / "new")))
    opens = threading.Timer(8, shim.set, [None])
    opens.start()
    try:
        fleet.tool("wait", new.name)
        fleet.tool("drain", old.name)
    finally:
        opens.join()
    assert contents(new, values) == values


def test_a_disk_with_values_beyond_its_pool_counts_for_none(start_cluster: Start) -> None:
    """Bug 1415."""
    fleet = start_with_disks(start_cluster, "64MiB", owners=3)
    values = {f"key {number}": payload(number, 8 * MIB) for number in range(3)}
    put_on_disks(fleet, values.items())
    shrunk, other, reader = sorted(fleet.owners, key=lambda each: -metric(each, "disk_copies"))
    shut_down([shrunk])
    shrunk.restart(shrunk.argv_with("--pool", "6MiB"))
    fleet.tool("wait", shrunk.name)
    assert "larger than this owner's pool" in shrunk.log()
    other.kill()
    assert contents(reader, values) == values
