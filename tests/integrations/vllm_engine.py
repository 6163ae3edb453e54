"""The newest vLLM's scheduler and paged KV cache, around a stand-in for the model.

Its wheel needs a GPU to run a model. The stand-in writes to each token's slot a number that depends
on all that a real model's bytes would, and at every step it checks each slot that it attends to.
A layer with a state keeps one such number in a page, and a draft's depends on the next token too.
"""

from __future__ import annotations

import itertools
import pickle
import zlib
from collections import defaultdict, deque
from dataclasses import dataclass
from types import SimpleNamespace
from unittest import mock

import numpy as np
import torch
from vllm import SamplingParams
from vllm.config import KVTransferConfig
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
from vllm.distributed.kv_transfer.kv_connector.utils import KVOutputAggregator
from vllm.distributed.kv_transfer.kv_connector.v1 import KVConnectorRole
from vllm.engine.arg_utils import EngineArgs
from vllm.platforms import current_platform
from vllm.utils.hashing import sha256
from vllm.v1.core import kv_cache_utils
from vllm.v1.core.kv_cache_planning import get_global_kv_cache_groups, plan_kv_cache
from vllm.v1.core.sched.interface import PauseState
from vllm.v1.core.single_type_kv_cache_manager import (
    FullAttentionManager,
    MambaManager,
    SlidingWindowManager,
)
from vllm.v1.kv_cache_interface import AttentionSpec, MambaSpec, MLAAttentionSpec
from vllm.v1.outputs import DraftTokenIds, KVConnectorOutput, ModelRunnerOutput
from vllm.v1.request import Request
from vllm.v1.structured_output import StructuredOutputManager
from vllm.v1.worker.utils import allocate_kv_cache

from harness import PATIENCE, wait_until
from poolkv.integrations.vllm_connector import _connector
from poolkv.integrations.vllm_weights.watcher import Watcher
from random_model import VOCABULARY
from vllm_worker import Executor, number_in

PAGE_TOKENS = 16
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


