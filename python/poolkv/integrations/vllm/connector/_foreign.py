"""Keeps out of the pool what another connector has brought, and all that is computed from it.

Nothing says which weights computed such pages, or even that they arrived. They also stay in vLLM's
own cache, where later requests find them. So each page is marked as vLLM hands it out.

The same goes for pages that a draft has left unwritten.
"""

from __future__ import annotations

import logging
from typing import Any

from vllm.v1.request import RequestStatus

_log = logging.getLogger("vllm.poolkv")


class ForeignPages:
    """MultiConnector does not tell one connector of another's load, but vLLM's allocator knows."""

    def __init__(self, tables: Any) -> None:
        self._tables = tables
        self._pages: set[int] = set()
        self._users: set[str] = set()  # Requests.
        # Requests that have no foreign page, if their load of so many tokens turns out to be ours.
        self._loads: dict[str, int] = {}
        self._is_for_own_request = False
        self._has_warned = False
        pool = tables.block_pool
        self._allocate, tables.allocate_slots = tables.allocate_slots, self._on_allocate
        self._take_pages, pool.get_new_blocks = pool.get_new_blocks, self._on_take_pages

    def are_used_by(self, request: Any) -> bool:
        if request.request_id not in self._users:
            return False
        if not self._has_warned:
            self._has_warned = True
            _log.warning(
                "poolkv saves nothing of requests that use pages from another connector, or from a "
                "step that was too long for the draft"
            )
        return True

    def include(self, page: Any) -> bool:
        return page.block_id in self._pages

    def on_own_load(self, request: Any, tokens: int) -> None:
        if self._loads.pop(request.request_id, None) == tokens:
            self._users.remove(request.request_id)
            self._pages.difference_update(*self._tables.get_block_ids(request.request_id))

    def add_coming_step_of(self, request: Any) -> None:
        self._users.add(request.request_id)
        settled = request.num_computed_tokens - request.num_output_placeholders
        tables = self._tables.get_block_ids(request.request_id)
        managers = self._tables.coordinator.single_type_managers
        for table, manager in zip(tables, managers, strict=True):
            self._pages.update(table[max(0, settled) // manager.block_size :])
        self._pages.discard(self._tables.block_pool.null_block.block_id)

    def forget(self, request_id: str) -> None:
        self._users.discard(request_id)
        self._loads.pop(request_id, None)

    def _on_allocate(self, request: Any, *args: Any, **kwargs: Any) -> Any:
        # After a failed load a running request may go back to its start, but keeps its pages.
        if request.num_computed_tokens == 0 and request.status != RequestStatus.RUNNING:
            self._start(
                request, kwargs["new_computed_blocks"], kwargs["num_external_computed_tokens"]
            )
        self._is_for_own_request = request.request_id not in self._users
        try:
            return self._allocate(request, *args, **kwargs)
        finally:
            self._is_for_own_request = False

    def _start(self, request: Any, hit: Any, loaded_tokens: int) -> None:
        self.forget(request.request_id)
        if any(page.block_id in self._pages for table in hit.blocks for page in table):
            self._users.add(request.request_id)
        elif loaded_tokens:
            self._users.add(request.request_id)
            self._loads[request.request_id] = loaded_tokens

    def _on_take_pages(self, *args: Any, **kwargs: Any) -> Any:
        pages = self._take_pages(*args, **kwargs)
        mark = self._pages.difference_update if self._is_for_own_request else self._pages.update
        mark(page.block_id for page in pages)
        return pages
