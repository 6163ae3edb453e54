"""Gets pages back from loads and saves, since vLLM cannot reset its cache while any is held."""

from __future__ import annotations

from collections.abc import Callable

from poolkv.integrations.vllm.connector._provenance import Provenance
from poolkv.integrations.vllm.connector._saves import Saves
from poolkv.integrations.vllm.weights.resets import Reset
from poolkv.integrations.vllm.weights.watcher import Watcher


class PageRecall:
    def __init__(
        self,
        watcher: Watcher,
        provenance: Provenance,
        saves: Saves,
        is_loading: Callable[[], bool],
        end_transfers: Callable[[], object],
    ) -> None:
        """After `end_transfers`, only transfers that were given up may touch a page."""
        self._scheduler = watcher.scheduler
        self._resets = watcher.resets
        self._provenance = provenance
        self._saves = saves
        self._is_loading = is_loading
        self._end_transfers = end_transfers
        watcher.resets.is_held_up = self._holds_up
        watcher.before_reset.append(self._take_back_pages)

    def forbids_transfers(self) -> bool:
        """While the pool is cleared, or a reset waits that new ones could put off for ever."""
        resets = self._resets
        return resets.is_clearing() or any(reset.preempts_all for reset in resets.waiting)

    def _could_reset(self, preempts_all: bool) -> bool:
        return preempts_all or not (self._scheduler.running or self._scheduler.kv_holding_waiting)

    def _holds_up(self, reset: Reset) -> bool:
        has_transfers = not self._saves.is_empty() or self._is_loading()
        return has_transfers and self._could_reset(reset.preempts_all)

    def _take_back_pages(self, reset: Reset) -> None:
        """Only an engine in its caller's process still has transfers by now.

        It has no loop in which to see them end, and so its caller waits here.
        """
        if not self._could_reset(reset.preempts_all):
            return
        self._end_transfers()
        self._saves.end_awaited()
        self._provenance.drop_loads()
        # For a connector's sake vLLM keeps pages until it has heard that their last step has ended.
        for request in self._scheduler.running:
            request.last_sched_seq = 0
        pool, deferred = self._scheduler.kv_cache_manager.block_pool, self._scheduler.deferred_frees
        while deferred:
            pool.free_blocks(reversed(deferred.popleft()[1]))
