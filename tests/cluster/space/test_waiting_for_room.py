"""A put that has to wait for room gets it in time if it can, and holds up no put that fits."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

import poolkv
from harness import KIB, MIB, PATIENCE, metric, put_eventually, wait_until


def test_a_put_that_waits_for_room_holds_up_no_smaller_one(start_cluster):
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=256)
    owner, (filler, small, large) = cluster.owners[0], (cluster.connect(0) for _ in range(3))
    slots = []
    for index in range(230):
        if index % 12 == 11:
            slots.append(filler.reserve(f"slot {index}", MIB, timeout=PATIENCE))
        else:
            put_eventually(filler, f"value {index}", bytes(MIB))

    def is_overtaken() -> bool:
        """Whether several small puts were made in the time for which one large put waited."""
        waits = metric(owner, "waits_for_room_total")
        with ThreadPoolExecutor(1) as thread:
            waiting = thread.submit(large.put, "large", bytes(32 * MIB), timeout=PATIENCE)
            wait_until(lambda: metric(owner, "waits_for_room_total") > waits, "the large one waits")
            for _ in range(10):
                put_eventually(small, "small", bytes(4 * KIB))
            is_still_waiting = not waiting.done()
            with pytest.raises(poolkv.Refused, match="pool is full"):
                waiting.result()
        return is_still_waiting

    wait_until(is_overtaken, "small puts have overtaken a large one")


def scatter_pins(store) -> None:
    gaps = []
    for batch in itertools.count():
        keys = [f"{batch}/{index}" for index in range(200)]
        values = [bytes(24 * KIB), bytes(16 * KIB)] * 100
        results = store.put_many(keys, values, pin=True, timeout=PATIENCE)
        gaps += keys[1::2]
        if any("pool is full" in str(result) for result in results):
            break

    def are_deleted() -> bool:
        results = store.delete_many(gaps, timeout=PATIENCE)
        gaps[:] = itertools.compress(gaps, results)
        return not gaps

    wait_until(are_deleted, "the gaps are free")


def test_in_a_large_pool_small_puts_among_pins_evict_little(start_cluster):
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=512)
    owner, store = cluster.owners[0], cluster.connect(0)
    scatter_pins(store)
    names = (f"value {index}" for index in itertools.count())
    while metric(owner, "evictions_total") == 0:
        store.put_many([*itertools.islice(names, 200)], [bytes(4 * KIB)] * 200, timeout=PATIENCE)

    # The first few get the free ranges that are large enough.
    for key in itertools.islice(names, 512):
        put_eventually(store, key, bytes(36 * KIB), pin=True)
    assert metric(owner, "saved_bytes") > 0.92 * cluster.pool_bytes
