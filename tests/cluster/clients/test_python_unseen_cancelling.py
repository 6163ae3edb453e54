"""A cancellation may never reach a call, though the caller sees it and reuses its memory."""

import asyncio
import select
import time
from collections import Counter, OrderedDict, deque
from contextlib import closing, suppress
from pathlib import Path
from types import SimpleNamespace

import pytest

import poolkv
from harness import KIB, PATIENCE, read, wait_until

# Large enough that the memory of a copy is recycled.
GIVEN, LATER, VALUE = (word * 4 * KIB for word in (b"given", b"later", b"value"))


async def in_turn(calls):
    for call in calls:
        await call


async def never_getting_to(calls):
    await asyncio.Event().wait()  # As for a semaphore.
    await in_turn(calls)


async def before_a_helper_starts(make):
    calls = OrderedDict(all=deque(make()))

    async def helper():
        await asyncio.gather(*calls["all"])

    task = asyncio.create_task(helper())
    task.cancel()
    await task


async def before_helpers_get_to_them(make):
    tasks = [asyncio.create_task(never_getting_to([call])) for call in make()]
    for task in tasks:
        asyncio.get_running_loop().call_later(0.01, task.cancel)
    for task in tasks:
        with suppress(asyncio.CancelledError):
            await task


async def under_a_timeout(make):
    async with asyncio.timeout(0.01):
        await in_turn(make())


async def after_a_ctrl_c(make):
    asyncio.current_task().cancel()  # As `asyncio.run` does, while the task computes.
    await in_turn(make())


async def handed_on_later(make):
    async def hand_on(calls):
        await asyncio.sleep(0.01)
        await asyncio.wait_for(in_turn(calls["all"]), 0.01)

    await asyncio.create_task(hand_on({"all": make()}))


async def through_an_attribute(make):
    async def helper(job):
        await never_getting_to(job.calls)

    await cancelled_soon(asyncio.create_task(helper(SimpleNamespace(calls=make()))))


async def cancelled_soon(task):
    asyncio.get_running_loop().call_later(0.01, task.cancel)
    await task


async def in_a_bare_task(make):
    await cancelled_soon(asyncio.Task(never_getting_to(make())))


async def in_a_bare_task_later(make):
    calls = make()
    await asyncio.sleep(0.01)
    await in_a_bare_task(lambda: calls)


async def by_a_create_task_that_was_bound_early(make):
    create_task = asyncio.get_running_loop().create_task
    await cancelled_soon(create_task(never_getting_to(make())))


async def in_a_huge_list(make):
    await cancelled_soon(asyncio.create_task(never_getting_to(make() * 10_000)))


async def taken_out_of_a_huge_table(make):
    async def helper(table):
        await never_getting_to(table.pop("calls"))

    table = {number: [number] for number in range(10_000)} | {"calls": make()}
    _sharer = asyncio.gather(asyncio.sleep(0, table))
    await cancelled_soon(asyncio.create_task(helper(table)))


async def through_a_queue(make):
    async def consumer(jobs):
        await never_getting_to(await jobs.get())

    task = asyncio.create_task(consumer(jobs := asyncio.Queue()))
    await asyncio.sleep(0)
    jobs.put_nowait(make())
    await cancelled_soon(task)


async def in_an_eager_task(make):
    if not hasattr(asyncio, "eager_task_factory"):
        pytest.skip("it needs Python 3.12")
    loop = asyncio.get_running_loop()
    await cancelled_soon(asyncio.eager_task_factory(loop, never_getting_to(make())))


async def by_a_cancel_that_was_bound_early(make):
    asyncio.get_running_loop().call_later(0.01, asyncio.current_task().cancel)
    await never_getting_to(make())


async def through_an_iterator(make):
    await cancelled_soon(asyncio.create_task(never_getting_to(iter(make()))))


async def returned_by_a_task(make):
    async def prefetch():
        return make()

    calls = await asyncio.create_task(prefetch())
    await under_a_timeout(lambda: [never_getting_to(calls)])


