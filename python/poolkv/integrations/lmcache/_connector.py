"""LMCache's connector for vLLM, with keys that name what computed a chunk.

LMCache keys a chunk by the model's path, the tokens and the request's salt. So the salt that it is
given here is a digest of the weights, the configuration, the adapter, the inputs and the request's
own salt, which keeps chunks apart in LMCache's memory too.

LMCache would also store a chunk as its step ends, even if the step failed or the weights changed
under it. So it only loads by itself, and stores what has passed the watcher's quarantine.
"""

from __future__ import annotations

import logging
import sys
import uuid
from collections import Counter
from dataclasses import dataclass
from typing import Any

from poolkv.integrations._versions import VLLM_FOR_LMCACHE, require_release, require_tested_lmcache

require_tested_lmcache()
require_release("vllm", VLLM_FOR_LMCACHE)
# ruff: noqa: E402

import torch
from lmcache.integration.vllm.lmcache_mp_connector import LMCacheMPConnector
from lmcache.integration.vllm.vllm_multi_process_adapter import LoadStoreOp
from vllm.distributed.kv_transfer import get_kv_transfer_group
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.v1.core.sched.interface import PauseState

from poolkv.integrations._cache import fingerprint
from poolkv.integrations._code import digest_package
from poolkv.integrations.lmcache._options import check_options
from poolkv.integrations.lmcache._sessions import Sessions, in_session, name_sessions_in_keys
from poolkv.integrations.lmcache._transfers import Transfers, patience_of
from poolkv.integrations.lmcache.backend import MODEL_PREFIX
from poolkv.integrations.vllm.connector._lost import LostLoads
from poolkv.integrations.vllm.connector._messages import RankFormat, Report
from poolkv.integrations.vllm.connector._provenance import Provenance
from poolkv.integrations.vllm.connector._recall import PageRecall
from poolkv.integrations.vllm.connector._refusals import check_config, require, window_of
from poolkv.integrations.vllm.connector._saves import Saves
from poolkv.integrations.vllm.weights.facts import plain
from poolkv.integrations.vllm.weights.watcher import log_facts, watcher_of

_log = logging.getLogger("vllm.poolkv")


@dataclass
class _Store:
    """Chunks of one request. It may outlive the request, so it has its own session in LMCache."""

    name: bytes
    chunks: LoadStoreOp
    salt: str
    request_configs: Any


@dataclass
class _NamedFormat(RankFormat):
    model_name: str  # By which LMCache knows the model and its pages.


