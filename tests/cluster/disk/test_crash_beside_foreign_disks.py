"""No copy is awaited from a disk that its owner's last run never used (bug 542)."""

import shutil

from harness import output_of, put_eventually, wait_until
from reboots import boot, contents, cut_power, shut_down, start_with_disks


def test_owners_with_a_former_fleets_disks_get_ready_after_a_crash(start_cluster):
    fleet = start_with_disks(start_cluster, "64MiB")
    master = fleet.masters[0]
    shut_down(fleet.owners)
    shut_down([master])
    for keeper in fleet.keepers:
        keeper.kill()
    shutil.rmtree(master.data_dir)
    output_of(*master.argv, "--format")
    boot([master, *fleet.owners])
    for owner in fleet.owners:
        fleet.tool("wait", owner.name)
    with fleet.owners[0].connect() as store:
        put_eventually(store, "key", b"only in memory")

    cut_power(fleet, fleet.owners)
    boot(fleet.owners)

    wait_until(lambda: all(owner.is_ready() for owner in fleet.owners), "they are ready", 20)
    assert contents(fleet.owners[0], ["key"]) == {"key": None}
