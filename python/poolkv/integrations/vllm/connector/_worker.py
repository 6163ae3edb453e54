"""The half in each of vLLM's workers. It moves the bytes, on threads beside the model's."""

from __future__ import annotations

import weakref
from collections import Counter
from concurrent.futures import Future, wait
from typing import Any

import torch

from poolkv.integrations._cache import BlockCache
from poolkv.integrations.paged import Mover
from poolkv.integrations.vllm.connector._messages import Orders, Report, Shard, Value
from poolkv.integrations.vllm.connector._shards import Shards

_sides: weakref.WeakValueDictionary[tuple[str, int], WorkerSide] = weakref.WeakValueDictionary()


def share_saves(worker: Any, holders: dict[Shard, list[int]]) -> None:
    """The scheduler calls this and the next two in each worker, between steps."""
    _side_of(worker).holders = holders


def start_saves(worker: Any, saves: dict[int, list[Value]]) -> None:
    _side_of(worker).start_saves(saves)


def recall_pages(worker: Any) -> None:
    _side_of(worker).recall_pages()


def _side_of(worker: Any) -> WorkerSide:
    return _sides[worker.vllm_config.kv_transfer_config.engine_id, worker.rank]


class WorkerSide:
    def __init__(self, config: Any, cache: BlockCache, threads: int, rank: int) -> None:
        _sides[config.kv_transfer_config.engine_id, rank] = self
        self.holders: dict[Shard, list[int]] = {}
        """The ranks that have each shard."""
        self._config = config
        self._cache = cache
        self._rank = rank
        self._threads = threads
        self._mover: Mover
        self._loads: dict[str, Future[list[Value]]] = {}
        self._saves: dict[int, Future[list[Value]]] = {}
        self._keeps_partial_loads = False
        self._bad_pages: set[int] = set()

    def register(self, kv_cache_config: Any, caches: dict[str, torch.Tensor]) -> None:
        self.shards = Shards(self._config, kv_cache_config, caches, self._rank)
        self._mover = Mover(self._cache, self.shards.layers, self._threads)

    def start_loads(self, orders: Orders) -> None:
        self._keeps_partial_loads = orders.keeps_partial_loads
        for request_id, values in orders.loads.items():
            self._loads[request_id] = self._mover.load(self.shards.to_load(values))

    def start_saves(self, saves: dict[int, list[Value]]) -> None:
        for number, values in saves.items():
            self._saves[number] = self._mover.save(self.shards.to_save(values, self.holders))

    def recall_pages(self) -> None:
        """Gives up the loads. Afterwards neither a thread nor an earlier step touches a page."""
        self._mover.wait_for_steps()
        wait(self._saves.values())
        self._mover.recall_pages()

    def take_loads(self) -> tuple[set[str], set[str]]:
        """The requests whose loads have ended, and those among them that must start afresh."""
        ended = {request_id for request_id, load in self._loads.items() if load.done()}
        failed = set()
        for request_id in ended:
            missing = self._loads.pop(request_id).result()
            if self._keeps_partial_loads:
                self._bad_pages.update(p for each in missing for p in each.pages if p is not None)
            elif missing:
                failed.add(request_id)
        return ended, failed

    def take_bad_pages(self) -> set[int]:
        pages, self._bad_pages = self._bad_pages, set()
        return pages

    def take_report(self) -> Report | None:
        ended = [number for number, save in self._saves.items() if save.done()]
        unsaved = sum(len(self._saves.pop(number).result()) for number in ended)
        return Report(Counter(ended), unsaved) if ended else None

    def close(self) -> None:
        if hasattr(self, "_mover"):  # A start may fail before there are pages.
            self._mover.close()
