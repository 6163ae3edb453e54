"""A call that can be awaited borrows nothing: reads give copies, and writes make them."""

import asyncio
import mmap
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import poolkv
from harness import KIB, MIB, PATIENCE, Cluster, metric, payload, read, worker
from known_bugs import known_bug, promise

Start = Callable[..., Cluster]


def resident_bytes() -> int:
    return int(Path("/proc/self/statm").read_text().split()[1]) * mmap.PAGESIZE


def address_of(copy: poolkv.Copy) -> int:
    return np.from_dlpack(copy).ctypes.data


def test_copies_have_values_of_any_size(
    store: poolkv.Client, elsewhere: poolkv.Client, chain: list[str]
) -> None:
    sizes = [0, 1, 4 * KIB + 1, 300 * KIB, 5 * MIB]
    blocks = [payload(key, size) for key, size in zip(chain, sizes, strict=False)]
    assert not any(elsewhere.put_many(chain[:5], blocks, timeout=PATIENCE))
    with store.queue() as queue:
        prefix = asyncio.run(queue.restore_copies(chain, PATIENCE))
        absent, invalid, found = asyncio.run(queue.get_many_copies([chain[5], "", chain[3]]))
    assert [*map(bytes, prefix)] == blocks
    assert [np.from_dlpack(copy).tobytes() for copy in prefix] == blocks
    assert (absent, type(invalid), memoryview(found)) == (None, poolkv.InvalidArgument, blocks[3])

    np.from_dlpack(found).fill(0)
    assert read(store, chain[3]) == bytes(prefix[3]) == blocks[3]
    found.release()
    with pytest.raises(poolkv.InvalidArgument, match="copy was released"):
        bytes(found)


def test_copies_take_no_room_in_the_pool(start_cluster: Start) -> None:
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=64)
    store, keys = cluster.connect(0), [f"block {index}" for index in range(40)]
    blocks = [payload(key, MIB) for key in keys]
    assert not any(store.put_many(keys, blocks, pin=True, timeout=PATIENCE))
    with store.queue() as queue:
        copies = asyncio.run(queue.restore_copies(keys, PATIENCE))
    assert len(copies) * MIB > store.limits().budget_bytes

    assert not any(store.delete_many(keys, timeout=PATIENCE))
    assert not any(store.put_many(keys, [bytes(MIB)] * len(keys), pin=True, timeout=PATIENCE))
    assert [*map(bytes, copies)] == blocks


def test_cold_copies_do_not_pass_through_the_pool(start_cluster: Start) -> None:
    cluster = start_cluster(masters=1, owners=2, replicas=1)
    writer, keys = cluster.connect(1), [f"block {index}" for index in range(32)]
    assert not any(writer.put_many(keys, [payload(key, MIB) for key in keys], timeout=PATIENCE))
    cold = [key for key in keys if cluster.owners[0].name not in writer.where(key).owners]
    with cluster.connect(0).queue() as queue:
        copies = asyncio.run(queue.restore_copies(cold, PATIENCE))
    assert [*map(bytes, copies)] == [payload(key, MIB) for key in cold]
    assert metric(cluster.owners[0], "cached_bytes") < len(cold) * MIB


def released_memoryview(copy: poolkv.Copy) -> memoryview:
    """All that `torch.frombuffer` keeps."""
    with memoryview(copy) as bytes_of_it:
        return bytes_of_it


@pytest.mark.parametrize(
    "refer",
    [
        memoryview,
        released_memoryview,
        np.from_dlpack,
        lambda copy: np.frombuffer(copy, np.uint8),
        lambda copy: np.ndarray(len(copy), np.uint8, copy),
        lambda copy: copy.__dlpack__(),
    ],
)
def test_memory_is_recycled_once_nothing_refers_to_it(
    store: poolkv.Client, key: str, refer: Callable[[poolkv.Copy], object]
) -> None:
    store.put(key, bytes(64 * KIB), timeout=PATIENCE)
    with store.restore_copies([key], PATIENCE)[0] as copy:
        address, referrer = address_of(copy), refer(copy)
    del copy
    others = store.restore_copies([key] * 4, PATIENCE)
    assert address not in [*map(address_of, others)]
    del referrer
    assert address_of(store.restore_copies([key], PATIENCE)[0]) == address


