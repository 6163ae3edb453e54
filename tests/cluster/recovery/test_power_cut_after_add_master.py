"""A fleet resumes after a power cut, though its owners' files lack the newest master (bug 728)."""

import time

import pytest
from changing_fleet import ChangingFleet

from harness import wait_until
from hosts import Hosts
from reboots import boot


@pytest.mark.parametrize("listed", [True, False])
def test_owners_find_a_new_master_in_a_roll_call(hosts: Hosts, listed: bool) -> None:
    fleet = ChangingFleet(hosts, "a", 4)
    fleet.put("saved")
    for owner in fleet.owners:
        owner.crash()
        owner.argv += ["--disk", str(hosts.dir / f"{owner.name}.disk"), "--disk-size", "64MiB"]
        owner.restart()
        fleet.await_health(owner.name)
    fleet.put("saved")
    fleet.add("z")
    time.sleep(3)  # A crash may take the last second of a record.
    for owner in fleet.owners:
        owner.crash()
        if listed:
            owner.argv = owner.argv_with("--masters", ",".join(fleet.listed.values()))
    fleet.cut_power()

    fleet.start(*fleet.listed)
    boot(fleet.owners)
    wait_until(lambda: all(each.is_ready() for each in fleet.masters(*"az")), "they serve", 30)
