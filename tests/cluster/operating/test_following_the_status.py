"""To do what the status says, with `--force` last, ends each wait and costs no sound pin."""

import shutil
import subprocess

import pytest
from literal_operator import follow_the_status

from harness import (
    BIN,
    KIB,
    PATIENCE,
    Cluster,
    Node,
    complaint,
    metric,
    payload,
    put_eventually,
    run,
    running,
    wait_until,
)
from known_bugs import known_bug, promise, throughout
from reboots import Start, boot, contents, cut_power, put_on_disks, shut_down, start_with_disks
from volumes import private_mounts

PINS = {f"pin {number}": payload(number, 64 * KIB) for number in range(40)}


def put_pins(owner: Node) -> None:
    with owner.connect() as store:
        for key, value in PINS.items():
            put_eventually(store, key, value, pin=True)


def start_with_two_drives_each(start_cluster: Start) -> Cluster:
    """Each value has one copy."""
    flags = ("--shards", 2, "--disk", "32MiB", "--drives", 2)
    fleet = start_cluster(masters=1, owners=2, replicas=1, pool_mib=32, flags=flags)
    wait_until(
        lambda: all(metric(owner, 'disk_state{state="working"}') for owner in fleet.owners),
        "the disks work",
    )
    return fleet


def test_a_power_cut_that_kills_a_drive_costs_only_its_pins(start_cluster: Start) -> None:
    """Bug 1408."""
    fleet = start_with_two_drives_each(start_cluster)
    hit, other = fleet.owners
    put_pins(hit)
    # A restart closes the drives, so that each label lists the other's writes.
    for owner in fleet.owners:
        owner.stop_for_restart()
        owner.restart()
        fleet.tool("wait")
    dead = fleet.status()["owners"][0]["disk"]["drives"][0]
    doomed = dead["saved_bytes"] // (64 * KIB)
    assert 0 < doomed < metric(hit, "disk_copies")

    cut_power(fleet, fleet.owners + fleet.masters)
    shutil.rmtree(dead["folder"])
    boot(fleet.owners + fleet.masters)
    wait_until(fleet.masters[0].is_ready, "the master serves")
    assert follow_the_status(fleet)[0] == "reclaim-disks"
    hit.kill()
    left = contents(other, PINS)
    assert sum(left[key] == value for key, value in PINS.items()) == len(PINS) - doomed


def test_a_former_fleets_drive_beside_an_owners_own_is_erased(start_cluster: Start) -> None:
    """Bug 1471."""
    former, fleet = (start_with_disks(start_cluster, "32MiB") for _ in range(2))
    shut_down(former.owners)
    owner = fleet.owners[0]
    put_pins(owner)
    for more in ([], ["--disk", str(former.owners[0].disk)]):  # Its own gets the later writer.
        owner.stop_for_restart()
        owner.restart([*owner.argv, *more])
        fleet.tool("wait")
        put_on_disks(fleet, [(f"after {len(more)}", b"value")])
    wait_until(lambda: "erase-disks" in str(fleet.status()["warnings"]), "it is advised")
    assert follow_the_status(fleet) == [f"erase-disks {former.status()['fleet']}"]
    wait_until(lambda: not fleet.status()["warnings"], "the drive is used")
    assert contents(owner, PINS) == PINS


def test_a_full_state_dir_is_a_problem_and_leaves_the_tools_clear_unknown(
    start_cluster: Start,
) -> None:
    """Bugs 1472 and 1416."""
    fleet = start_cluster(masters=1, owners=1, replicas=1, pool_mib=32, flags=("--shards", 2))
    (owner,) = fleet.owners
    (folder := fleet.dir / "state").mkdir()
    with private_mounts():
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k,mode=700", "-", folder], check=True)
        (folder / "filler").write_bytes(bytes(64 * KIB))
        owner.stop_for_restart()
        owner.restart([*owner.argv, "--state-dir", str(folder)])
        wait_until(
            lambda: "state_dir has not synced" in str(fleet.status()["problems"]), "it shows"
        )
        with owner.connect() as store:
            wait_until(
                lambda: (
                    store.delete_many(["key"], timeout=1)
                    and metric(owner, "unrecorded_writes_total")
                ),
                "a delete is counted as unknown",
            )

        with running(BIN / "poolkv", "namespace", "clear", "", "--dir", fleet.dir) as clear:
            with pytest.raises(subprocess.TimeoutExpired):
                clear.wait(3)
            (folder / "filler").unlink()
            assert clear.wait(PATIENCE) == 0
        fleet.tool("wait")


def test_no_disk_is_reclaimed_while_a_witness_is_away(start_cluster: Start) -> None:
    """Bug K17. That owner might show that the master is on a backup."""
    fleet = start_with_disks(start_cluster, "32MiB", owners=3)
    *early, late = fleet.owners
    put_pins(late)
    cut_power(fleet, fleet.owners + fleet.masters)
    boot(early + fleet.masters)
    wait_until(fleet.masters[0].is_ready, "the master serves")
    wait_until(lambda: "reclaim-disks" in str(fleet.status()["problems"]), "it is advised")
    assert f"masters have lost: {late.name}." in complaint(
        "poolkv", "reclaim-disks", "--dir", fleet.dir
    )

    boot([late])
    follow_the_status(fleet)
    assert contents(late, PINS) == PINS


@known_bug(1632)
def test_no_disk_is_reclaimed_on_a_backup_that_lacks_a_witness(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "32MiB", owners=3)
    (master,), (*holders, witness) = fleet.masters, fleet.owners
    shut_down([witness])
    fleet.tool("remove", "--force", witness.name)
    put_pins(holders[0])
    cut_power(fleet, holders)
    with master.paused():
        backup = shutil.copytree(master.data_dir, fleet.dir / "backup")
    shutil.rmtree(witness.disk)
    boot([witness])
    with witness.connect() as store:
        wait_until(lambda: not any(store.delete_many(list(PINS))), "the pins are deleted")
    cut_power(fleet, [master, witness])
    shutil.rmtree(master.data_dir)
    backup.rename(master.data_dir)

    boot([master, *holders])
    wait_until(master.is_ready, "the master serves")
    wait_until(lambda: "reclaim-disks" in str(fleet.status()["problems"]), "it is advised")
    with promise():
        throughout(lambda: run("poolkv", "reclaim-disks", "--dir", fleet.dir).returncode != 0)
