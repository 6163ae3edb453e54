"""What is closed, or forked off, holds nothing and keeps nobody waiting (bugs 34, 36 and 44)."""

import asyncio
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

import poolkv
from harness import MIB, PATIENCE, metric, payload, put_eventually, read, wait_until, worker

BLOCKS = [f"block {number}" for number in range(20)]


def test_a_closed_client_keeps_only_its_views_of_what_it_was_lent(start_cluster):
    cluster = start_cluster(masters=1, owners=3)
    owner, writer, store = cluster.owners[0], cluster.connect(1), cluster.connect(0)
    for key in BLOCKS:
        put_eventually(writer, key, payload(key, MIB))
    view = store.get(BLOCKS[0], timeout=PATIENCE)
    reader = cluster.connect(0)
    wait_until(lambda: len(reader.restore(BLOCKS, timeout=PATIENCE)) == 20, "all are here")
    # A key that is not here yet makes the stream ask the owner for all that follow it.
    first = next(key for key in map(str, range(1000)) if lies_elsewhere(writer, owner, key))

    with owner.paused():
        stream = store.restore_stream([first, *BLOCKS], timeout=PATIENCE)
        stream.close()
        store.close()
    reader.get(first, timeout=PATIENCE).release()
    assert not any(writer.delete_many([first, *BLOCKS], timeout=PATIENCE))

    wait_until(lambda: metric(owner, "passing_bytes") == MIB, "only the view is held", 20)
    assert bytes(view) == payload(BLOCKS[0], MIB)


def lies_elsewhere(store, owner, key):
    put_eventually(store, key, b"value")
    return owner.name not in store.where(key, timeout=PATIENCE).owners


def test_a_closed_client_keeps_no_room_that_came_too_late(start_cluster):
    cluster = start_cluster(masters=1, owners=2, pool_mib=64)
    owner, store = cluster.owners[0], cluster.connect(0)
    put_eventually(store, "held", b"held")
    view = store.get("held", timeout=PATIENCE)
    slot = store.reserve("aborted", MIB, timeout=PATIENCE)
    with owner.paused():
        late = store.reserve_many(BLOCKS, [MIB] * len(BLOCKS), timeout=0.1)
        assert all(isinstance(each, poolkv.Refused) for each in late)
        slot.abort()
        store.close()
    other = cluster.connect(0)
    put_eventually(other, "after", b"after")

    wait_until(lambda: metric(owner, "passing_bytes") == 0, "nothing is reserved", 20)
    assert bytes(view) == read(other, "held")


AWAITER = """
import asyncio, signal, sys, threading, poolkv
queue = poolkv.connect(sys.argv[1], timeout=60).queue()

async def main():
    loop = asyncio.get_running_loop()
    loop.set_exception_handler(lambda _, context: print(context))
    print("connected")
    signal.sigwait([signal.SIGUSR1])
    if sys.argv[2] == "thread":
        threading.Timer(0.3, queue.close).start()
    else:
        signal.signal(signal.SIGALRM, lambda *_: queue.close())
        signal.setitimer(signal.ITIMER_REAL, 0.3)
    try:
        await queue.get("key", timeout=None)
    except poolkv.Error:
        print("ended")

signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
asyncio.run(main())
"""


@pytest.mark.parametrize("closer", ["thread", "signal handler"])
def test_closing_a_queue_from_outside_its_loop_ends_every_await(start_cluster, closer):
    owner = start_cluster(masters=1, owners=2, pool_mib=16).owners[0]
    with worker(AWAITER, owner.socket, closer) as awaiter:
        assert awaiter.stdout.readline() == "connected\n"
        with owner.paused():
            awaiter.send_signal(signal.SIGUSR1)
            assert awaiter.communicate(timeout=PATIENCE / 2)[0] == "ended\n"


def test_an_await_that_begins_while_its_queue_closes_gets_the_calls_own_outcome(start_cluster):
    cluster = start_cluster(masters=1, owners=2, pool_mib=16)
    store = cluster.connect(0)
    put_eventually(store, "key", b"value")

    async def put_and_close():
        queue = store.queue()
        pending = queue.put("key", b"value", timeout=PATIENCE)
        with ThreadPoolExecutor() as threads:
            threads.submit(queue.close)
            with suppress(poolkv.InvalidArgument):
                while True:
                    queue.fileno()
            # InvalidArgument would say that nothing was written.
            with suppress(poolkv.Refused, poolkv.OutcomeUnknown):
                async with asyncio.timeout(PATIENCE):
                    await pending

    for _ in range(20):
        asyncio.run(put_and_close())


FORKER = """
import contextlib, os, sys, threading, poolkv

def has_pool():
    names = [open("/proc/self/maps").read()]
    for number in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            names.append(os.readlink(f"/proc/self/fd/{number}"))
    return any("memfd:poolkv" in name for name in names)

def attach_again_and_again():
    for _ in range(300):
        poolkv.connect(sys.argv[1], timeout=60).close()
    print("attached")

attacher = threading.Thread(target=attach_again_and_again)
attacher.start()
holders = 0
while attacher.is_alive():
    if (child := os.fork()) == 0:
        os._exit(has_pool())
    holders += os.waitpid(child, 0)[1] != 0
print(holders)
"""


def test_a_child_that_is_forked_during_an_attach_gets_none_of_the_pool(cluster):
    with worker(FORKER, cluster.owners[0].socket) as forker:
        assert forker.communicate(timeout=3 * PATIENCE)[0].split() == ["attached", "0"]


def test_a_client_that_has_left_keeps_no_other_out(start_cluster):
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=16)
    put_eventually(cluster.connect(0), "key", b"value", pin=True)

    def view_of_a_closed_client():
        with poolkv.connect(cluster.owners[0].socket, timeout=PATIENCE) as store:
            return store.get("key", timeout=PATIENCE)

    views = []
    with pytest.raises(poolkv.SystemFailure, match="clients already"):
        views.extend(view_of_a_closed_client() for _ in range(2000))

    # Nothing tells the owner when the last view of a closed client ends.
    for _ in range(20):
        views.pop(0).release()
        views.append(view_of_a_closed_client())


def cut_connections_to(owner):
    for file in Path("/proc/self/fd").iterdir():
        with suppress(OSError), socket.fromfd(int(file.name), socket.AF_UNIX, 0) as connection:
            if connection.getpeername() == str(owner.socket):
                connection.shutdown(socket.SHUT_RDWR)


def test_a_slot_that_was_left_open_shares_no_bytes_with_the_values_that_get_its_room(start_cluster):
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=16)
    owner, store = cluster.owners[0], cluster.connect(0)
    slot = store.reserve("slot", MIB, timeout=PATIENCE)
    slot.buffer[:] = payload("slot", MIB)
    wait_until(lambda: metric(owner, "passing_bytes") == MIB, "its room is counted")
    cut_connections_to(owner)  # In Python, a slot keeps its client from closing otherwise.
    wait_until(lambda: metric(owner, "passing_bytes") == 0, "the owner takes the room back")

    other, keys = cluster.connect(0), [f"{number}" for number in range(50)]
    for key in keys:
        put_eventually(other, key, bytes(MIB))
    assert bytes(slot) == payload("slot", MIB)

    slot.buffer[:] = payload("late", MIB)
    with pytest.raises(poolkv.Refused, match="closed"):
        slot.commit(timeout=PATIENCE)
    assert {read(other, key) for key in keys} - {None} == {bytes(MIB)}
