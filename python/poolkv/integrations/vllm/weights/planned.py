"""Keeps out of vLLM's own cache the pages that no step computes.

vLLM gives a page its hash when it plans to compute it. It may then take the request out of that
plan, as its priority policy does, and the page keeps the hash. A later request would take whatever
the page holds as its prefix, and it would be saved, with all that is computed from it.

vLLM 0.32 also hashes the page of a recurrent state that a step has left before it was full.
"""

from __future__ import annotations

from typing import Any

from vllm.v1.core.single_type_kv_cache_manager import MambaManager


class PlannedPages:
    """Notes each hash that is given ahead of a step, and holds it against that step's final plan.

    That is soon enough, since vLLM lets no request start in a pass that has preempted one.
    """

    def __init__(self, scheduler: Any) -> None:
        self._tables = tables = scheduler.kv_cache_manager
        self._request: Any = None  # The one that is getting pages.
        # By page: the request that is to fill it, and how many tokens its hash covers.
        self._planned: dict[int, tuple[Any, int]] = {}
        managers = tables.coordinator.single_type_managers
        self._managers_of_states = [each for each in managers if isinstance(each, MambaManager)]
        pool = tables.block_pool
        self._schedule, scheduler.schedule = scheduler.schedule, self._on_schedule
        self._allocate, tables.allocate_slots = tables.allocate_slots, self._on_allocate
        self._give_hash, pool._insert_block_hash = pool._insert_block_hash, self._on_give_hash

    def _on_schedule(self, *args: Any, **kwargs: Any) -> Any:
        try:
            plan = self._schedule(*args, **kwargs)
            self._evict_states_left_behind(plan.num_scheduled_tokens)
            return plan
        finally:
            self._evict_unfilled()

    def _on_allocate(self, request: Any, *args: Any, **kwargs: Any) -> Any:
        self._request = request
        try:
            return self._allocate(request, *args, **kwargs)
        finally:
            self._request = None

    def _on_give_hash(self, page_hash: bytes, page: Any, num_tokens: int) -> None:
        if self._request is not None:  # Any other hash comes after the page's step or load.
            self._planned[page.block_id] = self._request, num_tokens
        self._give_hash(page_hash, page, num_tokens)

    def _evict_states_left_behind(self, scheduled_tokens: dict[str, int]) -> None:
        """A step from within a page to beyond it leaves in that page the state it began with."""
        for manager in self._managers_of_states:
            for request in {request for request, _ in self._planned.values()}:
                tokens = scheduled_tokens.get(request.request_id, 0)
                index, filled = divmod(request.num_computed_tokens - tokens, manager.block_size)
                # After speculated tokens, the worker puts the right state there.
                end = min(request.num_computed_tokens, request.num_tokens)
                if filled and end > (index + 1) * manager.block_size:
                    page = manager.req_to_blocks[request.request_id][index]
                    self._tables.evict_blocks({page.block_id})

    def _evict_unfilled(self) -> None:
        """By now a request's count of computed tokens includes those of the coming step."""
        planned, self._planned = self._planned, {}
        self._tables.evict_blocks(
            {page for page, (request, end) in planned.items() if request.num_computed_tokens < end}
        )
