"""No disk gives a value that has ended, or another value's bytes. See journal/disk-restarts.md."""

import shutil
import time
from pathlib import Path

import pytest
from disk_shim import DiskShim
from roll_calls import assert_none_elects, awaited, excuse

import poolkv
from harness import PATIENCE, Cluster, Node, metric, payload, wait_until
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

KEYS = ("deleted", "overwritten")


def with_own_crc(name: str) -> bytes:
    """All values that end in their own CRC32C have the same one."""
    body, crc = payload(name, 4092), 0xFFFFFFFF
    for byte in body:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return body + (crc ^ 0xFFFFFFFF).to_bytes(4, "little")


def back_up(folders: list[Path]) -> None:
    for folder in folders:
        shutil.copytree(folder, f"{folder}.backup")


def restore(folders: list[Path]) -> None:
    for folder in folders:
        shutil.rmtree(folder)
        shutil.move(f"{folder}.backup", folder)


def lose_witness_records(fleet: Cluster) -> None:
    for file in fleet.dir.glob("*.witness?"):
        file.unlink()


def force_in(fleet: Cluster, owner: Node) -> None:
    """The first to ask may join by itself, while the backup takes the other holder for live."""
    waits = "waiting to join"
    wait_until(
        lambda: waits in owner.log() or metric(owner, 'disk_state{state="working"}'),
        "the masters have judged it",
    )
    if waits in owner.log():
        fleet.tool("remove", "--force", owner.name)


@pytest.fixture
def fleet(start_cluster: Start) -> Cluster:
    """Every node has a backup from before a value was deleted, and another overwritten."""
    fleet = start_with_disks(start_cluster, "16MiB")
    put_on_disks(fleet, [(key, b"old") for key in KEYS])
    shut_down(fleet.owners)
    back_up([owner.disk for owner in fleet.owners])
    boot(fleet.owners)
    fleet.tool("wait")
    with fleet.masters[0].paused():
        back_up([fleet.masters[0].data_dir])
    put_on_disks(fleet, [("overwritten", b"new")])
    fleet.connect(0).delete("deleted", timeout=PATIENCE)
    return fleet


def test_disks_that_were_closed_keep_a_backup_of_the_masters_from_electing(fleet: Cluster) -> None:
    (master,) = fleet.masters
    shut_down(fleet.owners)
    master.kill()
    restore([master.data_dir])
    boot([*fleet.owners, master])
    assert_none_elects(master)

    for owner in fleet.owners:
        owner.restart()  # With --fresh, which drops the objection.
    wait_until(master.is_ready, "the backup passes its roll call")
    for owner in fleet.owners:
        force_in(fleet, owner)
    assert contents(fleet.owners[0], KEYS) == dict.fromkeys(KEYS)


def test_disks_that_have_forgotten_as_much_as_the_masters_give_nothing(fleet: Cluster) -> None:
    nodes = fleet.owners + fleet.masters
    time.sleep(2)  # Nothing shows when an owner has written its witness record.
    cut_power(fleet, nodes)
    restore([fleet.masters[0].data_dir, *(owner.disk for owner in fleet.owners)])
    boot(nodes)
    assert_none_elects(*fleet.masters)  # K17: nobody is even asked for `reclaim-disks`.

    cut_power(fleet, nodes)
    lose_witness_records(fleet)
    boot(nodes)
    await_call_for_order(fleet)
    for key in KEYS:
        with pytest.raises(poolkv.Retry):
            fleet.connect(0).get(key, timeout=0.5)


def test_disks_that_open_too_late_to_object_to_a_backup_give_it_nothing(fleet: Cluster) -> None:
    """Their owners had met the backup before they lost power."""
    (master,) = fleet.masters
    last = max(owner["incarnation"] for owner in fleet.status()["owners"])
    master.kill()
    restore([master.data_dir])
    boot([master])
    assert_none_elects(master)
    cut_power(fleet, fleet.owners)
    lose_witness_records(fleet)

    shim = DiskShim(fleet.dir / "fault")
    shim.set("hung")
    for owner in fleet.owners:
        owner.restart(shim.command(owner.argv))
    wait_until(lambda: awaited(fleet.status(), "awaited_owners"), "the roll call waits for them")
    excuse([master], "--without-owners", "o0,o1")
    wait_until(master.is_ready, "the backup passes its roll call")
    wait_until(
        lambda: min(owner["incarnation"] for owner in fleet.status()["owners"]) > last, "they join"
    )
    shim.set(None)
    wait_until(
        lambda: any(owner["awaits_order"] for owner in fleet.status()["owners"]),
        "the owner that has seen the delete commit waits for the order",
    )


def test_old_disks_give_only_what_the_masters_still_name(fleet: Cluster) -> None:
    shut_down(fleet.owners)
    restore([owner.disk for owner in fleet.owners])
    boot(fleet.owners)
    wait_until(lambda: "--force`): o0, o1" in str(fleet.status()["problems"]), "both are named")
    with fleet.owners[0].connect() as store, pytest.raises(poolkv.Retry):
        store.get("overwritten", timeout=2)  # The disks that have its value may yet be mounted.
    assert contents(fleet.owners[0], ["deleted"]) == {"deleted": None}
    for owner in fleet.owners:
        owner.crash()
        fleet.tool("remove", "--force", owner.name)
        owner.restart([*owner.argv, "--fresh"])
    assert contents(fleet.owners[0], KEYS) == dict.fromkeys(KEYS)


@pytest.mark.parametrize("replicas", [2, 1])
def test_a_row_whose_bytes_were_never_written_gives_none_of_those_before(
    start_cluster: Start, replicas: int
) -> None:
    """With two copies they are the key's previous version, and with one another key's."""
    fleet = start_with_disks(start_cluster, "16MiB", owners=replicas, flags="--scrub-rate 0")
    pages = fleet.owners[0].disk / "poolkv.values"
    former, last = with_own_crc("former"), with_own_crc("last")
    put_on_disks(fleet, [("key" if replicas == 2 else "other", former), ("key", last)])
    shut_down(fleet.owners)
    assert last in pages.read_bytes()
    pages.write_bytes(pages.read_bytes().replace(last, former))
    boot(fleet.owners)
    fleet.tool("wait")
    for owner in fleet.owners:
        assert contents(owner, ["key"]) == {"key": last if replicas == 2 else None}