async def beside_an_onlooker(make):
    async def show_progress(calls):
        while not all(call.done() for call in calls):
            await asyncio.sleep(0.001)

    calls = make()
    _onlooker = asyncio.gather(show_progress(calls))
    await under_a_timeout(lambda: calls)


async def as_completed_under_a_timeout(make):
    await under_a_timeout(lambda: asyncio.as_completed(make()))


async def wait_under_a_timeout(make):
    await under_a_timeout(lambda: [asyncio.wait([*map(asyncio.ensure_future, make())])])


async def by_forgetting_them(make):
    async def make_and_forget():
        make()
        await asyncio.Event().wait()

    await cancelled_soon(asyncio.create_task(make_and_forget()))


async def before_the_loop_has_another_turn(make):
    tasks = [asyncio.create_task(never_getting_to([call])) for call in make()]
    await asyncio.sleep(0.01)
    for task in tasks:
        task.cancel()
    for task in tasks:
        with suppress(asyncio.CancelledError):
            await task


async def beside_a_failure_in_gather(make):
    async def fail():
        raise TimeoutError

    await asyncio.gather(in_turn(make()), fail())


async def by_leaving_a_generator(make):
    async def results(calls):
        yield
        await in_turn(calls)

    async for _ in results(make()):
        break


async def a_shielded_task_under_a_timeout(make):
    await under_a_timeout(lambda: [asyncio.shield(in_turn(make()))])


WAYS = [
    before_a_helper_starts,
    before_helpers_get_to_them,
    under_a_timeout,
    after_a_ctrl_c,
    handed_on_later,
    through_an_attribute,
    in_a_bare_task,
    in_a_bare_task_later,
    by_a_create_task_that_was_bound_early,
    in_a_huge_list,
    taken_out_of_a_huge_table,
    through_a_queue,
    in_an_eager_task,
    by_a_cancel_that_was_bound_early,
    through_an_iterator,
    returned_by_a_task,
    beside_an_onlooker,
    as_completed_under_a_timeout,
    wait_under_a_timeout,
    by_forgetting_them,
    before_the_loop_has_another_turn,
    beside_a_failure_in_gather,
    by_leaving_a_generator,
    a_shielded_task_under_a_timeout,
]


@pytest.fixture
def buffers(key):
    return {f"{key} {number}": bytearray(GIVEN) for number in range(3)}


async def ended(queue, calls):
    async with asyncio.timeout(PATIENCE):
        while not all(call.done() for call in calls):
            await queue.get("absent", timeout=PATIENCE)


@pytest.fixture
def cancel_and_reuse(cluster, store, buffers):
    def run(cancelled, call, tidies_up=True, reuse=buffers.values):
        calls = []

        def make():
            calls.extend(call(queue, *item) for item in buffers.items())
            return calls

        async def main():
            with cluster.owners[0].paused():  # So that no call can end by itself.
                with suppress(asyncio.CancelledError, TimeoutError):
                    await cancelled(make)
                for buffer in reuse():
                    memoryview(buffer)[:] = LATER
            if tidies_up:
                await asyncio.gather(*calls, return_exceptions=True)
            await ended(queue, calls)
            await asyncio.gather(
                *asyncio.all_tasks() - {asyncio.current_task()}, return_exceptions=True
            )

        with store.queue(max_threads=1) as queue:
            asyncio.run(main())
        return calls

    return run


def get_behind_a_miss(queue, name, _buffer):
    """A local hit would not need the owner."""
    return queue.get_many_copies(["absent", name], timeout=None)


def restore_before_a_miss(queue, name, _buffer):
    return queue.restore_copies([name, "absent"], timeout=None)


def put(queue, name, buffer):
    return queue.put(name, buffer, timeout=None)


def save(queue, name, buffer):
    return queue.save([name], [[b"", memoryview(buffer).toreadonly()]], timeout=None)


