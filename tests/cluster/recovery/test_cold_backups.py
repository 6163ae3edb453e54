"""A backup that was made with all owners down still waits for most of them (bug 705)."""

import shutil
import subprocess
from contextlib import suppress

import pytest

import poolkv
from harness import put_eventually, wait_until
from reboots import Start, boot, shut_down, start_with_disks


@pytest.mark.parametrize("is_cold", [False, True])
def test_a_backup_awaits_most_owners(start_cluster: Start, is_cold: bool) -> None:
    fleet = start_with_disks(start_cluster, "64MiB", owners=5)
    (master,), backup = fleet.masters, fleet.dir / "backup"
    put_eventually(fleet.connect(0), "key", b"old", pin=True)
    holder = fleet.connect(0).where("key").owners[0]
    (late,) = [owner for owner in fleet.owners if owner.name == holder]
    reader = fleet.connect(fleet.owners.index(late))
    others = [owner for owner in fleet.owners if owner is not late]

    if is_cold:
        shut_down(fleet.owners)
        wait_until(
            lambda: all(owner["state"] == "silent" for owner in fleet.status()["owners"]),
            "every owner is silent",
        )
    shut_down([master])
    subprocess.run(["cp", "-a", master.data_dir, backup], check=True)
    if not is_cold:
        for owner in fleet.owners:
            owner.crash()

    boot([master, *others])  # One host stays down.
    with others[0].connect() as store:
        put_eventually(store, "key", b"new", pin=True)
    shut_down(others)
    shut_down([master])

    shutil.rmtree(master.data_dir)
    backup.rename(master.data_dir)
    boot([master, late])
    with suppress(poolkv.Retry):
        view = reader.get("key", timeout=10)
        assert (view and bytes(view)) == b"new"
