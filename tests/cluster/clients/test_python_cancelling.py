"""However a call is ended early, its buffers are the caller's again at once."""

import asyncio
import gc
import signal
from collections import OrderedDict, deque
from contextlib import suppress

import numpy as np
import pytest

import poolkv
from harness import MIB, PATIENCE, read, wait_until
from known_bugs import known_bug, promise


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


async def before_a_helpers_task_starts(pending):
    await before_its_task_starts(awaiting(pending))


async def before_a_closures_task_starts(pending):
    calls = OrderedDict(all=deque([pending]))

    async def helper():
        await asyncio.gather(*calls["all"])

    await before_its_task_starts(helper())


async def before_a_helper_gets_to_it(pending):
    async def helper(call):
        await asyncio.Event().wait()
        await call

    task = asyncio.create_task(helper(pending))
    asyncio.get_running_loop().call_later(0.01, task.cancel)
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
    buffers = [bytearray(b"first"), bytearray(b"first")]

    async def cancel_and_reuse(queue):
        # The owner is paused, so neither call can end by itself.
        with cluster.owners[0].paused():
            calls = [queue.get_many_into(chain[1::-1], [[], buffers[0]], timeout=None)]
            calls.append(queue.put(chain[1], buffers[1], timeout=None))
            for pending, buffer in zip(calls, buffers, strict=True):
                with suppress(asyncio.CancelledError, TimeoutError):
                    await cancel(pending)
                buffer[:] = b"reused"  # Python forbids a new length while it is lent.
        await calls[0]
        with pytest.raises(poolkv.Refused):
            await calls[1]

    with store.queue() as queue:
        asyncio.run(cancel_and_reuse(queue))
    assert buffers == [b"reused"] * 2
    assert read(elsewhere, chain[1]) is None


@pytest.mark.parametrize(
    "cancel",
    [before_a_helpers_task_starts, before_a_closures_task_starts, before_a_helper_gets_to_it],
)
def test_a_call_is_cancelled_with_a_task_that_never_awaited_it(cluster, store, key, cancel):
    async def cancel_and_reuse(queue):
        buffer = bytearray(b"given")
        with cluster.owners[0].paused():
            unrelated = queue.put(f"{key} too", bytearray(b"kept"), timeout=None)
            pending = queue.put(key, buffer, timeout=None)
            with suppress(asyncio.CancelledError):
                await cancel(pending)
            buffer[:] = b"later"
        await unrelated
        with suppress(poolkv.Refused):
            await pending

    with store.queue() as queue:
        asyncio.run(cancel_and_reuse(queue))
    assert read(store, key) is None


@pytest.mark.parametrize("is_bound_early", [False, True])
def test_the_buffers_of_tasks_that_are_awaited_in_turn_may_be_reused(
    cluster, store, elsewhere, key, is_bound_early
):
    buffers = {f"{key} {number}": bytearray(b"given") for number in range(3)}

    async def helper(call):
        await asyncio.Event().wait()  # As for a semaphore.
        await call

    async def cancel_and_reuse(queue):
        with cluster.owners[0].paused():
            calls = [queue.put(*item, timeout=None) for item in buffers.items()]
            tasks = [asyncio.create_task(helper(call)) for call in calls]
            early = [task.cancel for task in tasks]  # As for `call_later`.
            await asyncio.sleep(0.01)
            for cancel in early if is_bound_early else [task.cancel for task in tasks]:
                cancel()
            for task in tasks:
                with suppress(asyncio.CancelledError):
                    await task
            for buffer in buffers.values():
                buffer[:] = b"later"

        def have_all_ended():
            queue.drain()
            return all(call.done() for call in calls)

        wait_until(have_all_ended, "they end")  # Before the loop has another turn.

    with store.queue() as queue:
        asyncio.run(cancel_and_reuse(queue))
    assert [read(elsewhere, name) for name in buffers] == [None] * len(buffers)


async def in_turn(calls):
    for call in calls:
        await call


async def under_a_timeout(make):
    async with asyncio.timeout(0.01):
        await in_turn(make())


async def after_a_ctrl_c(make):
    asyncio.current_task().cancel()  # As `asyncio.run` does, while the task computes.
    await in_turn(make())


async def handed_on_later(make):
    async def hand_on(calls):
        await asyncio.sleep(0.01)
        await asyncio.sleep(0)
        await asyncio.wait_for(in_turn(calls["all"]), 0.01)

    await asyncio.create_task(hand_on({"all": make()}))


