"""The half in vLLM's scheduler. It decides what moves, and never waits for poolkv."""

from __future__ import annotations

import itertools
import logging
import uuid
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any, NamedTuple

from vllm.v1.request import RequestStatus

from poolkv.integrations._cache import BlockCache, Deadline, fingerprint
from poolkv.integrations.vllm_connector import _identity
from poolkv.integrations.vllm_connector._admission import LoadAdmission
from poolkv.integrations.vllm_connector._chunks import Chunking, Group
from poolkv.integrations.vllm_connector._messages import Orders, RankFormat, Report, Value
from poolkv.integrations.vllm_connector._refusals import require

# The share of vLLM's pages that saves may hold, so that a slow store cannot starve the engine.
_MAX_HELD_SHARE = 0.5

_log = logging.getLogger("vllm.poolkv")


class _Hit(NamedTuple):
    prefix: bytes | None  # Of the request's keys. None if it must stay out of the pool.
    chunks: int


@dataclass
class _Progress:
    request: Any
    lookup: Future[_Hit] | None = None
    is_admitted: bool = False  # It got its pages after that lookup.
    next_to_save: int = 0
    # The keys' prefix and the end of the hit that vLLM was last told of. It may be a step later
    # that vLLM asks for the load.
    promise: tuple[bytes, int] = (b"", 0)
    loaded_after: int | None = None  # How often it had been preempted at its last load.

    def hit(self) -> _Hit | None:
        return self.lookup.result() if self.lookup and self.lookup.done() else None


@dataclass
class _Save:
    names: list[bytes]
    held_pages: list[Any]
    ranks_left: int