def recurrent(**params):
    spec = MambaSpec(PAGE_TOKENS, ((SPEC.page_size_bytes // 4,),), (torch.float32,))
    return MambaManager.layer_config(spec, enable_prefix_caching=True, **params)


@dataclass
class Work:
    """One request's part of a step."""

    request: Request
    states: np.ndarray  # After each token, as far as they are known.
    start: int
    accepted: int  # The tokens from here are a draft's wrong guesses.
    end: int
    is_mixed: bool  # Its pages are not what its tokens say, so nobody else may use them.


class Rank:
    def __init__(self, config, kv_cache_config, rank, backend, draft_weights):
        layout = config.cache_config.get_resolved_kv_cache_layout()
        caches = allocate_kv_cache(kv_cache_config, torch.device("cpu"), layout)
        layer = SimpleNamespace(get_attn_backend=lambda: SimpleNamespace(get_name=lambda: backend))
        config.compilation_config.static_forward_context.update(dict.fromkeys(caches, layer))
        with mock.patch.object(_connector, "_own_rank", return_value=rank):
            self.connector = KVConnectorFactory.create_connector(
                config, KVConnectorRole.WORKER, kv_cache_config
            )
        self.connector.register_kv_caches(caches)
        self._rank = rank
        self._stage = rank // config.parallel_config.tensor_parallel_size
        self._draft_weights = draft_weights
        self._state_pages = {}  # Where each running request's state is, in its table.
        self._groups = kv_cache_config.kv_cache_groups
        self._slots = {name: cache.view(torch.int32).numpy() for name, cache in caches.items()}

    def begin_step(self, plan):
        for slots in self._slots.values():
            slots[plan.new_block_ids_to_zero or []] = 0
        for source, target in plan.kv_cache_block_copies or ():
            for slots in self._slots.values():
                slots[target] = slots[source]

    def compute(self, plan, work, tables):
        for index, (group, table) in enumerate(zip(self._groups, tables, strict=True)):
            for name, spec in group.kv_cache_specs.items():
                if isinstance(spec, MambaSpec):
                    checkpoints = (plan.mamba_prefill_checkpoints or {}).get(index, {})
                    self._recur(name, work, table, checkpoints.get(work.request.request_id))
                else:
                    window = getattr(group.manager_config.params, "sliding_window", work.end)
                    self._attend(name, spec, work, table, window)

    def _attend(self, name, spec, work, table, window):
        slots, states = self._slots[name], work.states
        owner = self._stage if spec.max_tp_shards == 1 else self._rank
        salt = zlib.crc32(f"{name}/{owner}".encode())
        if name == "draft":
            states, salt = states[1:], salt ^ self._draft_weights
        guessed = np.arange(work.accepted, work.end)
        slots[np.array(table)[guessed // PAGE_TOKENS], :, guessed % PAGE_TOKENS] = -1
        tokens = np.arange(max(0, work.start - window + 1), work.accepted)
        pages, offsets = np.array(table)[tokens // PAGE_TOKENS], tokens % PAGE_TOKENS
        new = tokens >= work.start
        inside = np.arange(slots[0, :, 0].size).reshape(slots[0, :, 0].shape)
        right = ((states[tokens] ^ salt)[:, None, None] + inside).astype(np.int32)
        slots[pages[new], :, offsets[new]] = 0 if work.is_mixed else right[new]
        is_right = (slots[pages, :, offsets] == right).all()
        assert is_right or work.is_mixed, f"a wrong block in {name}"

    def _recur(self, name, work, table, checkpoint):
        """As vLLM's runner moves a state: to the step's last page, leaving a copy in a full one."""
        slots = self._slots[name]

        def after(tokens):
            salt = zlib.crc32(f"{name}/{self._rank}".encode())
            return 0 if work.is_mixed else (work.states[tokens - 1] ^ salt).astype(np.int32)

        run = name, work.request.request_id, work.request.num_preemptions
        if work.start and not work.is_mixed:
            page = table[self._state_pages.get(run, (work.start - 1) // PAGE_TOKENS)]
            assert (slots[page] == after(work.start)).all(), f"a wrong state in {name}"
        self._state_pages[run] = (work.end - 1) // PAGE_TOKENS
        slots[table[self._state_pages[run]]] = after(work.accepted)
        boundary = work.accepted // PAGE_TOKENS * PAGE_TOKENS
        if boundary > work.start >= work.request.num_prompt_tokens:
            slots[table[boundary // PAGE_TOKENS - 1]] = after(boundary)
        if checkpoint:
            slots[checkpoint[1]] = after(work.start + checkpoint[0])

    def end_step(self, orders, finished_ids):
        """The calls that vLLM's model runner makes after a forward pass."""
        self.connector.bind_connector_metadata(pickle.loads(pickle.dumps(orders)))
        self.connector.start_load_kv(None)
        self.connector.wait_for_save()
        results = self.connector.get_transfer_results(finished_ids)
        output = KVConnectorOutput(
            finished_recving=results.finished_recving,
            failed_recving=results.failed_recving,
            invalid_block_ids=self.connector.get_block_ids_with_load_errors(),
            kv_connector_worker_meta=self.connector.build_connector_worker_meta(),
        )
        self.connector.clear_connector_metadata()
        return output


class Engine:
    def __init__(
        self,
        transfer: dict,
        model,
        layers=(FULL, FULL),
        ranks=1,
        stages=1,
        pages=256,
        layout="LBHNC",
        backend="FLASH_ATTN",
        overlap_steps=False,
        draft=None,
        change=lambda config: None,
        **arguments,
    ):
        if draft:
            speculation = {
                "method": "eagle",
                "model": str(draft),
                "num_speculative_tokens": GUESSES,
            }
            arguments["speculative_config"] = speculation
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
        named = [(f"layers.{index}", layer) for index, layer in enumerate(layers)]
        size = len(layers) // stages
        each_stage = [dict(named[first : first + size]) for first in range(0, len(layers), size)]
        if draft:
            each_stage[-1]["draft"] = FULL
        draft_weights = draft and number_in(draft, "model.safetensors")
        each_rank = [stage for stage in each_stage for _ in range(ranks)]
        groups = get_global_kv_cache_groups(config, each_rank)
        plan, ranks_plans = plan_kv_cache(config, each_rank, [1 << 30] * len(each_rank), groups)
        config.cache_config.num_gpu_blocks = plan.num_blocks
        self._hash_tokens = config.cache_config.prefix_match_unit or PAGE_TOKENS
        self.ranks = [
            Rank(config, each, rank, backend, draft_weights)
            for rank, each in enumerate(ranks_plans)
        ]
        self.executor = Executor(
            config, number_in(model, "model.safetensors"), len(self.ranks), draft_weights
        )
        Watcher(self.executor)
        connectors = [rank.connector for rank in self.ranks]  # Each worker is asked for its own.
        with mock.patch.object(_connector, "get_kv_transfer_group", side_effect=connectors):
            self.scheduler = config.scheduler_config.get_scheduler_cls()(
                config, plan, StructuredOutputManager(config), PAGE_TOKENS, self._hash_tokens
            )
        kv_cache_utils.init_none_hash(sha256)
        self.cached_tokens = {}  # By request: where its first computation began.
        self.transfer_params = {}  # By request: what the connectors said at its end.
        self._misled = set()
        self._aggregator = KVOutputAggregator(len(self.ranks))
        self._ids = itertools.count()
        self._tokens = {}
        self._ran_on = defaultdict(set)  # The weights, for each request since it last started.
        self._computed = {}  # Likewise its tokens. With overlapping steps vLLM has to guess that.
        self._config = config
        self._in_flight = deque()
        self._depth = config.max_concurrent_batches

    def add(self, prompt, max_tokens=1, transfer_params=None, is_misled=False, **options):
        """`is_misled` says that another connector gives it wrong pages, until it is preempted."""
        extra = {"kv_transfer_params": transfer_params}
        sampling = SamplingParams(max_tokens=max_tokens, ignore_eos=True, extra_args=extra)
        lookahead = self._config.num_hash_lookahead_tokens
        hasher = kv_cache_utils.get_request_block_hasher(self._hash_tokens, sha256, lookahead)
        name = str(next(self._ids))
        request = Request(name, list(prompt), sampling, None, block_hasher=hasher, **options)
        self._tokens[name] = list(prompt)
        if is_misled:
            self._misled.add((name, 0))
        self.scheduler.add_request(request)
        return request

    def step(self):
        has_work = self.scheduler.should_schedule()
        if has_work:
            plan = self.scheduler.schedule()
            self._in_flight.append((plan, self._execute(plan)))
        if len(self._in_flight) >= (self._depth if has_work else 1):
            plan, output = self._in_flight.popleft()
            for client in self.scheduler.update_from_output(plan, output).values():
                self.transfer_params |= {e.request_id: e.kv_transfer_params for e in client.outputs}
            if (
                self._config.speculative_config
                and not self._config.scheduler_config.async_scheduling
            ):
                sampled = dict(zip(output.req_ids, output.sampled_token_ids, strict=True))
                names = list(filter(sampled.get, sampled))
                guesses = DraftTokenIds(names, [[0] * GUESSES for _ in names])
                self.scheduler.update_draft_token_ids(guesses)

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
        state = zlib.crc32(repr(weights).encode())
        images = {each.mm_position.offset: each.identifier for each in request.mm_features}
        tokens, states = self._tokens[request.request_id], []
        for position in range(min(length + max(more, 1), len(tokens) + more)):
            if length <= position < length + more:
                tokens[position : position + 1] = [state % VOCABULARY]
            state = zlib.crc32(f"{tokens[position]}/{images.get(position)}".encode(), state)
            states.append(state)
        return np.array(states), tokens[length : length + more]

    def _run(self, plan, request, count):
        """Gives its new tokens."""
        name, run = request.request_id, (request.request_id, request.num_preemptions)
        start = self._computed.get(run, request.num_computed_tokens - count)
        assert self._config.speculative_config or start == request.num_computed_tokens - count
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
        is_mixed = len(self._ran_on[run]) > 1 or run in self._misled
        work = Work(request, states, start, self._computed[run], start + count, is_mixed)
        for rank in self.ranks:
            rank.compute(plan, work, self.scheduler.kv_cache_manager.get_block_ids(name))
        return sampled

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
                kv_connector_output=rank.end_step(
                    plan.kv_connector_metadata, plan.finished_req_ids
                ),
            )
            for rank in self.ranks
        ]
        return self._aggregator.aggregate(outputs)
