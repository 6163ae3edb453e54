"""Streams and reads into buffers pass through a small part of a full pool."""

import re
import signal
import time
from contextlib import contextmanager
from itertools import count, islice

import pytest

import poolkv
from harness import KIB, MIB, PATIENCE, payload, put_eventually, wait_until, worker

POOL_MIB = 32
BLOCK = 64 * KIB
KEYS = [f"chain/{index}" for index in range(2 * POOL_MIB * MIB // BLOCK)]


def figure(owner, name):
    return float(re.search(rf"(?m)^poolkv_{name} (\S+)", owner.fetch("/metrics"))[1])


def costs(owner):
    return figure(owner, "owner_evictions_total"), figure(owner, "owner_waits_for_room_total")


def fill(cluster, pin):
    """Saves values on the first owner until its pool has no room for more."""
    store = cluster.connect(0)
    numbers = count()

    def is_full():
        try:
            for number in islice(numbers, 16):
                store.put(f"filler/{number}", bytes(BLOCK), pin=pin, timeout=PATIENCE)
        except poolkv.Refused:
            return True
        return figure(cluster.owners[0], "owner_evictions_total") > 0

    wait_until(is_full, "the reader's pool is full")
    wait_until(lambda: not cluster.status()["owners"][0]["passing_bytes"], "its evictions are over")


@pytest.fixture
def cluster(start_cluster):
    """A chain of twice the first owner's pool, all of which is on the others."""
    cluster = start_cluster(masters=1, owners=4, replicas=1, pool_mib=POOL_MIB)
    reader = cluster.owners[0]
    reader.kill()
    stores = [cluster.connect(index) for index in (1, 2, 3)]
    for index, key in enumerate(KEYS):
        put_eventually(stores[index % 3], key, payload(key, BLOCK), pin=True)
    reader.restart()
    wait_until(reader.is_ready, "the reader is back")
    return cluster


def stream_all(store):
    with store.restore_stream(KEYS, timeout=PATIENCE) as stream:
        for key, view in zip(KEYS, stream, strict=True):
            assert bytes(view) == payload(key, BLOCK)


def copy_all(store, keys=KEYS):
    buffers = [bytearray(BLOCK) for _ in keys]
    assert store.restore_into(keys, buffers, timeout=PATIENCE) == [BLOCK] * len(keys)
    assert all(buffer == payload(key, BLOCK) for key, buffer in zip(keys, buffers, strict=True))


@pytest.mark.parametrize("restore", [stream_all, copy_all])
def test_twice_the_pool_passes_through_a_full_one_and_evicts_nothing(cluster, restore):
    fill(cluster, pin=False)
    before = costs(cluster.owners[0])

    restore(cluster.connect(0))

    assert costs(cluster.owners[0]) == before


def test_pins_leave_room_to_read_a_chain_whose_end_is_still_cached(cluster):
    fill(cluster, pin=True)
    store = cluster.connect(0)
    before = costs(cluster.owners[0])

    for restore in [stream_all, copy_all, copy_all, stream_all]:
        restore(store)

    assert costs(cluster.owners[0]) == before


@contextmanager
def stopped_in_a_stream(owner):
    script = """
        import sys, time, poolkv
        stream = poolkv.connect(sys.argv[1]).restore_stream(sys.argv[2:], timeout=3600)
        print(len(bytes(next(stream))))
        time.sleep(3600)
    """
    with worker(script, owner.socket, *KEYS) as process:
        assert int(process.stdout.readline()) == BLOCK
        process.send_signal(signal.SIGSTOP)
        yield


def test_a_stopped_worker_holds_up_no_other_stream(cluster):
    fill(cluster, pin=True)
    store = cluster.connect(0)
    before = costs(cluster.owners[0])

    with stopped_in_a_stream(cluster.owners[0]):
        copy_all(store, KEYS[::-1])

    assert costs(cluster.owners[0]) == before


def test_streams_that_are_closed_give_their_room_back(cluster):
    fill(cluster, pin=True)
    store = cluster.connect(0)
    for first in range(0, len(KEYS), 32):
        with store.restore_stream(KEYS[first:], timeout=3600) as stream:
            assert bytes(next(stream)) == payload(KEYS[first], BLOCK)


def test_a_relay_fetches_a_block_that_its_own_stream_has_not_come_to(cluster):
    relay = cluster.owners[0]
    # The reader would pass over an incarnation that it has not heard of yet.
    put_eventually(cluster.connect(0), "on the relay", b"value")
    assert bytes(cluster.connect(1).get("on the relay", timeout=PATIENCE)) == b"value"

    with stopped_in_a_stream(relay):
        copy_all(cluster.connect(1))

    # The stopped stream alone has fetched no more than its budget, a third of the pool.
    assert figure(relay, "transfer_sent_bytes_total") > POOL_MIB * MIB / 2


def test_values_that_find_no_room_keep_no_others_out_of_the_window(start_cluster):
    cluster = start_cluster(masters=1, owners=2, replicas=1, pool_mib=POOL_MIB)
    reader, writer = cluster.owners[0], cluster.connect(1)
    reader.kill()
    sizes = {f"large/{index}": MIB for index in range(POOL_MIB // 2)} | {"small": BLOCK}
    for key, size in sizes.items():
        put_eventually(writer, key, payload(key, size), pin=True)
    reader.restart()
    wait_until(reader.is_ready, "the reader is back")
    fill(cluster, pin=True)

    buffers = [bytearray(size) for size in sizes.values()]
    *large, small = cluster.connect(0).get_many_into(list(sizes), buffers, timeout=PATIENCE)

    assert small == BLOCK
    assert all("full" in str(error) for error in large)


def test_after_its_timeout_a_stream_still_gives_what_lies_in_this_pool(cluster):
    store, timeout = cluster.connect(0), 3
    here = [f"here/{index}" for index in range(POOL_MIB * MIB // 2 // BLOCK)]
    for key in here:
        put_eventually(store, key, payload(key, BLOCK), pin=True)
    wait_until(lambda: all(store.get(key).was_local for key in here), "they are served here")
    keys = [KEYS[0], *here]

    with store.restore_stream(keys, timeout=timeout) as stream:
        time.sleep(timeout)
        assert [bytes(view) for view in stream] == [payload(key, BLOCK) for key in keys]


def test_a_silent_holder_keeps_no_other_values_out_of_the_window(cluster):
    fill(cluster, pin=False)
    store, silent, keys = cluster.connect(0), cluster.owners[3], KEYS[:120]
    wanted = [key for key in keys if silent.name not in store.where(key).owners]
    buffers = {key: bytearray(BLOCK) for key in keys}

    with silent.paused():
        store.get_many_into(keys, list(buffers.values()), timeout=1)

    assert [key for key in keys if buffers[key] == payload(key, BLOCK)] == wanted
