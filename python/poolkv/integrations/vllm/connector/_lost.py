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
        # Until its true report comes, each with the pages that it may still write to.
        self._given_up: dict[str, list[Any]] = {}
        # Waiting requests that did not fit beside those pages, and how many were free then.
        self._too_large: dict[str, int] = {}
        watcher.amend_output = self._amend
        self._allocate = self._tables.allocate_slots
        self._tables.allocate_slots = self._try_to_allocate
        self._is_unblocked = watcher.scheduler._handle_blocked_waiting_request
        watcher.scheduler._handle_blocked_waiting_request = self._may_start

    def may_load(self, request: Any) -> bool:
        """vLLM counts ranks' reports by request, and would mix up those of two loads."""
        return request.request_id not in self._given_up

    def holds_pages(self) -> bool:
        return any(self._given_up.values())

    def on_workers_idle(self) -> None:
        for pages in self._given_up.values():
            self._tables.block_pool.free_blocks(reversed(pages))
            pages.clear()

    def _try_to_allocate(self, request: Any, *args: Any, **kwargs: Any) -> Any:
        pages = self._allocate(request, *args, **kwargs)
        if pages is not None:
            self._too_large.pop(request.request_id, None)  # It may wait on, for its load.
        elif request.status != RequestStatus.RUNNING and self.holds_pages():
            self._too_large[request.request_id] = self._tables.block_pool.get_num_free_blocks()
        return pages

    def _may_start(self, request: Any) -> bool:
        """vLLM serves nobody behind a request that does not fit, and a stall may never end."""
        if not self._is_unblocked(request):
            return False
        if not self.holds_pages():
            self._too_large.clear()
        too_few = self._too_large.get(request.request_id)
        return too_few is None or self._tables.block_pool.get_num_free_blocks() > too_few

    def _amend(self, output: Any) -> Any:
        self._note_failures()
        news = output.kv_connector_output
        reported = set(news.finished_recving or ()) if news else set()
        late = reported & self._given_up.keys()
        for request_id in late:
            self._tables.block_pool.free_blocks(reversed(self._given_up.pop(request_id)))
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
            self._saves.on_workers_idle()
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
        self._given_up.update((each, []) for each in ended - reported)
        return ended

    def _end_stalled(self, reported: set[str]) -> set[str]:
        too_early = time.monotonic() - self._patience
        old = {each for each, began in self._under_way.items() if began < too_early}
        stalled = old.difference(reported, self._doubtful, self._given_up)
        for request_id in stalled:
            _log.warning("a load has stalled, and its request goes on in other pages")
            tables = self._tables.get_blocks(request_id).blocks
            pages = [page for table in tables for page in table if not page.is_null]
            self._tables.block_pool.touch(pages)
            self._given_up[request_id] = pages
        return stalled
