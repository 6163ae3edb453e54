"""The newest vLLM takes a request out of a step that it has planned, to let an urgent one run."""

from contextlib import ExitStack, closing

import pytest
from test_vllm_connector import model  # noqa: F401
from vllm.v1.core.sched.interface import PauseState
from vllm.v1.request import RequestStatus
from vllm_offloading import OffloadingEngine

from engines import PATIENT, documented_config
from random_model import prompt
from vllm_engine import Engine

# ruff: noqa: F811


@pytest.fixture(params=["connector", "tier"])
def start(request, cluster, model, key):
    def start_engine(owner, **options):
        socket, settings = cluster.owners[owner].socket, PATIENT | {"namespace": key}
        if request.param == "tier":
            kind, config = OffloadingEngine, documented_config("vllm-tier", socket, **settings)
        else:
            kind, config = Engine, documented_config("vllm", socket, chunk_tokens=32, **settings)
        return stack.enter_context(closing(kind(config, model, **options)))

    with ExitStack() as stack:
        yield start_engine


def test_pages_that_were_planned_and_never_computed_are_no_hit_anywhere(start):
    engine = start(0, pages=35, scheduling_policy="priority", long_prefill_token_threshold=68)
    tokens = prompt("preempted", 504)
    preempted = engine.add(tokens, priority=1)
    engine.step_until(lambda: preempted.num_computed_tokens == 400, "it has two steps left")
    # It scores its prompt, and so waits for no lookup.
    engine.add(prompt("urgent", 32), 2, prompt_logprobs=1, priority=0)
    engine.step()
    # One request's last step takes the last free pages, and then the urgent one needs a third.
    engine.step()
    assert preempted.status == RequestStatus.PREEMPTED
    _, own_hit, *_ = engine.scheduler.kv_cache_manager.get_computed_blocks(preempted)
    engine.pause()  # Until its saves have ended, or the last chunks might find them at their limit.
    engine.scheduler.set_pause_state(PauseState.UNPAUSED)
    engine.drain()
    assert start(3).run(tokens) >= 480
    assert own_hit == 464, "vLLM keeps the pages that it did compute"