class SchedulerSide:
    _chunking: Chunking

    def __init__(
        self, config: Any, cache: BlockCache, threads: int, chunk_tokens: int | None, named: bool
    ) -> None:
        """`named` says that the operator has given the weights a namespace."""
        weights = _identity.identify_model(config.model_config)
        require(
            weights or named or config.load_config.load_format == "dummy",
            'its weights are neither in a local folder nor from the hub; name them in "namespace"',
        )
        self._facts = {**_identity.server_facts(config), "weights": weights}
        self._config = config
        self._cache = cache
        self._chunk_tokens = chunk_tokens
        self._lookups = ThreadPoolExecutor(threads, thread_name_prefix="poolkv-lookup")
        self._adapters: dict[str, object] = {}
        self._requests: dict[str, _Progress] = {}
        self._orders = Orders()
        self._saves: dict[int, _Save] = {}
        self._save_numbers = itertools.count()
        self._being_saved: set[bytes] = set()
        self._held_pages = 0

    def bind(self, kv_cache_manager: Any) -> None:
        self._tables = kv_cache_manager
        self._pool = kv_cache_manager.block_pool

    def start(self, formats: list[RankFormat]) -> None:
        managers = self._tables.coordinator.single_type_managers
        groups = [
            Group(manager.block_size, page_bytes, _window_of(manager))
            for manager, page_bytes in zip(managers, formats[0].page_bytes, strict=True)
        ]
        self._chunking = Chunking(groups, len(formats), self._chunk_tokens)
        in_flight = (
            self._config.scheduler_config.max_num_batched_tokens
            * self._config.max_concurrent_batches
        )
        # One of vLLM's pages stands for "none".
        self._admission = LoadAdmission(groups, self._pool.num_gpu_blocks - 1, in_flight)
        self._facts["pages"] = _identity.plain([formats, groups, self._chunking.tokens])
        self._name_keys()

    def loadable_tokens(self, request: Any, local_tokens: int) -> int | None:
        """None until the lookup is back, and there is room for the load."""
        # A streaming session can take back tokens that it has computed.
        if request.resumable:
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
        if hit.prefix is None or not self._config.kv_transfer_config.is_kv_consumer:
            return 0
        # The last token is always computed, for its logits.
        end = min(hit.chunks, (int(request.num_tokens) - 1) // size)
        if end * size <= local_tokens:
            return 0
        if not self._admission.admit(request.request_id, end * size, request.num_tokens):
            return None
        progress.promise = (hit.prefix, end)
        return end * size - local_tokens

    def on_allocated(self, request: Any, tables: Any, external_tokens: int) -> None:
        progress = self._requests.get(request.request_id)
        if progress is None:
            return
        progress.is_admitted = True
        if external_tokens == 0:
            return
        progress.loaded_after = request.num_preemptions
        prefix, end = progress.promise
        start = end * self._chunking.tokens - external_tokens
        self._orders.loads[request.request_id] = self._plan_load(
            request, prefix, tables, start, end
        )

    def take_orders(self, scheduled_tokens: dict[str, int]) -> Orders:
        if self._config.kv_transfer_config.is_kv_producer:
            for request_id, tokens in scheduled_tokens.items():
                if progress := self._requests.get(request_id):
                    self._plan_save(progress, tokens)
        self._admission.end_step(lambda each: each not in scheduled_tokens and self._has_load(each))
        orders, self._orders = self._orders, Orders()
        orders.keeps_partial_loads = [group.window for group in self._chunking.groups] == [None]
        return orders

    def on_report(self, report: Report) -> None:
        for number, ranks in report.ended_saves.items():
            save = self._saves[number]
            save.ranks_left -= ranks
            if save.ranks_left == 0:
                del self._saves[number]
                self._being_saved.difference_update(save.names)
                self._held_pages -= len(save.held_pages)
                # vLLM reuses first what is freed first, and a prefix's tail is worth the least.
                self._pool.free_blocks(reversed(save.held_pages))

    def forget(self, request: Any) -> None:
        progress = self._requests.pop(request.request_id, None)
        if progress and progress.lookup:
            progress.lookup.cancel()

    def is_saving(self) -> bool:
        return bool(self._saves)

    def will_free_pages(self) -> bool:
        return any(page.ref_cnt == 1 for save in self._saves.values() for page in save.held_pages)

    def reset(self) -> None:
        """poolkv cannot drop a model's blocks, so this server leaves them, for keys of its own."""
        self._facts["reset"] = uuid.uuid4().hex
        self._name_keys()
        self._adapters = {}
        for progress in self._requests.values():
            # One that has pages may have computed them with the old weights. It saves no more
            # unless it is preempted, and so starts again.
            progress.lookup = None
        _log.warning(
            "the KV cache was reset: until it restarts, this server shares no blocks with others"
        )

    def close(self) -> None:
        self._lookups.shutdown(cancel_futures=True)

    def _has_load(self, request_id: str) -> bool:
        """Whether vLLM has taken up a hit since the request last ran."""
        progress = self._requests.get(request_id)
        return progress is not None and (
            progress.request.status == RequestStatus.WAITING_FOR_REMOTE_KVS
            or progress.loaded_after == progress.request.num_preemptions
        )

    def _name_keys(self) -> None:
        self._prefix = f"vllm/{fingerprint(self._facts)}".encode()
        _log.info("poolkv's keys begin with %s", self._prefix.decode())
        _log.debug("that is the fingerprint of %s", self._facts)

    def _hash(self, request: Any, chunk: int) -> bytes:
        """Covers every token up to the chunk's end, images, the adapter's name and cache_salt."""
        hashes_per_chunk = self._chunking.tokens // self._pool.hash_block_size
        return bytes(request.block_hashes[(chunk + 1) * hashes_per_chunk - 1])

    def _hashed_chunks(self, request: Any) -> int:
        return int(len(request.block_hashes) * self._pool.hash_block_size // self._chunking.tokens)

    def _look_up(self, progress: _Progress) -> Future[_Hit]:
        request, server_prefix = progress.request, self._prefix
        hashes = [self._hash(request, chunk) for chunk in range(self._hashed_chunks(request))]
        deadline = Deadline(self._cache.lookup_timeout)
        progress.next_to_save = 0

        def look_up() -> _Hit:
            prefix = server_prefix
            if request.lora_request is not None:
                adapter = self._identify_adapter(request.lora_request.lora_path)
                if adapter is None:
                    return _Hit(None, 0)
                prefix += b"+" + fingerprint(adapter).encode()
            return _Hit(prefix, self._chunking.longest_hit(self._cache, prefix, hashes, deadline))

        return self._lookups.submit(look_up)

    def _identify_adapter(self, path: str) -> object | None:
        """None once its files have changed, since we cannot tell which the workers have loaded."""
        now = _identity.identify_adapter(path)
        if now is not None and self._adapters.setdefault(path, now) != now:
            self._adapters[path] = now = None
        return now

    def _plan_load(
        self, request: Any, prefix: bytes, tables: Any, start_token: int, end: int
    ) -> list[Value]:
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
                    name = chunking.name(prefix, self._hash(request, chunk), group)
                    values.append(Value(name, group, pages))
        assert not any(unfilled), "vLLM would take pages as loaded that no value covers"
        return values

    def _plan_save(self, progress: _Progress, scheduled_tokens: int) -> None:
        """The chunks that will be whole after this step.

        The save takes a reference to their pages now, so vLLM cannot reuse them even if the request
        ends, is preempted or moves its window before every rank has copied them.
        """
        request, chunking, hit = progress.request, self._chunking, progress.hit()
        if hit is None or hit.prefix is None:
            return
        # Speculated tokens have no hashes.
        computed = request.num_computed_tokens + scheduled_tokens
        end = min(computed // chunking.tokens, self._hashed_chunks(request))
        chunks = range(max(hit.chunks, progress.next_to_save), end)
        if not chunks:
            return
        tables = self._tables.get_blocks(request.request_id).blocks
        room = _MAX_HELD_SHARE * self._pool.num_gpu_blocks - self._held_pages
        values: list[Value] = []
        held: list[Any] = []
        for chunk in chunks:
            if len(held) >= room:
                break  # A later step goes on from here.
            progress.next_to_save = chunk + 1
            for group, table in enumerate(tables):
                name = chunking.name(hit.prefix, self._hash(request, chunk), group)
                pages = [table[index] for index in chunking.page_indices(group, chunk)]
                if name not in self._being_saved and not any(page.is_null for page in pages):
                    values.append(Value(name, group, [page.block_id for page in pages]))
                    held += pages
        if values:
            number = next(self._save_numbers)
            self._pool.touch(held)
            self._held_pages += len(held)
            self._saves[number] = _Save([value.name for value in values], held, chunking.ranks)
            self._being_saved.update(self._saves[number].names)
            self._orders.saves[number] = values


def _window_of(manager: Any) -> int | None:
    kind = type(manager).__name__
    if kind == "FullAttentionManager":
        return None
    require(
        kind == "SlidingWindowManager",
        f"only full and sliding-window attention are supported, and some layers use a {kind}",
    )
    far = 1 << 40
    return far - int(manager.get_num_skipped_tokens(far))
