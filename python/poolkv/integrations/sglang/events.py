"""SGLang's KV events, for the pages that this host's pool has. See docs/using/routers.md."""

from __future__ import annotations

import queue
from functools import partial
from typing import Any

import msgspec
from sglang.srt.disaggregation.kv_events import BlockRemoved, StorageMedium
from sglang.srt.mem_cache.hicache_storage import HiCacheStorageConfig

from poolkv.integrations._cache import BlockCache
from poolkv.integrations._residency import Changes, Residency, Watched
from poolkv.integrations.sglang import older
from poolkv.integrations.sglang.facts import arguments
from poolkv.integrations.sglang.weights import watcher

# They name no `ownership`, since a router skips the events of an owner that it does not know.
_MEDIUM = StorageMedium.EXTERNAL
_MOST_WAITING_BATCHES = 64


def are_wanted(config: HiCacheStorageConfig) -> bool:
    """If the server publishes any, and SGLang allows it."""
    extra = config.extra_config or {}
    if not isinstance(is_on := extra.get("kv_events", True), bool):
        raise ValueError(f"poolkv's `kv_events` must be true or false, not {is_on!r}")
    if older.IS_OLDER:  # It takes no events from a backend.
        return False
    is_launching = watcher.scheduler is None
    has_whole_pages = config.pp_size == config.dcp_size == 1 and not config.kv_sharded_store
    is_possible = is_launching and has_whole_pages and extra.get("interface_v1")
    return bool(is_on and is_possible and arguments()["kv_events_config"])


class PageEvents:
    """Of one rank. SGLang joins those of all."""

    def __init__(self, cache: BlockCache) -> None:
        self.waiting: queue.Queue[Changes] = queue.Queue(_MOST_WAITING_BATCHES)
        self._residency = Residency(cache, lambda: watcher.name, self.waiting.put)
        watcher.after_flush = self._residency.announce_again

    def watch(self, keys: list[str], names: list[str], extra_info: Any) -> None:
        described = (getattr(extra_info, "extra_info", None) or {}).get("kv_event_metadata") or {}
        in_pool = partial(msgspec.structs.replace, medium=_MEDIUM)
        pages = [
            Watched((name,), watcher.name, partial(in_pool, described[key]))
            for key, name in zip(keys, names, strict=False)
            if key in described
        ]
        self._residency.watch(pages)

    def take(self) -> list[Any]:
        """One batch, since SGLang would let a page's leaving and its return cancel out."""
        if self.waiting.empty():
            return []
        changes = self.waiting.get()
        removals = [BlockRemoved(each.block_hashes, _MEDIUM) for each in reversed(changes.left)]
        return removals + changes.came

    def close(self) -> None:
        self._residency.close()
