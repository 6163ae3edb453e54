"""The newest vLLM's scheduler and paged KV cache, around a stand-in for the model.

Its wheel needs a GPU to run a model. See vllm_rank.py for what the stand-in checks.
"""

from __future__ import annotations

import itertools
import zlib
from collections import defaultdict, deque
from unittest import mock

import numpy as np
import torch
from vllm import SamplingParams
from vllm.config import KVTransferConfig
from vllm.distributed.kv_transfer.kv_connector.utils import (
    KVOutputAggregator,
    get_transferred_mrope_position_delta,
)
from vllm.engine.arg_utils import EngineArgs
from vllm.platforms import current_platform
from vllm.utils.hashing import sha256
from vllm.v1.core import kv_cache_utils
from vllm.v1.core.kv_cache_planning import get_global_kv_cache_groups, plan_kv_cache
from vllm.v1.core.sched.interface import PauseState
from vllm.v1.core.single_type_kv_cache_manager import (
    ChunkedLocalAttentionManager,
    FullAttentionManager,
    MambaManager,
    SlidingWindowManager,
)
from vllm.v1.engine.core import EngineCore
from vllm.v1.kv_cache_interface import AttentionSpec, MambaSpec, MLAAttentionSpec
from vllm.v1.outputs import DraftTokenIds, ModelRunnerOutput
from vllm.v1.request import Request
from vllm.v1.structured_output import StructuredOutputManager
from vllm_rank import PAGE_TOKENS, Rank, Work

from harness import PATIENCE, wait_until
from poolkv.integrations.vllm.weights.watcher import Watcher
from random_model import VOCABULARY
from vllm_worker import Executor, number_in

GUESSES = 3  # Of a draft, in each step.
SPEC = AttentionSpec(block_size=PAGE_TOKENS, num_kv_heads=2, head_size=8, dtype=torch.float32)
FULL = FullAttentionManager.layer_config(SPEC)
LATENT = FullAttentionManager.layer_config(
    MLAAttentionSpec(
        block_size=PAGE_TOKENS, num_kv_heads=1, head_size=32, dtype=torch.float32, max_tp_shards=1
    )
)


def windowed(tokens):
    return SlidingWindowManager.layer_config(SPEC, sliding_window=tokens)


def local(tokens):
    return ChunkedLocalAttentionManager.layer_config(SPEC, attention_chunk_size=tokens)


