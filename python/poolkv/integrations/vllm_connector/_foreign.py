"""Keeps out of the pool what another connector has brought, and all that is computed from it.

Nothing says which weights computed such pages, or even that they arrived. The exception is a
prefill server with this connector: it adds a voucher to the `kv_transfer_params` that a proxy
passes on, and a decoder that would have written the same voucher takes the pages as its own.

Foreign pages also stay in vLLM's own cache. Any page that is computed from one comes after it in a
chain of hashes, so it is enough to mark the hash of the first.
"""

from __future__ import annotations

import logging
from collections.abc import Callable
from typing import Any

from vllm.v1.request import RequestStatus

# A mark takes about 100 bytes. At this many, vLLM forgets its cached pages and the marks can go.
_MAX_MARKS = 1 << 18
_VOUCHER = "poolkv_voucher"

_log = logging.getLogger("vllm.poolkv")


def connectors_in(connector: Any) -> list[Any]:
    """Those of a MultiConnector, or else itself."""
    inner = getattr(connector, "_connectors", None)
    return [leaf for each in inner for leaf in connectors_in(each)] if inner else [connector]


class ForeignPages:
    def __init__(self, scheduler: Any, name_of: Callable[[Any, int], str | None]) -> None:
        """`name_of` covers all that decides the pages of so many of a request's first tokens."""
        self._scheduler = scheduler
        self._pool = scheduler.kv_cache_manager.block_pool
        self._name_of = name_of
        self._local_tokens: dict[str, int] = {}  # vLLM's own hits, in this step.
        self._admitted: list[tuple[Any, int, bool]] = []
        self._holders: dict[str, tuple[Any, int]] = {}  # Requests, and their first foreign block.
        self._marks: set[bytes] = set()
        self._has_warned = False

    def on_considered(self, request: Any, local_tokens: int) -> None:
        self._local_tokens[request.request_id] = local_tokens
        if not self._pool.cached_block_hash_to_block:  # After a reset, or new weights.
            self._marks.clear()

    def on_allocated(self, request: Any, is_our_load: bool) -> None:
        """MultiConnector does not say whether another loads. That shows once the step is made."""
        # vLLM also calls this after a load, and then it has not considered the request anew.
        if (local_tokens := self._local_tokens.get(request.request_id)) is not None:
            self._admitted.append((request, local_tokens, is_our_load))

    def on_step(self, has_sync_loads: bool) -> None:
        """Before the step's saves are planned."""
        self._renew_marks()
        # In order, since a request may hit what one before it loads within this step.
        for request, local_tokens, is_our_load in self._admitted:
            self._holders.pop(request.request_id, None)
            if request.status == RequestStatus.WAITING_FOR_REMOTE_KVS:
                is_foreign = not (is_our_load or self._has_voucher(request))
            else:  # No voucher helps a load within a step, which may fail after our save.
                is_foreign = has_sync_loads and request.num_computed_tokens > local_tokens
                if not is_foreign:  # Its hit may end within a page, which connectors are not told.
                    local_tokens = request.num_computed_tokens
            self._trace(request, local_tokens // self._pool.hash_block_size, is_foreign)
        self._admitted.clear()
        self._local_tokens.clear()
        if len(self._marks) > _MAX_MARKS + len(self._holders):
            self._pool.evict_blocks(set(range(self._pool.num_gpu_blocks)))
            self._marks.clear()

    def are_used_by(self, request: Any) -> bool:
        return request.request_id in self._holders

    def voucher_for(self, request: Any) -> dict[str, Any] | None:
        """At the end of a request whose pages a decoder will fetch."""
        if not (request.kv_transfer_params or {}).get("do_remote_decode"):
            return None
        tokens = min(request.num_computed_tokens, request.num_prompt_tokens)
        name = None if self.are_used_by(request) else self._name_of(request, tokens)
        return {_VOUCHER: {"tokens": tokens, "name": name}} if name else None

    def _has_voucher(self, request: Any) -> bool:
        # It speaks of one load, and with a third connector we cannot tell whose this is.
        if request.num_preemptions or len(connectors_in(self._scheduler.connector)) > 2:
            return False
        match (request.kv_transfer_params or {}).get(_VOUCHER):
            case {"tokens": int(tokens), "name": str(name)}:
                is_covered = request.num_computed_tokens <= tokens
                return is_covered and name == self._name_of(request, tokens)
        return False

    def _trace(self, request: Any, local_blocks: int, is_rest_foreign: bool) -> None:
        hashes = request.block_hashes[:local_blocks] if self._marks else ()
        marked = (block for block, each in enumerate(hashes) if each in self._marks)
        first = next(marked, local_blocks if is_rest_foreign else None)
        if first is None:
            return
        self._holders[request.request_id] = request, first
        self._marks.update(request.block_hashes[first : first + 1])
        if not self._has_warned:
            self._has_warned = True
            _log.warning(
                "poolkv saves nothing of requests that use pages from another connector, unless a "
                "prefill server with the same keys has vouched for them"
            )

    def _renew_marks(self) -> None:
        for request_id, (request, first) in list(self._holders.items()):
            # A block has no hash until it is full.
            self._marks.update(request.block_hashes[first : first + 1])
            if self._scheduler.requests.get(request_id) is not request:
                del self._holders[request_id]
