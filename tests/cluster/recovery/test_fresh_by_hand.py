"""`--fresh` ends an owner's witness record, however that one run was started (bug 720)."""

import time

import pytest
from changing_fleet import ChangingFleet

from harness import wait_until
from hosts import Hosts
from reboots import boot
from released import RELEASED_BIN


@pytest.mark.parametrize("by", ["the unit", "hand", "0.4"])
def test_a_fresh_start_ends_the_units_witness_record(hosts: Hosts, monkeypatch, by: str) -> None:
    monkeypatch.setenv("STATE_DIRECTORY", str(hosts.dir / "state"))  # As the unit does.
    if by == "0.4":
        hosts.formatter = RELEASED_BIN / "poolkv-master"
    fleet = ChangingFleet(hosts, "abc", 2)
    fleet.put("old")
    for disk in "abc":
        fleet.back_up(disk)
    fleet.put_through_every_owner("lost")
    time.sleep(2)  # A crash may take the last second of a record.
    for owner in fleet.owners:
        owner.crash()
    for disk in "abc":
        fleet.restore(disk)
    fleet.start(*"abc")

    with monkeypatch.context() as shell:
        if by == "hand":
            shell.delenv("STATE_DIRECTORY")
        for owner in fleet.owners:
            program = RELEASED_BIN / "poolkv-owner" if by == "0.4" else owner.argv[0]
            owner.restart([str(program), *owner.argv[1:], "--fresh"])
    for owner in fleet.owners:
        fleet.await_health(owner.name)
    fleet.put_through_every_owner("new")

    # One host reboots, and the unit starts its owner.
    first = fleet.owners[0]
    first.crash()
    boot([first])

    wait_until(lambda: first.is_ready() or "have stopped" in fleet.problems(), "it has been heard")
    assert "have stopped" not in fleet.problems(), (fleet.problems(), fleet.gets())
    fleet.assert_serves("new")
