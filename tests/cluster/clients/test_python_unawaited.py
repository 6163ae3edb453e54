"""A cancellation may never reach a call, though the caller sees it and reuses the buffers."""

import asyncio
import gc
import mmap
import select
import time
from collections import Counter, OrderedDict, deque
from contextlib import closing, suppress
from pathlib import Path
from types import SimpleNamespace

import pytest

import poolkv
from harness import MIB, PATIENCE, read, wait_until
from known_bugs import known_bug, promise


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


async def a_shielded_task_under_a_timeout(make):
    await under_a_timeout(lambda: [asyncio.shield(in_turn(make()))])


END_THEM = [
    before_a_helper_starts,
    before_helpers_get_to_them,
    under_a_timeout,
    after_a_ctrl_c,
    handed_on_later,
    beside_an_onlooker,
    in_a_bare_task,
    in_a_bare_task_later,
    by_a_create_task_that_was_bound_early,
    in_a_huge_list,
    taken_out_of_a_huge_table,
]
LEAVE_THEM_UNAWAITED = [through_an_attribute, through_a_queue]
LEAVE_THEIR_TASKS_RUNNING = [as_completed_under_a_timeout, wait_under_a_timeout]


@pytest.fixture
def buffers(key):
    return {f"{key} {number}": bytearray(b"given") for number in range(3)}


async def ended(queue, calls):
    async with asyncio.timeout(PATIENCE):
        while not all(call.done() for call in calls):
            await queue.get("absent", timeout=PATIENCE)


@pytest.fixture
def cancel_and_reuse(cluster, store, buffers):
    def run(cancelled, call, tidies_up=True):
        calls = []

        def make():
            calls.extend(call(queue, *item) for item in buffers.items())
            return calls

        async def main():
            with cluster.owners[0].paused():  # So that no call can end by itself.
                with suppress(asyncio.CancelledError, TimeoutError):
                    await cancelled(make)
                for buffer in buffers.values():
                    buffer[:] = b"later"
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


def get_behind_a_miss(queue, name, buffer):
    """A local hit would not need the owner."""
    return queue.get_many_into(["absent", name], [[], buffer], timeout=None)


def put(queue, name, buffer):
    return queue.put(name, buffer, timeout=None)


@pytest.mark.parametrize("cancelled", END_THEM + LEAVE_THEM_UNAWAITED + LEAVE_THEIR_TASKS_RUNNING)
def test_a_write_saves_only_the_bytes_that_it_was_given(
    elsewhere, buffers, cancel_and_reuse, cancelled
):
    for name, call in zip(buffers, cancel_and_reuse(cancelled, put), strict=True):
        expected = None
        with suppress(poolkv.Refused):
            call.result()
            expected = b"given"
        assert read(elsewhere, name) == expected


def test_a_shielded_task_finishes_the_calls_that_it_was_given(store, buffers, cancel_and_reuse):
    def save(queue, name, buffer):
        return queue.save([name], [[b"", memoryview(buffer).toreadonly()]], timeout=None)

    cancel_and_reuse(a_shielded_task_under_a_timeout, save)
    assert [read(store, name) for name in buffers] == [b"given"] * len(buffers)


@pytest.mark.parametrize(
    ("cancelled", "tidies_up"),
    [(each, True) for each in END_THEM]
    + [pytest.param(each, False, marks=known_bug("K15")) for each in LEAVE_THEM_UNAWAITED]
    + [pytest.param(in_an_eager_task, True, marks=known_bug("K15"))]
    + [pytest.param(by_a_cancel_that_was_bound_early, False, marks=known_bug(880))]
    + [pytest.param(through_an_iterator, False, marks=known_bug(881))]
    + [pytest.param(returned_by_a_task, False, marks=known_bug(881))]
    + [pytest.param(each, True, marks=known_bug("K15")) for each in LEAVE_THEM_UNAWAITED]
    + [pytest.param(each, False, marks=known_bug("K15")) for each in LEAVE_THEIR_TASKS_RUNNING],
)
def test_a_read_leaves_reused_buffers_alone(
    elsewhere, buffers, cancel_and_reuse, cancelled, tidies_up
):
    assert not any(elsewhere.put_many(buffers, [b"value"] * len(buffers), timeout=PATIENCE))
    cancel_and_reuse(cancelled, get_behind_a_miss, tidies_up)
    with promise():
        assert [*buffers.values()] == [b"later"] * len(buffers)


