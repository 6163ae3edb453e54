"""A storage backend for SGLang's HiCache. See docs/sglang.md."""

from __future__ import annotations

import ctypes
from collections.abc import Callable
from typing import Any

import torch
from sglang.srt.mem_cache.hicache_storage import (
    HiCacheStorage,
    HiCacheStorageConfig,
    PoolHitPolicy,
    PoolName,
    PoolTransfer,
    PoolTransferResult,
)

from poolkv.integrations._cache import Block, BlockCache, Deadline

_SETTINGS = ("socket", "namespace", "lookup_timeout", "timeout")

_Move = Callable[[list[str], list[Block], Deadline], list[bool]]


class PoolKVStorage(HiCacheStorage):
    """A page is one value, copied straight between SGLang's host pool and poolkv's."""

    def __init__(self, config: HiCacheStorageConfig, _unused: Any = None) -> None:
        extra = config.extra_config or {}
        self._config = config
        self._cache = BlockCache(**{name: extra[name] for name in _SETTINGS if name in extra})
        self.registered_pools: dict[str, Any] = {}

    def register_mem_pool_host(self, mem_pool_host: Any) -> None:
        super().register_mem_pool_host(mem_pool_host)
        self.register_mem_host_pool_v2(mem_pool_host, PoolName.KV)

    def close(self) -> None:
        self._cache.close()

    # The KV pool.

    def batch_exists(self, keys: list[str], extra_info: Any = None) -> int:
        return self._cache.match(self._names(keys), Deadline(self._cache.lookup_timeout))

    def batch_get_v1(
        self, keys: list[str], host_indices: torch.Tensor, extra_info: Any = None
    ) -> list[bool]:
        transfer = PoolTransfer(PoolName.KV, host_indices, keys=keys)
        return self.batch_get_v2([transfer])[PoolName.KV]

    def batch_set_v1(
        self, keys: list[str], host_indices: torch.Tensor, extra_info: Any = None
    ) -> list[bool]:
        transfer = PoolTransfer(PoolName.KV, host_indices, keys=keys)
        return self.batch_set_v2([transfer])[PoolName.KV]

    # Hybrid models, which have further pools: a sliding window, Mamba state, an indexer.

    def batch_exists_v2(
        self,
        keys: list[str],
        pool_transfers: list[PoolTransfer] | None = None,
        extra_info: Any = None,
    ) -> PoolTransferResult:
        deadline = Deadline(self._cache.lookup_timeout)
        kv_pages = self._cache.match(self._names(keys), deadline)
        hit_pages = {PoolName.KV: kv_pages}
        usable = set(range(1, kv_pages + 1))
        for transfer in pool_transfers or []:
            present = self._cache.contains(self._names(keys[:kv_pages], transfer.name), deadline)
            lengths = _usable_lengths(transfer, present)
            hit_pages[transfer.name] = max(lengths, default=0)
            if transfer.hit_policy != PoolHitPolicy.BLOCK_GROUPS:
                usable &= lengths
        return PoolTransferResult(max(usable, default=0), hit_pages, sorted(usable))

    def batch_get_v2(
        self, transfers: list[PoolTransfer], extra_info: Any = None
    ) -> dict[str, list[bool]]:
        return self._move(transfers, self._cache.load)

    def batch_set_v2(
        self, transfers: list[PoolTransfer], extra_info: Any = None
    ) -> dict[str, list[bool]]:
        return self._move(transfers, self._cache.save)

    # Without `interface_v1`, SGLang makes a flat copy of each page, in another order of bytes.

    def exists(self, key: str) -> bool:
        return self.batch_exists([key]) == 1

    def get(self, key: str, target_location: Any = None, target_sizes: Any = None) -> Any:
        return self.batch_get([key], [target_location])[0]

    def set(
        self, key: str, value: Any = None, target_location: Any = None, target_sizes: Any = None
    ) -> bool:
        return self.batch_set([key], [value])

    def batch_get(
        self, keys: list[str], target_locations: Any = None, target_sizes: Any = None
    ) -> list[Any]:
        flags = self._move_flat(keys, target_locations, self._cache.load)
        return [page if flag else None for page, flag in zip(target_locations, flags, strict=True)]

    def batch_set(
        self,
        keys: list[str],
        values: Any = None,
        target_locations: Any = None,
        target_sizes: Any = None,
    ) -> bool:
        return all(self._move_flat(keys, [page.contiguous() for page in values], self._cache.save))

    def _names(self, keys: list[str], pool_name: str = PoolName.KV) -> list[str]:
        """Names everything that decides a page's bytes. SGLang puts the dtype in `model_name`."""
        config = self._config
        pool = self.registered_pools[pool_name]
        # Where all ranks hold the same pages, one of them saves and all of them load.
        is_shared = config.is_rank_replicated and pool_name != PoolName.MAMBA
        scope = [
            config.model_name,
            "tp" if is_shared else f"tp{config.tp_rank}of{config.tp_size}",
            f"pp{config.pp_rank}of{config.pp_size}",
            f"cp{config.attn_cp_rank}of{config.attn_cp_size}",
            pool_name,
            getattr(pool, "layout", ""),
            "pieces" if (config.extra_config or {}).get("interface_v1") else "flat",
        ]
        prefix = "/".join(map(str, ["sglang", *scope]))
        return [f"{prefix}/{key}" for key in keys]

    def _move(self, transfers: list[PoolTransfer], move: _Move) -> dict[str, list[bool]]:
        deadline = Deadline(self._cache.timeout)
        results = {}
        for transfer in transfers:
            keys = transfer.keys or []
            pages = _pages(self.registered_pools[transfer.name], transfer.host_indices, len(keys))
            results[transfer.name] = move(self._names(keys, transfer.name), pages, deadline)
        return results

    def _move_flat(self, keys: list[str], pages: list[torch.Tensor], move: _Move) -> list[bool]:
        blocks: list[Block] = [[_memory_at(page.data_ptr(), page.nbytes)] for page in pages]
        return move(self._names(keys), blocks, Deadline(self._cache.timeout))


def _usable_lengths(transfer: PoolTransfer, present: list[bool]) -> set[int]:
    """The lengths of prefix, in pages, for which this pool has all that the model needs."""
    if transfer.hit_policy == PoolHitPolicy.BLOCK_GROUPS:
        return set()
    window = len(present)
    if transfer.hit_policy == PoolHitPolicy.TRAILING_PAGES:
        window = max(1, len(transfer.keys or []))
    lengths = set()
    run = 0
    for length, is_present in enumerate(present, start=1):
        run = run + 1 if is_present else 0
        if run >= min(length, window):
            lengths.add(length)
    return lengths


def _pages(pool: Any, host_indices: torch.Tensor, count: int) -> list[Block]:
    """Where each page lies in a host pool: in one piece, as K and V, or as those of each layer."""
    if count == 0:
        return []
    addresses, sizes = pool.get_page_buffer_meta(host_indices) or ([], [])
    pieces = [_memory_at(address, size) for address, size in zip(addresses, sizes, strict=True)]
    each = len(pieces) // count
    return [pieces[page * each : (page + 1) * each] for page in range(count)]


_view_of_memory = ctypes.PYFUNCTYPE(
    ctypes.py_object, ctypes.c_void_p, ctypes.c_ssize_t, ctypes.c_int
)(("PyMemoryView_FromMemory", ctypes.pythonapi))


def _memory_at(address: int, size: int) -> memoryview:
    writable = 0x200  # PyBUF_WRITE
    view: memoryview = _view_of_memory(address, size, writable)
    return view
