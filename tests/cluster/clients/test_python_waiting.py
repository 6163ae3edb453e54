"""Threads, signals, fork and asyncio. A paused owner makes a call wait for as long as needed."""

import asyncio
import os
import select
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import poolkv
from harness import KIB, PATIENCE, payload, read, worker


@pytest.fixture
def frozen(start_cluster):
    """A client whose owner does not answer."""
    cluster = start_cluster(masters=1, owners=2)
    store = cluster.connect(0)
    with cluster.owners[0].paused():
        yield store


def test_threads_share_a_client(store, key):
    def write_and_read(index):
        value = payload(index, 16 * KIB)
        store.put(f"{key}/{index}", value, timeout=PATIENCE)
        return read(store, f"{key}/{index}") == value

    with ThreadPoolExecutor(8) as threads:
        assert all(threads.map(write_and_read, range(400)))


def test_other_threads_run_during_a_wait(start_cluster):
    cluster = start_cluster(masters=1, owners=2)
    store = cluster.connect(0)
    with ThreadPoolExecutor(1) as thread:
        # Only this thread can end the wait, and it needs the GIL for that.
        with cluster.owners[0].paused():
            waiting = thread.submit(store.get, "absent", timeout=PATIENCE)
            with pytest.raises(TimeoutError):
                waiting.result(timeout=0.3)
        assert waiting.result() is None


def test_calls_time_out(frozen):
    with pytest.raises(poolkv.Retry):
        frozen.get("key", timeout=0.05)
    with pytest.raises((poolkv.Refused, poolkv.OutcomeUnknown)):
        frozen.put("key", b"value", timeout=0.05)


def test_ctrl_c_interrupts_a_wait(frozen):
    previous = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGINT)).start()
            frozen.get("key", timeout=None)
    finally:
        signal.signal(signal.SIGINT, previous)


BUSY_AT_EXIT = """
    import sys, threading, time, poolkv
    store = poolkv.connect(sys.argv[1])
    def ask():
        while True:
            store.match(["absent"])
    for _ in range(8):
        threading.Thread(target=ask, daemon=True).start()
    pending = store.queue().get("absent")
    time.sleep(0.1)
"""


def test_python_exits_cleanly_with_calls_under_way(cluster):
    with worker(BUSY_AT_EXIT, cluster.owners[0].socket) as process:
        assert process.wait(PATIENCE) == 0


FORKING = """
    import os, sys, poolkv
    store = poolkv.connect(sys.argv[1])
    store.put("held", b"parent" * 100_000)
    view, slot, queue = store.get("held"), store.reserve("reserved", 6), store.queue()
    queue.get("held")

    if os.fork() == 0:
        for use in (lambda: store.get("held"), lambda: bytes(view), slot.commit, queue.drain):
            try:
                use()
            except poolkv.Error as error:
                print("fork" in str(error))
        for inherited in (view, slot, queue, store):
            inherited.__exit__()
        poolkv.connect(sys.argv[1]).put("held", b"child")
        sys.exit()

    print(os.wait()[1])
    for index in range(256):
        store.put(f"filler/{index}", bytes(600_000), timeout=60)
    slot.buffer[:] = b"parent"
    slot.commit()
    print(bytes(view) == b"parent" * 100_000, bytes(store.get("reserved")))
"""


def test_a_forked_child_leaves_its_parents_leases_alone(start_cluster):
    cluster = start_cluster(owners=2, pool_mib=64)
    with worker(FORKING, cluster.owners[0].socket) as process:
        assert process.stdout.read().split() == ["True"] * 4 + ["0", "True", "b'parent'"]


def test_calls_complete_on_a_file_descriptor(store, key):
    with store.queue() as queue:
        put, bad = queue.put(key, b"value"), queue.get("")
        with pytest.raises(poolkv.InvalidArgument, match="not done"):
            put.result()
        tickets = []
        while len(tickets) < 2:
            assert select.select([queue], [], [], PATIENCE)[0]
            tickets += queue.drain()
    assert sorted(tickets) == [put.ticket, bad.ticket]
    assert put.result() is None
    with pytest.raises(poolkv.InvalidArgument, match="key"):
        bad.result()
    assert read(store, key) == b"value"


def test_asyncio(store, elsewhere, chain):
    blocks = [payload(key, 64 * KIB) for key in chain]

    async def save_and_restore():
        with store.queue() as writer, elsewhere.queue() as reader:
            await asyncio.gather(*map(writer.put, chain, blocks))
            assert await reader.get("absent") is None
            return await reader.restore(chain)

    assert [bytes(view) for view in asyncio.run(save_and_restore())] == blocks


def test_cancelling_gives_the_buffers_back(frozen):
    buffer = bytearray(8)

    async def cancel():
        with frozen.queue() as queue:
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(queue.put("key", buffer, timeout=None), 0.1)
            buffer.clear()  # Which Python forbids while it is lent.

    asyncio.run(cancel())


def test_closing_a_queue_ends_its_waits(frozen):
    async def close():
        queue = frozen.queue()
        asyncio.get_running_loop().call_later(0.1, queue.close)
        await queue.get("key", timeout=None)

    with pytest.raises(poolkv.Retry):
        asyncio.run(close())
