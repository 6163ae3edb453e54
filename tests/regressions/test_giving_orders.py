"""An order reaches the right root, and never reports a failure if it has worked."""

from harness import PATIENCE, wait_until
from hosts import master_address, masters_at
from network import between, dropping

MASTERS = masters_at("m0", "m1", "m2")
FEW_SHARDS = ("--shards", 6)


def names(hosts, masters):
    return {master["name"] for master in hosts.status(masters).get("masters", [])}


def test_a_master_that_has_been_removed_can_be_removed_again(hosts):
    founders = hosts.found(MASTERS, *FEW_SHARDS)
    wait_until(lambda: all(master.is_ready() for master in founders), "the fleet is founded")

    for asked in ({"m0": MASTERS["m0"]}, MASTERS):
        done = hosts.tool(asked, "remove-master", "m0", "--timeout", f"{PATIENCE}s")
        assert done.returncode == 0, done.stderr

    assert names(hosts, MASTERS) == {"m1", "m2"}
    assert "no master named 'm9'" in hosts.tool(MASTERS, "remove-master", "m9").stderr


def test_an_order_is_not_given_to_a_stray_master_while_the_root_has_no_leader(hosts):
    m0, m1, m2 = hosts.found(MASTERS, *FEW_SHARDS)
    wait_until(lambda: m1.is_ready() and m2.is_ready(), "the fleet is founded")
    m0.kill()
    strays = {"m0": MASTERS["m0"]}
    hosts.format("m0", strays, *FEW_SHARDS, disk="stray")
    wait_until(hosts.start_master("m0", strays, disk="stray").is_ready, "the stray master leads")

    def has_root():
        masters = hosts.status({"m1": m1.address}).get("masters", [])
        return any(master["leads_root"] for master in masters)

    with dropping(*between(m1.address, m2.address)):
        wait_until(lambda: not has_root(), "the root has no leader")
        done = hosts.tool(MASTERS, "add-master", "m3", master_address(3))

    assert "found no master that leads" in done.stderr
    assert names(hosts, strays) == {"m0"}
