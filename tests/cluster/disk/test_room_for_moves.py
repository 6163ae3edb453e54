"""No value is evicted, or counted on, against the room that the pools and disks have."""

import threading

from disk_shim import DiskShim

from harness import KIB, MIB, Cluster, Node, metric, payload, put_eventually, run, wait_until
from known_bugs import known_bug, promise
from reboots import Start, boot, contents, put_on_disks, shut_down, start_with_disks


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


def fill(owner: Node, name: str, count: int) -> dict[str, bytes]:
    values = {f"{name} {number}": payload(f"{name} {number}", 256 * KIB) for number in range(count)}
    with owner.connect() as store:
        for key, value in values.items():
            put_eventually(store, key, value)
    return values


def evictions(owners: list[Node]) -> float:
    return sum(metric(owner, "evictions_total") for owner in owners)


def start_with_one_empty(start_cluster: Start, owners: int, replicas: int) -> Cluster:
    """The last owner has room for all that any other holds, and those are full."""
    fleet = start_cluster(masters=1, owners=owners, replicas=replicas, pool_mib=8)
    *full, empty = fleet.owners
    empty.kill()
    fleet.tool("remove", "--force", empty.name)
    for owner in full:
        fill(owner, owner.name, 40)
    empty.restart(empty.argv_with("--pool", "64MiB"))
    fleet.tool("wait", empty.name)
    return fleet


@known_bug(1616)
def test_a_small_disk_evicts_nothing_that_a_large_one_has(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "64MiB")
    large, small = fleet.owners
    small.restart(small.argv_with("--disk-size", "1MiB"))
    wait_until(
        lambda: small.is_ready() and metric(small, 'disk_state{state="working"}'), "it works"
    )
    values = {f"{number}": payload(number, 64 * KIB) for number in range(48)}
    with fleet.connect(0) as store:
        for key, value in values.items():
            put_eventually(store, key, value)
    shut_down(fleet.owners)
    boot(fleet.owners)
    with promise():
        assert contents(large, values) == values


@known_bug("K2")
def test_what_one_disk_skips_stays_on_the_other(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "256MiB")
    sound, limited = fleet.owners
    limited.restart([*limited.argv, "--disk-write-limit", "1B"])
    fleet.tool("wait", limited.name)
    values = fill(sound, "key", 160)
    with promise():
        assert contents(sound, values) == values


@known_bug(1276)
def test_a_drain_outwaits_a_long_stall_of_the_only_room(start_cluster: Start) -> None:
    leaver, full, empty = (fleet := start_with_one_empty(start_cluster, 3, replicas=1)).owners
    before = evictions([full])
    with empty.paused():
        run("poolkv", "drain", leaver.name, "--timeout", "10s", "--dir", fleet.dir)
    with promise():
        assert evictions([full]) == before


@known_bug(704)
def test_a_repair_in_a_large_fleet_finds_the_only_room(start_cluster: Start) -> None:
    fleet = start_with_one_empty(start_cluster, 16, replicas=2)
    dead, *others = fleet.owners
    before = evictions(others)
    dead.kill()
    fleet.tool("remove", "--force", dead.name)
    fleet.tool("wait")
    with promise():
        assert evictions(others) == before
