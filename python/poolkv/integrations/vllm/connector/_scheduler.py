"""The half in vLLM's scheduler. It decides what moves, and holds up no request for another."""

from __future__ import annotations

import logging
import time
from collections.abc import Collection
from concurrent.futures import Future
from dataclasses import dataclass, field
from itertools import filterfalse
from typing import Any

from vllm.v1.request import RequestStatus

from poolkv.integrations._cache import BlockCache, fingerprint
from poolkv.integrations.vllm.connector._admission import LoadAdmission
from poolkv.integrations.vllm.connector._chunks import Chunking, Group
from poolkv.integrations.vllm.connector._events import PoolEvents
from poolkv.integrations.vllm.connector._foreign import ForeignPages
from poolkv.integrations.vllm.connector._handover import Handovers
from poolkv.integrations.vllm.connector._lookups import Found, Lookups, Question
from poolkv.integrations.vllm.connector._lost import LostLoads
from poolkv.integrations.vllm.connector._messages import Orders, RankFormat, Shard, Value
from poolkv.integrations.vllm.connector._metrics import Outcome, Recorder
from poolkv.integrations.vllm.connector._planner import SavePlanner
from poolkv.integrations.vllm.connector._provenance import Provenance
from poolkv.integrations.vllm.connector._recall import PageRecall
from poolkv.integrations.vllm.connector._refusals import check_config
from poolkv.integrations.vllm.connector._rules import Everything, rule_of
from poolkv.integrations.vllm.connector._saves import Saves
from poolkv.integrations.vllm.connector._settings import Settings
from poolkv.integrations.vllm.connector._shards import holders_of
from poolkv.integrations.vllm.connector._worker import (
    recall_pages,
    share_saves,
    start_saves,
)
from poolkv.integrations.vllm.weights.facts import plain
from poolkv.integrations.vllm.weights.watcher import log_facts, watcher_of

_log = logging.getLogger("vllm.poolkv")


@dataclass
class _Progress:
    request: Any
    lookup: Future[Found] | None = None
    is_admitted: bool = False  # It got its pages after that lookup.
    # The end of the hit that vLLM was last told of. It may ask for the load a step later.
    promised_chunks: int = 0
    loaded_after: int | None = None  # How often it had been preempted at its last load.
    waiting_since: dict[str, float] = field(default_factory=dict)  # For its lookup, or its load.

    def found(self) -> Found | None:
        return self.lookup.result() if self.lookup and self.lookup.done() else None


