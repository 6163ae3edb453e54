"""An owner that reaches any master of its fleet finds all the others (bug 31)."""

from contextlib import nullcontext

import pytest

from harness import BIN, free_port, put_eventually, read, running, wait_until
from hosts import master_address, masters_at
from network import dropping

FOUNDERS = masters_at("m0", "m1", "m2")


def leads_root(hosts, masters, name):
    listed = hosts.status(masters).get("masters", [])
    return any(master["name"] == name and master["leads_root"] for master in listed)


def give_new_addresses(hosts, masters, first_host):
    moved = {name: master_address(first_host + host) for host, name in enumerate(masters)}
    for name, address in moved.items():
        assert hosts.tool(masters, "add-master", name, address).returncode == 0
    return moved


@pytest.mark.parametrize("absence", ["asleep", "restarted"])
def test_an_owner_that_misses_the_move_of_the_roots_leader_finds_it(hosts, absence):
    m0, *_ = hosts.found(FOUNDERS, "--shards", 6)
    # With fewer, the one that is left behind would make the root's leader hand over.
    absentee, *_ = owners = [hosts.start_owner(host, FOUNDERS, pool_mib=16) for host in range(6)]
    wait_until(lambda: all(owner.is_ready() for owner in owners), "the owners serve")
    masters = FOUNDERS | {"m0": master_address(8)}

    with absentee.paused() if absence == "asleep" else nullcontext():
        m0.kill()
        hosts.start_master("m0", masters, disk="successor")
        done = hosts.tool(masters, "add-master", "m0", masters["m0"])
        assert done.returncode == 0, done.stderr
        wait_until(lambda: leads_root(hosts, masters, "m0"), "the successor leads the root")
    if absence == "restarted":
        absentee.restart()

    hosts.await_health(masters, absentee.name)
    put_eventually(hosts.connect(absentee), "key", b"value")


@pytest.mark.parametrize("count", [1, 3])
def test_owners_hear_that_a_wrong_address_has_been_corrected(hosts, count):
    masters = dict(list(FOUNDERS.items())[:count])
    hosts.found(masters, "--shards", 6)
    owner, _ = (hosts.start_owner(host, masters) for host in range(2))
    wait_until(owner.is_ready, "the owner serves")
    store = hosts.connect(owner)
    put_eventually(store, "key", b"value", pin=True)

    for name, address in masters.items():
        wrong = address.replace("7100", "7101")
        assert hosts.tool(masters, "add-master", name, wrong).returncode == 0
        wait_until(lambda wrong=wrong: wrong in owner.log(), "the owner has tried that address")
    wait_until(lambda: not owner.is_ready(), "its leases have ended")
    for name, address in masters.items():
        assert hosts.tool(masters, "add-master", name, address).returncode == 0

    hosts.await_health(masters)
    assert read(store, "key") == b"value"


def test_an_owner_that_knows_its_masters_by_other_addresses_counts_once(hosts):
    masters = {"m0": "127.0.0.1:7100"}
    hosts.found(masters, "--shards", 6)
    owners = [hosts.start_owner(host, {"m0": "localhost:7100"}) for host in range(2)]
    wait_until(lambda: all(owner.is_ready() for owner in owners), "the owners serve")

    put_eventually(hosts.connect(owners[0]), "key", b"value")
    for owner in owners:
        wait_until(lambda owner=owner: "master_links 2" in owner.fetch("/metrics"), "it has both")
    wait_until(
        lambda: hosts.status(masters)["masters"][0]["owners_reached"] == 2, "each counts once"
    )


@pytest.mark.parametrize("restart", [False, True])
def test_disks_that_still_vote_find_each_other_wherever_their_names_have_gone(hosts, restart):
    """Bug 99. The masters' own lists are out of date, and the new hosts are slow to come."""
    stale = {name: master_address(20 + host) for host, name in enumerate(FOUNDERS)}
    founders = hosts.found(FOUNDERS, "--shards", 6)
    owner, _ = (hosts.start_owner(host, FOUNDERS) for host in range(2))
    wait_until(owner.is_ready, "the owner serves")
    store = hosts.connect(owner)
    put_eventually(store, "key", b"value", pin=True)
    for number, (name, address) in enumerate(FOUNDERS.items()):
        founders[number].kill()
        founders[number] = hosts.start_master(name, stale | {name: address})
        hosts.await_health(FOUNDERS, name)

    moved = give_new_addresses(hosts, FOUNDERS, 30)
    for founder in founders if restart else []:
        founder.restart()
    for name in moved:
        hosts.start_master(name, moved, disk=f"{name}-successor")

    assert [founder.exit_status() for founder in founders] == [3, 3, 3]
    hosts.await_health(moved)
    assert read(store, "key") == b"value"


