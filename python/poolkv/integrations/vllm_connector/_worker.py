"""The half in each of vLLM's workers. It moves the bytes, on threads beside the model's."""

from __future__ import annotations

import logging
import weakref
from collections import Counter, deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Any

import torch

from poolkv.integrations._cache import BlockCache, Deadline
from poolkv.integrations.vllm_connector._messages import Orders, Report, Shard, Value
from poolkv.integrations.vllm_connector._pages import pages_of
from poolkv.integrations.vllm_connector._shards import Shards

# Each batch has a timeout of its own, so a long prefix is not cut short while a silent store is
# soon given up. This also bounds what a thread stages.
_BATCH_BYTES = 64 << 20

_log = logging.getLogger("vllm.poolkv")
_sides: weakref.WeakValueDictionary[tuple[str, int], WorkerSide] = weakref.WeakValueDictionary()


def share_saves(worker: Any, holders: dict[Shard, list[int]]) -> None:
    """The scheduler calls this and the next two in each worker, between steps."""
    _side_of(worker).holders = holders


def start_saves(worker: Any, saves: dict[int, list[Value]]) -> None:
    _side_of(worker).start_saves(saves)


def wait_for_transfers(worker: Any) -> None:
    _side_of(worker).wait_for_transfers()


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
        # Apart, so that a request's load never queues behind saves.
        self._loaders = ThreadPoolExecutor(threads, thread_name_prefix="poolkv-load")
        self._savers = ThreadPoolExecutor(threads, thread_name_prefix="poolkv-save")
        self._loads: dict[str, Future[list[Value]]] = {}
        self._saves: dict[int, Future[None]] = {}
        self._step = 0
        # Until it is known whether the step that told of its end had an output: that step, and the
        # transfer as it was in one of the two tables above.
        self._reported: deque[tuple[int, dict[Any, Any], Any, Future[Any]]] = deque()
        self._keeps_partial_loads = False
        self._bad_pages: set[int] = set()

    def register(self, kv_cache_config: Any, caches: dict[str, torch.Tensor]) -> None:
        self.shards = Shards(self._config, kv_cache_config, caches, self._rank)
        self._pages = pages_of(self.shards.layers)

    def start_loads(self, orders: Orders) -> None:
        self._step = orders.step
        self._take_back_lost_reports(orders)
        self._keeps_partial_loads = orders.keeps_partial_loads
        for request_id, values in orders.loads.items():
            shards = self.shards.to_load(values)
            self._loads[request_id] = self._loaders.submit(self._load, shards, self._pages.fence())

    def start_saves(self, saves: dict[int, list[Value]]) -> None:
        """Right after a check of the weights, which has waited for the device to end its steps."""
        for number, values in saves.items():
            # From now, so that saves which queue behind a silent store all end together.
            deadline = Deadline(self._cache.timeout)
            fence = self._pages.fence()
            shards = self.shards.to_save(values, self.holders)
            self._saves[number] = self._savers.submit(self._save, shards, fence, deadline)

    def wait_for_transfers(self) -> None:
        """Afterwards neither a thread nor a step that was under way touches a page."""
        wait(self._loads.values())
        wait(self._saves.values())
        if fence := self._pages.fence():
            fence.synchronize()

    def take_loads(self) -> tuple[set[str], set[str]]:
        """The requests whose loads have ended, and those among them that must start afresh."""
        ended = {request_id for request_id, load in self._loads.items() if load.done()}
        failed = set()
        for request_id in ended:
            missing = self._take(self._loads, request_id).result()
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
        for number in ended:
            if error := self._take(self._saves, number).exception():
                _log.error("a save failed", exc_info=error)
        return Report(Counter(ended)) if ended else None

    def close(self) -> None:
        self._loaders.shutdown(cancel_futures=True)
        self._savers.shutdown(cancel_futures=True)

    def _take(self, table: dict[Any, Any], key: Any) -> Future[Any]:
        transfer: Future[Any] = table.pop(key)
        self._reported.append((self._step, table, key, transfer))
        return transfer

    def _take_back_lost_reports(self, orders: Orders) -> None:
        """vLLM asks for reports even in a step that raises, and then drops them."""
        while self._reported and self._reported[0][0] <= orders.steps_ended:
            step, table, key, transfer = self._reported.popleft()
            if step in orders.steps_to_report_again:
                table[key] = transfer

    def _load(self, values: list[Value], fence: Any) -> list[Value]:
        """Gives the values from the first that did not load."""
        done = 0
        try:
            for batch in self._batches(values):
                with self._pages.to_write(batch, fence) as blocks:
                    deadline = Deadline(self._cache.timeout)
                    loaded = self._cache.load(self._keys(batch), blocks, deadline)
                if not all(loaded):
                    return values[done + loaded.index(False) :]
                done += len(batch)
        except Exception:
            _log.exception("a load failed")
        return values[done:]

    def _save(self, values: list[Value], fence: Any, deadline: Deadline) -> None:
        # The pool keeps a chain's early blocks the longest, and each shard is a chain of its own.
        for group in sorted({value.group for value in values}):
            for batch in self._batches([value for value in values if value.group == group]):
                blocks = self._pages.to_read(batch, fence)
                if not all(self._cache.save(self._keys(batch), blocks, deadline)):
                    return
                deadline = Deadline(self._cache.timeout)

    def _keys(self, values: list[Value]) -> list[bytes]:
        return [value.name for value in values]

    def _batches(self, values: list[Value]) -> Iterator[list[Value]]:
        count = max(1, _BATCH_BYTES // max(map(self.shards.size, values), default=1))
        return (values[first : first + count] for first in range(0, len(values), count))
