"""Ends a request's wait for a load of which vLLM may never hear again. It then computes instead."""

from __future__ import annotations

import copy
import logging
import math
import time
from collections.abc import Callable
from typing import Any

from vllm.v1.outputs import KVConnectorOutput
from vllm.v1.request import RequestStatus

from poolkv.integrations.vllm.connector._provenance import Provenance
from poolkv.integrations.vllm.connector._saves import Saves
from poolkv.integrations.vllm.weights.watcher import Watcher

_log = logging.getLogger("vllm.poolkv")


class LostLoads:
    """A failed step takes its orders and reports along, and LMCache's server may stall."""

    def __init__(
        self,
        watcher: Watcher,
        provenance: Provenance,
        saves: Saves,
        end_transfers: Callable[[], bool],
        patience: float = math.inf,
    ) -> None:
        """`end_transfers` gives whether no transfer touches a page any more."""
        self._watcher = watcher
        self._tables = watcher.scheduler.kv_cache_manager
        self._under_way = provenance.own_loads
        self._saves = saves
        self._end_transfers = end_transfers
        self._patience = patience
        self._failures_seen = watcher.failed_steps
        # Loads that were under way at a failure, each with the last step that could report it.
        self._doubtful: dict[str, int] = {}
        self._given_up: set[str] = set()  # Until its true report comes.
        self._kept: dict[str, list[Any]] = {}  # The pages that each may still write to.
        # Waiting requests that did not fit beside those pages, and how many were free then.
        self._too_large: dict[str, int] = {}
        watcher.amend_output = self._amend
        self._allocate = self._tables.allocate_slots
        self._tables.allocate_slots = self._try_to_allocate
        self._reset = self._tables.reset_prefix_cache
        self._tables.reset_prefix_cache = self._reset_around_kept_pages
        self._is_unblocked = watcher.scheduler._handle_blocked_waiting_request
        watcher.scheduler._handle_blocked_waiting_request = self._may_start

    def may_load(self, request: Any) -> bool:
        """vLLM counts ranks' reports by request, and would mix up those of two loads."""
        return request.request_id not in self._given_up

    def kept_pages(self) -> list[list[Any]]:
        """Those of each load and save that was given up."""
        return [*self._kept.values(), *self._saves.pages_given_up()]

    def on_workers_idle(self) -> None:
        self._saves.on_workers_idle()
        while self._kept:
            self._tables.block_pool.free_blocks(reversed(self._kept.popitem()[1]))

    def on_workers_stalled(self) -> None:
        self._saves.give_up(begun_before=math.inf)
        for request_id in self._under_way:
            self._keep_pages(request_id)

    def _keep_pages(self, request_id: str) -> None:
        if request_id not in self._kept:
            tables = self._tables.get_blocks(request_id).blocks
            pages = [page for table in tables for page in table if not page.is_null]
            self._tables.block_pool.touch(pages)
            self._kept[request_id] = pages

    def _reset_around_kept_pages(self) -> bool:
        """vLLM wants all pages free. But it only forgets their hashes, and gives none out."""
        pool, kept = self._tables.block_pool, self.kept_pages()
        for pages in kept:
            pool.free_blocks(pages)
        try:
            return bool(self._reset())
        finally:
            for pages in kept:
                pool.touch(pages)

    def _try_to_allocate(self, request: Any, *args: Any, **kwargs: Any) -> Any:
        pages = self._allocate(request, *args, **kwargs)
        if pages is not None:
            self._too_large.pop(request.request_id, None)  # It may wait on, for its load.
        elif request.status != RequestStatus.RUNNING and self.kept_pages():
            self._too_large[request.request_id] = self._tables.block_pool.get_num_free_blocks()
        return pages

    def _may_start(self, request: Any) -> bool:
        """vLLM serves nobody behind a request that does not fit, and a stall may never end."""
        if not self._is_unblocked(request):
            return False
        if self._too_large and not self.kept_pages():
            self._too_large.clear()
        too_few = self._too_large.get(request.request_id)
        return too_few is None or self._tables.block_pool.get_num_free_blocks() > too_few

    def _amend(self, output: Any) -> Any:
        self._note_failures()
        news = output.kv_connector_output
        reported = set(news.finished_recving or ()) if news else set()
        late = reported & self._given_up
        self._given_up -= late
        for request_id in reported & self._kept.keys():
            self._tables.block_pool.free_blocks(reversed(self._kept.pop(request_id)))
        failed = self._end_doubtful(reported) | self._end_stalled(reported)
        if not (late or failed):
            return output
        output = copy.copy(output)  # vLLM has one object for all empty steps.
        news = output.kv_connector_output = copy.copy(news) or KVConnectorOutput()
        news.finished_recving = reported - late | failed
        news.failed_recving = news.failed_recving - late | failed
        return output

    def _note_failures(self) -> None:
        failures = self._watcher.failed_steps
        if self._failures_seen != failures and self._end_transfers():
            self.on_workers_idle()
            next_step = self._watcher.quarantine.steps_planned + 1
            self._doubtful = dict.fromkeys(self._under_way, next_step)
        self._failures_seen = failures

    def _end_doubtful(self, reported: set[str]) -> set[str]:
        """Also those that are reported, since the failed step may have had one rank's failure."""
        step = self._watcher.quarantine.steps_ended
        ended = {each for each, last in self._doubtful.items() if each in reported or last <= step}
        for request_id in ended:
            del self._doubtful[request_id]
        self._given_up |= ended - reported
        return ended

    def _end_stalled(self, reported: set[str]) -> set[str]:
        too_early = time.monotonic() - self._patience
        self._saves.give_up(too_early)
        old = {each for each, began in self._under_way.items() if began < too_early}
        stalled = old.difference(reported, self._doubtful, self._given_up)
        for request_id in stalled:
            _log.warning("a load has stalled, and its request goes on in other pages")
            self._keep_pages(request_id)
        self._given_up |= stalled
        return stalled