def test_spare_memory_is_bounded(store: poolkv.Client, key: str) -> None:
    store.put(key, bytes(32 * MIB), timeout=PATIENCE)
    copies = store.restore_copies([key] * 48, timeout=None)
    in_use = resident_bytes()
    assert len(copies) == 48
    del copies
    assert resident_bytes() < in_use - 15 * 32 * MIB


def test_a_read_that_is_cancelled_while_it_copies_changes_no_other_copy(
    store: poolkv.Client, elsewhere: poolkv.Client, chain: list[str]
) -> None:
    store.put(chain[0], b"\1" * 16 * MIB, timeout=PATIENCE)

    async def cancel_reads(queue: poolkv.Queue) -> None:
        for step in range(20):
            elsewhere.put(chain[1], b"\2" * 16 * MIB, timeout=PATIENCE)
            pending = queue.restore_copies([chain[1]] * 2, PATIENCE)
            with suppress(TimeoutError):
                await asyncio.wait_for(pending, step / 2000)
            others = store.restore_copies([chain[0]] * 2, PATIENCE)
            assert all((np.from_dlpack(copy) == 2).all() for copy in await pending)
            assert [(np.from_dlpack(copy) == 1).all() for copy in others] == [True] * 2

    with store.queue() as queue:
        asyncio.run(cancel_reads(queue))


@pytest.mark.parametrize(
    ("call", "instead"), [("restore_into", "restore_copies"), ("get_many_into", "get_many_copies")]
)
def test_a_read_into_buffers_needs_a_polled_queue(
    store: poolkv.Client, key: str, call: str, instead: str
) -> None:
    store.put(key, b"value", timeout=PATIENCE)
    buffer = bytearray(b"given")
    with store.queue() as queue:
        with pytest.raises(poolkv.InvalidArgument, match=rf"await queue\.{instead}\(keys\)"):
            getattr(queue, call)([key], [buffer])
        assert queue.get(key).ticket == 1, "a call was started"
    assert buffer == b"given"


async def by_await(pending: poolkv.Pending[Any]) -> None:
    await pending


async def as_a_task(pending: poolkv.Pending[Any]) -> None:
    await asyncio.create_task(pending)


async def as_a_task_that_never_starts(pending: poolkv.Pending[Any]) -> None:
    (task := asyncio.create_task(pending)).cancel()
    await task


@pytest.mark.parametrize("wait", [by_await, as_a_task, as_a_task_that_never_starts])
def test_to_await_a_polled_call_ends_it_and_raises(
    cluster: Cluster, store: poolkv.Client, key: str, wait: Callable[..., Any]
) -> None:
    buffer = bytearray(b"given")
    with store.queue(polled=True) as queue, cluster.owners[0].paused():
        with pytest.raises(poolkv.InvalidArgument, match="cannot be awaited"):
            asyncio.run(wait(queue.get_many_into([key], [buffer], timeout=None)))
        buffer.clear()  # Which Python forbids while it is lent.
        with pytest.raises(poolkv.InvalidArgument, match="cannot be awaited"):
            queue.restore_stream([key])


@pytest.mark.parametrize("in_place", [False, True])
def test_no_array_can_change_a_slot_whose_commit_is_awaited(
    store: poolkv.Client, chain: list[str], in_place: bool
) -> None:
    async def write(queue: poolkv.Queue) -> None:
        slots = await queue.reserve_many(chain[:2], [5, 5], PATIENCE, in_place=in_place)
        slots[0].buffer[:] = b"first"
        array = np.frombuffer(slots[1].buffer, np.uint8)
        with pytest.raises(poolkv.InvalidArgument, match="`del` them first"):
            queue.commit_many(slots)
        array[:] = [*b"other"]
        del array
        assert await queue.commit_many(slots, timeout=PATIENCE) == [None, None]

    with store.queue() as queue:
        asyncio.run(write(queue))
    assert [read(store, key) for key in chain[:2]] == [b"first", b"other"]


