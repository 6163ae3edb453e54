"""Bug 197. vLLM 0.32's scheduler, with no model: the CPU cannot give a state from within a step."""

import uuid
from contextlib import closing

import pytest
import torch
from random_layers import write_qwen3_next
from vllm import SamplingParams
from vllm.engine.arg_utils import EngineArgs
from vllm.utils.hashing import sha256
from vllm.v1 import kv_cache_interface as specs
from vllm.v1.core import kv_cache_utils
from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.outputs import ModelRunnerOutput
from vllm.v1.request import Request
from vllm.v1.structured_output import StructuredOutputManager

from poolkv.integrations.vllm.weights.planned import PlannedPages
from random_model import prompt, write_model
from vllm_servers import FORKING, Server, on_poolkv

PAGES, PAGE_TOKENS, HASH_TOKENS = 100, 16, 4
ATTENTION = specs.FullAttentionSpec(
    block_size=PAGE_TOKENS, num_kv_heads=1, head_size=1, dtype=torch.float32
)
MAMBA_2 = specs.MambaSpec(
    block_size=PAGE_TOKENS,
    shapes=((2 * PAGE_TOKENS,),),
    dtypes=(torch.float32,),
    mamba_cache_mode="align",
    num_prefill_checkpoint_blocks=1,
    prefill_checkpoint_alignment=1,
)


class Engine:
    """A state is the tokens that it has seen. Each step checks the one that it goes on from."""

    def __init__(self, model):
        flags = EngineArgs(str(model), skip_tokenizer_init=True, async_scheduling=False)
        config = flags.create_engine_config()
        cache = config.cache_config
        cache.num_gpu_blocks, cache.block_size, cache.mamba_cache_mode = PAGES, PAGE_TOKENS, "align"
        groups = [specs.KVCacheGroupSpec(["0"], ATTENTION), specs.KVCacheGroupSpec(["1"], MAMBA_2)]
        pages = specs.KVCacheConfig(PAGES, [], groups, cache.prefix_cache_retention_interval)
        grammars = StructuredOutputManager(config)
        self._scheduler = Scheduler(config, pages, grammars, PAGE_TOKENS, HASH_TOKENS)
        self._states = {}  # By page.
        PlannedPages(self._scheduler)
        kv_cache_utils.init_none_hash(sha256)

    def run(self, tokens) -> int:
        """Gives the number of cached tokens."""
        name, sampling = uuid.uuid4().hex, SamplingParams(max_tokens=1)
        hasher = kv_cache_utils.get_request_block_hasher(HASH_TOKENS, sha256)
        request = Request(name, tokens, sampling, None, block_hasher=hasher)
        self._scheduler.add_request(request)
        starts = []
        while not request.is_finished():
            plan = self._scheduler.schedule()
            for source, target in plan.kv_cache_block_copies or ():
                self._states[target] = self._states.get(source)
            starts.append(request.num_computed_tokens - plan.num_scheduled_tokens[name])
            self._compute(request, starts[-1], request.num_computed_tokens)
            sampled = [] if request.is_prefill_chunk else [1]
            output = ModelRunnerOutput([name], {name: 0}, [sampled])
            self._scheduler.update_from_output(plan, output)
        return starts[0]

    def _compute(self, request, start, end):
        tokens = request.prompt_token_ids
        _, table = self._scheduler.kv_cache_manager.get_block_ids(request.request_id)
        if start:
            assert self._states[table[(start - 1) // PAGE_TOKENS]] == tokens[:start]
        last = (end - 1) // PAGE_TOKENS
        self._states[table[last]] = tokens[:end]
        within = specs.get_mamba_prefill_checkpoint_position(end, HASH_TOKENS, False)
        if specs.is_mamba_prefill_checkpoint_valid(start, end, within, HASH_TOKENS, PAGE_TOKENS, 1):
            self._states[table[last - 1]] = tokens[:within]


def test_a_state_that_a_step_has_left_within_a_page_is_no_hit(tmp_path):
    """The third request goes from 36 tokens to 89, and parts from the second after 48."""
    engine, shared = Engine(write_model(tmp_path)), prompt("shared", 48)
    assert engine.run(shared[:37]) == 0
    assert engine.run(shared + prompt("first", 41)) == 36
    assert engine.run(shared + prompt("second", 41)) == 36
    assert engine.run(shared + prompt("third", 41)) == 36
    assert engine.run(shared + prompt("third", 41)) == 88


def test_a_server_that_would_half_copy_a_page_is_refused(cluster, tmp_path):
    """Bug 422."""
    flags = ["--dtype", "bfloat16", "--prefix-match-unit", 16, *on_poolkv(cluster.owners[0])]
    with closing(Server(write_qwen3_next(tmp_path), *flags, program=FORKING)) as server:
        with pytest.raises(AssertionError, match="the server ended"):
            server.wait_until_ready()
        assert "leave out --prefix-match-unit" in server.log()
