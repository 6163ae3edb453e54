"""The newest vLLM's scheduler and paged KV cache, around a stand-in for the model.

Its wheel needs a GPU to run a model. The stand-in writes to each token's slot a number that depends
on all that a real model's bytes would, and at every step it checks each slot that it attends to.
"""

from __future__ import annotations

import itertools
import pickle
import zlib
from collections import defaultdict, deque
from types import SimpleNamespace
from unittest import mock

import numpy as np
import torch
from vllm import SamplingParams
from vllm.config import KVTransferConfig
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
from vllm.distributed.kv_transfer.kv_connector.utils import (
    KVOutputAggregator,
    get_transferred_mrope_position_delta,
)
from vllm.distributed.kv_transfer.kv_connector.v1 import KVConnectorRole
from vllm.engine.arg_utils import EngineArgs
from vllm.platforms import current_platform
from vllm.utils.hashing import sha256
from vllm.v1.core import kv_cache_utils
from vllm.v1.core.kv_cache_planning import get_global_kv_cache_groups, plan_kv_cache
from vllm.v1.core.sched.interface import PauseState
from vllm.v1.core.single_type_kv_cache_manager import FullAttentionManager, SlidingWindowManager
from vllm.v1.kv_cache_interface import AttentionSpec
from vllm.v1.outputs import KVConnectorOutput, ModelRunnerOutput
from vllm.v1.request import Request
from vllm.v1.structured_output import StructuredOutputManager
from vllm.v1.worker.utils import allocate_kv_cache

from harness import PATIENCE, wait_until
from poolkv.integrations.vllm_weights.watcher import Watcher
from random_model import VOCABULARY
from vllm_worker import Executor, number_in

PAGE_TOKENS = 16
SPEC = AttentionSpec(block_size=PAGE_TOKENS, num_kv_heads=2, head_size=8, dtype=torch.float32)
FULL = FullAttentionManager.layer_config(SPEC)


def windowed(tokens):
    return SlidingWindowManager.layer_config(SPEC, sliding_window=tokens)