@pytest.mark.parametrize("count", [1, 3])
def test_owners_with_old_lists_hear_that_a_wrong_address_has_been_corrected(hosts, count):
    """Bug 117."""
    first = dict(list(FOUNDERS.items())[:count])
    founders = hosts.found(first, "--shards", 6)
    owner, _ = (hosts.start_owner(host, first) for host in range(2))
    wait_until(owner.is_ready, "the owner serves")
    store = hosts.connect(owner)
    put_eventually(store, "key", b"value", pin=True)
    masters = dict(first)
    for host, founder in enumerate(founders):
        known = dict(masters)
        masters[founder.name] = master_address(20 + host)
        hosts.start_master(founder.name, masters, disk=f"{founder.name}-successor")
        assert hosts.tool(known, "add-master", founder.name, masters[founder.name]).returncode == 0
        assert founder.exit_status() == 3
        hosts.await_health(masters, founder.name)

    for wrong in give_new_addresses(hosts, masters, 30).values():
        wait_until(lambda wrong=wrong: wrong in owner.log(), "the owner has tried that address")
    wait_until(lambda: not owner.is_ready(), "its leases have ended")
    give_new_addresses(hosts, masters, 20)

    hosts.await_health(masters)
    assert read(store, "key") == b"value"


def miss_the_last_hosts_replacement(hosts):
    """Gives the owners, their file of settings, and the master as it is now."""
    first, moved = masters_at("m0"), {"m0": master_address(20)}
    (founder,) = hosts.found(first, "--shards", 2)
    config = hosts.dir / "owner.toml"
    config.write_text(f'masters = ["{first["m0"]}"]')
    owners = [hosts.start_owner(host, {}, "--config", config) for host in range(2)]
    wait_until(lambda: all(owner.is_ready() for owner in owners), "the owners serve")
    put_eventually(hosts.connect(owners[0]), "key", b"value", pin=True)
    hosts.start_master("m0", moved, disk="successor")
    with owners[0].paused(), owners[1].paused():
        assert hosts.tool(first, "add-master", "m0", moved["m0"]).returncode == 0
        assert founder.exit_status() == 3
    return owners, config, moved


def test_owners_that_have_lost_the_masters_keep_their_values_once_their_file_is_right(hosts):
    """Bug 136, where a firewall lets no master call an owner."""
    with dropping("ip saddr 127.0.1.0/24 tcp dport 7200"):
        owners, config, moved = miss_the_last_hosts_replacement(hosts)
        wait_until(lambda: all("no master of this" in each.log() for each in owners), "they say so")
        config.write_text("masters = [")
        wait_until(lambda: all("cannot look for" in each.log() for each in owners), "they complain")
        config.write_text(f'masters = ["{moved["m0"]}"]')
        hosts.await_health(moved)

    assert read(hosts.connect(owners[1]), "key") == b"value"


def test_owners_that_miss_the_replacement_of_the_last_host_they_know_find_the_masters(hosts):
    owners, _, moved = miss_the_last_hosts_replacement(hosts)
    assert hosts.tool(moved, "wait", "--timeout", "15s").returncode == 0
    assert read(hosts.connect(owners[1]), "key") == b"value"


def test_they_are_called_back_in_a_fleet_with_credentials_too(start_cluster):
    fleet = start_cluster(masters=1, owners=2, pool_mib=16, flags=("--shards=2",))
    (founder,) = fleet.masters
    put_eventually(fleet.connect(0), "key", b"value", pin=True)
    address = f"127.0.0.1:{free_port()}"
    own = ["--name", founder.name, "--listen", address, "--masters", f"{founder.name}={address}"]
    own += ["--data-dir", fleet.dir / "new", "--credentials", fleet.dir / "credentials/master"]
    with running(BIN / "poolkv-master", *own, "--http=127.0.0.1:0"):
        with fleet.owners[0].paused(), fleet.owners[1].paused():
            fleet.tool("add-master", founder.name, address)
            wait_until(lambda: not founder.is_running(), "it has retired")
            founder.kill()
        assert read(fleet.connect(1), "key") == b"value"
