"""The check of the weights runs beside the steps of the newest vLLM's scheduler."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from unittest import mock

import pytest
from test_vllm_connector import CHUNK, TOKENS, model, start  # noqa: F401
from test_vllm_unproven import at_the_worst_times, either_way  # noqa: F401
from test_vllm_updates import ALL
from vllm.v1.executor.abstract import Executor
from vllm.v1.executor.multiproc_executor import MultiprocExecutor

from harness import PATIENCE
from poolkv.integrations._digest import Weights
from poolkv.integrations.vllm.weights.after_calls import drop_unread_answers
from poolkv.integrations.vllm.weights.watcher import watcher_of
from random_model import prompt

# ruff: noqa: F811


@contextmanager
def slow_check():
    """One rank's next check reads, but does not end before this. Gives whether it has read."""
    real, turn = Weights.digest, threading.Semaphore()
    has_read, may_end = threading.Event(), threading.Event()

    def digest(weights, without):
        name = real(weights, without)
        if turn.acquire(blocking=False):
            has_read.set()
            assert may_end.wait(PATIENCE)
        return name

    with mock.patch.object(Weights, "digest", digest):
        try:
            yield has_read.is_set
        finally:
            may_end.set()


def write_uncounted(engine):
    engine.executor.workers[0].model.weight.numpy()[...] += 1


@either_way
@pytest.mark.parametrize("ranks", [1, 2])
def test_requests_are_served_during_a_check_and_saves_wait_for_it(start, overlap_steps, ranks):
    engine = start(0, ranks=ranks, overlap_steps=overlap_steps)
    peer = start(3, ranks=ranks, transfer={"kv_role": "kv_consumer"})
    with slow_check() as has_read:
        engine.add(TOKENS)
        engine.step_until(has_read, "the check is under way")
        engine.step_until(engine.add(prompt("meanwhile", 100), 50).is_finished, "it serves")
        assert peer.run(TOKENS[:100]) == 0
    engine.drain()
    assert peer.run(TOKENS) == ALL


@either_way
def test_a_check_does_not_speak_for_a_step_that_ended_after_it_began(start, overlap_steps):
    engine = start(0, overlap_steps=overlap_steps)
    with slow_check() as has_read:
        engine.add(TOKENS[:70])
        engine.step_until(has_read, "the check is under way")
        write_uncounted(engine)
        engine.step_until(engine.add(TOKENS, is_misled=True).is_finished, "it serves")
    engine.drain()
    assert start(3).run(TOKENS) == CHUNK


@pytest.mark.parametrize("source", ["its own cache", "the pool"])
def test_only_hits_wait_for_an_audit(start, source):
    engine = start(0)
    (engine if source == "its own cache" else start(3)).run(TOKENS)
    write_uncounted(engine)
    watcher_of(engine.executor.vllm_config.kv_transfer_config.engine_id)._audit_at = 0
    with slow_check():
        hit = engine.add(TOKENS)
        engine.step_until(engine.add(prompt("no hit", 20), 50).is_finished, "it serves")
    engine.drain()
    assert engine.cached_tokens[hit.request_id] == 0


def test_no_call_reaches_the_workers_while_a_check_reads_their_memory(start):
    engine = start(0)
    with ThreadPoolExecutor() as threads:
        with slow_check() as has_read:
            engine.add(TOKENS[:70])
            engine.step_until(has_read, "the check is under way")
            sleep = threads.submit(engine.executor.collective_rpc, lambda worker: "asleep")
            with pytest.raises(TimeoutError):
                sleep.result(0.2)
        assert sleep.result(PATIENCE) == ["asleep"]


def test_a_gap_between_requests_begins_no_check_and_idleness_does(start, monkeypatch):
    engine = start(0)
    engine.run(prompt("from which it learns what a check costs", len(TOKENS)))
    monkeypatch.setattr(f"{watcher_of.__module__}._IDLE_AFTER_SECONDS", float("inf"))
    with mock.patch(f"{watcher_of.__module__}.Check") as check:
        engine.step_until(engine.add(TOKENS).is_finished, "it is answered")
        for _ in range(20):
            engine.step()
    assert not check.called
    monkeypatch.setattr(f"{watcher_of.__module__}._IDLE_AFTER_SECONDS", 0)
    engine.drain()
    assert start(3).run(TOKENS) == ALL


def test_a_probe_of_health_makes_no_request_wait_for_a_check(start):
    """Bug 913. vLLM's /health_generate sends it to an idle engine."""
    engine = start(0)
    engine.run(TOKENS)
    watcher = watcher_of(engine.executor.vllm_config.kv_transfer_config.engine_id)
    with mock.patch.object(watcher, "call_workers", return_value=[None]) as call:
        Executor.probe_forward(engine.executor)
    assert [each.args for each in call.call_args_list] == [("probe_forward",)]
    with slow_check():
        engine.step_until(engine.add(prompt("next", 20)).is_finished, "it serves")
    engine.drain()
    assert watcher.name and not watcher.is_mixed


def test_after_a_failed_call_an_executor_gets_no_message_in_an_older_form(monkeypatch):
    """Whatever the number of its build."""
    monkeypatch.setattr("vllm.__version_tuple__", (0, 36, 0, "rc2"))
    executor = object.__new__(MultiprocExecutor)
    executor.rpc_broadcast_mq, executor.response_mqs = mock.Mock(), []
    drop_unread_answers(executor, RuntimeError("Worker failed with error"))
    executor.rpc_broadcast_mq.enqueue.assert_not_called()
