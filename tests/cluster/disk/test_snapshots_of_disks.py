"""Bug 682: an old copy of a disk ends no wait, even if the last run had already begun."""

import shutil
import time

import pytest
from disk_shim import DiskShim

from harness import Node, metric, put_eventually, wait_until
from hosts import Hosts, masters_at
from reboots import Start, boot, contents, cut_power, shut_down, start_with_disks

WORKING = 'disk_state{state="working"}'


def take_snapshots(owners: list[Node]) -> None:
    for owner in owners:
        with owner.paused():
            shutil.copytree(owner.disk, f"{owner.disk}.snapshot")


def put_snapshots_in_place(owners: list[Node]) -> None:
    for owner in owners:
        shutil.move(owner.disk, f"{owner.disk}.real")
        shutil.move(f"{owner.disk}.snapshot", owner.disk)


def put_real_disk_back(owner: Node) -> None:
    shutil.rmtree(owner.disk)
    shutil.move(f"{owner.disk}.real", owner.disk)


@pytest.mark.parametrize("run", ["earlier", "last", "crashed"])
def test_a_snapshot_does_not_pass_for_the_disk(start_cluster: Start, run: str) -> None:
    fleet = start_with_disks(start_cluster, "16MiB")
    take_snapshots(fleet.owners)
    if run == "earlier":
        shut_down(fleet.owners)
        boot(fleet.owners)
        fleet.tool("wait")
    with fleet.owners[0].connect() as store:
        put_eventually(store, "later", b"saved", pin=True)
    if run == "crashed":
        wait_until(lambda: all(metric(one, "disk_copies") for one in fleet.owners), "it is written")
        time.sleep(3)  # For the sync, and the masters' mark of it.
        cut_power(fleet, fleet.owners)
        for keeper in fleet.keepers:
            keeper.restart()
    else:
        shut_down(fleet.owners)

    put_snapshots_in_place(fleet.owners)
    boot(fleet.owners)
    time.sleep(5)  # Enough for a label, and for a report that gives the copies up.
    for owner in fleet.owners:
        wait_until(lambda: metric(owner, "pool_kept"), "its pool is kept")  # noqa: B023
        owner.stop_for_restart()
        put_real_disk_back(owner)
    boot(fleet.owners)
    fleet.tool("wait")
    assert contents(fleet.owners[1], ["later"]) == {"later": b"saved"}


def test_nor_does_it_if_only_shards_could_commit_the_marks(hosts: Hosts) -> None:
    listed = masters_at(*"abcdefg")
    masters = hosts.found(
        listed, "--shards", 14, "--shard-replicas", 3, "--accept-loss-by-a-minority"
    )
    owners = [
        hosts.start_owner(host, listed, "--disk", hosts.dir / f"disk{host}", "--disk-size", "16MiB")
        for host in range(2)
    ]
    for owner in owners:
        hosts.await_health(listed, owner.name)
    wait_until(lambda: all(metric(owner, WORKING) for owner in owners), "the disks work")
    take_snapshots(owners)

    for master in masters[:3]:  # Most of the root's five voters.
        master.kill()
    writer, keys, saved = hosts.connect(owners[0]), [f"key {n}" for n in range(32)], set[str]()

    def is_any_saved() -> bool:
        errors = writer.put_many(keys, [b"saved"] * len(keys), pin=True, timeout=2)
        saved.update(key for key, error in zip(keys, errors, strict=True) if not error)
        return bool(saved)

    wait_until(is_any_saved, "the shards that are left take puts")
    wait_until(
        lambda: all(metric(owner, "disk_copies") >= len(saved) for owner in owners),
        "they are written",
    )
    time.sleep(3)  # For the sync, and a shard's mark of it.
    for owner in owners:
        owner.crash()

    put_snapshots_in_place(owners)
    boot(masters[:3] + owners)
    wait_until(lambda: all(master.is_ready() for master in masters), "the masters serve")
    time.sleep(5)  # Enough for a label, and for a report that gives the copies up.
    for owner in owners:
        owner.crash()
        put_real_disk_back(owner)
    boot(owners)

    def have_reclaimed() -> bool:
        hosts.tool(listed, "reclaim-disks")
        return all(owner.is_ready() for owner in owners)

    wait_until(have_reclaimed, "the owners are ready")
    assert contents(owners[1], saved) == dict.fromkeys(saved, b"saved")


def test_a_snapshot_that_lacks_only_unsynced_writes_is_a_power_cut(start_cluster: Start) -> None:
    """The limit in docs/guarantees.md: the loss is committed, and nothing older returns."""
    fleet = start_with_disks(start_cluster, "16MiB")
    shim = DiskShim(fleet.dir / "fault")
    shut_down(fleet.owners)
    for owner in fleet.owners:
        owner.restart(shim.command(owner.argv))
    fleet.tool("wait")

    def pin(value: bytes) -> None:
        before = [metric(owner, "disk_written_bytes_total") for owner in fleet.owners]
        with fleet.owners[0].connect() as store:
            put_eventually(store, "key", value, pin=True)
        wait_until(
            lambda: all(
                metric(owner, "disk_written_bytes_total") > written
                for owner, written in zip(fleet.owners, before, strict=True)
            ),
            "it is written",
        )

    pin(b"older")
    shim.hold_syncs()
    time.sleep(1)  # For a sync that was already under way.
    take_snapshots(fleet.owners)
    pin(b"newer")
    cut_power(fleet, fleet.owners)
    shim.set(None)

    put_snapshots_in_place(fleet.owners)
    with fleet.following_events() as events:
        boot(fleet.owners)
        fleet.tool("wait")
        assert contents(fleet.owners[1], ["key"]) == {"key": None}
        wait_until(lambda: any(each["event"] == "loss" for each in events()), "the loss is told")


def test_a_closed_disk_with_a_damaged_header_is_taken_for_no_snapshot(start_cluster: Start) -> None:
    """Bug 730. A pin has rotted on both disks, so a wait for better ones would never end."""
    fleet = start_with_disks(start_cluster, "16MiB")
    with fleet.owners[0].connect() as store:
        put_eventually(store, "sound", b"saved", pin=True)
        put_eventually(store, "rotten", b"will rot", pin=True)
    shut_down(fleet.owners)
    for owner in fleet.owners:
        with (owner.disk / "poolkv.index").open("r+b") as index:
            index.write(b"damaged!")
        with (owner.disk / "poolkv.values").open("r+b") as values:
            values.seek(values.read().index(b"will rot"))
            values.write(b"has gone")
    boot(fleet.owners)
    fleet.tool("wait")
    assert contents(fleet.owners[1], ["sound", "rotten"]) == {"sound": b"saved", "rotten": None}
