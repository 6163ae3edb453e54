"""A host that has more writes than it delivers sheds saves, before they cost anything."""

import itertools
import select
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from unittest import mock

import pytest

import poolkv
from harness import MIB, PATIENCE, metric, put_eventually, read, wait_until
from poolkv.integrations._cache import BlockCache
from poolkv.integrations._jobs import MOST_SAVES_PER_THREAD, Jobs

WRITERS = 6


@contextmanager
def line_of_puts(store, size=2 * MIB):
    """Each is larger than the host's credit, so all but one stand in line."""
    is_over = threading.Event()
    value = bytes(size)

    def write(writer):
        while not is_over.is_set():
            with suppress(poolkv.Refused, poolkv.OutcomeUnknown):
                store.put(f"load/{writer}", value, timeout=PATIENCE)

    with ThreadPoolExecutor(WRITERS) as threads:
        ended = threads.map(write, range(WRITERS))
        try:
            yield
        finally:
            is_over.set()
        list(ended)


def test_a_save_is_shed_whole_behind_a_line_and_taken_once_that_has_gone(start_cluster):
    cluster = start_cluster(owners=2, pool_mib=32)
    store, numbers = cluster.connect(0), itertools.count()
    put_eventually(store, "first", b"value")
    blocks, keys = [bytes(MIB)] * 6, []

    def is_shed():
        keys[:] = [f"chain/{next(numbers)}" for _ in blocks]
        errors = store.save(keys, blocks, PATIENCE, patience=0)
        return all(
            isinstance(each, poolkv.Refused) and "overloaded" in str(each) for each in errors
        )

    with line_of_puts(cluster.connect(0)):
        wait_until(lambda: store.save_wait(PATIENCE) > 0, "workers see the line")
        wait_until(lambda: metric(cluster.owners[0], "save_wait_seconds") > 0, "operators do")
        wait_until(is_shed, "a save is shed")

    wait_until(lambda: store.save_wait(PATIENCE) == 0, "the line has gone")
    wait_until(lambda: store.contains_many(keys) == [False] * len(keys), "none has a value")
    wait_until(
        lambda: not any(store.save(keys[:1], [b"late"], PATIENCE, patience=0)), "it is saved"
    )
    assert read(cluster.connect(1), keys[0]) == b"late"


def test_a_worker_that_only_loads_stands_in_line_and_one_that_restores_is_shed(start_cluster):
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=64)
    store, filler = cluster.connect(0), cluster.connect(0)
    slots, size = [], 16 * MIB  # No room that large is left between the slots.
    for index in range(57):
        if index % 4 == 3:
            slots.append(filler.reserve(f"slot {index}", MIB, timeout=PATIENCE))
        else:
            put_eventually(filler, f"value {index}", bytes(MIB))

    def is_shed(timeout: float) -> bool:
        wait_until(lambda: store.save_wait(PATIENCE) > timeout / 16, "the line is long")
        began = time.monotonic()
        (error,) = store.save(["block"], [bytes(size)], timeout)
        assert isinstance(error, poolkv.Refused)
        return "overloaded" in str(error) and time.monotonic() - began < timeout / 2

    with line_of_puts(cluster.connect(0), size):
        try:
            assert not is_shed(timeout=3) or store.save_wait(PATIENCE) > 2
            wait_until(lambda: not store.restore(["block"], PATIENCE) and is_shed(3), "it is shed")
        finally:
            for slot in slots:
                slot.abort()


@pytest.mark.parametrize(("wait", "has_credit"), [(0, True), (24, True), (26, False)])
def test_an_engine_begins_no_save_behind_a_long_line(wait, has_credit):
    with mock.patch.object(poolkv, "connect") as connect:
        connect.return_value.save_wait.return_value = wait
        assert BlockCache(timeout=100).has_credit() == has_credit


def test_an_engines_saves_queue_within_bounds_and_hold_up_no_load():
    has_credit, has_begun, may_end = mock.Mock(), threading.Event(), threading.Event()
    jobs = Jobs(1, has_credit)

    def save():
        has_begun.set()
        return [may_end.wait(PATIENCE)]

    for number in range(MOST_SAVES_PER_THREAD + 1):
        jobs.submit_save(number, 1, save)
    assert jobs.take_finished() == [(MOST_SAVES_PER_THREAD, [False])]
    jobs.submit("load", 1, lambda: [True])
    assert select.select([jobs.fd], [], [], PATIENCE)[0]
    assert jobs.take_finished() == [("load", [True])]

    assert has_begun.wait(PATIENCE)
    has_credit.return_value = False
    may_end.set()
    jobs.wait_for_all()
    shed = [(number, [False]) for number in range(1, MOST_SAVES_PER_THREAD)]
    assert jobs.take_finished() == [(0, [True]), *shed]
    jobs.submit_save("late", 1, save)
    assert jobs.take_finished() == [("late", [False])]
    jobs.close()
