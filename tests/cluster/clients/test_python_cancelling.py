"""However a call is ended early, its buffers are the caller's again at once."""

import asyncio
import gc
import signal
from contextlib import suppress

import numpy as np
import pytest

import poolkv
from harness import MIB, PATIENCE, read, wait_until


async def awaiting(pending):
    await pending


async def started(awaitable):
    task = asyncio.ensure_future(awaitable)
    await asyncio.sleep(0.01)
    return task


async def by_a_timeout(pending):
    await asyncio.wait_for(pending, 0.01)


async def by_a_timeout_that_has_run_out(pending):
    await asyncio.wait_for(pending, 0)


async def before_its_task_starts(pending):
    task = asyncio.ensure_future(pending)
    task.cancel()
    await task


async def once_it_waits(pending):
    asyncio.get_running_loop().call_soon(asyncio.current_task().cancel)
    await pending


async def again_and_again(pending):
    """As anyio's scopes do, and so Starlette and FastAPI."""
    task = await started(awaiting(pending))
    while task.cancel():
        await asyncio.sleep(0)


async def through_gather(pending):
    both = await started(asyncio.gather(asyncio.sleep(PATIENCE), pending))
    both.cancel()
    await both


async def by_a_task_group(pending):
    with suppress(ExceptionGroup):
        async with asyncio.TaskGroup() as group:
            group.create_task(pending)
            raise ValueError


async def by_dropping_the_coroutine(pending):
    awaiting(pending).send(None)
    gc.collect()


async def by_ctrl_c(pending):
    coroutine = awaiting(pending)
    coroutine.send(None)
    with suppress(KeyboardInterrupt):
        coroutine.throw(KeyboardInterrupt)


async def by_interrupt(pending):
    pending.interrupt()


@pytest.mark.parametrize(
    "cancel",
    [
        by_a_timeout,
        by_a_timeout_that_has_run_out,
        before_its_task_starts,
        again_and_again,
        through_gather,
        by_a_task_group,
        by_dropping_the_coroutine,
        by_ctrl_c,
        by_interrupt,
    ],
)
def test_a_cancelled_call_leaves_its_buffers_alone(cluster, store, elsewhere, chain, cancel):
    elsewhere.put(chain[0], b"value")
    buffer = bytearray(b"first")

    async def cancel_and_reuse(queue):
        # The owner is paused, so neither call can end by itself.
        with cluster.owners[0].paused():
            calls = [queue.get_many_copies(chain[1::-1], timeout=None)]
            calls.append(queue.put(chain[1], buffer, timeout=None))
            for pending in calls:
                with suppress(asyncio.CancelledError, TimeoutError):
                    await cancel(pending)
            buffer[:] = b"reused"  # Python forbids a new length while it is lent.
            assert isinstance((await calls[0])[0], poolkv.Retry)
        with pytest.raises(poolkv.Refused):
            await calls[1]

    with store.queue() as queue:
        asyncio.run(cancel_and_reuse(queue))
    assert buffer == b"reused"
    assert read(elsewhere, chain[1]) is None


@pytest.mark.parametrize("end", [poolkv.Pending.interrupt, lambda call: call.close()])
def test_a_polled_call_that_is_ended_leaves_its_buffers_alone(
    cluster, store, elsewhere, chain, end
):
    elsewhere.put(chain[0], b"value")
    buffers = [bytearray(b"first"), bytearray(b"first")]
    with store.queue(polled=True) as queue:
        with cluster.owners[0].paused():
            calls = [queue.get_many_into(chain[1::-1], [[], buffers[0]], timeout=None)]
            calls.append(queue.put(chain[1], buffers[1], timeout=None))
            for pending, buffer in zip(calls, buffers, strict=True):
                with pytest.raises(BufferError):
                    buffer.clear()  # It is lent, and not copied.
                end(pending)
                buffer[:] = b"reused"
        wait_until(lambda: [queue.drain()] and all(call.done() for call in calls), "they end")
    with pytest.raises(poolkv.Refused):
        calls[1].result()
    assert buffers == [b"reused"] * 2
    assert read(elsewhere, chain[1]) is None


def test_a_put_that_is_cancelled_while_it_copies_saves_all_or_nothing(store, key):
    value = np.empty(32 * MIB, np.uint8)

    async def cancel_puts(queue):
        for milliseconds in range(20):
            value.fill(1)
            pending = queue.put(key, value, timeout=PATIENCE)
            with suppress(TimeoutError):
                await asyncio.wait_for(pending, milliseconds / 1000)
            value[::-4096] = 2
            with suppress(poolkv.Refused, poolkv.OutcomeUnknown):
                await pending
            assert b"\2" not in (read(store, key) or b"")

    with store.queue() as queue:
        asyncio.run(cancel_puts(queue))


@pytest.mark.parametrize("cancel", [by_a_timeout_that_has_run_out, once_it_waits])
def test_the_views_of_cancelled_calls_are_released_without_the_collector(start_cluster, cancel):
    store = start_cluster(masters=1, owners=2, pool_mib=64).connect(0)

    async def cancel_gets(queue):
        for key in map(str, range(store.limits().budget_bytes // MIB + 1)):
            store.put(key, bytes(MIB), timeout=PATIENCE)
            assert store.get(key, timeout=PATIENCE) is not None
            with suppress(asyncio.CancelledError, TimeoutError):
                await cancel(queue.get(key))
            await queue.get("absent", timeout=PATIENCE)

    gc.disable()
    try:
        with store.queue(max_threads=1) as queue:
            asyncio.run(cancel_gets(queue))
    finally:
        gc.enable()


def test_a_queue_outlives_a_loop_that_ends_with_calls_under_way(cluster, store, key):
    with store.queue() as queue:

        async def leave_it_waiting():
            await started(awaiting(queue.get_many_copies([key], timeout=None)))

        with cluster.owners[0].paused():
            asyncio.run(leave_it_waiting())
        assert asyncio.run(queue.get(key, timeout=PATIENCE)) is None


def test_ctrl_c_interrupts_a_copy(store, key):
    """Each page of these buffers is new, so the copies would go on for seconds."""
    store.put(key, b"\1" * 16 * MIB)
    assert store.get(key) is not None
    buffers = np.zeros((256, 16 * MIB), np.uint8)

    interrupts = [KeyboardInterrupt()]  # One only, though another signal may be pending by then.

    def once_it_has_begun(*_):
        if buffers[0, 0] and interrupts:
            raise interrupts.pop()

    previous = signal.signal(signal.SIGVTALRM, once_it_has_begun)
    signal.setitimer(signal.ITIMER_VIRTUAL, 0.001, 0.001)
    try:
        with pytest.raises(KeyboardInterrupt):
            store.restore_into([key] * len(buffers), buffers, timeout=None)
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
        signal.signal(signal.SIGVTALRM, previous)
    assert buffers[-1, -1] == 0


def test_a_queue_may_be_closed_while_it_gives_buffers_back(store, chain):
    """By another thread, say, since a tensor lets go of the GIL as it is freed."""
    queue = store.queue(max_threads=1, polled=True)

    class Buffer(bytearray):
        def __del__(self):
            queue.close()

    puts = [queue.put(key, Buffer(b"value"), timeout=PATIENCE) for key in chain]
    wait_until(lambda: store.match(chain) == len(chain), "all are saved")
    queue.drain()
    assert all(put.done() for put in puts)
