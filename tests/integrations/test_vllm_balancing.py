"""`--enable-eplb`, which the CPU build lacks: vLLM's own code for a move, on stand-in workers."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
import torch
from test_vllm_connector import CHUNK, TOKENS, model, start  # noqa: F401
from vllm.distributed.eplb import eplb_state, rebalance_execute

from poolkv.integrations.vllm.weights import experts, watcher

# ruff: noqa: F811

ALL = 5 * CHUNK
RANKS, SLOTS = 2, 3
EXPERTS = torch.arange(20.0).view(5, 2, 2)


@pytest.fixture
def balancing(start):
    """Starts an engine whose ranks' slots hold these experts."""

    def start_engine(owner, placement, weights=EXPERTS):
        def watch(executor):
            executor.vllm_config.parallel_config.enable_eplb = True
            for worker in executor.workers:
                give_experts(worker, torch.tensor([placement]), weights)
            return watcher.Watcher(executor)

        with mock.patch("vllm_engine.Watcher", watch):
            return start(owner, ranks=RANKS)

    groups = itertools.cycle(SimpleNamespace(rank_in_group=rank) for rank in range(RANKS))
    with mock.patch.object(experts, "get_ep_group", side_effect=groups):
        yield start_engine


def give_experts(worker, placement, weights):
    own = weights[placement.view(RANKS, SLOTS)[worker.rank]]
    worker.model.experts = torch.nn.Parameter(own, requires_grad=False)
    rows = SimpleNamespace(expert_weights=[[worker.model.experts.view(SLOTS, -1)]])
    state = SimpleNamespace(model=rows, physical_to_logical_map=placement, pending_result="a move")
    worker.model_runner.eplb_state = SimpleNamespace(model_states={"any": state})


def state_of(worker):
    return worker.model_runner.eplb_state.model_states["any"]


def move(engine, placement, weights=EXPERTS):
    none = np.zeros(SLOTS, bool)
    received = rebalance_execute.TransferMetadata(none, ~none, none, 0, None, None)
    arrived = weights[placement].view(RANKS, SLOTS, -1)
    for worker in engine.executor.workers:
        eplb_state.move_from_buffer(
            expert_weights=state_of(worker).model.expert_weights[0],
            expert_weights_buffers=[arrived[worker.rank]],
            transfer_metadata=received,
            new_indices=np.array(placement),
            ep_rank=worker.rank,
        )
        state_of(worker).physical_to_logical_map[0] = torch.tensor(placement)


def begin_a_prompt(engine):
    request = engine.add(TOKENS)
    engine.step_until(lambda: request.num_computed_tokens, "it runs")


def test_servers_share_wherever_their_experts_lie_and_while_those_move(balancing):
    first = balancing(0, [0, 1, 2, 3, 4, 0])
    begin_a_prompt(first)
    move(first, [4, 3, 3, 2, 1, 0])
    first.drain()
    assert balancing(3, [1, 0, 4, 2, 3, 1]).run(TOKENS) == ALL


def test_the_same_bytes_as_other_experts_have_another_name(balancing):
    balancing(0, [0, 1, 2, 3, 4, 0]).run(TOKENS)
    assert balancing(3, [0, 1, 2, 4, 3, 0], EXPERTS[[0, 1, 2, 4, 3]]).run(TOKENS) == 0


def test_nothing_is_saved_after_a_move_that_brings_other_bytes(balancing):
    first = balancing(0, [0, 1, 2, 3, 4, 0])
    begin_a_prompt(first)
    move(first, [4, 3, 3, 2, 1, 0], EXPERTS.clamp(max=18))
    first.drain()
    assert balancing(3, [0, 1, 2, 3, 4, 0]).run(TOKENS) == 0


def test_a_move_does_not_hide_a_write_that_it_undoes(balancing):
    first = balancing(0, [0, 1, 2, 3, 4, 0])
    begin_a_prompt(first)
    first.executor.workers[1].model.experts.add_(1)
    move(first, [4, 3, 3, 2, 1, 0])
    first.drain()
    assert balancing(3, [0, 1, 2, 3, 4, 0]).run(TOKENS) == 0


def test_no_expert_moves_while_a_check_reads(balancing):
    engine, may_read = balancing(0, [0, 1, 2, 3, 4, 0]), threading.Event()
    read = experts.digest_rows

    def may_move_in_the_background():
        balancer, state = mock.Mock(async_worker_error=None), state_of(engine.executor.workers[0])
        with mock.patch.object(eplb_state, "get_ep_group"):
            return eplb_state.EplbState._all_ranks_result_ready(balancer, state)

    late = mock.Mock(side_effect=lambda rows: may_read.wait() and read(rows))
    with ThreadPoolExecutor(1) as balancer, mock.patch.object(experts, "digest_rows", late):
        try:
            engine.add(TOKENS)
            engine.step_until(lambda: late.called, "a check reads")
            assert not may_move_in_the_background()
            moving = balancer.submit(move, engine, [4, 3, 3, 2, 1, 0])
            assert not wait([moving], timeout=0.2).done
        finally:
            may_read.set()
        moving.result()
    engine.drain()
    engine.step_until(may_move_in_the_background, "the checks have ended")
    assert balancing(3, [0, 1, 2, 3, 4, 0]).run(TOKENS) == ALL


def test_an_engine_takes_another_engines_experts_but_no_others(balancing):
    everyone = []

    def gather(_worker, own):
        everyone.append(own)
        return everyone.copy()

    with mock.patch.multiple(
        watcher, engines_behind_a_block=lambda _: 2, _gather_from_engines=gather
    ):
        balancing(0, [3, 4] * 3)
        engine = balancing(0, [0, 1, 2] * 2)
    own = engine.scheduler.poolkv_watcher
    name = own.name
    move(engine, [4, 3, 3, 2, 1, 0])
    own._check_now()
    assert own.name == name
    move(engine, [4, 3, 3, 2, 1, 0], EXPERTS.clamp(max=18))
    with pytest.raises(RuntimeError, match="outside a pause"):
        own._check_now()
