"""Evictions leave no value short of copies where no disk has it (bug 581)."""

from disk_shim import DiskShim

from harness import KIB, metric, put_eventually, wait_until
from reboots import start_with_disks


def test_an_owner_gets_ready_though_every_disk_is_full(start_cluster):
    fleet = start_with_disks(start_cluster, "128MiB", owners=3)
    shim = DiskShim(fleet.dir / "fault")
    for owner in fleet.owners:
        owner.restart(shim.command(owner.argv))
        wait_until(owner.is_ready, "it is ready")
    wait_until(
        lambda: all(metric(owner, 'disk_state{state="working"}') for owner in fleet.owners),
        "the disks work",
    )
    shim.set("full")
    first = fleet.owners[0]
    with first.connect() as store:
        for number in range(200):
            put_eventually(store, f"key {number}", bytes(512 * KIB))

    first.stop_for_restart()
    first.restart(shim.command(first.argv))

    try:
        wait_until(first.is_ready, "it is ready", 20)
    finally:
        shim.set(None)