def test_a_blocking_call_on_another_thread_has_its_buffers_until_it_returns(
    cluster: Cluster, store: poolkv.Client, key: str
) -> None:
    """To cancel `asyncio.to_thread` stops only the wait."""
    buffer, is_lent = bytearray(b"given"), threading.Event()

    def lend() -> Any:
        yield buffer
        is_lent.set()

    async def cancel() -> None:
        with cluster.owners[0].paused():
            task = asyncio.create_task(asyncio.to_thread(store.save, [key], lend(), PATIENCE))
            await asyncio.to_thread(is_lent.wait)
            task.cancel()
            with pytest.raises(asyncio.CancelledError):
                await task
            with pytest.raises(BufferError):
                buffer.clear()

    asyncio.run(cancel())
    assert read(store, key) == b"given"


@known_bug(903)
def test_a_cancelled_write_on_a_thread_saves_no_later_bytes(
    cluster: Cluster, store: poolkv.Client, key: str
) -> None:
    """A save copies nothing until its owner has answered."""
    buffer, has_begun = bytearray(b"given"), threading.Event()

    def save() -> None:
        has_begun.set()
        store.save([key], [buffer], PATIENCE)

    async def cancel_and_reuse() -> None:
        with cluster.owners[0].paused():
            task = asyncio.create_task(asyncio.to_thread(save))
            assert await asyncio.to_thread(has_begun.wait, PATIENCE)
            task.cancel()
            with pytest.raises(asyncio.CancelledError):
                await task
            buffer[:] = b"later"

    asyncio.run(cancel_and_reuse())  # This waits for the thread.
    saved = read(store, key)
    with promise():
        assert saved in (b"given", None)


SAVING_WHAT_IS_THERE = """
    import mmap, sys, poolkv
    def resident_mib():
        return int(open("/proc/self/statm").read().split()[1]) * mmap.PAGESIZE >> 20
    store = poolkv.connect(sys.argv[1], timeout=60)
    keys, blocks = [*"abcdefgh"], [bytearray(b"x" * 2**20) for _ in range(8)]
    assert not any(store.save(keys, blocks, 60))
    with store.queue(1, polled=sys.argv[2] == "True") as queue:
        before = resident_mib()
        calls = [queue.save(keys, blocks, 60) for _ in range(32)]
        print(resident_mib() - before, flush=True)
"""


@pytest.mark.parametrize(("polled", "copied_mib"), [(False, 256), (True, 0)])
def test_a_queued_save_copies_even_blocks_that_are_there_unless_it_is_polled(
    cluster: Cluster, polled: bool, copied_mib: int
) -> None:
    """A limit: which blocks are there is known only after the call has been made."""
    with worker(SAVING_WHAT_IS_THERE, cluster.owners[0].socket, str(polled)) as process:
        assert abs(int(process.stdout.read()) - copied_mib) < 32


def test_a_queued_save_copies_no_more_once_its_time_has_run_out(
    store: poolkv.Client, key: str
) -> None:
    value = mmap.mmap(-1, 256 * MIB)  # It is shared, so each page that is read becomes resident.

    async def save(queue: poolkv.Queue) -> tuple[type, bool]:
        before = resident_bytes()
        (result,) = await queue.save([key], [value], timeout=0)
        return type(result), resident_bytes() - before < 64 * MIB

    with store.queue() as queue:
        assert asyncio.run(save(queue)) == (poolkv.Refused, True)


WITHOUT_ASYNCIO = """
    import sys, poolkv
    store = poolkv.connect(sys.argv[1], timeout=60)
    for polled in (False, True):
        with store.queue(polled=polled) as queue:
            queue.put("key", bytearray(b"value")).interrupt()
            queue.restore_copies(["key"])
    print("asyncio" in sys.modules)
"""


def test_only_an_await_imports_asyncio(cluster: Cluster) -> None:
    """That takes longer than many a call's timeout."""
    with worker(WITHOUT_ASYNCIO, cluster.owners[0].socket) as process:
        assert process.stdout.read().split() == ["False"]