@pytest.mark.parametrize("is_bound_early", [False, True])
def test_the_reads_of_tasks_that_are_awaited_in_turn_end_before_the_loop_has_another_turn(
    cluster, store, elsewhere, buffers, is_bound_early
):
    assert not any(elsewhere.put_many(buffers, [b"value"] * len(buffers), timeout=PATIENCE))

    async def cancel_and_reuse(queue):
        with cluster.owners[0].paused():
            calls = [get_behind_a_miss(queue, *item) for item in buffers.items()]
            tasks = [asyncio.create_task(never_getting_to([call])) for call in calls]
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

        wait_until(have_all_ended, "they end")

    with store.queue() as queue:
        asyncio.run(cancel_and_reuse(queue))
    assert [*buffers.values()] == [b"later"] * len(buffers)


def test_a_shielded_task_finishes_the_reads_that_it_was_given(elsewhere, buffers, cancel_and_reuse):
    assert not any(elsewhere.put_many(buffers, [b"value"] * len(buffers), timeout=PATIENCE))
    cancel_and_reuse(a_shielded_task_under_a_timeout, get_behind_a_miss)
    assert [*buffers.values()] == [b"value"] * len(buffers)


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


@known_bug(833)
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
    with promise():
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
@pytest.mark.parametrize("method", ["get_many_into", "restore_into"])
def test_a_read_that_is_taken_late_has_filled_its_buffers_once(store, chain, method, take):
    assert not any(store.put_many(chain[:2], [b"first", b"two"], timeout=PATIENCE))
    memory = memoryview(bytearray(b"." * 16))

    async def restore(queue):
        lent = [[memory[8:11], memory[:0], memory[:4]], memory[4:8], memory[11:]]
        pending = finished_unawaited(queue, getattr(queue, method)(chain[:3], lent, PATIENCE))
        await take(queue, pending)
        return pending

    with store.queue() as queue:
        pending = asyncio.run(restore(queue))
    assert memory == b"st..two.fir....."
    memory[:] = bytes(16)
    assert pending.result()[:2] == [5, 3]
    assert memory == bytes(16)


def test_a_read_that_is_taken_late_still_refuses_overlapping_buffers(store, chain):
    assert not any(store.put_many(chain[:2], [b"first", b"other"], timeout=PATIENCE))
    memory = memoryview(bytearray(8))

    async def get(queue):
        lent = [memory[:5], memory[3:]]
        return await finished_unawaited(queue, queue.get_many_into(chain[:2], lent, PATIENCE))

    with store.queue() as queue:
        assert {*map(type, asyncio.run(get(queue)))} == {int, poolkv.InvalidArgument}


@pytest.mark.parametrize("is_drained", [False, True])
@pytest.mark.parametrize(
    "drop", [poolkv.Pending.interrupt, lambda call: call.close(), lambda call: call.queue.close()]
)
def test_a_finished_read_that_is_dropped_keeps_its_result_and_writes_no_more(
    store, key, drop, is_drained
):
    store.put(key, b"value", timeout=PATIENCE)
    buffer = bytearray(b"given")

    async def restore(queue):
        pending = finished_unawaited(queue, queue.restore_into([key], [buffer], PATIENCE))
        if is_drained:
            await ended(queue, [pending])
        brought, buffer[:] = bytes(buffer), b"later"
        drop(pending)
        return await pending, brought

    with store.queue() as queue:
        assert (*asyncio.run(restore(queue)), buffer) == ([5], b"value", b"later")


@pytest.mark.parametrize("take", [by_awaiting, by_its_result, by_seeing_it_done, by_polling])
@pytest.mark.parametrize("cancelled", LEAVE_THEM_UNAWAITED)
def test_a_finished_read_that_misses_a_cancellation_leaves_reused_buffers_alone(
    store, key, cancelled, take
):
    store.put(key, b"value", timeout=PATIENCE)
    buffer = bytearray(b"given")

    async def cancel_and_reuse(queue):
        pending = finished_unawaited(queue, queue.restore_into([key], [buffer], PATIENCE))
        with suppress(asyncio.CancelledError):
            await cancelled(lambda: [pending])
        buffer[:] = b"later"
        await take(queue, pending)

    with store.queue() as queue:
        asyncio.run(cancel_and_reuse(queue))
    assert buffer == b"later"


