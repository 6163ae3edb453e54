"""Bugs 7, 9 and 56: one link that stays down costs no value, and no vote."""

from contextlib import suppress

import pytest

import poolkv
from harness import KIB, MIB, PATIENCE, payload, put_eventually, read, wait_until
from hosts import masters_at
from network import between, dropping, send_packets_singly

MASTERS = masters_at("m0", "m1", "m2")


def start_fleet(hosts, *format_flags, owners):
    hosts.found(MASTERS, "--shards", 12, *format_flags)
    started = [hosts.start_owner(host, MASTERS, pool_mib=32) for host in range(owners)]
    for owner in started:
        wait_until(owner.is_ready, f"{owner.name} is ready")
    hosts.await_health(MASTERS)
    return started


def leaders(hosts):
    """The addresses of the root's leader, and of another master that leads shards."""
    found = []

    def are_apart():
        masters = hosts.status(MASTERS)["masters"]
        root = [each for each in masters if each["leads_root"]]
        others = [each for each in masters if each["leads"] and not each["leads_root"]]
        found[:] = [MASTERS[each["name"]] for each in root[:1] + others[:1]]
        return root and others

    wait_until(are_apart, "the groups are spread over the masters")
    return found


def test_shards_hear_of_a_dead_owner_while_their_leader_is_cut_off_from_the_roots(hosts):
    owners = start_fleet(hosts, owners=4)
    values = {f"key {number}": payload(number, 4 * KIB) for number in range(200)}
    writer, reader = hosts.connect(owners[0]), hosts.connect(owners[3])
    for key, value in values.items():
        put_eventually(writer, key, value, pin=True)

    def are_repaired():
        with suppress(poolkv.Retry):
            return all("o0" not in reader.where(key).owners for key in values)
        return False

    with dropping(*between(*leaders(hosts))):
        owners[0].kill()
        wait_until(are_repaired, "no record names the dead owner")
        owners[0].restart()
        wait_until(owners[0].is_ready, "its successor has a lease on every shard")
        owners[1].restart()
        assert all(read(reader, key) == value for key, value in values.items())


@pytest.mark.parametrize("is_removed", [False, True], ids=["in place", "due to move"])
def test_a_shard_hears_of_a_dead_owner_while_its_only_voter_is_cut_off_from_the_roots_leader(
    hosts, is_removed
):
    owners = start_fleet(hosts, "--shard-replicas", 1, "--accept-loss-by-a-minority", owners=3)
    keys = [f"key {number}" for number in range(100)]
    writer, reader = hosts.connect(owners[0]), hosts.connect(owners[2])
    for key in keys:
        put_eventually(writer, key, b"value", pin=True)

    def names_the_dead(key):
        with suppress(poolkv.Retry):
            return "o0" in reader.where(key).owners
        return True

    def is_leaving():
        hosts.tool(MASTERS, "remove-master", "m0", "--timeout", "1ms")
        return any(each["leaving"] for each in hosts.status(MASTERS).get("masters", []))

    # The loner can neither hear the root nor come to lead it.
    loner, *others = MASTERS.values()
    with dropping(*(rule for other in others for rule in between(loner, other))):
        if is_removed:
            wait_until(is_leaving, "the loner's shards are placed elsewhere")
        owners[0].kill()
        wait_until(lambda: not any(map(names_the_dead, keys)), "every shard has repaired")
        owners[0].restart()
        if not is_removed:
            wait_until(owners[0].is_ready, "its successor has a lease on every shard")
        owners[1].restart()
        assert all(read(reader, key) == b"value" for key in keys)
    wait_until(owners[0].is_ready, "the successor is served once the links are back")


def test_a_master_catches_up_though_its_link_to_another_stays_down(hosts):
    masters = hosts.found(MASTERS, "--shards", 12)
    owners = [hosts.start_owner(host, MASTERS, pool_mib=32) for host in range(2)]
    wait_until(lambda: all(owner.is_ready() for owner in owners), "the owners are ready")
    hosts.await_health(MASTERS)
    store = hosts.connect(owners[0])
    by_address = dict(zip(MASTERS.values(), masters, strict=True))
    leader, lagging_replica = leaders(hosts)

    with dropping(*between(leader, lagging_replica)):
        by_address[lagging_replica].restart()
        wait_until(by_address[lagging_replica].is_ready, "the restarted master has caught up")
        by_address[leader].kill()
        for number in range(50):  # Each shard now needs its vote.
            put_eventually(store, f"key {number}", b"value")


def passing_bytes(hosts, owner):
    listed = hosts.status(MASTERS)["owners"]
    return next(each["passing_bytes"] for each in listed if each["name"] == owner.name)


def test_an_owner_that_is_cut_off_from_one_master_evicts_nothing_for_that_masters_shards(hosts):
    owners = start_fleet(hosts, owners=6)  # So many that the master does not give way for one.
    stores = [hosts.connect(owner) for owner in owners]
    values = {f"key {number}": payload(number, 256 * KIB) for number in range(60)}
    for number, (key, value) in enumerate(values.items()):
        put_eventually(stores[number % len(stores)], key, value)

    block = payload("hot", 256 * KIB)
    with dropping(*between(owners[0].address, leaders(hosts)[1])):
        wait_until(lambda: not owners[0].is_ready(), "its leases with that master have ended")
        for _ in range(25):  # Its share of those shards' puts is more than its pool.
            for store in stores[1:]:
                for number in range(30):
                    put_eventually(store, f"hot {number}", block)
        # It rightly takes a few while a lease is running out.
        wait_until(lambda: passing_bytes(hosts, owners[0]) < 4 * MIB, "its pool is not clogged")
        assert all(stores[1].contains_many(list(values), timeout=PATIENCE))


@pytest.mark.parametrize(
    "way",
    ["ip saddr 127.0.1.0/24 ip daddr != 127.0.0.1", "ip daddr 127.0.1.0/24"],
    ids=["from masters", "to masters"],
)
def test_links_that_lose_large_packets_go_on_with_small_ones(hosts, way: str) -> None:
    """Bug 905. Owners reach each other as before, and the tool hears the masters."""
    send_packets_singly()
    owners = start_fleet(hosts, owners=2)
    store = hosts.connect(owners[0])
    keys = store.chain_keys([f"block/{number}" for number in range(200)])
    values = [payload(key, 4 * KIB) for key in keys]
    with dropping(f"{way} meta length > 1500"):
        wait_until(lambda: not any(store.save(keys, values, timeout=2)), "a long chain is saved")
        hosts.await_health(MASTERS)
        reader = hosts.connect(owners[1])
        assert [read(reader, key) for key in keys] == values
    assert "MTU" in owners[0].log()