class NamedLMCacheConnector(LMCacheMPConnector):
    def __init__(self, vllm_config: Any, role: Any, kv_cache_config: Any) -> None:
        transfer = vllm_config.kv_transfer_config
        check_options(transfer.kv_connector_extra_config)
        if role == KVConnectorRole.SCHEDULER:
            self._watcher = watcher_of(transfer.engine_id)
            check_config(self._watcher.config)
            require(
                self._watcher.config.kv_transfer_config.kv_connector == transfer.kv_connector,
                "LMCache would store what another connector brings; use PoolKVConnector beside one",
            )
        super().__init__(vllm_config, role, kv_cache_config)
        self._can_store = False
        # Told of failed pages, vLLM would go on from those before them, whose window it has freed.
        self._report_request_errors = True
        if role == KVConnectorRole.WORKER:
            # In this mode each rank reports the end of each store.
            self.lazy_offload = self.worker_adapter.lazy_offload = True
            self.transfers = Transfers(self.worker_adapter)
            name_sessions_in_keys(self.worker_adapter)
        else:
            self._sessions = Sessions(self.scheduler_adapter)
            name_sessions_in_keys(self.scheduler_adapter)

    def shutdown(self) -> None:
        if self.role == KVConnectorRole.WORKER:
            self.transfers.close()
        super().shutdown()

    # In the scheduler.

    def set_xfer_handshake_metadata(self, metadata: dict[int, Any]) -> None:
        if hasattr(self, "_provenance"):  # vLLM shakes hands again after each sleep.
            return
        self._tables = self._watcher.scheduler.kv_cache_manager
        managers = self._tables.coordinator.single_type_managers
        self._format = {
            "lmcache": digest_package("lmcache"),
            "ranks": plain(metadata),
            "windows": [*map(window_of, managers)],
        }
        log_facts(values=self._format)
        self.scheduler_adapter.model_name = metadata[0].model_name
        self._provenance = Provenance(self._watcher, on_renamed=lambda _: None)
        self._saves = Saves(
            self._watcher,
            self._tables.block_pool,
            len(metadata),
            self._provenance.check_adapters,
            _start_stores,
        )
        self._recall = PageRecall(
            self._watcher, self._provenance, self._saves, self._is_loading, self._end_or_give_up
        )
        self._watcher.before_unmapping = self._require_all_pages
        self._watcher.resets.clear_pool = self.scheduler_adapter.reset_cache
        patience = self.scheduler_adapter._mq_timeout = patience_of(self.scheduler_adapter)
        self._lost = LostLoads(
            self._watcher, self._provenance, self._saves, self._end_transfers, patience
        )

    def get_num_new_matched_tokens(self, request: Any, num_computed_tokens: int) -> Any:
        salt = self._salt_of(request)
        tracker = self._get_or_create_request_tracker(request)
        if tracker.cache_salt != salt:  # It is new, or its lookup was for other weights.
            self.scheduler_adapter.cleanup_lookup_result(request.request_id)
            self._cleanup_request_tracker(request.request_id)
            self._get_or_create_request_tracker(request).cache_salt = salt
        if not salt:
            return 0, False
        tokens, is_async = super().get_num_new_matched_tokens(request, num_computed_tokens)
        return (0, False) if tokens and self._recall.forbids_transfers() else (tokens, is_async)

    def update_state_after_alloc(self, request: Any, blocks: Any, num_external_tokens: int) -> None:
        if num_external_tokens:
            self._provenance.begin_load(request)
        super().update_state_after_alloc(request, blocks, num_external_tokens)

    def build_connector_meta(self, scheduler_output: Any) -> Any:
        if self._kv_transfer_config.is_kv_producer and not self._recall.forbids_transfers():
            for request_id, tokens in scheduler_output.num_scheduled_tokens.items():
                self._plan_store(self._watcher.scheduler.requests[request_id], tokens)
        return super().build_connector_meta(scheduler_output)

    def update_connector_output(self, connector_output: Any) -> None:
        super().update_connector_output(connector_output)
        self._provenance.on_loaded(connector_output.finished_recving or ())
        report = connector_output.kv_connector_worker_meta
        for session, ranks in report.completed_store_requests.items() if report else ():
            name, _, number = session.partition("/")
            self._saves.on_report(Report(Counter({int(number): ranks})))
            if not self._saves.has(name.encode()):
                self.scheduler_adapter.end_session(session)

    def request_finished(self, request: Any, block_ids: Any) -> Any:
        self._provenance.forget(request.request_id)
        # LMCache takes the parameters for a dict, and would assert that it has seen the request.
        if not isinstance(request.kv_transfer_params, dict):
            request.kv_transfer_params = None
        self._get_or_create_request_tracker(request)
        return super().request_finished(request, block_ids)

    def has_pending_push_work(self) -> bool:
        """Only steps bring reports. But a pause waits for none of a transfer that was given up."""
        is_paused = self._watcher.scheduler.pause_state != PauseState.UNPAUSED
        return self._awaits_transfers() or (bool(self._lost.kept_pages()) and not is_paused)

    def has_pending_block_frees(self) -> bool:
        return self._saves.will_free_pages()

    def reset_cache(self) -> bool:
        """No chunk can be stale. `Resets` asks for a clear that a caller wants, on a thread."""
        return True

    def _get_or_create_request_tracker(self, request: Any) -> Any:
        tracker = super()._get_or_create_request_tracker(request)
        session = self._sessions.of(request.request_id)
        tracker.request_configs = in_session(tracker.request_configs, session)
        # LMCache takes a request's limit on its stores as the client has written it.
        if (limit := tracker.max_offload_tokens) is not None:
            is_count = isinstance(limit, int | float) and limit >= 0
            tracker.max_offload_tokens = int(min(limit, sys.maxsize)) if is_count else 0
        return tracker

    def _salt_of(self, request: Any) -> str:
        """Empty for a request that must stay out of LMCache."""
        if not (self._provenance.is_shared(request) and self._lost.may_load(request)):
            return ""
        if request.prompt_embeds is not None:  # LMCache's keys would not cover them.
            return ""
        adapter = self._provenance.adapter_of(request)
        inputs = [_overwritten_by(each, request.prompt_token_ids) for each in request.mm_features]
        return fingerprint([self._watcher.name, self._format, adapter, inputs, request.cache_salt])

    def _plan_store(self, request: Any, scheduled_tokens: int) -> None:
        """The chunks that will be whole after this step."""
        tracker = self._get_request_tracker(request.request_id)
        size = self.scheduler_adapter.lmcache_tokens_per_chunk
        known = request.num_tokens if self._save_decode_cache else request.num_prompt_tokens
        limits = [known, request.num_computed_tokens + scheduled_tokens, tracker.max_offload_tokens]
        start = tracker.num_stored_tokens
        end = min(each for each in limits if each is not None) // size * size
        if start >= end or self._saves.room() <= 0:
            return
        if not tracker.cache_salt or tracker.cache_salt != self._salt_of(request):
            return
        pages = self._pages_of(request, start, end)
        if any(page.is_null for table in pages for page in table):
            # A window has moved on, but not from what the chunks that end in this step need.
            start = max(start, request.num_computed_tokens // size * size)
            pages = self._pages_of(request, start, end)
        tracker.num_stored_tokens = end
        if start < end:
            numbers = [[page.block_id for page in table] for table in pages]
            chunks = LoadStoreOp(tracker.packed_token_ids(), numbers, start=start, end=end)
            name = uuid.uuid4().hex.encode()
            store = _Store(name, chunks, tracker.cache_salt, tracker.request_configs)
            self._saves.add([store], [p for table in pages for p in table if not p.is_null])

    def _pages_of(self, request: Any, start: int, end: int) -> list[list[Any]]:
        tables = self._tables.get_blocks(request.request_id).blocks
        sizes = self._group_tokens_per_block
        return [table[start // n : end // n] for table, n in zip(tables, sizes, strict=True)]

    def _awaits_transfers(self) -> bool:
        return not self._saves.is_empty() or self._is_loading()

    def _is_loading(self) -> bool:
        """For a request that has ended too, and for one of whose load vLLM has yet to tell us."""
        provenance = self._provenance
        return provenance.has_own_loads() or provenance.is_loading()

    def _end_transfers(self, is_patient: bool = True) -> bool:
        if have_ended := all(self._watcher.call_workers(_wait_for_transfers, args=(is_patient,))):
            self._lost.on_workers_idle()
        return have_ended

    def _end_or_give_up(self) -> None:
        if not self._end_transfers(is_patient=self._awaits_transfers()):
            self._lost.on_workers_stalled()

    def _require_all_pages(self) -> None:
        if not self._end_transfers():
            raise RuntimeError(
                "LMCache's server has stalled, and may yet copy pages that this call would take "
                "away; let it go on or restart it, and try again"
            )

    # In a worker.

    def register_kv_caches(self, kv_caches: dict[str, Any]) -> None:
        facts = [
            [n, each.dtype, each.shape[1:], each.stride()[1:]] for n, each in kv_caches.items()
        ]
        # LMCache's server keeps one layout for each name, whoever has registered it last.
        layout = fingerprint(plain([facts, self._kv_cache_config.kv_cache_groups]))
        name = MODEL_PREFIX + layout  # The salt names the model, wherever its files lie.
        self.worker_adapter.model_name = name
        super().register_kv_caches(kv_caches)
        copier = [digest_package("lmcache"), type(self.worker_adapter.transfer_ctx).__name__]
        self._rank_format = _NamedFormat(fingerprint(plain([facts, copier])), [], name)

    def get_handshake_metadata(self) -> RankFormat:
        return self._rank_format

    def start_load_kv(self, forward_context: Any, **kwargs: Any) -> None:
        self.transfers.note_orphans()
        super().start_load_kv(forward_context, **kwargs)

    def get_finished(self, finished_req_ids: set[str]) -> Any:
        with self.transfers.hidden_while_under_way():
            return super().get_finished(finished_req_ids)


def _overwritten_by(feature: Any, prompt: list[int]) -> object:
    """LMCache writes an input's name over its whole range, which may have text, such as a video's
    times. And a chunk may have only one token of that name.
    """
    start = feature.mm_position.offset
    return [feature.identifier, start, prompt[start : start + feature.mm_position.length]]


def _start_stores(_worker: Any, saves: dict[int, list[_Store]]) -> None:
    """The scheduler calls this and the next in each worker, between steps."""
    connector = get_kv_transfer_group()
    connector.transfers.note_orphans()
    adapter = connector.worker_adapter
    event = adapter.create_recorded_event()
    for number, (store,) in saves.items():
        session = f"{store.name.decode()}/{number}"
        try:
            configs = in_session(store.request_configs, session)
            adapter.submit_store_request(session, store.chunks, event, store.salt, configs)
        except TimeoutError as error:
            # Only a worker that copies for itself waits here, for room, and so no copy has begun.
            _log.warning("LMCache has missed a store: %s", error)
            adapter._completed_store_requests[session] = 1


def _wait_for_transfers(worker: Any, is_patient: bool) -> bool:
    if worker.device.type != "cpu":
        torch.accelerator.synchronize()  # A step may still be under way.
    return bool(get_kv_transfer_group().transfers.wait(is_patient))
