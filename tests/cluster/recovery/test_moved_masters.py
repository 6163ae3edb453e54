"""Masters that restart at new addresses call the roll of owners that do not know where they are."""

import pytest
from changing_fleet import ChangingFleet

from harness import put_eventually, read, wait_until
from hosts import Hosts, master_address, masters_at


@pytest.mark.parametrize(("names", "moving"), [("a", "a"), ("abc", "bc")])
def test_the_status_says_so_and_its_advice_loses_nothing(
    hosts: Hosts, names: str, moving: str
) -> None:
    config = hosts.dir / "owner.toml"
    before = masters_at(*names)
    after = before | {name: master_address(20 + host) for host, name in enumerate(moving)}
    masters = hosts.found(before, "--shards", 2)
    config.write_text(f"masters = {list(before.values())}")
    owners = [hosts.start_owner(host, {}, "--config", config) for host in range(2)]
    for owner in owners:
        hosts.await_health(before, owner.name)
    put_eventually(hosts.connect(owners[0]), "key", b"value", pin=True)
    for master in masters:
        master.kill()
    for name in names:
        hosts.start_master(name, after)
    wait_until(lambda: "new address" in str(hosts.status(after)), "the status gives that advice")

    config.write_text(f"masters = {list(after.values())}")

    wait_until(lambda: hosts.status(after).get("roll_call") == [], "the owners have answered")
    for name in moving:
        done = hosts.tool(after, "add-master", name, after[name])
        assert done.returncode == 0, done.stderr
    hosts.await_health(after)
    assert read(hosts.connect(owners[1]), "key") == b"value"


def test_one_that_alone_has_the_last_writes_needs_no_help(hosts: Hosts) -> None:
    """Bug 184. The root cannot tell the owners its address before it is elected."""
    fleet = ChangingFleet(hosts)
    fleet.back_up("c")
    fleet.kill("b")
    wait_until(hosts.start_owner(2, fleet.listed).is_ready, "the root has written something too")
    fleet.put("saved")
    fleet.cut_power()
    fleet.restore("c")

    fleet.start("b", "c")
    fleet.start_on_new_host("a")

    fleet.announce("a")
    fleet.assert_serves("saved")
