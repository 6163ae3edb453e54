"""An owner's disk may be several drives, which fail, come and go one by one."""

import shutil
from pathlib import Path

import pytest
from disk_shim import DiskShim
from old_fleets import put_on_old_disks, upgrade_by_a_stop

from harness import KIB, Cluster, Node, complaint, metric, payload, wait_until
from reboots import Start, boot, contents, cut_power, put_on_disks, shut_down
from released import RELEASE_0_3, RELEASED_BIN, use_programs

BEYOND_MEMORY = {f"key {number}": payload(number, 512 * KIB) for number in range(42)}
FEW = dict(list(BEYOND_MEMORY.items())[:9])


def drives_of(owner: Node) -> list[Path]:
    pairs = zip(owner.argv, owner.argv[1:], strict=False)
    return [Path(folder) for flag, folder in pairs if flag == "--disk"]


def list_drives(owner: Node, drives: list[Path]) -> None:
    while "--disk" in owner.argv:
        place = owner.argv.index("--disk")
        del owner.argv[place : place + 2]
    owner.argv += [word for drive in drives for word in ("--disk", str(drive))]


def drive_reports(fleet: Cluster, owner: int = 0) -> list[dict]:
    return (fleet.status()["owners"][owner]["disk"] or {}).get("drives", [])


def await_working(fleet: Cluster, count: int, owner: int = 0) -> None:
    wait_until(
        lambda: [drive["state"] for drive in drive_reports(fleet, owner)] == ["working"] * count,
        f"{count} drives work",
    )


def start_with_drives(start_cluster: Start, owners: int) -> Cluster:
    flags = ("--shards", 2, "--disk", "16MiB", "--drives", 3)
    fleet = start_cluster(masters=1, owners=owners, replicas=owners, pool_mib=16, flags=flags)
    for owner in range(owners):
        await_working(fleet, 3, owner)
    return fleet


def test_last_copies_outlast_every_change_of_the_list(start_cluster: Start) -> None:
    fleet = start_with_drives(start_cluster, owners=1)
    put_on_disks(fleet, BEYOND_MEMORY.items())
    (owner,) = fleet.owners
    first, second, third = drives_of(owner)

    shut_down([owner])
    list_drives(owner, [third, first])
    boot([owner])
    wait_until(lambda: "cannot read the disks" in str(fleet.status()["problems"]), "it is missed")
    assert "`poolkv drain` that owner first" in str(fleet.status()["problems"])
    assert "last copies" in complaint("poolkv", "remove", owner.name, "--dir", fleet.dir)

    shut_down([owner])
    list_drives(owner, [first.with_name("new"), second, third, first])
    boot([owner])
    fleet.tool("wait")
    await_working(fleet, 4)
    assert contents(owner, BEYOND_MEMORY) == BEYOND_MEMORY


def test_one_that_fails_is_named_and_emptied_and_can_be_replaced(start_cluster: Start) -> None:
    fleet = start_with_drives(start_cluster, owners=2)
    owner, other = fleet.owners
    shim, bad = DiskShim(fleet.dir / "fault"), drives_of(owner)[1]
    owner.restart(shim.command(owner.argv))
    fleet.tool("wait")
    await_working(fleet, 3)
    put_on_disks(fleet, BEYOND_MEMORY.items())

    shim.set("failing", bad)
    assert contents(owner, BEYOND_MEMORY) == BEYOND_MEMORY
    wait_until(lambda: drive_reports(fleet)[1]["saved_bytes"] == 0, "it is emptied")
    wait_until(lambda: metric(owner, "disk_copies") == len(BEYOND_MEMORY), "the others have all")
    assert str(bad) in str(fleet.status()["warnings"])
    assert metric(owner, f'drive_errors_total{{drive="{bad}"}}') > 0

    other.kill()
    shut_down([owner])
    shutil.rmtree(bad)
    boot([owner])
    await_working(fleet, 3)
    assert contents(owner, BEYOND_MEMORY) == BEYOND_MEMORY


def test_drives_that_are_swapped_between_hosts_are_left_as_they_are(start_cluster: Start) -> None:
    fleet = start_with_drives(start_cluster, owners=2)
    put_on_disks(fleet, FEW.items())
    shut_down(fleet.owners)
    own = [drives_of(owner) for owner in fleet.owners]
    for owner, drives, others in zip(fleet.owners, own, reversed(own), strict=True):
        list_drives(owner, [others[0], *drives[1:]])
    boot(fleet.owners)
    for owner in fleet.owners:
        wait_until(lambda: "it belongs to the owner" in owner.log(), "it is refused")  # noqa: B023
    wait_until(
        lambda: any(first["state"] == "unusable" for first in drive_reports(fleet)[:1]),
        "the status says so",
    )

    cut_power(fleet, fleet.owners)
    for owner, drives in zip(fleet.owners, own, strict=True):
        list_drives(owner, drives)
    boot(fleet.keepers + fleet.owners)
    fleet.tool("wait")
    assert contents(fleet.owners[0], FEW) == FEW


def test_one_that_is_listed_twice_by_a_link_is_refused(start_cluster: Start) -> None:
    fleet = start_with_drives(start_cluster, owners=1)
    put_on_disks(fleet, FEW.items())
    (owner,) = fleet.owners
    shut_down([owner])
    (fleet.dir / "link").symlink_to(drives_of(owner)[0])
    assert "the same folder as" in complaint(
        "poolkv-owner", *owner.argv[1:], "--disk", fleet.dir / "link"
    )
    boot([owner])
    fleet.tool("wait")
    assert contents(owner, FEW) == FEW


@pytest.mark.parametrize("goes_back", [False, True])
def test_a_drive_is_added_at_an_upgrade_from_0_3(start_cluster: Start, goes_back: bool) -> None:
    """The old drive's label has no list. Release 0.4 opens what this one makes of both."""
    old, flags = RELEASE_0_3 / "bin", ("--shards", 2, "--disk", "16MiB")
    fleet = start_cluster(masters=1, owners=1, replicas=1, pool_mib=32, flags=flags, programs=old)
    (owner,) = fleet.owners
    values = list(FEW.items())
    put_on_old_disks("0.3", fleet, dict(values[:3]))
    list_drives(owner, [fleet.dir / "new", owner.disk])
    upgrade_by_a_stop(fleet)
    fleet.tool("wait")
    await_working(fleet, 2)
    put_on_disks(fleet, values[3:])

    shut_down([owner])
    cut_power(fleet, fleet.masters)
    nodes = [*fleet.keepers, *fleet.masters, owner]
    if goes_back:
        for node in nodes:
            use_programs(node, RELEASED_BIN)
    boot(nodes)
    fleet.tool("wait")
    assert contents(owner, FEW) == FEW
