"""A storage backend for SGLang's HiCache. See docs/using/sglang.md."""

from __future__ import annotations

import ctypes
import logging
from collections.abc import Callable
from typing import Any, NoReturn

from poolkv.integrations._versions import require_accepted

require_accepted("sglang")
# ruff: noqa: E402

import torch
from sglang.srt.mem_cache.hicache_storage import (
    HiCacheStorage,
    HiCacheStorageConfig,
    PoolHitPolicy,
    PoolName,
    PoolTransfer,
    PoolTransferResult,
)
from sglang.srt.mem_cache.pool_host.mha import MHATokenToKOnlyPoolHost, MHATokenToKVPoolHost

from poolkv.integrations._cache import Block, BlockCache, Deadline, fingerprint
from poolkv.integrations.differences import write_facts
from poolkv.integrations.sglang import older
from poolkv.integrations.sglang.events import PageEvents, are_wanted
from poolkv.integrations.sglang.weights import watcher

_SETTINGS = ("socket", "namespace", "lookup_timeout", "timeout")

# Each kind of host pool has some of these.
_POOL_ATTRIBUTES = (
    "layout",
    "storage_format_tag",
    "dtype",
    "page_size",
    "size_per_token",
    "start_layer",
    "end_layer",
    "layer_num",
    "head_num",
    "head_dim",
    "conv_dtype",
    "conv_state_shapes",
    "temporal_dtype",
    "temporal_state_shape",
)

_Move = Callable[[list[str], list[Block], Deadline], list[bool]]

_log = logging.getLogger("poolkv")


class PoolKVStorage(HiCacheStorage):
    """A page is one value, copied straight between SGLang's host pool and poolkv's."""

    # Has every rank back up its own heads of a draft model, even where one rank does the target's.
    rank_keyed_mha_drafts = True
    # Our plugin leaves other backends alone.
    is_poolkv = True

    def __init__(self, config: HiCacheStorageConfig, _unused: Any = None) -> None:
        watcher.start_watching()
        extra = config.extra_config or {}
        self._config = config
        self._cache = BlockCache(**{name: extra[name] for name in _SETTINGS if name in extra})
        self.registered_pools: dict[str, Any] = {}
        self._formats: dict[str, str] = {}
        self.publishes_kv_events = are_wanted(config)
        self._events = PageEvents(self._cache) if self.publishes_kv_events else None
        self.kv_event_shard = config.tp_rank * config.attn_cp_size + config.attn_cp_rank
        savers = 1 if older.is_rank_replicated(config) else config.tp_size
        self.kv_event_shard_count = savers * config.attn_cp_size

    def register_mem_pool_host(self, mem_pool_host: Any) -> None:
        super().register_mem_pool_host(mem_pool_host)
        self.register_mem_host_pool_v2(mem_pool_host, PoolName.KV)

    def register_mem_host_pool_v2(self, host_pool: Any, host_pool_name: str) -> None:
        _refuse_partial_pages(host_pool)
        super().register_mem_host_pool_v2(host_pool, host_pool_name)
        facts = _page_format(self._config, host_pool, host_pool_name)
        self._formats[host_pool_name] = fingerprint(facts)[:16]
        pages = f"pages.{host_pool_name}.rank_{self._config.tp_rank}"  # Ranks share one log.
        write_facts(_log, namespace=self._cache.namespace, **{pages: facts})

    @property
    def clear(self) -> NoReturn:
        """Absent, since SGLang also calls it when one server changes its role."""
        raise AttributeError("only a request to SGLang's endpoint clears poolkv")

    def clear_namespace(self) -> bool:
        return bool(self._cache.clear())

    def close(self) -> None:
        self._cache.close()
        if self._events:
            self._events.close()

    def pending_kv_events(self) -> int:
        return self._events.waiting.qsize() if self._events else 0

    def take_kv_events(self) -> list[Any]:
        return self._events.take() if self._events else []

    # The KV pool.

    def batch_exists(self, keys: list[str], extra_info: Any = None) -> int:
        return self._cache.match(self._names(keys), Deadline(self._cache.lookup_timeout))

    def batch_get_v1(
        self, keys: list[str], host_indices: torch.Tensor, extra_info: Any = None
    ) -> list[bool]:
        transfer = PoolTransfer(PoolName.KV, host_indices, keys=keys)
        return self.batch_get_v2([transfer], extra_info)[PoolName.KV]

    def batch_set_v1(
        self, keys: list[str], host_indices: torch.Tensor, extra_info: Any = None
    ) -> list[bool]:
        transfer = PoolTransfer(PoolName.KV, host_indices, keys=keys)
        return self.batch_set_v2([transfer], extra_info)[PoolName.KV]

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
        return self._move(transfers, extra_info, self._cache.load)

    def batch_set_v2(
        self, transfers: list[PoolTransfer], extra_info: Any = None
    ) -> dict[str, list[bool]]:
        return self._move(
            transfers, extra_info, self._cache.save if self._cache.has_credit() else _shed
        )

    # Without `interface_v1`, SGLang makes a flat copy of each page, in another order of bytes.
    # Turning it on saves that copy, which was not measured. It is off only because that is
    # SGLang's default, so turn it on, on all servers that share pages. See journal/engines.md.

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
        if not self._cache.has_credit():
            return False
        return all(self._move_flat(keys, [page.contiguous() for page in values], self._cache.save))

    def _names(self, keys: list[str], pool_name: str = PoolName.KV) -> list[str]:
        """Empty while the backend must stay out of the pool."""
        weights = watcher.name_for_transfer()
        return [f"sglang/{weights}/{self._formats[pool_name]}/{key}" for key in keys if weights]

    def _move(
        self, transfers: list[PoolTransfer], extra_info: Any, move: _Move
    ) -> dict[str, list[bool]]:
        deadline = Deadline(self._cache.timeout)
        results: dict[str, list[bool]] = {}
        for transfer in transfers:
            keys = transfer.keys or []
            pages = _pages(self.registered_pools[transfer.name], transfer.host_indices, len(keys))
            names = self._names(keys, transfer.name)
            # SGLang takes one result for each pool, so it must not hide an earlier one's failure.
            goes_on = names and all(results.get(transfer.name, ()))
            results[transfer.name] = (
                move(names, pages, deadline) if goes_on else [False] * len(keys)
            )
            if self._events and transfer.name == PoolName.KV:
                self._events.watch(keys, names, extra_info)
        return results

    def _move_flat(self, keys: list[str], pages: list[torch.Tensor], move: _Move) -> list[bool]:
        blocks: list[Block] = [[page] for page in pages]
        names = self._names(keys)
        return move(names, blocks, Deadline(self._cache.timeout)) if names else [False] * len(keys)