@pytest.mark.parametrize("tidies_up", [False, True])
@pytest.mark.parametrize("write", [put, save])
@pytest.mark.parametrize("cancelled", WAYS)
def test_a_write_saves_only_the_bytes_that_it_was_given(
    elsewhere, buffers, cancel_and_reuse, cancelled, write, tidies_up
):
    for name, call in zip(buffers, cancel_and_reuse(cancelled, write, tidies_up), strict=True):
        try:
            (error,) = call.result() or [None]
        except poolkv.Refused as refusal:
            error = refusal
        assert error is None or isinstance(error, poolkv.Refused)
        assert read(elsewhere, name) == (None if error else GIVEN)


@pytest.mark.parametrize("tidies_up", [False, True])
@pytest.mark.parametrize("get", [get_behind_a_miss, restore_before_a_miss])
@pytest.mark.parametrize("cancelled", WAYS)
def test_a_read_leaves_reused_memory_alone(
    elsewhere, buffers, cancel_and_reuse, cancelled, get, tidies_up
):
    """The only memory that a read shares with its caller is that of copies, which is recycled."""
    assert not any(elsewhere.put_many(buffers, [VALUE] * len(buffers), timeout=PATIENCE))
    reused = []

    def take_copies():
        reused.extend(elsewhere.restore_copies([*buffers], PATIENCE))
        return reused

    for name in buffers:  # They are then local hits there, whichever owner is paused.
        assert read(elsewhere, name) == VALUE
    calls = cancel_and_reuse(cancelled, get, tidies_up, take_copies)
    assert [*map(bytes, reused)] == [LATER] * len(buffers)
    for call in calls:
        with suppress(poolkv.Retry):
            assert all(bytes(each) == VALUE for each in call.result() if type(each) is poolkv.Copy)


def test_a_shielded_task_finishes_the_calls_that_it_was_given(store, buffers, cancel_and_reuse):
    cancel_and_reuse(a_shielded_task_under_a_timeout, save)
    assert [read(store, name) for name in buffers] == [GIVEN] * len(buffers)


def test_a_shielded_task_finishes_the_reads_that_it_was_given(elsewhere, buffers, cancel_and_reuse):
    assert not any(elsewhere.put_many(buffers, [VALUE] * len(buffers), timeout=PATIENCE))
    calls = cancel_and_reuse(a_shielded_task_under_a_timeout, get_behind_a_miss)
    assert [bytes(call.result()[1]) for call in calls] == [VALUE] * len(buffers)


@pytest.mark.parametrize("spare", [asyncio.shield, asyncio.ensure_future])
def test_a_call_that_another_task_awaits_outlives_a_cancelled_one(cluster, store, key, spare):
    async def cancel_one(queue):
        with cluster.owners[0].paused(), suppress(TimeoutError):
            other = spare(pending := put(queue, key, bytearray(b"given")))
            async with asyncio.timeout(0.01):
                await asyncio.create_task(never_getting_to([pending]))
        await other

    with store.queue() as queue:
        asyncio.run(cancel_one(queue))
    assert read(store, key) == b"given"


def test_a_write_that_a_thread_has_seen_cancelled_saves_no_later_bytes(
    cluster, store, elsewhere, key
):
    buffer = bytearray(b"given")
    # A loop that does not run stands for one that is busy.
    with store.queue() as queue, closing(asyncio.new_event_loop()) as loop:
        with cluster.owners[0].paused():
            pending = put(queue, key, buffer)
            assert asyncio.run_coroutine_threadsafe(pending, loop).cancel()
            buffer[:] = b"later"
        finished_unawaited(queue, pending)
    assert read(elsewhere, key) in (None, b"given")


def finished_unawaited(queue, pending):
    assert select.select([queue], [], [], PATIENCE)[0]
    return pending


async def by_awaiting(_queue, pending):
    await pending


async def by_its_result(queue, pending):
    await ended(queue, [pending])
    pending.result()


