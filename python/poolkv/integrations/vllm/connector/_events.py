"""vLLM's KV events, for the chunks that this host's pool has. See docs/using/routers.md."""

from __future__ import annotations

import copy
import time
from collections.abc import Iterator
from contextlib import nullcontext
from functools import partial
from typing import Any

from vllm.distributed.kv_events import (
    MEDIUM_CPU,
    MEDIUM_STORAGE,
    AllBlocksCleared,
    BlockRemoved,
    BlockStored,
    KVEventBatch,
)
from vllm.v1.core.kv_cache_utils import (
    generate_block_hash_extra_keys,
    maybe_convert_block_hash,
    to_event_extra_keys,
)

from poolkv.integrations._cache import BlockCache
from poolkv.integrations._residency import Changes, Residency, Watched
from poolkv.integrations.vllm.connector._chunks import Chunking
from poolkv.integrations.vllm.connector._messages import key_of
from poolkv.integrations.vllm.weights.watcher import Watcher


class PoolEvents:
    """They go straight to vLLM's publisher, since an idle engine never asks its connector."""

    def __init__(self, watcher: Watcher, cache: BlockCache, chunking: Chunking) -> None:
        self._watcher = watcher
        self._chunking = chunking
        self._tables = watcher.scheduler.kv_cache_manager
        self._pool = self._tables.block_pool
        # Another connector may tell of host memory too, and a router could not keep the two apart.
        is_alone = watcher.config.kv_transfer_config.kv_connector == "PoolKVConnector"
        self._place = {"medium": MEDIUM_CPU if is_alone else MEDIUM_STORAGE, "locality": "LOCAL"}
        self._residency = Residency(cache, lambda: watcher.name, self._tell_of)
        publisher = watcher.scheduler.kv_event_publisher
        self._publish, publisher.publish = publisher.publish, self._on_vllms_events

    def watch(self, request: Any, prefix: bytes) -> None:
        as_now = copy.copy(request)  # It may get other hashes before the other thread looks.
        as_now.block_hashes = [*request.block_hashes]
        self._residency.watch(self._values_of(as_now, prefix, self._watcher.name))

    def close(self) -> None:
        self._residency.close()

    def _on_vllms_events(self, batch: KVEventBatch) -> None:
        is_clear = AllBlocksCleared in map(type, batch.events)
        with self._residency.clearing() if is_clear else nullcontext():
            self._publish(batch)

    def _tell_of(self, changes: Changes) -> None:
        removals = [
            BlockRemoved(each.block_hashes, group_idx=each.group_idx, **self._place)
            for each in reversed(changes.left)
        ]
        self._publish(KVEventBatch(time.time(), removals + changes.came))

    def _values_of(self, request: Any, prefix: bytes, weights: str | None) -> Iterator[Watched]:
        chunking = self._chunking
        hashes = chunking.hashes(request)
        for chunk in range(len(hashes)):
            for index, group in enumerate(chunking.groups):
                if pages := chunking.page_indices(index, chunk):
                    name = chunking.name(prefix, hashes.__getitem__, chunk, index)
                    keys = tuple(key_of(name, shard) for shard in group.shards)
                    yield Watched(keys, weights, partial(self._describe, request, index, pages))

    def _describe(self, request: Any, group: int, pages: range) -> BlockStored:
        """As vLLM describes the same pages in its own cache."""
        pool, size = self._pool, self._chunking.groups[group].page_tokens
        start, ends = pages.start * size, [(page + 1) * size for page in pages]
        # vLLM 0.36's hashes cover the tokens that a draft reads ahead, and 0.32's do not.
        extra_keys = getattr(pool, "generate_event_extra_keys", generate_block_hash_extra_keys)
        adapter = request.lora_request
        kind, window = self._tables.kv_cache_event_metadata[group]
        event = BlockStored(
            block_hashes=[self._hash(request, end) for end in ends],
            parent_block_hash=self._hash(request, start) if start else None,
            token_ids=request.all_token_ids[start : ends[-1]],
            block_size=size,
            lora_id=adapter.adapter_id if adapter else None,
            lora_name=adapter.name if adapter else None,
            extra_keys=to_event_extra_keys(
                [extra_keys(request, end - size, end, 0)[0] for end in ends]
            ),
            group_idx=group,
            kv_cache_spec_kind=kind,
            kv_cache_spec_sliding_window=window,
            **self._place,
        )
        if getattr(pool, "num_hash_lookahead_tokens", 0):
            event.lookahead_token_ids = [pool.get_lookahead_token_ids(request, end) for end in ends]
        return event

    def _hash(self, request: Any, tokens: int) -> Any:
        index = tokens // self._pool.hash_block_size - 1
        return maybe_convert_block_hash(request.block_hashes[index])
