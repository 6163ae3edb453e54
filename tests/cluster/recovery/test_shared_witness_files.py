"""Owners of two fleets on one host keep their witness records apart (bug 726)."""

import time

from changing_fleet import ChangingFleet
from roll_calls import assert_none_elects

from harness import put_eventually
from hosts import Hosts, master_address
from reboots import boot


def test_another_fleets_owner_leaves_the_record_alone(hosts: Hosts) -> None:
    fleet = ChangingFleet(hosts, "a", 2)
    fleet.put("old")
    fleet.back_up("a")
    fleet.put_through_every_owner("new")
    time.sleep(2)  # A crash may take the last second of a record.
    others = {"z": master_address(30)}
    hosts.found(others, "--shards", 2, "--max-value", "1MiB")
    for host, owner in enumerate(fleet.owners):
        tenant = hosts.start_owner(10 + host, others)
        tenant.crash()
        tenant.restart(tenant.argv_with("--name", owner.name))  # That of their host.
        store = hosts.connect(tenant)
    for _ in range(30):
        put_eventually(store, "key", b"value")
        time.sleep(0.1)
    for owner in fleet.owners:
        owner.crash()
    fleet.restore("a")

    fleet.start("a")
    boot(fleet.owners)
    assert_none_elects(fleet.nodes["a"])
