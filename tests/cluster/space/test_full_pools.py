"""A full pool is the normal state. Nothing here asserts on speed: `poolkv-bench storm` times it."""

from concurrent.futures import ThreadPoolExecutor
from itertools import count, islice

import pytest

import poolkv
from harness import KIB, MIB, PATIENCE, payload, put_eventually, read, wait_until

BYTES = payload("storm", 9 * MIB)


def block(number, size):
    return memoryview(BYTES)[number % MIB :][:size]


def shares(cluster, field):
    return [owner[field] / owner["pool_bytes"] for owner in cluster.status()["owners"]]


def test_the_eviction_storm(start_cluster):
    cluster = start_cluster(owners=3, pool_mib=128)
    stores = cluster.connect_to_all()
    smallest = [256 * KIB] * 800
    mixed = [300 * KIB + 1, MIB + 7, 3 * MIB] * 50
    sizes = dict(enumerate(smallest + [8 * MIB - 1] * 30 + mixed + smallest))
    pinned = set(range(0, len(smallest), 20))

    def put(number):
        value = block(number, sizes[number])
        stores[number % 3].put(f"{number}", value, pin=number in pinned, timeout=PATIENCE)

    with ThreadPoolExecutor(6) as threads:
        list(threads.map(put, sizes))

    wait_until(lambda: sum(shares(cluster, "saved_bytes")) / 3 > 0.6, "the pools are still full")
    kept = {number: value for number in sizes if (value := read(stores[0], f"{number}"))}
    assert pinned <= kept.keys()
    assert all(value == block(number, sizes[number]) for number, value in kept.items())


def test_pins_that_fill_the_pools_refuse_puts_until_one_goes(start_cluster):
    store = start_cluster(owners=2, pool_mib=32).connect(0)
    for number in range(32):
        store.put(f"{number}", block(number, MIB), pin=True, timeout=PATIENCE)

    with pytest.raises(poolkv.Refused, match="full"):
        store.put("one more", block(0, MIB), timeout=PATIENCE)

    store.delete("7")
    put_eventually(store, "one more", block(0, MIB))
    assert read(store, "8") == block(8, MIB)


def test_tiny_pins_take_a_page_each_and_the_status_counts_their_padding(start_cluster):
    cluster = start_cluster(owners=2, pool_mib=32)
    store = cluster.connect(0)
    keys = [f"{number}" for number in range(1024)]
    assert not any(store.put_many(keys, [b"tiny"] * len(keys), pin=True, timeout=PATIENCE))

    put_eventually(store, "large", block(0, 8 * MIB))

    wait_until(lambda: shares(cluster, "pinned_bytes") == [1 / 8] * 2, "each counts as a page")


def scatter_pins(store):
    """Leaves 14.5 MiB of a 32 MiB pool unpinned, in gaps that are smaller than a pin."""
    pins = {f"pin {number}": block(number, 7 * MIB // 2) for number in range(5)}
    for key, value in pins.items():
        store.put(f"before {key}", block(0, 5 * MIB // 2), timeout=PATIENCE)
        store.put(key, value, pin=True, timeout=PATIENCE)
    return pins


def test_a_put_gets_the_room_between_scattered_pins(start_cluster):
    cluster = start_cluster(owners=2, pool_mib=32)
    stores = cluster.connect_to_all()
    pins = scatter_pins(stores[0])

    put_eventually(stores[0], "large", block(9, 7 * MIB), pin=True)

    for store in stores:
        assert read(store, "large") == block(9, 7 * MIB)
        assert all(read(store, key) == value for key, value in pins.items())


@pytest.mark.parametrize("need", ["a get", "a repair"])
def test_a_fetch_gets_the_room_between_scattered_pins(start_cluster, need):
    cluster = start_cluster(owners=4, pool_mib=32)
    crowded, empty = cluster.owners[:2], cluster.owners[2:]
    for owner in empty:
        owner.kill()
    stores = [cluster.connect(0), cluster.connect(1)]
    pins = scatter_pins(stores[0])
    for owner in empty:
        owner.restart()
        wait_until(owner.is_ready, f"{owner.name} is back")
    with crowded[0].paused(), crowded[1].paused():
        put_eventually(cluster.connect(2), "large", block(9, 7 * MIB), pin=True)

    if need == "a repair":
        empty[0].kill()
        wait_until(lambda: empty[0].name not in stores[0].where("large").owners, "its repair")
        empty[1].kill()

    for store in stores:
        assert read(store, "large") == block(9, 7 * MIB)
        assert all(read(store, key) == value for key, value in pins.items())


def test_leases_that_fill_a_pool_refuse_puts_until_they_end(start_cluster):
    cluster = start_cluster(owners=2, pool_mib=32)
    writer = cluster.connect(0)
    # Each worker may hold only a part of the pool.
    readers = [cluster.connect(0) for _ in range(8)]
    views = []
    with pytest.raises(poolkv.Refused, match="full"):
        for _ in range(100):
            number = len(views)
            assert number <= 32, "the leases take more than the pool"
            writer.put(f"{number}", block(number, MIB), timeout=PATIENCE)
            # In a pool that is all but full of leases, a new value may be evicted at once.
            if (view := readers[number % 8].get(f"{number}", timeout=PATIENCE)) is not None:
                views.append(view)

    for view in views:
        view.release()
    put_eventually(writer, "one more", block(0, MIB))


def test_one_writer_fills_every_pool(start_cluster):
    cluster = start_cluster(owners=4, pool_mib=64)
    store = cluster.connect(0)
    numbers = count()

    def all_are_full():
        for number in islice(numbers, 200):
            store.put(f"{number}", block(number, 256 * KIB), timeout=PATIENCE)
        return min(shares(cluster, "saved_bytes")) > 0.8

    wait_until(all_are_full, "every pool is in use")
