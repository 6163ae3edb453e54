"""A caller in the engine's process goes on after a Ctrl-C, for which vLLM drops a step's output."""

import signal
from concurrent.futures import wait
from contextlib import nullcontext
from unittest import mock

import pytest
from test_vllm_connector import CHUNK, TOKENS, failing_loads, held_up, model, start  # noqa: F401
from vllm.v1.engine.core import EngineCore
from vllm.v1.request import RequestStatus

from poolkv.integrations.vllm.connector._worker import _side_of
from poolkv.integrations.vllm.weights.interrupts import deferring_an_interrupt

# ruff: noqa: F811

either_way = pytest.mark.parametrize("overlap_steps", [False, True])


def end_transfers(engine):
    engine.scheduler.poolkv_watcher.call_workers(wait_for_transfers)


def wait_for_transfers(worker):
    side = _side_of(worker)
    wait([*side._loads.values(), *side._saves.values()])


def interrupt_a_step(engine):
    """Once the workers have made their reports."""
    interrupt = mock.patch.object(engine._aggregator, "aggregate", side_effect=KeyboardInterrupt)
    with interrupt, pytest.raises(KeyboardInterrupt):
        engine.step()


def add_with_an_unreported_load(engine):
    with held_up("load") as is_waiting:
        request = engine.add(TOKENS, 3)
        engine.step_until(is_waiting, "its load has begun")
    end_transfers(engine)
    return request


def stops_waiting(engine, request):
    """No step races with a transfer here, so a few are enough."""
    for _ in range(10):
        end_transfers(engine)
        engine.step()
    return request.status != RequestStatus.WAITING_FOR_REMOTE_KVS


@either_way
@pytest.mark.parametrize("load_fails", [False, True])
@pytest.mark.parametrize("steps", ["x", "xx", "x.x", "x..x", ".x"])
def test_a_request_goes_on_if_the_step_that_reports_its_load_is_interrupted(
    start, overlap_steps, load_fails, steps
):
    """Each x is interrupted: also a step that would repeat the report, or one that follows it."""
    start(0).run(TOKENS)
    engine = start(3, overlap_steps=overlap_steps)
    with failing_loads(lambda index, name: index == 2) if load_fails else nullcontext():
        request = add_with_an_unreported_load(engine)
    with mock.patch.object(engine.scheduler, "max_num_scheduled_tokens", 0):  # None is half done.
        for step in steps:
            interrupt_a_step(engine) if step == "x" else engine.step()
    assert stops_waiting(engine, request)
    engine.drain()
    assert request.num_output_tokens == 3


@either_way
def test_an_aborted_request_gives_back_the_pages_of_a_load_whose_report_was_lost(
    start, overlap_steps
):
    start(0).run(TOKENS)
    engine = start(3, overlap_steps=overlap_steps)
    request = add_with_an_unreported_load(engine)
    interrupt_a_step(engine)
    engine.scheduler.finish_requests(request.request_id, RequestStatus.FINISHED_ABORTED)
    engine.drain()
    assert engine.run(TOKENS) == 5 * CHUNK


@either_way
def test_a_save_gives_back_its_pages_if_the_step_that_reports_it_is_interrupted(
    start, overlap_steps
):
    engine = start(0, overlap_steps=overlap_steps)
    with held_up("save") as is_waiting:
        request = engine.add(TOKENS)
        engine.step_until(lambda: request.is_finished() and is_waiting(), "only saves are left")
    end_transfers(engine)
    interrupt_a_step(engine)
    engine.drain()


def test_the_next_step_finds_no_page_that_an_interrupted_one_left_unwritten(start):
    engine = start(0, transfer={"kv_role": "kv_producer"})
    core = mock.MagicMock(scheduler=engine.scheduler)
    core._should_throttle_prefills.return_value = False
    core.model_executor.execute_model.side_effect = KeyboardInterrupt
    request = engine.add(TOKENS[:60])  # Too short to wait for a lookup.
    with pytest.raises(KeyboardInterrupt):
        EngineCore.step(core)
    assert request.num_computed_tokens == 60
    engine.scheduler.finish_requests(request.request_id, RequestStatus.FINISHED_ABORTED)
    assert engine.run(TOKENS[:60]) == 0


def test_a_request_on_two_ranks_goes_on_after_an_interrupted_step(start):
    start(0, ranks=2).run(TOKENS)
    engine = start(3, ranks=2)
    request = add_with_an_unreported_load(engine)
    interrupt_a_step(engine)
    assert stops_waiting(engine, request)
    engine.drain()


def test_a_request_goes_on_if_the_step_that_orders_its_load_never_reaches_the_worker(start):
    start(0).run(TOKENS)
    engine = start(3)
    request, execute = engine.add(TOKENS), engine._execute

    def interrupt_a_load(plan):
        if plan.kv_connector_metadata.loads:
            raise KeyboardInterrupt
        return execute(plan)

    with mock.patch.object(engine, "_execute", interrupt_a_load), pytest.raises(KeyboardInterrupt):
        engine.step_until(request.is_finished, "its load is ordered")
    assert stops_waiting(engine, request)
    engine.drain()


@either_way
def test_a_ranks_failure_counts_though_only_an_interrupted_step_told_of_it(start, overlap_steps):
    """vLLM has counted that rank's report by then, and drops the pages that it named."""
    start(0, ranks=2).run(TOKENS)
    engine = start(3, ranks=2, overlap_steps=overlap_steps)
    first, second = (rank.connector for rank in engine.ranks)
    with (
        held_up("load") as is_waiting,
        mock.patch.object(first._cache, "load", lambda names, *_: [False] * len(names)),
        mock.patch.object(second._worker, "take_loads", return_value=(set(), set())),
    ):
        with mock.patch.object(first._worker, "take_loads", return_value=(set(), set())):
            request = engine.add(TOKENS, 3)
            engine.step_until(is_waiting, "its load has begun")
        first._worker._loads[request.request_id].result()
        engine._execute(engine.scheduler.schedule())  # Its output is dropped.
    engine.drain()
    assert request.num_output_tokens == 3


def test_one_ctrl_c_waits_for_the_end_of_a_call_and_a_second_does_not(request):
    def signals_survived(count):
        survived = 0
        with pytest.raises(KeyboardInterrupt), deferring_an_interrupt():
            for _ in range(count):
                signal.raise_signal(signal.SIGINT)
                survived += 1
        assert signal.getsignal(signal.SIGINT) is signal.default_int_handler
        return survived

    earlier = signal.signal(signal.SIGINT, signal.default_int_handler)
    request.addfinalizer(lambda: signal.signal(signal.SIGINT, earlier))
    assert [*map(signals_survived, (1, 3))] == [1, 1]
