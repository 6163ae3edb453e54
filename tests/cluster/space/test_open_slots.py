"""One client's slots, well within its third of the pool, must not stop its host's evictions."""

import poolkv
from harness import MIB, PATIENCE, put_eventually
from known_bugs import known_bug, promise
from reboots import Start

BLOCK = bytes(MIB)


def names(prefix, count):
    return [f"{prefix} {number}" for number in range(count)]


def start_full(start_cluster):
    """The pool is full of values that no quota protects."""
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=64, flags=("--shards", 2))
    cluster.tool("namespace", "set", "tenant", "--quota", "8MiB")
    tenant, other = cluster.connect(0, "tenant"), cluster.connect(0)
    for key in names("old", 80):
        put_eventually(other, key, BLOCK)
    return tenant, other


def test_a_client_gets_its_third_of_the_pool_in_slots(start_cluster):
    tenant, _other = start_full(start_cluster)
    slots = tenant.reserve_many(names("first", 10), [MIB] * 10, timeout=PATIENCE)
    slots += tenant.reserve_many(names("second", 10), [MIB] * 10, timeout=PATIENCE)
    assert not any(isinstance(slot, poolkv.Refused) for slot in slots)


@known_bug("K31")
def test_a_few_open_slots_evict_nothing_within_a_quota(start_cluster: Start) -> None:
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=64, flags=("--shards", 2))
    cluster.tool("namespace", "set", "calm", "--quota", "62MiB")
    cluster.tool("namespace", "set", "flood", "--quota", "1MiB")
    calm, flood = cluster.connect(0, "calm"), cluster.connect(0, "flood")
    for key in names("old", 59):
        put_eventually(calm, key, BLOCK)
    _slots = flood.reserve_many(names("slot", 7), [MIB] * 7, timeout=PATIENCE)
    with promise():
        assert all(calm.contains_many(names("old", 59), timeout=PATIENCE))