class Rank:
    def __init__(self, config, kv_cache_config, rank, backend):
        layout = config.cache_config.get_resolved_kv_cache_layout()
        caches = allocate_kv_cache(kv_cache_config, torch.device("cpu"), layout)
        layer = SimpleNamespace(get_attn_backend=lambda: SimpleNamespace(get_name=lambda: backend))
        config.compilation_config.static_forward_context.update(dict.fromkeys(caches, layer))
        with mock.patch(
            "poolkv.integrations.vllm_connector._connector.get_tensor_model_parallel_rank",
            return_value=rank,
        ):
            self.connector = KVConnectorFactory.create_connector(
                config, KVConnectorRole.WORKER, kv_cache_config
            )
        self.connector.register_kv_caches(caches)
        self._rank = rank
        self._groups = kv_cache_config.kv_cache_groups
        self._slots = {name: cache.view(torch.int32).numpy() for name, cache in caches.items()}

    def begin_step(self, orders):
        orders = pickle.loads(pickle.dumps(orders))
        self.connector.handle_preemptions(orders)
        self.connector.bind_connector_metadata(orders)

    def compute(self, states, start, tables, is_mixed):
        for group, table in zip(self._groups, tables, strict=True):
            window = getattr(group.manager_config.params, "sliding_window", len(states))
            tokens = np.arange(max(0, start - window + 1), len(states))
            pages, offsets = np.array(table)[tokens // PAGE_TOKENS], tokens % PAGE_TOKENS
            new = tokens >= start
            for name in group.layer_names:
                slots = self._slots[name]
                inside = np.arange(slots[0, :, 0].size).reshape(slots[0, :, 0].shape)
                salt = zlib.crc32(f"{name}/{self._rank}".encode())
                right = ((states[tokens] ^ salt)[:, None, None] + inside).astype(np.int32)
                slots[pages[new], :, offsets[new]] = 0 if is_mixed else right[new]
                is_right = (slots[pages, :, offsets] == right).all()
                assert is_right or is_mixed, f"a wrong block in {name}"

    def end_step(self, finished_ids):
        """The calls that vLLM's model runner makes after a forward pass."""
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
        pages=256,
        layout="LBHNC",
        backend="FLASH_ATTN",
        overlap_steps=False,
        change=lambda config: None,
        before_handshake=lambda config: None,
        **arguments,
    ):
        flags = EngineArgs(
            model=str(model),
            skip_tokenizer_init=True,
            block_size=PAGE_TOKENS,
            max_model_len=512,
            max_num_batched_tokens=100,
            max_num_seqs=8,
            num_gpu_blocks_override=pages,
            tensor_parallel_size=ranks,
            kv_transfer_config=KVTransferConfig(**transfer),
            **arguments,
        )
        # It asks for the CPU's kernels, which the stand-in does not use.
        with mock.patch.object(type(current_platform), "check_and_update_config"):
            config = flags.create_engine_config()
        config.scheduler_config.async_scheduling = overlap_steps
        config.cache_config.kv_cache_layout = layout
        change(config)
        each_rank = [{f"layers.{index}": layer for index, layer in enumerate(layers)}] * ranks
        groups = get_global_kv_cache_groups(config, each_rank)
        plan, ranks_plans = plan_kv_cache(config, each_rank, [1 << 30] * ranks, groups)
        config.cache_config.num_gpu_blocks = plan.num_blocks
        self.ranks = [Rank(config, each, rank, backend) for rank, each in enumerate(ranks_plans)]
        self.executor = Executor(config, number_in(model, "model.safetensors"), ranks)
        Watcher(self.executor)
        self.scheduler = config.scheduler_config.get_scheduler_cls()(
            config, plan, StructuredOutputManager(config), PAGE_TOKENS, PAGE_TOKENS
        )
        before_handshake(config)
        self.shake_hands()
        kv_cache_utils.init_none_hash(sha256)
        self.cached_tokens = {}  # By request: where its first computation began.
        self._aggregator = KVOutputAggregator(ranks)
        self._ids = itertools.count()
        self._tokens = {}
        self._ran_on = defaultdict(set)  # The weights, for each request since it last started.
        self._in_flight = deque()
        self._depth = 2 if overlap_steps else 1

    def shake_hands(self):
        """At the start, and at each wake-up."""
        self.scheduler.connector.set_xfer_handshake_metadata_pp_aware(
            {(0, i): rank.connector.get_handshake_metadata() for i, rank in enumerate(self.ranks)}
        )

    def add(
        self,
        prompt,
        max_tokens=1,
        transfer_params=None,
        prompt_logprobs=None,
        is_misled=False,
        **options,
    ) -> Request:
        """One that `is_misled` may read wrong blocks, and all that it writes is wrong."""
        sampling = SamplingParams(
            max_tokens=max_tokens, ignore_eos=True, prompt_logprobs=prompt_logprobs
        )
        sampling.extra_args = {"kv_transfer_params": transfer_params}
        hasher = kv_cache_utils.get_request_block_hasher(PAGE_TOKENS, sha256)
        name = str(next(self._ids))
        request = Request(name, list(prompt), sampling, None, block_hasher=hasher, **options)
        self._tokens[name] = list(prompt)
        if is_misled:
            self._ran_on[name, 0].add("unknown weights")
        self.scheduler.add_request(request)
        return request

    def step(self):
        has_work = self.scheduler.has_requests()
        if has_work:
            plan = self.scheduler.schedule()
            self._in_flight.append((plan, self._execute(plan)))
        if len(self._in_flight) >= (self._depth if has_work else 1):
            self.scheduler.update_from_output(*self._in_flight.popleft())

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

    def _states(self, request, weights, length):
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
        states = []
        for position, token in enumerate(self._tokens[request.request_id][:length]):
            state = zlib.crc32(f"{token}/{inputs.get(position)}".encode(), state)
            states.append(state)
        return np.array(states)

    def _execute(self, plan):
        for rank in self.ranks:
            rank.begin_step(plan.kv_connector_metadata)
        sampled = []
        for name, count in plan.num_scheduled_tokens.items():
            request, tokens = self.scheduler.requests[name], self._tokens[name]
            end = request.num_computed_tokens
            weights = self._weights_for(request)
            states = self._states(request, weights, end)
            # vLLM lets a request go on from its own pages after an update. No other may use them.
            ran_on = self._ran_on[name, request.num_preemptions]
            ran_on.add(weights)
            self.cached_tokens.setdefault(name, end - count)
            for rank in self.ranks:
                tables = self.scheduler.kv_cache_manager.get_block_ids(name)
                rank.compute(states, end - count, tables, len(ran_on) > 1)
            sampled.append([] if request.is_prefill_chunk else [int(states[-1]) % VOCABULARY])
            tokens[end : end + len(sampled[-1])] = sampled[-1]
        outputs = [
            ModelRunnerOutput(
                list(plan.num_scheduled_tokens),
                sampled,
                kv_connector_output=rank.end_step(plan.finished_req_ids),
            )
            for rank in self.ranks
        ]
        return self._aggregator.aggregate(outputs)