async def beside_an_onlooker(make):
    async def show_progress(calls):
        while not all(call.done() for call in calls):
            await asyncio.sleep(0.001)

    calls = make()
    _onlooker = await started(show_progress(calls))
    await under_a_timeout(lambda: calls)


async def as_completed_under_a_timeout(make):
    await under_a_timeout(lambda: asyncio.as_completed(make()))


@pytest.mark.parametrize(
    "cancelled",
    [
        under_a_timeout,
        after_a_ctrl_c,
        handed_on_later,
        beside_an_onlooker,
        pytest.param(as_completed_under_a_timeout, marks=known_bug("K15")),
    ],
)
def test_a_cancellation_ends_the_calls_that_its_task_has_yet_to_await(
    cluster, store, key, cancelled
):
    buffers, calls = {f"{key} {number}": bytearray(b"given") for number in range(3)}, []

    async def cancel_and_reuse(queue):
        def make():
            calls.extend(queue.put(*item, timeout=None) for item in buffers.items())
            return calls

        with cluster.owners[0].paused():
            with suppress(asyncio.CancelledError, TimeoutError):
                await cancelled(make)
            for buffer in buffers.values():
                buffer[:] = b"later"
        await asyncio.gather(*calls, return_exceptions=True)

    with store.queue() as queue:
        asyncio.run(cancel_and_reuse(queue))
    with promise():
        assert [read(store, name) for name in buffers] == [None] * len(buffers)


def test_a_shielded_task_finishes_the_calls_that_it_was_given(cluster, store, key):
    names = [f"{key} {number}" for number in range(3)]

    async def time_out(queue):
        with cluster.owners[0].paused(), suppress(TimeoutError):
            calls = [queue.put(name, b"given", timeout=None) for name in names]
            job = asyncio.create_task(in_turn(calls))
            async with asyncio.timeout(0.01):
                await asyncio.shield(job)
        await job

    with store.queue() as queue:
        asyncio.run(time_out(queue))
    assert [read(store, name) for name in names] == [b"given"] * len(names)


def test_a_shielded_call_outlives_its_makers_cancellation(cluster, store, key):
    async def cancel_at_once(queue):
        with cluster.owners[0].paused(), suppress(asyncio.CancelledError):
            pending = queue.put(key, bytearray(b"given"), timeout=None)
            shielded = asyncio.shield(pending)
            asyncio.current_task().cancel()
            await shielded
        await pending

    with store.queue() as queue:
        asyncio.run(cancel_at_once(queue))
    assert read(store, key) == b"given"


@known_bug("K15")
def test_a_call_is_cancelled_with_a_task_that_took_it_from_a_queue(cluster, store, key):
    async def consumer(calls):
        call = await calls.get()
        await asyncio.Event().wait()
        await call

    async def cancel_and_reuse(queue):
        buffer, calls = bytearray(b"given"), asyncio.Queue()
        task = await started(consumer(calls))
        with cluster.owners[0].paused():
            calls.put_nowait(pending := queue.put(key, buffer, timeout=None))
            await asyncio.sleep(0.01)
            task.cancel()
            await asyncio.wait([task])
            buffer[:] = b"later"
        await asyncio.gather(pending, return_exceptions=True)

    with store.queue() as queue:
        asyncio.run(cancel_and_reuse(queue))
    with promise():
        assert read(store, key) is None


def test_a_call_that_another_task_awaits_outlives_a_cancelled_one(cluster, store, key):
    async def cancel_one(queue):
        with cluster.owners[0].paused():
            pending = queue.put(key, bytearray(b"given"), timeout=None)
            other = asyncio.create_task(awaiting(pending))
            with suppress(asyncio.CancelledError):
                await before_a_helper_gets_to_it(pending)
        await other

    with store.queue() as queue:
        asyncio.run(cancel_one(queue))
    assert read(store, key) == b"given"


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
    buffer = bytearray(8)
    with store.queue() as queue:

        async def leave_it_waiting():
            await started(awaiting(queue.get_many_into([key], [buffer], timeout=None)))

        with cluster.owners[0].paused():
            asyncio.run(leave_it_waiting())
            buffer.clear()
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
    queue = store.queue(max_threads=1)

    class Buffer(bytearray):
        def __del__(self):
            queue.close()

    puts = [queue.put(key, Buffer(b"value"), timeout=PATIENCE) for key in chain]
    wait_until(lambda: store.match(chain) == len(chain), "all are saved")
    queue.drain()
    assert all(put.done() for put in puts)
