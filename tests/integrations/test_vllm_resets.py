"""On a server only the caller of a reset waits for poolkv. vLLM's own entry point is used here."""

import sys
import traceback
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
from test_vllm_connector import CHUNK, TOKENS, held_up, model, start  # noqa: F401
from vllm.v1.engine.core import EngineCoreProc
from vllm.v1.request import RequestStatus

from engines import PATIENT
from harness import PATIENCE, wait_until
from known_bugs import known_bug, promise
from late_device import LateDevice
from poolkv.integrations import _loan
from poolkv.integrations._cache import BlockCache, Deadline
from poolkv.integrations.paged import Mover
from poolkv.integrations.vllm.connector import _worker
from random_model import prompt

# ruff: noqa: F811


def server_around(engine):
    """Each of the engine's steps then ends as in a server's loop."""
    core = EngineCoreProc.__new__(EngineCoreProc)
    core.scheduler, core.check_for_draft_tokens = engine.scheduler, False
    step = engine.step
    engine.step = lambda: (step(), core.post_step(model_executed=True))
    return core


def without_waiting():
    return mock.patch.multiple(_worker.WorkerSide, recall_pages=None)


@pytest.mark.parametrize("overlap_steps", [False, True])
@pytest.mark.parametrize("transfer", ["load", "save"])
def test_requests_are_served_while_a_reset_waits_for_the_store(start, transfer, overlap_steps):
    if transfer == "load":
        start(0).run(TOKENS)
    engine = start(3, overlap_steps=overlap_steps)
    server = server_around(engine)
    with held_up(transfer) as is_waiting, without_waiting():
        first = engine.add(TOKENS, 3)
        engine.step_until(is_waiting, "a transfer has begun")
        reset = server.reset_prefix_cache(True)
        engine.step_until(engine.add(prompt("meanwhile", 200), 3).is_finished, "another is served")
        assert not reset.done()
    engine.drain()
    assert reset.result(timeout=0)
    assert first.num_output_tokens == 3
    assert engine.run(prompt("meanwhile", 200)) == 0, "vLLM has forgotten it, and it was not saved"
    assert start(0).run(prompt("meanwhile", 200)) == 3 * CHUNK


def test_a_reset_that_waits_lets_no_load_begin_that_could_put_it_off_for_ever(start):
    start(0).run(TOKENS)
    engine = start(3)
    server = server_around(engine)
    with held_up("save") as is_waiting, without_waiting():
        engine.add(prompt("another", 200))
        engine.step_until(is_waiting, "a save has begun")
        reset, request = server.reset_prefix_cache(True), engine.add(TOKENS)
        engine.step_until(request.is_finished, "it is served")
    assert engine.cached_tokens[request.request_id] == 0
    engine.drain()
    assert reset.result(timeout=0)
    assert engine.run(TOKENS) == 5 * CHUNK


def test_a_plain_reset_waits_for_saves_unless_it_would_fail_in_any_case(start):
    engine = start(0)
    server = server_around(engine)
    with held_up("save") as is_waiting, without_waiting():
        request = engine.add(TOKENS, 150)
        engine.step_until(lambda: engine.cached_tokens, "it runs")
        assert server.reset_prefix_cache() is False
        engine.step_until(lambda: request.is_finished() and is_waiting(), "only saves are left")
        reset = server.reset_prefix_cache()
        engine.step()
        assert not reset.done()
    engine.drain()
    assert reset.result(timeout=0)
    assert start(3).run(TOKENS) == 5 * CHUNK
    assert server.reset_prefix_cache() is True


@pytest.mark.parametrize("transfer", ["load", pytest.param("save", marks=known_bug(59))])
def test_a_reset_in_the_callers_process_does_not_wait_for_the_store(start, transfer):
    if transfer == "load":
        start(0).run(TOKENS)
    engine = start(3)

    def refuse_to_wait(transfers, _timeout=None):
        with promise():
            assert all(each.done() for each in transfers)

    with (
        held_up(transfer) as is_waiting,
        mock.patch.object(_worker, "wait", refuse_to_wait),
    ):
        engine.add(TOKENS, 3)
        engine.step_until(is_waiting, "a transfer has begun")
        assert engine.scheduler.reset_prefix_cache(reset_running_requests=True)


@pytest.mark.parametrize("device", [lambda: None, LateDevice], ids=["host", "device"])
def test_a_reset_in_the_callers_process_gives_a_stalled_load_up(start, monkeypatch, device):
    """It goes on once its pages are another's. The model checks each slot that it attends to."""
    monkeypatch.setattr(_worker, "Mover", lambda *arguments: Mover(*arguments, device()))
    start(0).run(TOKENS)
    engine = start(3, settings=PATIENT | {"threads": 1}, pages=33)
    with held_up("load") as is_waiting:
        first = engine.add(TOKENS, 3)
        engine.step_until(is_waiting, "a transfer has begun")
        assert engine.scheduler.reset_prefix_cache(reset_running_requests=True)
        engine.scheduler.finish_requests(first.request_id, RequestStatus.FINISHED_ABORTED)
        other = engine.add(prompt("another", len(TOKENS)), 60)
        engine.step_until(lambda: other.num_output_tokens, "another has the pages")
    wait_until(lambda: not is_moving("load"), "the stalled transfer has ended")
    engine.drain()
    assert other.num_output_tokens == 60
    start(0).run(TOKENS)


def is_moving(transfer):
    stacks = map(traceback.extract_stack, sys._current_frames().values())
    return any(each.name == transfer and "paged" in each.filename for s in stacks for each in s)


@pytest.mark.parametrize("transfer", ["load", "save"])
def test_a_call_that_waits_for_its_owner_lets_go_of_recalled_pages(cluster, key, transfer):
    here, there = (BlockCache(cluster.owners[n].socket, key, **PATIENT) for n in (0, 3))
    assert there.save(["saved"], [[memoryview(b"value")]], Deadline(PATIENCE)) == [True]
    loan, pages = _loan.Loan(), [bytearray(b"given"), bytearray(b"given")]
    arguments = ["new", "saved"], [[memoryview(each)] for each in pages]
    with ThreadPoolExecutor(1) as thread, cluster.owners[0].paused():
        call = thread.submit(getattr(here, transfer), *arguments, _loan.UnderLoan(3600, loan))
        wait_until(lambda: loan._calls, "it waits for the owner")
        loan.recall()
        assert isinstance(call.exception(PATIENCE), _loan.Recalled)
    assert here.contains(["new", "saved"], Deadline(PATIENCE)) == [False, True]
