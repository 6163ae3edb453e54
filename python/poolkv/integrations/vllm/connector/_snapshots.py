"""Finds the pages that hold a recurrent state at the end of a chunk.

A request's table also has states that are still changing, speculated, or from the middle of a page,
and does not tell them apart. So a state is saved only while vLLM has it in its own cache.
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from vllm.v1.core.kv_cache_utils import make_block_hash_with_group_id

from poolkv.integrations.vllm.connector._messages import Value
from poolkv.integrations.vllm.weights.watcher import Watcher


@dataclass
class _Candidate:
    value: Value
    page: Any
    page_hash: bytes  # Which vLLM would give to that state.
    weights: str | None
    is_awaited: bool


class Snapshots:
    def __init__(self, watcher: Watcher, save: Callable[[Value, Any, bool], None]) -> None:
        """`save` is given a value, its page, and whether an answer waits for it."""
        scheduler = watcher.scheduler
        self._watcher = watcher
        self._pool = scheduler.kv_cache_manager.block_pool
        self._speculates = bool(scheduler.vllm_config.speculative_config)
        self._save = save
        self._candidates: list[_Candidate] = []
        self._schedule, scheduler.schedule = scheduler.schedule, self._on_schedule

    def consider(
        self, request: Any, tokens: int, name: bytes, group: int, page_id: int, is_awaited: bool
    ) -> None:
        """A page that may hold the state after so many tokens, once the coming step has run."""
        # Among speculated tokens a state is settled by the sampler, of which an early stage of a
        # pipeline hears only steps later.
        if self._speculates and tokens >= request.num_prompt_tokens:
            return
        own_hash = request.block_hashes[tokens // self._pool.hash_block_size - 1]
        page_hash = make_block_hash_with_group_id(own_hash, group)
        value, page = Value(name, group, [page_id]), self._pool.blocks[page_id]
        self._candidates.append(_Candidate(value, page, page_hash, self._watcher.name, is_awaited))

    def is_empty(self) -> bool:
        return not self._candidates

    def has(self, name: bytes) -> bool:
        return any(each.value.name == name for each in self._candidates)

    def _on_schedule(self, *args: Any, **kwargs: Any) -> Any:
        """Only once a step's plan is final are all hashes true: see vllm/weights/planned.py."""
        plan = self._schedule(*args, **kwargs)
        candidates, self._candidates = self._candidates, []
        for each in filter(self._is_cached, candidates):
            self._save(each.value, each.page, each.is_awaited)
        return plan

    def _is_cached(self, state: _Candidate) -> bool:
        return state.weights == self._watcher.name and state.page.block_hash == state.page_hash
