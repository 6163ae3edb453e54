"""After a fleet is formatted anew, owners empty their disks by order (bugs 724 and 1535)."""

import shutil

import pytest

from harness import Cluster, Node, complaint, metric, output_of, put_eventually, wait_until
from known_bugs import known_bug, promise, throughout
from reboots import (
    Start,
    await_call_for_order,
    boot,
    contents,
    cut_power,
    put_on_disks,
    shut_down,
    start_with_disks,
)

SECRET = b"what the former fleet has stored"


def format_anew(fleet: Cluster, after_a_power_cut: bool) -> str:
    """Gives the id that the fleet had."""
    former = fleet.status()["fleet"]
    (master,) = fleet.masters
    master.crash()
    if after_a_power_cut:
        cut_power(fleet, fleet.owners)
        boot(fleet.owners)
        wait_until(lambda: all("opened a disk" in each.log() for each in fleet.owners), "they run")
    shutil.rmtree(master.data_dir)
    output_of(*master.argv, "--format")
    boot([master])
    for owner in fleet.owners:
        fleet.tool("wait", owner.name)
    return former


def await_advice(fleet: Cluster, former: str, owners: str) -> None:
    advice = f"run `poolkv erase-disks {former}`): {owners}"
    wait_until(
        lambda: any(line.endswith(advice) for line in fleet.status()["warnings"]),
        "the status asks for the order",
    )


def works(owner: Node) -> bool:
    return bool(metric(owner, 'disk_state{state="working"}'))


def files_of(owner: Node) -> dict[str, bytes]:
    return {file.name: file.read_bytes() for file in owner.disk.iterdir()}


@pytest.mark.parametrize("rebooted", [False, True])
def test_running_owners_use_their_disks_in_a_new_fleet(
    start_cluster: Start, rebooted: bool
) -> None:
    fleet = start_with_disks(start_cluster, "64MiB")
    put_on_disks(fleet, [("key", SECRET)])
    assert all(SECRET in files_of(owner)["poolkv.values"] for owner in fleet.owners)
    former = format_anew(fleet, rebooted)
    await_advice(fleet, former, "o0, o1")
    assert all(SECRET in files_of(owner)["poolkv.values"] for owner in fleet.owners)
    fleet.tool("erase-disks", former)
    wait_until(lambda: all(map(works, fleet.owners)), "disks work", 15)
    wait_until(lambda: not fleet.status()["warnings"], "the status is content")
    assert not any(SECRET in file for owner in fleet.owners for file in files_of(owner).values())

    put_on_disks(fleet, [("later", b"saved")])
    shut_down(fleet.owners)
    boot(fleet.owners)
    fleet.tool("wait")
    assert contents(fleet.owners[1], ["key", "later"]) == {"key": None, "later": b"saved"}


def test_disks_outlast_a_founding_that_is_taken_back(start_cluster: Start) -> None:
    """A master's backup from before its first start founds a fleet too."""
    fleet = start_with_disks(start_cluster, "16MiB")
    (master,) = fleet.masters
    fleet.owners[0].restart()  # Its --fresh must count for that start alone.
    fleet.tool("wait")
    with fleet.owners[0].connect() as store:
        put_eventually(store, "pin", SECRET, pin=True)
    former = fleet.status()["fleet"]
    master.crash()
    right = master.data_dir.rename(fleet.dir / "right")
    output_of(*master.argv, "--format")
    boot([master])
    wait_until(master.is_ready, "it serves")
    await_advice(fleet, former, "o0, o1")

    master.crash()
    shutil.rmtree(master.data_dir)
    right.rename(master.data_dir)
    cut_power(fleet, fleet.owners)
    boot([master, *fleet.owners])
    await_call_for_order(fleet)
    fleet.tool("reclaim-disks")
    assert contents(fleet.owners[0], ["pin"]) == {"pin": SECRET}


def test_the_order_erases_only_the_disks_of_the_fleet_that_it_names(start_cluster: Start) -> None:
    fleet, other = (start_with_disks(start_cluster, "16MiB", owners=3) for _ in range(2))
    late, stranger, fresh = fleet.owners
    others_id = other.status()["fleet"]
    former = format_anew(fleet, after_a_power_cut=True)
    for owner in (*fleet.owners, other.owners[1]):
        owner.crash()
    other.keepers[1].kill()  # With that disk and that name, the stranger would pass for its owner.
    shutil.rmtree(fresh.disk)
    shutil.rmtree(stranger.disk)
    shutil.move(other.owners[1].disk, stranger.disk)
    before = files_of(stranger)
    boot([stranger, fresh])
    wait_until(lambda: stranger.is_ready() and fresh.is_ready() and works(fresh), "they run")
    with fresh.connect() as store:
        put_eventually(store, "current", b"saved", pin=True)  # Once it has heard of the other.
    wait_until(lambda: metric(fresh, "disk_copies") == 1, "it is written")
    await_advice(fleet, others_id, "o1")

    for wrong, why in (
        (fleet.status()["fleet"], "this fleet's own id"),
        ("0123456789abcdef", "no owner has come from"),
        (former[:8], "16 hexadecimal digits"),
    ):
        assert why in complaint("poolkv", "erase-disks", wrong, "--dir", fleet.dir)
    for _ in range(2):
        fleet.tool("erase-disks", former)

    boot([late])
    wait_until(lambda: late.is_ready() and works(late), "an owner that starts later obeys too")
    await_advice(fleet, others_id, "o1")
    assert files_of(stranger) == before
    assert metric(fresh, "disk_copies") == 1


@known_bug(1535)
def test_pools_outlast_a_backup_from_before_the_masters_first_start(start_cluster: Start) -> None:
    fleet = start_cluster(masters=1, owners=2, pool_mib=32, flags=("--shards", 2))
    (master,) = fleet.masters
    put_eventually(fleet.connect(0), "pin", SECRET, pin=True)
    master.crash()
    shutil.rmtree(master.data_dir)
    output_of(*master.argv, "--format")  # Such a backup has just these bytes.
    boot([master])
    with promise():
        throughout(
            lambda: not any(b"afresh" in log.read_bytes() for log in fleet.dir.glob("o?.log"))
        )