def recurrent(**params):
    spec = MambaSpec(PAGE_TOKENS, ((SPEC.page_size_bytes // 4,),), (torch.float32,))
    return MambaManager.layer_config(spec, enable_prefix_caching=True, **params)


class Engine:
    def __init__(
        self,
        transfer: dict,
        model,
        layers=(FULL, FULL),
        ranks=1,
        stages=1,
        draft=None,
        pages=256,
        layout="LBHNC",
        backend="FLASH_ATTN",
        overlap_steps=False,
        change=lambda config: None,
        before_handshake=lambda config: None,
        **arguments,
    ):
        if draft:
            speculation = {"method": "eagle", "model": str(draft)}
            arguments["speculative_config"] = speculation | {"num_speculative_tokens": GUESSES}
        arguments = {"max_model_len": 512, "max_num_batched_tokens": 100} | arguments
        flags = EngineArgs(
            model=str(model),
            skip_tokenizer_init=True,
            block_size=PAGE_TOKENS,
            max_num_seqs=8,
            num_gpu_blocks_override=pages,
            tensor_parallel_size=ranks,
            pipeline_parallel_size=stages,
            kv_transfer_config=KVTransferConfig(**transfer),
            **arguments,
        )
        # It asks for the CPU's kernels, which the stand-in does not use.
        with mock.patch.object(type(current_platform), "check_and_update_config"):
            config = flags.create_engine_config()
        config.scheduler_config.async_scheduling = overlap_steps
        config.cache_config.kv_cache_layout = layout
        change(config)
        self._config = config
        named = [(f"layers.{index}", layer) for index, layer in enumerate(layers)]
        size = len(layers) // stages
        each_stage = [dict(named[first : first + size]) for first in range(0, len(layers), size)]
        if draft:
            each_stage[-1]["draft"] = FULL
        draft_weights = number_in(draft, "model.safetensors") if draft else None
        each_rank = [stage for stage in each_stage for _ in range(ranks)]
        groups = get_global_kv_cache_groups(config, each_rank)
        plan, ranks_plans = plan_kv_cache(config, each_rank, [1 << 30] * len(each_rank), groups)
        config.cache_config.num_gpu_blocks = plan.num_blocks
        self._hash_tokens = config.cache_config.prefix_match_unit or PAGE_TOKENS
        self.ranks = [
            Rank(config, each, rank, backend, draft_weights)
            for rank, each in enumerate(ranks_plans)
        ]
        self.executor = Executor(config, number_in(model, "model.safetensors"), len(self.ranks))
        if draft:
            guesser = torch.nn.Module()
            guesser.weight = torch.nn.Parameter(torch.tensor(draft_weights), requires_grad=False)
            for worker in self.executor.workers[-ranks:]:
                worker.get_draft_model = lambda: guesser
        Watcher(self.executor)
        self.scheduler = config.scheduler_config.get_scheduler_cls()(
            config, plan, StructuredOutputManager(config), PAGE_TOKENS, self._hash_tokens
        )
        before_handshake(config)
        self.shake_hands()
        kv_cache_utils.init_none_hash(sha256)
        self.cached_tokens = {}  # By request: where its first computation began.
        self._aggregator = KVOutputAggregator(len(self.ranks))
        self._ids = itertools.count()
        self._tokens = {}
        self._ran_on = defaultdict(set)  # The weights, for each request since it last started.
        self._computed = {}  # Likewise its tokens.
        self._in_flight = deque()
        self._depth = config.max_concurrent_batches

    def shake_hands(self):
        """At the start, and at each wake-up."""
        ranks = self._config.parallel_config.tensor_parallel_size
        formats = (rank.connector.get_handshake_metadata() for rank in self.ranks)
        self.scheduler.connector.set_xfer_handshake_metadata_pp_aware(
            {divmod(index, ranks): each for index, each in enumerate(formats)}
        )

    def add(
        self,
        prompt,
        max_tokens=1,
        transfer_params=None,
        prompt_logprobs=None,
        is_misled=False,
        extra_args=(),
        **options,
    ) -> Request:
        """One that `is_misled` may read wrong blocks, and all that it writes is wrong."""
        sampling = SamplingParams(
            max_tokens=max_tokens, ignore_eos=True, prompt_logprobs=prompt_logprobs
        )
        sampling.extra_args = {"kv_transfer_params": transfer_params, **dict(extra_args)}
        lookahead = self._config.num_hash_lookahead_tokens
        hasher = kv_cache_utils.get_request_block_hasher(self._hash_tokens, sha256, lookahead)
        name = str(next(self._ids))
        request = Request(name, list(prompt), sampling, None, block_hasher=hasher, **options)
        self._tokens[name] = list(prompt)
        if is_misled:
            self._ran_on[name, 0].add("unknown weights")
        core = mock.Mock(scheduler=self.scheduler, vllm_config=self._config, mm_receiver_cache=None)
        with mock.patch.object(Request, "from_engine_core_request", return_value=request):
            EngineCore.preprocess_add_request(core, mock.Mock(block_hashes=None))
        self.scheduler.add_request(request)
        return request

    def step(self):
        """Gives the outputs for each client."""
        has_work = self.scheduler.should_schedule()
        if has_work:
            plan = self.scheduler.schedule()
            self._in_flight.append((plan, self._execute(plan)))
        if len(self._in_flight) >= (self._depth if has_work else 1):
            plan, output = self._in_flight.popleft()
            answers = self.scheduler.update_from_output(plan, output)
            if self._config.speculative_config and self._depth == 1:  # Or vLLM makes them up.
                self._guess(output)
            return answers
        return {}

    def step_until(self, condition, what):
        def has_happened():
            for _ in range(20):
                if condition():
                    return True
                self.step()
            return False

        wait_until(has_happened, what, 3 * PATIENCE)

    def pause(self):
        """As `/pause?mode=keep&clear_cache=false`."""
        self.scheduler.set_pause_state(PauseState.PAUSED_ALL)
        self.step_until(lambda: not (self.scheduler.has_requests() or self._in_flight), "it pauses")

    def drain(self):
        self.step_until(lambda: not (self.scheduler.has_requests() or self._in_flight), "it idles")
        pool = self.scheduler.kv_cache_manager.block_pool
        assert pool.get_num_free_blocks() == pool.num_gpu_blocks - 1, "pages have leaked"

    def run(self, prompt, max_tokens=1, **options) -> int:
        """Gives the number of cached tokens, once all is saved."""
        request = self.add(prompt, max_tokens, **options)
        self.drain()
        assert request.num_output_tokens == max_tokens
        return self.cached_tokens[request.request_id]

    def close(self):
        for connector in (self.scheduler.connector, *(rank.connector for rank in self.ranks)):
            connector.shutdown()

    def _weights_for(self, request):
        lora = request.lora_request
        return tuple(
            (int(worker.model.weight), lora and worker.add_lora(lora))
            for worker in self.executor.workers
        )

    def _states(self, request, weights, length, more):
        """Also gives the `more` tokens that follow the first `length`, which it samples."""
        delta = get_transferred_mrope_position_delta(
            self.scheduler.vllm_config, request.sampling_params
        )
        shift = delta if delta and not request.mm_features else 0
        state = zlib.crc32(repr([weights, shift]).encode())
        inputs = defaultdict(list)
        for each in request.mm_features:
            inputs[each.mm_position.offset].append(each.identifier)
        embeddings = [] if request.prompt_embeds is None else request.prompt_embeds.tolist()
        for position, row in enumerate(embeddings):
            if not (request.prompt_is_token_ids and request.prompt_is_token_ids[position]):
                inputs[position].append(row)
        tokens, states = self._tokens[request.request_id], []
        # A draft reads one token ahead.
        for position in range(min(length + max(more, 1), len(tokens) + more)):
            if length <= position < length + more:
                tokens[position : position + 1] = [state % VOCABULARY]
            state = zlib.crc32(f"{tokens[position]}/{inputs.get(position)}".encode(), state)
            states.append(state)
        return np.array(states), tokens[length : length + more]

    def _run(self, plan, request, count):
        """Gives its new tokens."""
        name, run = request.request_id, (request.request_id, request.num_preemptions)
        start = request.num_computed_tokens - count
        if self._config.speculative_config:  # With overlapping steps, vLLM has to guess it.
            start = self._computed.get(run, start)
        self.cached_tokens.setdefault(name, start)
        guesses = len(plan.scheduled_spec_decode_tokens.get(name, ()))
        known = start + count - guesses
        good_guesses = zlib.crc32(b"%d" % start) % (guesses + 1)
        self._computed[run] = known + good_guesses
        weights = self._weights_for(request)
        more = 0 if request.is_prefill_chunk else 1 + good_guesses
        states, sampled = self._states(request, weights, known, more)
        # vLLM lets a request go on from its own pages after an update. No other may use them.
        self._ran_on[run].add(weights)
        is_mixed = len(self._ran_on[run]) > 1
        work = Work(request, states, start, self._computed[run], start + count, is_mixed)
        for rank in self.ranks:
            rank.compute(plan, work, self.scheduler.kv_cache_manager.get_block_ids(name))
        return sampled

    def _guess(self, output):
        sampled = dict(zip(output.req_ids, output.sampled_token_ids, strict=True))
        names = [*filter(sampled.get, sampled)]
        self.scheduler.update_draft_token_ids(DraftTokenIds(names, [[0] * GUESSES for _ in names]))

    def _execute(self, plan):
        for rank in self.ranks:
            rank.begin_step(plan)
        sampled = [
            self._run(plan, self.scheduler.requests[name], count)
            for name, count in plan.num_scheduled_tokens.items()
        ]
        outputs = [
            ModelRunnerOutput(
                list(plan.num_scheduled_tokens),
                sampled,
                kv_connector_output=rank.end_step(plan.finished_req_ids),
            )
            for rank in self.ranks
        ]
        return self._aggregator.aggregate(outputs)
