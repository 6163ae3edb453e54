"""The half in vLLM's scheduler. It decides what moves, and never waits for poolkv."""

from __future__ import annotations

import logging
import time
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, replace
from typing import Any

from vllm.v1.core.kv_cache_utils import make_block_hash_with_group_id
from vllm.v1.request import RequestStatus

from poolkv.integrations._cache import BlockCache, Deadline, fingerprint
from poolkv.integrations.vllm_connector._admission import LoadAdmission
from poolkv.integrations.vllm_connector._chunks import Chunking, Found, group_of
from poolkv.integrations.vllm_connector._followers import Followers
from poolkv.integrations.vllm_connector._foreign import ForeignPages
from poolkv.integrations.vllm_connector._hashes import ChunkHashes
from poolkv.integrations.vllm_connector._messages import Orders, RankFormat, Value
from poolkv.integrations.vllm_connector._metrics import Recorder
from poolkv.integrations.vllm_connector._provenance import Provenance
from poolkv.integrations.vllm_connector._saves import Saves
from poolkv.integrations.vllm_weights.facts import plain
from poolkv.integrations.vllm_weights.watcher import Watcher

_log = logging.getLogger("vllm.poolkv")


@dataclass
class _Progress:
    request: Any
    hashes: ChunkHashes  # Anew with each lookup, as the request may have been renamed.
    lookup: Future[Found] | None
    is_admitted: bool = False  # Whether it has had pages since that lookup.
    next_to_save: int = 0
    # The end of the hit that vLLM was last told of. It may ask for the load a step later.
    promised_chunks: int = 0
    loaded_after: int | None = None  # How often it had been preempted at its last load.

    def found(self) -> Found | None:
        return self.lookup.result() if self.lookup and self.lookup.done() else None


