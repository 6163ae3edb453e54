"""The half in vLLM's scheduler. It decides what moves, and never waits for poolkv."""

from __future__ import annotations

import logging
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from vllm.v1.request import RequestStatus

from poolkv.integrations._cache import BlockCache, Deadline, fingerprint
from poolkv.integrations.vllm_connector._admission import LoadAdmission
from poolkv.integrations.vllm_connector._chunks import Chunking, Group
from poolkv.integrations.vllm_connector._foreign import ForeignPages
from poolkv.integrations.vllm_connector._messages import Orders, RankFormat, Value
from poolkv.integrations.vllm_connector._provenance import Provenance
from poolkv.integrations.vllm_connector._recall import PageRecall
from poolkv.integrations.vllm_connector._refusals import check_config, window_of
from poolkv.integrations.vllm_connector._saves import Saves
from poolkv.integrations.vllm_connector._worker import start_saves, wait_for_transfers
from poolkv.integrations.vllm_weights.facts import plain
from poolkv.integrations.vllm_weights.watcher import watcher_of

_log = logging.getLogger("vllm.poolkv")


@dataclass
class _Progress:
    request: Any
    lookup: Future[int] | None = None  # Of how many chunks hit.
    is_admitted: bool = False  # It got its pages after that lookup.
    next_to_save: int | None = None  # Until its first step after that lookup.
    # The end of the hit that vLLM was last told of. It may ask for the load a step later.
    promised_chunks: int = 0
    loaded_after: int | None = None  # How often it had been preempted at its last load.

    def hit(self) -> int | None:
        return self.lookup.result() if self.lookup and self.lookup.done() else None


