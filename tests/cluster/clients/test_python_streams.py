"""Restores that hand over each block as it arrives."""

import _thread
import asyncio
import os
import signal
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from operator import methodcaller

import pytest

import poolkv
from harness import MIB, PATIENCE, payload


def save(store, keys, size=100_000):
    blocks = [payload(key, size) for key in keys]
    for key, block in zip(keys, blocks, strict=True):
        store.put(key, block)
    return blocks


def test_a_stream_goes_beyond_the_budget_and_ends_at_a_gap(store, elsewhere, key):
    keys = [f"{key}/{index}" for index in range(store.limits().budget_bytes // MIB + 8)]
    blocks = save(elsewhere, keys, MIB)
    with store.restore_stream([*keys, "missing", keys[0]], timeout=60) as stream:
        assert [bytes(view) for view in stream] == blocks
    assert list(stream) == []
    elsewhere.delete_many(keys)


def test_a_stream_from_a_queue(store, elsewhere, chain):
    blocks = save(elsewhere, chain)

    async def restore():
        with store.queue() as queue:
            return [bytes(view) async for view in queue.restore_stream([*chain, "missing"])]

    assert asyncio.run(restore()) == blocks


def test_a_stream_from_a_queue_keeps_no_block_that_it_has_given(start_cluster):
    store = start_cluster(masters=1, owners=2, pool_mib=64).connect(0)
    keys = ["a", "b", "c"]
    size = store.limits().budget_bytes // 2 + MIB  # So no two can be held at once.
    save(store, keys, size)

    async def restore():
        sizes = []
        with store.queue() as queue:
            async for view in queue.restore_stream(keys, timeout=PATIENCE):
                sizes.append(len(view))
                del view
        return sizes

    assert asyncio.run(restore()) == [size] * len(keys)


def test_a_block_is_handed_over_while_the_next_cannot_come(start_cluster):
    cluster = start_cluster(owners=3, replicas=1)
    held = {}
    for index in (1, 2):
        writer = cluster.connect(index)
        for key in (f"{index}/{number}" for number in range(8)):
            save(writer, [key])
            held[writer.where(key).owners[0]] = key
    keys = [held[owner.name] for owner in cluster.owners[1:]]
    store = cluster.connect(0)
    with cluster.owners[2].paused():
        stream = store.restore_stream(keys, timeout=60)
        first = next(stream)
        assert (bytes(first), first.was_local) == (payload(keys[0], 100_000), False)
        # The owner counts a read's blocks when it answers.
        assert 'gets_total{result="remote_hit"} 0' in cluster.owners[0].fetch("/metrics")
    assert [bytes(view) for view in stream] in ([], [payload(keys[1], 100_000)])


def test_ctrl_c_closes_a_stream(cluster, store, key):
    save(store, [key])
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    try:
        with cluster.owners[0].paused():
            stream = store.restore_stream(["missing", key], timeout=None)
            signal.setitimer(signal.ITIMER_REAL, 0.1)
            with pytest.raises(KeyboardInterrupt):
                next(stream)
    finally:
        signal.signal(signal.SIGALRM, signal.SIG_DFL)
    assert list(stream) == []


@pytest.mark.parametrize("when", ["before its call", "as it returns"])
@pytest.mark.parametrize("error", [KeyboardInterrupt, TimeoutError, SystemExit])
def test_ctrl_c_closes_a_stream_that_did_not_have_to_wait(store, chain, when, error):
    save(store, chain)
    stream = store.restore_stream(chain)
    next(stream)
    calls = [_thread.interrupt_main, stream.__next__]
    if when == "as it returns":
        calls.reverse()
    with raised_by_a_handler(error):
        list(map(methodcaller("__call__"), calls))  # No line of Python runs between them.
    assert list(stream) == []


@contextmanager
def raised_by_a_handler(error: type[BaseException]) -> Iterator[None]:
    """Within it, `_thread.interrupt_main` stands for a signal whose handler raises `error`."""

    def handler(*_: object) -> None:
        raise error

    previous = signal.signal(signal.SIGINT, handler)
    try:
        with pytest.raises(error):
            yield
    finally:
        signal.signal(signal.SIGINT, previous)


def test_a_stream_goes_on_after_a_block_is_skipped_or_its_user_fails(store, chain):
    blocks = save(store, chain)
    stream = store.restore_stream(chain)
    next(stream)
    with pytest.raises(TypeError):
        for view in stream:
            abs(view)
    assert [bytes(view) for view in stream] == blocks[2:]


def test_an_exception_that_drops_an_awaited_block_ends_its_stream(store, chain):
    save(store, chain)

    async def restore():
        with store.queue() as queue:
            stream = queue.restore_stream(chain)
            with raised_by_a_handler(TimeoutError):
                print(await anext(stream), _thread.interrupt_main())
            return [view async for view in stream]

    assert asyncio.run(restore()) == []


def test_a_block_that_is_left_in_its_task_ends_its_stream(store, chain):
    blocks = save(store, chain)

    async def restore():
        with store.queue() as queue:
            stream = queue.restore_stream(chain)
            for block in blocks[:2]:
                assert bytes(await asyncio.ensure_future(anext(stream))) == block
                await asyncio.sleep(0)  # The loop lets go of the task.
            waiter, task = asyncio.current_task(), asyncio.ensure_future(anext(stream))
            task.add_done_callback(lambda _: waiter.cancel())
            with suppress(asyncio.CancelledError):
                await task
                raise AssertionError("the cancellation came too late")
            del task
            return [view async for view in stream]

    assert len(blocks) > 3
    assert asyncio.run(restore()) == []


def test_an_exception_that_drops_a_queues_tickets_leaves_no_task_waiting(store, key):
    def raise_after_drain(frame, event, _):
        if event == "call" and frame.f_code.co_name == "wake":
            raise TimeoutError  # This also ends the tracing.

    async def get():
        loop, errors = asyncio.get_running_loop(), []
        loop.set_exception_handler(lambda _, context: errors.append(type(context["exception"])))
        with store.queue() as queue:
            sys.setprofile(raise_after_drain)
            async with asyncio.timeout(PATIENCE):
                return await queue.get(key), errors

    assert asyncio.run(get()) == (None, [TimeoutError])


def test_a_cancelled_stream_never_gives_a_block_in_the_place_of_another(store, chain):
    blocks = save(store, chain)

    async def restore():
        with store.queue() as queue:
            stream = queue.restore_stream(chain)
            assert bytes(await anext(stream)) == blocks[0]
            second = asyncio.ensure_future(anext(stream))
            await asyncio.sleep(0)
            second.cancel()
            await asyncio.wait([second])
            return [view async for view in stream]

    assert asyncio.run(restore()) == []


def test_a_forked_child_cannot_use_its_parents_stream(store, chain):
    blocks = save(store, chain)
    stream = store.restore_stream(chain)
    if (child := os.fork()) == 0:
        try:
            next(stream)
        except poolkv.Error:
            stream.close()
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(child, 0)[1] == 0
    assert [bytes(view) for view in stream] == blocks
