"""Bugs 79, 80 and 89: the fleet goes on while some links between masters stay down."""

import resource
import time

import poolkv
from harness import Node, put_eventually, read, wait_until
from hosts import Masters, masters_at
from network import between, dropping

KEYS = [f"key {number}" for number in range(300)]
BEYOND_A_HOLD_DOWN = 8  # Seconds.


def start_owners(hosts, listed: Masters) -> tuple[list[Node], poolkv.Client]:
    owners = [hosts.start_owner(host, listed, pool_mib=32) for host in range(3)]
    wait_until(lambda: all(owner.is_ready() for owner in owners), "the owners are ready")
    hosts.await_health(listed)
    store = hosts.connect(owners[0])
    put_all(store, b"old")
    return owners, store


def put_all(store: poolkv.Client, value: bytes) -> None:
    for key in KEYS:
        put_eventually(store, key, value, pin=True)


def shows(master: Node, metric: str) -> bool:
    return f"\npoolkv_master_{metric}\n" in master.fetch("/metrics")


def roots_leader_first(masters: list[Node]) -> list[Node]:
    return sorted(masters, key=lambda master: not shows(master, "leads_root 1"))


def cutting_off(master: Node, others: list[Node]):
    return dropping(*(rule for other in others for rule in between(master.address, other.address)))


def assert_the_fleet_outlasts_a_restart_of(owner: Node, store: poolkv.Client) -> None:
    owner.restart()
    wait_until(owner.is_ready, "the restarted owner has joined")
    put_all(store, b"new")
    assert all(read(store, key) == b"new" for key in KEYS)


def test_shards_serve_while_a_master_reaches_the_roots_leader_but_no_quorum(hosts):
    listed = masters_at("m0", "m1", "m2", "m3")
    masters = hosts.found(listed)
    owners, store = start_owners(hosts, listed)
    wait_until(
        lambda: not any(shows(master, "groups_led 0") for master in masters), "each master leads"
    )
    _, odd, *far = roots_leader_first(masters)

    with cutting_off(odd, far):
        time.sleep(BEYOND_A_HOLD_DOWN)
        assert_the_fleet_outlasts_a_restart_of(owners[2], store)


def test_a_leader_whose_quorum_needs_a_full_disk_gives_way(hosts):
    listed = masters_at("m0", "m1", "m2", "m3", "m4")
    masters = hosts.found(listed, "--shards", 12)
    for master in masters:
        master.restart(["env", "--ignore-signal=XFSZ", *master.argv])
    owners, store = start_owners(hosts, listed)
    leader, full, _, *far = roots_leader_first(masters)

    resource.prlimit(full.pid, resource.RLIMIT_FSIZE, (0, 0))
    put_all(store, b"newer")
    wait_until(lambda: shows(full, "disk_stalled 1"), "its disk takes no more")
    with cutting_off(leader, far):
        assert_the_fleet_outlasts_a_restart_of(owners[2], store)


def test_a_master_with_a_dead_link_can_be_removed_while_it_runs(hosts):
    listed = masters_at("m0", "m1", "m2", "m3")
    masters = hosts.found(listed, "--shards", 12)
    start_owners(hosts, listed)
    *_, leaver, far = roots_leader_first(masters)

    with cutting_off(leaver, [far]):
        removal = hosts.tool(listed, "remove-master", leaver.name, "--timeout", "15s")
        assert removal.returncode == 0, removal.stderr