class SchedulerSide:
    _chunking: Chunking

    def __init__(
        self, config: Any, cache: BlockCache, threads: int, chunk_tokens: int | None
    ) -> None:
        self._watcher = watcher_of(config.kv_transfer_config.engine_id)
        check_config(self._watcher.config)
        self._config = config
        self._cache = cache
        self._chunk_tokens = chunk_tokens
        self._lookups = ThreadPoolExecutor(threads, thread_name_prefix="poolkv-lookup")
        self._requests: dict[str, _Progress] = {}
        self._orders = Orders()

    def bind(self, kv_cache_manager: Any) -> None:
        self._tables = kv_cache_manager
        self._pool = kv_cache_manager.block_pool
        self._foreign = ForeignPages(kv_cache_manager)

    def start(self, formats: list[RankFormat]) -> None:
        managers = self._tables.coordinator.single_type_managers
        groups = [
            Group(manager.block_size, page_bytes, window_of(manager))
            for manager, page_bytes in zip(managers, formats[0].page_bytes, strict=True)
        ]
        self._chunking = Chunking(groups, len(formats), self._chunk_tokens)
        in_flight = (
            self._config.scheduler_config.max_num_batched_tokens
            * self._config.max_concurrent_batches
        )
        # One of vLLM's pages stands for "none".
        self._admission = LoadAdmission(groups, self._pool.num_gpu_blocks - 1, in_flight)
        self._format = fingerprint(plain([formats, groups, self._chunking.tokens]))
        if not hasattr(self, "provenance"):  # vLLM shakes hands again after each sleep.
            self.provenance = Provenance(self._watcher, self._drop_lookup)
            self.saves = Saves(
                self._watcher, self._pool, len(formats), self.provenance.check_adapters, start_saves
            )
            self._recall = PageRecall(
                self._watcher,
                self.provenance,
                self.saves,
                self.provenance.has_own_loads,
                self._end_transfers,
            )
        _log.info("poolkv's keys begin with %s", self._prefix().decode())

    def loadable_tokens(self, request: Any, local_tokens: int) -> int | None:
        """None until the lookup is back, and there is room for the load."""
        if not self.provenance.is_shared(request):
            return 0
        progress = self._requests.setdefault(request.request_id, _Progress(request))
        if progress.loaded_after == request.num_preemptions:
            return 0  # Its load has failed, and the store is not worth another wait.
        if progress.lookup is None or progress.is_admitted:
            progress.lookup = self._look_up(progress)
            progress.is_admitted = False
        size = self._chunking.tokens
        hit = progress.hit()
        # Even a request that will load nothing waits, to learn which of its chunks to save.
        if hit is None:
            return None if request.num_tokens // size * size > local_tokens else 0
        if not self._config.kv_transfer_config.is_kv_consumer or self._recall.forbids_transfers():
            return 0
        # The last token is always computed, for its logits.
        end = min(hit, (int(request.num_tokens) - 1) // size)
        if end * size <= local_tokens:
            return 0
        if not self._admission.admit(request.request_id, end * size, request.num_tokens):
            return None
        progress.promised_chunks = end
        return end * size - local_tokens

    def on_allocated(self, request: Any, tables: Any, external_tokens: int) -> None:
        progress = self._requests.get(request.request_id)
        if progress is None:
            return
        progress.is_admitted = True
        if external_tokens == 0:
            return
        progress.loaded_after = request.num_preemptions
        if not self.provenance.begin_load(request):
            self._orders.loads[request.request_id] = []  # vLLM still waits for its end.
            return
        self._foreign.on_own_load(request, external_tokens)
        end = progress.promised_chunks
        start = end * self._chunking.tokens - external_tokens
        self._orders.loads[request.request_id] = self._plan_load(request, tables, start, end)

    def take_orders(self, scheduled_tokens: dict[str, int]) -> Orders:
        if self._config.kv_transfer_config.is_kv_producer and not self._recall.forbids_transfers():
            for request_id, tokens in scheduled_tokens.items():
                if progress := self._requests.get(request_id):
                    self._plan_save(progress, tokens)
        self._admission.end_step(lambda each: each not in scheduled_tokens and self._has_load(each))
        orders, self._orders = self._orders, Orders()
        orders.keeps_partial_loads = [group.window for group in self._chunking.groups] == [None]
        orders.step = self._watcher.quarantine.steps_planned
        orders.steps_ended = self._watcher.quarantine.steps_ended
        # vLLM counts the ranks' reports, and might take one that came twice for another rank's.
        if self._config.parallel_config.tensor_parallel_size == 1:
            orders.steps_to_report_again = self._watcher.failed_steps
        return orders

    def forget(self, request: Any) -> None:
        self._drop_lookup(request.request_id)
        self._requests.pop(request.request_id, None)
        self.provenance.forget(request.request_id)
        self._foreign.forget(request.request_id)

    def close(self) -> None:
        self._lookups.shutdown(cancel_futures=True)

    def _end_transfers(self) -> bool:
        self._watcher.call_workers(wait_for_transfers)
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
        progress = self._requests.get(request_id)
        if progress and progress.lookup:
            progress.lookup.cancel()
            progress.lookup = None

    def _prefix(self) -> bytes:
        return f"vllm/{self._watcher.name}/{self._format[:16]}".encode()

    def _hash(self, request: Any, chunk: int) -> bytes:
        """Covers every token up to the chunk's end, images, the adapter and cache_salt."""
        hashes_per_chunk = self._chunking.tokens // self._pool.hash_block_size
        return bytes(request.block_hashes[(chunk + 1) * hashes_per_chunk - 1])

    def _hashed_chunks(self, request: Any) -> int:
        return int(len(request.block_hashes) * self._pool.hash_block_size // self._chunking.tokens)

    def _look_up(self, progress: _Progress) -> Future[int]:
        request = progress.request
        hashes = [self._hash(request, chunk) for chunk in range(self._hashed_chunks(request))]
        deadline = Deadline(self._cache.lookup_timeout)
        progress.next_to_save = None
        return self._lookups.submit(
            self._chunking.longest_hit, self._cache, self._prefix(), hashes, deadline
        )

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
                    name = chunking.name(self._prefix(), self._hash(request, chunk), group)
                    values.append(Value(name, group, pages))
        assert not any(unfilled), "vLLM would take pages as loaded that no value covers"
        return values

    def _plan_save(self, progress: _Progress, scheduled_tokens: int) -> None:
        """The chunks that will be whole after this step."""
        request, chunking, hit = progress.request, self._chunking, progress.hit()
        if hit is None or self._foreign.are_used_by(request):
            return
        # Speculated tokens have no hashes.
        computed = request.num_computed_tokens + scheduled_tokens
        end = min(computed // chunking.tokens, self._hashed_chunks(request))
        if progress.next_to_save is None:
            # What failed to load is saved again. A lookup may go on finding it, though it is lost.
            loaded = request.num_computed_tokens // chunking.tokens
            has_failed = self._has_load(request.request_id) and loaded < progress.promised_chunks
            progress.next_to_save = loaded if has_failed else hit
        chunks = range(progress.next_to_save, end)
        if not chunks:
            return
        tables = self._tables.get_blocks(request.request_id).blocks
        room = self.saves.room()
        values: list[Value] = []
        held: list[Any] = []
        for chunk in chunks:
            if len(held) >= room:
                break  # A later step goes on from here.
            progress.next_to_save = chunk + 1
            for group, table in enumerate(tables):
                name = chunking.name(self._prefix(), self._hash(request, chunk), group)
                pages = [table[index] for index in chunking.page_indices(group, chunk)]
                if not self.saves.has(name) and not any(page.is_null for page in pages):
                    values.append(Value(name, group, [page.block_id for page in pages]))
                    held += pages
        if values:
            self.saves.add(values, held)
