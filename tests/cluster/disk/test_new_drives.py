"""An owner that keeps its pool and loses its disk ends no value that another disk has."""

from harness import MIB, payload
from reboots import Start, contents, put_on_disks, start_with_disks

VALUES = {f"key {number}": payload(number, MIB) for number in range(100)}


def test_values_outlast_a_new_drive_for_one_owner_at_a_time(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "256MiB", owners=3)
    put_on_disks(fleet, VALUES.items())
    for owner in fleet.owners:
        owner.stop_for_restart()
        owner.restart(owner.argv_with("--disk", f"{owner.disk}-new"))
        fleet.tool("wait", owner.name)
    found = contents(fleet.owners[1], VALUES)
    assert [key for key, value in VALUES.items() if found[key] != value] == []
