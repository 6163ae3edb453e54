"""A master that is cut off from the others cannot empty a fleet that runs on (bugs 1 and 49)."""

import itertools
import subprocess
from contextlib import suppress

import pytest

import poolkv
from harness import BIN, PATIENCE, put_eventually, wait_until
from hosts import masters_at
from known_bugs import known_bug, promise, throughout
from network import between, dropping

MASTERS = masters_at("m0", "m1", "m2")
LONER = {"m0": MASTERS["m0"]}
TOOL = "127.0.0.1"


@pytest.fixture
def store(hosts):
    """m0 and the tool are cut off from m1 and m2, which go on serving the owners."""
    hosts.found(MASTERS, "--shards", 2)
    owners = [hosts.start_owner(host, MASTERS) for host in range(2)]
    for owner in owners:
        wait_until(owner.is_ready, f"{owner.name} is ready")
    hosts.await_health(MASTERS)
    client = hosts.connect(owners[0])

    def leads_nothing():
        masters = hosts.status(LONER).get("masters", [])
        return masters and not any(each["leads"] or each["leads_root"] for each in masters)

    pairs = itertools.product((MASTERS["m0"], TOOL), (MASTERS["m1"], MASTERS["m2"]))
    with dropping(*(rule for pair in pairs for rule in between(*pair))):
        wait_until(leads_nothing, "m0 has noticed")
        put_eventually(client, "key", b"kept", pin=True)
        yield client


def is_kept(store):
    """It waits only briefly, since an order that has been obeyed in part must be given again."""
    with suppress(poolkv.Retry):
        return all(store.contains_many(["key"], timeout=1))
    return True


@known_bug(1)
def test_owners_do_not_follow_a_reset_without_masters_that_still_serve_them(hosts, store):
    def is_kept_after_a_reset():
        hosts.tool(LONER, "reset", "--without", "m1,m2")
        return is_kept(store)

    with promise():
        throughout(is_kept_after_a_reset)


@known_bug(49)
def test_a_forged_reset_of_a_master_that_is_cut_off_does_not_empty_the_fleet(store):
    def is_kept_after_a_forgery():
        command = [BIN.parent / "test-bin/forge-reset", "whole", MASTERS["m0"]]
        subprocess.run(command, timeout=2 * PATIENCE)
        return is_kept(store)

    with promise():
        throughout(is_kept_after_a_forgery)
