"""A stand-in for one rank's model, on vLLM's own paged KV cache.

It writes to each token's slot a number that depends on all that a real model's bytes would, and at
every step it checks each slot that it attends to. A layer with a state keeps one such number in a
page, and a draft's depends on the next token too.
"""

from __future__ import annotations

import pickle
import zlib
from dataclasses import dataclass
from types import SimpleNamespace
from unittest import mock

import numpy as np
import torch
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
from vllm.distributed.kv_transfer.kv_connector.v1 import KVConnectorRole
from vllm.v1.kv_cache_interface import MambaSpec
from vllm.v1.outputs import KVConnectorOutput
from vllm.v1.request import Request
from vllm.v1.worker.utils import allocate_kv_cache

from poolkv.integrations.vllm.connector import _connector

PAGE_TOKENS = 16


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
        orders = pickle.loads(pickle.dumps(plan.kv_connector_metadata))
        self.connector.handle_preemptions(orders)
        for slots in self._slots.values():
            slots[plan.new_block_ids_to_zero or []] = 0
        for source, target in plan.kv_cache_block_copies or ():
            for slots in self._slots.values():
                slots[target] = slots[source]
        self.connector.bind_connector_metadata(orders)

    def compute(self, plan, work, tables):
        for index, (group, table) in enumerate(zip(self._groups, tables, strict=True)):
            for name, spec in group.kv_cache_specs.items():
                if isinstance(spec, MambaSpec):
                    checkpoints = (plan.mamba_prefill_checkpoints or {}).get(index, {})
                    self._recur(name, work, table, checkpoints.get(work.request.request_id))
                else:
                    params = group.manager_config.params
                    window = getattr(params, "sliding_window", work.end)
                    period = getattr(params, "attention_chunk_size", work.end)
                    first = max(work.start - window + 1, work.start // period * period)
                    self._attend(name, spec, work, table, first)

    def _attend(self, name, spec, work, table, first):
        slots, states = self._slots[name], work.states
        owner = self._stage if spec.max_tp_shards == 1 else self._rank
        salt = zlib.crc32(f"{name}/{owner}".encode())
        if name == "draft":
            states, salt = states[1:], salt ^ self._draft_weights
        guessed = np.arange(work.accepted, work.end)
        slots[np.array(table)[guessed // PAGE_TOKENS], :, guessed % PAGE_TOKENS] = -1
        tokens = np.arange(first, work.accepted)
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
            kv_connector_stats=self.connector.get_kv_connector_stats(),
        )
        self.connector.clear_connector_metadata()
        return output