@pytest.mark.parametrize("is_bound_early", [False, True])
def test_a_read_that_nothing_refers_to_still_ends_with_its_maker(
    cluster, store, elsewhere, key, is_bound_early
):
    elsewhere.put(key, b"value", timeout=PATIENCE)
    buffer = bytearray(b"given")

    async def read_and_forget(queue):
        get_behind_a_miss(queue, key, buffer)
        await asyncio.Event().wait()

    async def cancel_and_reuse(queue):
        with cluster.owners[0].paused():
            task = asyncio.create_task(read_and_forget(queue))
            early = task.cancel
            await asyncio.sleep(0)
            (early if is_bound_early else task.cancel)()
            with suppress(asyncio.CancelledError):
                await task
            buffer[:] = b"later"
        await queue.get("absent", timeout=PATIENCE)  # The only thread is past the read.

    with store.queue(max_threads=1) as queue:
        asyncio.run(cancel_and_reuse(queue))
    assert buffer == b"later"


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
        await wrap(queue.get_many_into([key], [bytearray(100)], timeout=1))

    async def burst():
        with store.queue() as queue:
            await asyncio.gather(*(request(queue) for _ in range(1000)), return_exceptions=True)

    began = time.thread_time()  # The loop's own work, which a busy machine does not stretch.
    asyncio.run(burst())
    assert time.thread_time() - began < 1, "it has outlasted the calls' timeout"


def test_a_huge_table_is_searched_once_and_only_for_a_task_that_has_reads(store, key, monkeypatch):
    server = SimpleNamespace(table=dict.fromkeys(range(10_000)))
    searched, get_referents = [], gc.get_referents

    def counting(*carriers):
        searched.extend(each for each in carriers if each is server.table)
        return get_referents(*carriers)

    async def share_it():
        await asyncio.gather(*(asyncio.sleep(0, server.table) for _ in range(100)))

    async def finish(pending, _table):
        await pending

    async def prefetch(queue):
        awaited = get_behind_a_miss(queue, key, bytearray(5))
        await asyncio.gather(asyncio.sleep(0, server.table), awaited)
        await asyncio.create_task(finish(get_behind_a_miss(queue, key, bytearray(5)), server.table))
        pending = get_behind_a_miss(queue, key, bytearray(5))
        await asyncio.create_task(share_it())
        assert not searched
        await share_it()
        assert len(searched) == 1
        await pending

    monkeypatch.setattr(gc, "get_referents", counting)
    with store.queue() as queue:
        asyncio.run(prefetch(queue))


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
            queue.get_many_into([], [], PATIENCE)  # It has nothing else to wait for.
        before = sleeps_by_thread()
        assert await queue.put_many([key], [b"value"], timeout=PATIENCE) == [None]
        return sleeps_by_thread() - before

    with store.queue(max_threads=1) as queue:
        sleeps = asyncio.run(put_behind_prefetches(queue))
    assert sum(sleeps[thread] for thread in sleeps.keys() - others) < 1000


def resident_bytes():
    return int(Path("/proc/self/statm").read_text().split()[1]) * mmap.PAGESIZE


@known_bug(763)
def test_saves_of_blocks_that_are_there_take_no_memory(store, chain):
    blocks = [bytearray(b"x" * MIB) for _ in chain]
    assert not any(store.save(chain, blocks, PATIENCE))

    async def save_a_shared_prefix(queue):
        before = resident_bytes()
        calls = [queue.save(chain, blocks, PATIENCE) for _ in range(64)]
        grown = resident_bytes() - before
        await asyncio.gather(*calls)
        return grown

    with store.queue() as queue:
        grown = asyncio.run(save_a_shared_prefix(queue))
    with promise():
        assert grown < 128 * MIB


def test_a_queued_save_copies_no_more_once_its_time_has_run_out(store, key):
    value = mmap.mmap(-1, 256 * MIB)  # It is shared, so each page that is read becomes resident.

    async def save(queue):
        before = resident_bytes()
        (result,) = await queue.save([key], [value], timeout=0)
        return type(result), resident_bytes() - before < 64 * MIB

    with store.queue() as queue:
        assert asyncio.run(save(queue)) == (poolkv.Refused, True)