def _shed(names: list[str], _blocks: list[Block], _deadline: Deadline) -> list[bool]:
    return [False] * len(names)


def _refuse_partial_pages(pool: Any) -> None:
    """A pool may keep more of a page than it hands out, such as the scales of its keys."""
    if not isinstance(pool, MHATokenToKVPoolHost):
        return
    (page,) = _pages(pool, torch.arange(pool.page_size), 1)
    if sum(map(len, page)) < pool.size_per_token * pool.page_size:
        raise ValueError(
            f"poolkv cannot save this server's pages: {type(pool).__name__} hands out only a part "
            "of each; use another type of KV cache"
        )


def _page_format(config: HiCacheStorageConfig, pool: Any, pool_name: str) -> dict[str, Any]:
    return {
        "tp": None if _is_shared(config, pool, pool_name) else [config.tp_rank, config.tp_size],
        "pp": [config.pp_rank, config.pp_size],
        "cp": [config.attn_cp_rank, config.attn_cp_size],
        "dcp": [config.dcp_rank, config.dcp_size],
        "pool": [str(pool_name), type(pool).__name__],
        "page": [getattr(pool, name, None) for name in _POOL_ATTRIBUTES],
        "in_pieces": bool((config.extra_config or {}).get("interface_v1")),
    }


def _is_shared(config: HiCacheStorageConfig, pool: Any, pool_name: str) -> bool:
    """Whether all tensor ranks hold the same pages, so that one saves and all of them load.

    SGLang says so of the target model's attention. Mamba state is split all the same, and so are
    the heads of a draft model that has any.
    """
    has_heads = isinstance(pool, MHATokenToKVPoolHost | MHATokenToKOnlyPoolHost)
    is_split = pool_name == PoolName.MAMBA or (pool_name.startswith(PoolName.DRAFT) and has_heads)
    return older.is_rank_replicated(config) and not is_split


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
    pieces = [_memory_at(*piece) for piece in zip(_flat(addresses), _flat(sizes), strict=True)]
    each = len(pieces) // count
    return [pieces[page * each : (page + 1) * each] for page in range(count)]


def _flat(numbers: list[Any]) -> list[int]:
    """A pool with scales lists each piece together with its scales."""
    return [one for each in numbers for one in (each if isinstance(each, list) else [each])]


_view_of_memory = ctypes.PYFUNCTYPE(
    ctypes.py_object, ctypes.c_void_p, ctypes.c_ssize_t, ctypes.c_int
)(("PyMemoryView_FromMemory", ctypes.pythonapi))


def _memory_at(address: int, size: int) -> memoryview:
    writable = 0x200  # PyBUF_WRITE
    view: memoryview = _view_of_memory(address, size, writable)
    return view