async def by_seeing_it_done(queue, pending):
    await ended(queue, [pending])
    assert pending.done()


async def by_interrupting(queue, pending):
    pending.interrupt()
    await ended(queue, [pending])


async def by_closing_its_queue(queue, _pending):
    queue.close()


async def after_a_caught_cancellation(_queue, pending):
    with suppress(TimeoutError):
        await under_a_timeout(lambda: [asyncio.Event().wait()])
    await pending


async def by_polling(queue, pending):
    wait_until(lambda: pending.ticket in queue.drain(), "it ends")


@pytest.mark.parametrize(
    "take",
    [
        by_awaiting,
        by_its_result,
        by_seeing_it_done,
        by_interrupting,
        by_closing_its_queue,
        after_a_caught_cancellation,
        by_polling,
    ],
)
@pytest.mark.parametrize("method", ["get_many_copies", "restore_copies"])
def test_a_read_that_is_taken_late_has_its_copies(store, chain, method, take):
    assert not any(store.put_many(chain[:2], [b"first", b"two"], timeout=PATIENCE))

    async def restore(queue):
        pending = finished_unawaited(queue, getattr(queue, method)(chain[:3], PATIENCE))
        await take(queue, pending)
        return pending

    with store.queue() as queue:
        first, second, *_ = asyncio.run(restore(queue)).result()
    assert (bytes(first), bytes(second)) == (b"first", b"two")


@pytest.mark.parametrize("is_drained", [False, True])
@pytest.mark.parametrize(
    "drop", [poolkv.Pending.interrupt, lambda call: call.close(), lambda call: call.queue.close()]
)
def test_a_finished_read_that_is_dropped_keeps_its_result(store, key, drop, is_drained):
    store.put(key, b"value", timeout=PATIENCE)

    async def restore(queue):
        pending = finished_unawaited(queue, queue.restore_copies([key], PATIENCE))
        if is_drained:
            await ended(queue, [pending])
        drop(pending)
        return await pending

    with store.queue() as queue:
        assert [*map(bytes, asyncio.run(restore(queue)))] == [b"value"]


@pytest.mark.parametrize(
    "wrap",
    [
        lambda call: asyncio.wait_for(call, 1),
        asyncio.gather,
        lambda call: asyncio.wait_for(in_turn([call]), 1),
    ],
)
def test_a_burst_of_calls_does_not_freeze_the_loop(store, key, wrap):
    store.put(key, bytes(100), timeout=PATIENCE)

    async def request(queue):
        await wrap(queue.get_many_copies([key], timeout=1))

    async def burst():
        with store.queue() as queue:
            await asyncio.gather(*(request(queue) for _ in range(1000)), return_exceptions=True)

    began = time.thread_time()  # The loop's own work, which a busy machine does not stretch.
    asyncio.run(burst())
    assert time.thread_time() - began < 1, "it has outlasted the calls' timeout"


def sleeps_by_thread():
    sleeps = Counter()
    for thread in Path("/proc/self/task").iterdir():
        with suppress(OSError):  # It may be ending as we look.
            status = (thread / "status").read_text().split()
            sleeps[thread] = int(status[status.index("voluntary_ctxt_switches:") + 1])
    return sleeps


def test_prefetches_cost_no_other_call_its_time(store, key):
    """Each wait for an `await` puts the queue's thread to sleep. Busy cores only preempt it."""
    others = sleeps_by_thread()

    async def put_behind_prefetches(queue):
        for _ in range(2000):
            queue.get_many_copies([], PATIENCE)  # It has nothing else to wait for.
        before = sleeps_by_thread()
        assert await queue.put_many([key], [b"value"], timeout=PATIENCE) == [None]
        return sleeps_by_thread() - before

    with store.queue(max_threads=1) as queue:
        sleeps = asyncio.run(put_behind_prefetches(queue))
    assert sum(sleeps[thread] for thread in sleeps.keys() - others) < 1000
