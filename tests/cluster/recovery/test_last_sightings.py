"""An owner that is stopped leaves all that it has seen in its witness record (bug 674)."""

import os
import signal

from changing_fleet import ChangingFleet
from roll_calls import assert_none_elects

from hosts import Hosts
from reboots import boot


def test_owners_that_stop_just_after_a_put_object_to_a_backup(hosts: Hosts) -> None:
    fleet = ChangingFleet(hosts, "a", 2)
    fleet.put("old")
    fleet.back_up("a")
    fleet.put_through_every_owner("new")
    for owner in fleet.owners:
        os.kill(owner.pid, signal.SIGINT)
        os.kill(owner.pid, signal.SIGTERM)
    for owner in fleet.owners:
        owner.exit_status()
    fleet.restore("a")

    fleet.start("a")
    boot(fleet.owners)
    assert_none_elects(fleet.nodes["a"])