class SchedulerSide:
    _chunking: Chunking

    def __init__(
        self,
        config: Any,
        watcher: Watcher,
        cache: BlockCache,
        threads: int,
        chunk_tokens: int | None,
    ) -> None:
        self.metrics = Recorder()
        self._watcher = watcher
        self._config = config
        self._cache = cache
        self._chunk_tokens = chunk_tokens
        self._lookups = ThreadPoolExecutor(threads, thread_name_prefix="poolkv-lookup")
        self._requests: dict[str, _Progress] = {}
        self._orders = Orders()

    def start(self, formats: list[RankFormat]) -> None:
        self._tables = self._watcher.scheduler.kv_cache_manager
        self._pool = self._tables.block_pool
        self.saves = Saves(self._pool, len(formats))
        managers = self._tables.coordinator.single_type_managers
        groups = [group_of(manager, index, formats) for index, manager in enumerate(managers)]
        self._chunking = Chunking(groups, self._chunk_tokens)
        # One of vLLM's pages stands for "none".
        pages = self._pool.num_gpu_blocks - 1
        self._admission = LoadAdmission(groups, pages, self._config.max_in_flight_tokens)
        is_all_full = all(group.window is None for group in groups)
        self._followers = Followers(self._pool.hash_block_size, is_all_full)
        # How many states a request holds decides no byte.
        shapes = [replace(group, state_pages=0) for group in groups]
        self._format = fingerprint(plain([formats, shapes, self._chunking.tokens]))
        self.provenance = Provenance(self._watcher, self._drop_lookup)
        self._foreign = ForeignPages(self._watcher.scheduler, self._name_of_tokens)
        _log.info("poolkv's keys begin with %s", self._prefix().decode())

    def loadable_tokens(self, request: Any, local_tokens: int) -> int | None:
        """None until the lookup is back, and there is room for the load."""
        self._foreign.on_considered(request, local_tokens)
        if self.provenance.must_wait(request):
            return None
        if not self.provenance.is_shared(request):
            return 0
        progress = self._requests.get(request.request_id)
        if progress and progress.loaded_after == request.num_preemptions:
            return 0  # Its load has failed, and the store is not worth another wait.
        if not progress or progress.lookup is None or progress.is_admitted:
            progress = self._look_up(request, progress)
        if (request.kv_transfer_params or {}).get("do_remote_prefill"):
            return 0  # Another connector has the whole prompt, and vLLM takes only one's load.
        # Even a request that will load nothing waits, to learn which of its chunks to save.
        if (found := progress.found()) is None:
            size = self._chunking.tokens
            return None if request.num_tokens // size * size > local_tokens else 0
        self._mark_junction(request, found, local_tokens)
        if not self._config.kv_transfer_config.is_kv_consumer:
            return 0
        return self._promise_load(progress, found.hit, local_tokens)

    def on_allocated(self, request: Any, tables: Any, external_tokens: int) -> None:
        self._foreign.on_allocated(request, is_our_load=external_tokens > 0)
        progress = self._requests.get(request.request_id)
        if progress is None:
            return
        progress.is_admitted = True
        self._followers.forget(request.request_id)
        if external_tokens == 0:
            return
        progress.loaded_after = request.num_preemptions
        end = progress.promised_chunks * self._chunking.tokens
        self._followers.on_load(request, end - external_tokens, end)
        self._orders.loads[request.request_id] = self._plan_load(
            progress, tables, end - external_tokens
        )

    def take_orders(self, step: Any) -> Orders:
        scheduled_tokens = step.num_scheduled_tokens
        self._foreign.on_step(step.has_sync_kv_loads)
        if self._config.kv_transfer_config.is_kv_producer:
            states = step.kv_connector_block_state.boundary_state_offloads
            for request_id, tokens in scheduled_tokens.items():
                if progress := self._requests.get(request_id):
                    self._plan_save(progress, tokens, states.get(request_id, []))
        self._admission.end_step(lambda each: each not in scheduled_tokens and self._has_load(each))
        self._followers.end_step()
        orders, self._orders = self._orders, Orders()
        orders.keeps_partial_loads = [group.window for group in self._chunking.groups] == [None]
        return orders

    def on_finished(self, request: Any) -> dict[str, Any] | None:
        """Gives what to add to its `kv_transfer_params`."""
        voucher = self._foreign.voucher_for(request)
        self._drop_lookup(request.request_id)
        self._requests.pop(request.request_id, None)
        self._followers.forget(request.request_id)
        self.provenance.forget(request.request_id)
        return voucher

    def close(self) -> None:
        self._lookups.shutdown(cancel_futures=True)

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

    def _name(self, progress: _Progress, chunk: int, group: int) -> bytes:
        return self._chunking.name(self._prefix(), progress.hashes[chunk], group)

    def _name_of_tokens(self, request: Any, tokens: int) -> str | None:
        inputs = self.provenance.inputs_of(request, tokens)
        return inputs and fingerprint([self._prefix(), inputs])

    def _look_up(self, request: Any, before: _Progress | None) -> _Progress:
        size = self._chunking.tokens
        hashes = ChunkHashes(self._config, request, self._pool.hash_block_size, size)
        prefix, chunks = self._prefix(), [hashes[chunk] for chunk in range(len(hashes))]
        usable, asked_at = self._longest_usable(request), time.monotonic()
        deadline = Deadline(self._cache.lookup_timeout)

        def look_up() -> Found:
            found = self._chunking.look_up(self._cache, prefix, chunks, usable, deadline)
            if chunks:
                seconds = time.monotonic() - asked_at
                missed = min(usable, len(chunks)) - found.hit
                self.metrics.note_lookup(found.hit * size, missed * size, seconds)
            return found

        loaded_after = before.loaded_after if before else None
        progress = _Progress(
            request, hashes, self._lookups.submit(look_up), loaded_after=loaded_after
        )
        self._requests[request.request_id] = progress
        return progress

    def _longest_usable(self, request: Any) -> int:
        """In chunks. The last token is always computed, for its logits."""
        tokens = int(request.num_tokens) - 1
        if self._chunking.has_states:
            # Such kernels must not be left a single token, which they would take for a decode.
            tokens -= getattr(self._watcher.scheduler, "prefill_chunk_alignment", 1) > 1
            # vLLM caches a state beyond the prompt when the request ends, even if its load failed.
            tokens = min(tokens, request.num_prompt_tokens)
        return max(0, tokens) // self._chunking.tokens

    def _mark_junction(self, request: Any, found: Found, local_tokens: int) -> None:
        """vLLM keeps a window or a state only at a prompt's end, and where it has seen two part.

        If the pool shows such a place and lacks its state, this request stops there to save it.
        Otherwise the end of its load is kept, for the requests that wait for it.
        """
        size = self._chunking.tokens
        chunks = found.shared if self._chunking.has_states else found.hit
        junction = min(chunks, self._longest_usable(request)) * size
        if junction > local_tokens and request.shared_prefix_boundary <= found.hit * size:
            request.shared_prefix_boundary = junction

    def _promise_load(self, progress: _Progress, hit: int, local_tokens: int) -> int | None:
        request = progress.request
        # Another connector may have shortened the prompt since the lookup.
        chunks = min(hit, self._longest_usable(request))
        end = chunks * self._chunking.tokens
        if end <= local_tokens:
            return 0
        if self._followers.must_wait(request, local_tokens, end):
            return None
        all_tokens = request.num_tokens + self._config.num_lookahead_tokens
        if not self._admission.admit(request.request_id, end, all_tokens):
            return None
        progress.promised_chunks = chunks
        return end - local_tokens

    def _plan_load(self, progress: _Progress, tables: Any, start_token: int) -> list[Value]:
        chunking, end = self._chunking, progress.promised_chunks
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
                    values.append(Value(self._name(progress, chunk, group), group, pages))
        assert not any(unfilled), "vLLM would take pages as loaded that no value covers"
        return values

    def _plan_save(self, progress: _Progress, scheduled_tokens: int, states: list[Any]) -> None:
        """What will be whole after this step."""
        found = progress.found()
        is_foreign = self._foreign.are_used_by(progress.request)
        if found is None or is_foreign or not self.saves.has_room():
            return
        self._add_chunks(progress, found, scheduled_tokens)
        for group, page_id, tokens in states:
            self._add_state(progress, found, group, self._pool.blocks[page_id], tokens)
        self._orders.saves |= self.saves.take_next()

    def _add_chunks(self, progress: _Progress, found: Found, scheduled_tokens: int) -> None:
        request, chunking = progress.request, self._chunking
        # A draft of several modules writes its last few tokens again. Speculated ones have no hash.
        unsettled = max(0, self._config.num_prefill_lookahead_tokens - 1)
        computed = request.num_computed_tokens + scheduled_tokens - unsettled
        end = min(computed // chunking.tokens, len(progress.hashes))
        chunks = range(max(found.hit, progress.next_to_save), end)
        if not chunks:
            return
        tables = self._tables.get_blocks(request.request_id).blocks
        for chunk in chunks:
            if not self.saves.has_room():
                break  # A later step goes on from here.
            progress.next_to_save = chunk + 1
            for index, group in enumerate(chunking.groups):
                is_in_pool = group.window is None and chunk < found.shared
                if not (is_in_pool or group.state_pages):
                    pages = [tables[index][each] for each in chunking.page_indices(index, chunk)]
                    self.saves.add(self._name(progress, chunk, index), index, pages)

    def _add_state(
        self, progress: _Progress, found: Found, group: int, page: Any, tokens: int
    ) -> None:
        """One that vLLM has just cached. The request's table also has states that are changing."""
        request = progress.request
        chunks, rest = divmod(tokens, self._chunking.tokens)
        if rest or not found.hit < chunks <= len(progress.hashes):
            return
        # Among speculated tokens a state is settled by the sampler, which may run after our copy.
        if self._config.speculative_config and tokens >= request.num_prompt_tokens:
            return
        # It may have been cached a step ago, and given to another request since.
        block_hash = request.block_hashes[tokens // self._pool.hash_block_size - 1]
        if page.block_hash == make_block_hash_with_group_id(block_hash, group):
            self.saves.add(self._name(progress, chunks - 1, group), group, [page])