class SchedulerSide:
    _chunking: Chunking

    def __init__(
        self, config: Any, cache: BlockCache, recorder: Recorder, settings: Settings
    ) -> None:
        self._watcher = watcher_of(config.kv_transfer_config.engine_id)
        check_config(self._watcher.config)
        self._watcher.resets.clear_pool = cache.clear
        self._config = config
        self._cache = cache
        self._recorder = recorder
        self._settings = settings
        self._lookups = Lookups(cache, settings.threads)
        self._requests: dict[str, _Progress] = {}
        self._orders = Orders()
        self._to_compute_whole: list[Any] = []
        self._events: PoolEvents | None = None

    def bind(self, kv_cache_manager: Any) -> None:
        self._tables = kv_cache_manager
        self._pool = kv_cache_manager.block_pool
        self._foreign = ForeignPages(kv_cache_manager)

    def start(self, formats: list[RankFormat]) -> None:
        holders = holders_of(formats)
        self._chunking = chunking = self._choose_chunks(holders)
        # One of vLLM's pages stands for "none".
        pages = self._pool.num_gpu_blocks - 1
        self._admission = LoadAdmission(chunking.groups, pages, self._config.max_in_flight_tokens)
        self._format = fingerprint(plain([formats, chunking.groups, chunking.tokens]))
        log_facts(
            namespace=self._cache.namespace,
            values={"tokens": chunking.tokens, "format": self._format},
        )
        if not hasattr(self, "provenance"):  # vLLM shakes hands again after each sleep.
            watcher = self._watcher
            watcher.call_workers(share_saves, args=(holders,))
            self.provenance = provenance = Provenance(watcher, self._drop_lookup)
            self.saves = saves = Saves(
                watcher, self._pool, len(formats), provenance.check_adapters, start_saves
            )
            saves.on_dropped = self._recorder.note_dropped
            self._recall = PageRecall(
                watcher, provenance, saves, provenance.has_own_loads, self._end_transfers
            )
            self._lost = LostLoads(watcher, provenance, saves, self._end_transfers)
            self._planner = SavePlanner(
                watcher, chunking, saves, self._foreign, self._recall.forbids_transfers
            )
            scheduler = watcher.scheduler
            self._handovers = Handovers(scheduler, self._planner.is_being_saved, self._recorder)
            scheduler.poolkv_on_arrival = self._on_arrival
            if self._pool.enable_kv_cache_events:
                self._events = PoolEvents(watcher, self._cache, chunking)
        _log.info("poolkv's keys begin with %s", self._prefix().decode())

    def loadable_tokens(self, request: Any, local_tokens: int) -> int | None:
        """None until the lookup is back, and there is room for the load."""
        if not self.provenance.is_shared(request):
            return 0
        progress = self._requests.setdefault(request.request_id, _Progress(request))
        if progress.loaded_after == request.num_preemptions or not self._lost.may_load(request):
            return 0  # Its load has failed, and the store is not worth another wait.
        if progress.lookup is None or progress.is_admitted:
            self._look_up(progress)
        size = self._chunking.tokens
        # Even a request that will load nothing waits, to learn which of its chunks to save.
        has_new_chunks = request.num_tokens // size * size > local_tokens
        needs_answer = has_new_chunks or self._waits_for_saves(request)
        found = progress.found()
        if found is None:
            return None if needs_answer else 0
        self._end_wait(progress, "lookup")
        if self._waits_for_saves(request) and not self._can_save_end(request, found, local_tokens):
            self._to_compute_whole.append(request)
            return None
        self._mark_junction(request, found, local_tokens)
        if not self._config.kv_transfer_config.is_kv_consumer or self._recall.forbids_transfers():
            return 0
        end = found.hit
        # Another connector may have shortened the prompt since the lookup.
        if end * size <= local_tokens or end > self._skippable_chunks(request):
            return 0
        all_tokens = request.num_tokens + self._config.num_lookahead_tokens
        if not self._admission.admit(request.request_id, end * size, all_tokens):
            return None
        progress.promised_chunks = end
        return end * size - local_tokens

    def on_allocated(self, request: Any, tables: Any, external_tokens: int) -> None:
        progress = self._requests.get(request.request_id)
        if progress is None:
            return
        progress.is_admitted = True
        self._watch_chunks(request)
        if external_tokens == 0:
            return
        progress.waiting_since["load"] = time.monotonic()
        progress.loaded_after = request.num_preemptions
        if not self.provenance.begin_load(request):
            self._orders.loads[request.request_id] = []  # vLLM still waits for its end.
            return
        self._foreign.on_own_load(request, external_tokens)
        end = progress.promised_chunks
        start = end * self._chunking.tokens - external_tokens
        self._orders.loads[request.request_id] = self._plan_load(request, tables, start, end)

    def on_loaded(self, request_ids: Collection[str]) -> None:
        self.provenance.on_loaded(request_ids)
        for progress in filter(None, map(self._requests.get, request_ids)):
            self._end_wait(progress, "load")

    def take_orders(self, step: Any) -> Orders:
        scheduled_tokens = step.num_scheduled_tokens
        self._count_outcomes([each.req_id for each in step.scheduled_new_reqs])
        if self._config.kv_transfer_config.is_kv_producer:
            for request_id in filterfalse(self._planner.has_begun, scheduled_tokens):
                self._begin_saving(request_id)
            self._planner.on_step(step)
        self._admission.end_step(lambda each: each not in scheduled_tokens and self._has_load(each))
        # Only now, or vLLM would ignore our "not yet", and go on from the hit that it had found.
        while self._to_compute_whole:
            _forgo_hits(self._to_compute_whole.pop())
        orders, self._orders = self._orders, Orders()
        orders.keeps_partial_loads = [each.rule for each in self._chunking.groups] == [Everything()]
        return orders

    def has_transfers(self) -> bool:
        has_saves = not self.saves.is_empty() or self._planner.needs_a_step()
        return has_saves or not self._handovers.is_empty() or self.provenance.is_loading()

    def forget(self, request: Any) -> None:
        self._planner.on_finished(request)
        self._watch_chunks(request)
        if names := self._planner.awaited_by(request.request_id):
            self._handovers.hold(request.request_id, names)
            self._watcher.quarantine.is_urgent = True
        self._drop_lookup(request.request_id)
        self._requests.pop(request.request_id, None)
        self.provenance.forget(request.request_id)
        self._foreign.forget(request.request_id)

    def close(self) -> None:
        self._lookups.close()
        if self._events:
            self._events.close()

    def _watch_chunks(self, request: Any) -> None:
        if self._events and self.provenance.is_shared(request):
            self._events.watch(request, self._prefix())

    def _choose_chunks(self, shards: Collection[Shard]) -> Chunking:
        groups = [
            Group(
                rule_of(manager),
                manager.block_size,
                {shard.name: shard.page_bytes for shard in shards if shard.group == index},
            )
            for index, manager in enumerate(self._tables.coordinator.single_type_managers)
        ]
        # Before vLLM 0.35, a hash may leave out the tokens that a draft reads ahead.
        hashed = getattr(self._config, "num_hash_lookahead_tokens", 0)
        lookahead = max(0, self._config.num_prefill_lookahead_tokens - hashed)
        tokens = self._settings.chunk_tokens
        return Chunking(groups, tokens, self._pool.hash_block_size, lookahead)

    def _end_transfers(self) -> bool:
        self._watcher.call_workers(recall_pages)
        self._orders.loads = {request_id: [] for request_id in self._orders.loads}
        return True

    def _has_load(self, request_id: str) -> bool:
        """Whether vLLM has taken up a hit since the request last ran."""
        progress = self._requests.get(request_id)
        return progress is not None and (
            progress.request.status == RequestStatus.WAITING_FOR_REMOTE_KVS
            or progress.loaded_after == progress.request.num_preemptions
        )

    def _drop_lookup(self, request_id: str) -> None:
        """A request saves nothing without one."""
        self._planner.stop(request_id)
        progress = self._requests.get(request_id)
        if progress and progress.lookup:
            progress.lookup.cancel()
            progress.lookup = None

    def _prefix(self) -> bytes:
        return f"vllm/{self._watcher.name}/{self._format[:16]}".encode()

    def _on_arrival(self, request: Any) -> None:
        """On vLLM's thread for input, so that the answer is there when the current step ends."""
        # An adapter has no name, and so its request no keys, until it has a slot.
        if self.provenance.is_shared(request) and not request.lora_request:
            self._lookups.begin_early(request, self._chunking, self._question(request))

    def _look_up(self, progress: _Progress) -> None:
        request = progress.request
        self._planner.stop(request.request_id)
        progress.lookup = self._lookups.begin(request, self._chunking, self._question(request))
        progress.is_admitted = False
        progress.waiting_since["lookup"] = time.monotonic()

    def _question(self, request: Any) -> Question:
        hashes = self._chunking.hashes(request)
        return Question(self._prefix(), hashes, self._skippable_chunks(request))

    def _skippable_chunks(self, request: Any) -> int:
        """The last token is always computed, for its logits."""
        tokens = int(request.num_tokens) - 1
        if self._chunking.snapshots:
            # Some kernels must not be left a single token, which they would take for a decode.
            tokens -= getattr(self._watcher.scheduler, "prefill_chunk_alignment", 1) > 1
            # vLLM caches a state beyond the prompt when the request ends, even if its load failed.
            tokens = min(tokens, request.num_prompt_tokens)
        return max(0, tokens) // self._chunking.tokens

    def _can_save_end(self, request: Any, found: Found, local_tokens: int) -> bool:
        """A hit in vLLM's own cache has only the last window, and a decoder loads whole chunks."""
        chunking = self._chunking
        end = min(chunking.hashed_chunks(request), self._skippable_chunks(request))
        if found.saved >= end or not self._config.kv_transfer_config.is_kv_producer:
            return True
        for index, group in enumerate(chunking.groups):
            first = group.rule.first_token(end * chunking.tokens) // chunking.tokens
            lacking = chunking.page_indices(index, min(max(first, found.saved), end - 1))
            if lacking and lacking[0] < group.rule.first_token(local_tokens) // group.page_tokens:
                return False
        return True

    def _mark_junction(self, request: Any, found: Found, local_tokens: int) -> None:
        """vLLM keeps a state only at a prompt's end, and where it has seen two prompts part.

        If the pool shows such a place and lacks its state, this request stops there to save it.
        """
        size = self._chunking.tokens
        junction = min(found.shared, self._skippable_chunks(request)) * size
        reached = max(local_tokens, found.hit * size)
        if self._chunking.snapshots and request.shared_prefix_boundary <= reached < junction:
            request.shared_prefix_boundary = junction

    def _plan_load(self, request: Any, tables: Any, start_token: int, end: int) -> list[Value]:
        chunking = self._chunking
        # Not the pages of vLLM's own hit, which others may be reading, nor those behind a window.
        unfilled = [
            {
                index: table[index].block_id
                for index in range(start_token // size, end * chunking.tokens // size)
                if not table[index].is_null
            }
            for table, size in zip(tables, (g.page_tokens for g in chunking.groups), strict=True)
        ]
        values = []
        for chunk in range(start_token // chunking.tokens, end):
            for group, wanted in enumerate(unfilled):
                pages = [wanted.pop(index, None) for index in chunking.page_indices(group, chunk)]
                if any(page is not None for page in pages):
                    name = chunking.name_in(request, self._prefix(), chunk, group)
                    values.append(Value(name, group, pages))
        assert not any(unfilled), "vLLM would take pages as loaded that no value covers"
        return values

    def _begin_saving(self, request_id: str) -> None:
        """As the request runs, when it is known how its load went."""
        progress = self._requests.get(request_id)
        if progress is None or (found := progress.found()) is None:
            return
        request = progress.request
        if self._has_failed_load(progress):
            # What failed to load is saved again. A lookup may go on finding it, though it is lost.
            loaded = request.num_computed_tokens // self._chunking.tokens
            found = Found(loaded, loaded, loaded)
        self._planner.begin(request, self._prefix(), found, self._waits_for_saves(request))

    def _has_failed_load(self, progress: _Progress) -> bool:
        request, promised = progress.request, progress.promised_chunks * self._chunking.tokens
        return self._has_load(request.request_id) and request.num_computed_tokens < promised

    def _waits_for_saves(self, request: Any) -> bool:
        """Beside a connector that moves prefills, `do_remote_decode` is meant for that one."""
        is_alone = self._watcher.config.kv_transfer_config.kv_connector == "PoolKVConnector"
        told = request.kv_transfer_params
        is_asked = isinstance(told, dict) and told.get("do_remote_decode") is True
        return self._settings.wait_for_saves or (is_alone and is_asked)

    def _end_wait(self, progress: _Progress, what: str) -> None:
        if since := progress.waiting_since.pop(what, None):
            self._recorder.note(f"wait_seconds/{what}", time.monotonic() - since)

    def _count_outcomes(self, request_ids: list[str]) -> None:
        for request in map(self._watcher.scheduler.requests.get, request_ids):
            if not request.num_preemptions:
                self._recorder.note(f"requests/{self._outcome(request)}", 1)
        if request_ids:
            self._recorder.note("owner_connected", int(self._cache.is_connected()))

    def _outcome(self, request: Any) -> Outcome:
        """As it first runs."""
        progress = self._requests.get(request.request_id)
        if progress is None or not self.provenance.is_shared(request):
            return Outcome.PRIVATE
        if self._has_load(request.request_id):
            return Outcome.LOAD_FAILED if self._has_failed_load(progress) else Outcome.HIT
        own, found = request.num_computed_tokens // self._chunking.tokens, progress.found()
        if own >= self._skippable_chunks(request):
            return Outcome.NOT_NEEDED
        if found is None or found.hit > own:
            return Outcome.NOT_LOADED
        if found.is_cut_short:
            return Outcome.NO_ANSWER
        return Outcome.NO_WINDOW_OR_STATE if found.shared > own else Outcome.NOT_SAVED


def _forgo_hits(request: Any) -> None:
    request.skip_reading_prefix_cache = True  # In vLLM 0.32.
    request.prefix_cache_hit_limit = 0  # In 0.36.
