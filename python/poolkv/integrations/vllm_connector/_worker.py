"""The half in each of vLLM's workers. It finds the pages, and has their bytes moved."""

from __future__ import annotations

from collections import Counter
from concurrent.futures import Future
from typing import Any

import torch

from poolkv.integrations import _paged
from poolkv.integrations._cache import BlockCache
from poolkv.integrations.vllm_connector._layout import Layout
from poolkv.integrations.vllm_connector._messages import Orders, Report
from poolkv.integrations.vllm_connector._metrics import Recorder


class WorkerSide:
    def __init__(self, cache: BlockCache, threads: int, staging: bool, rank: int) -> None:
        self.metrics = Recorder()
        self._cache = cache
        self._rank = rank
        self._threads = threads
        self._staging = staging
        self._loads: dict[str, tuple[list[_paged.Value], Future[_paged.Outcome]]] = {}
        self._saves: dict[int, Future[_paged.Outcome]] = {}
        self._ended_saves: list[int] = []
        self._keeps_partial_loads = False
        self._bad_pages: set[int] = set()

    def register(self, config: Any, kv_cache_config: Any, caches: dict[str, torch.Tensor]) -> None:
        self.layout = Layout(config, kv_cache_config, caches, self._rank)
        self._mover = _paged.Mover(self._cache, self.layout.groups, self._threads, self._staging)

    def start_loads(self, orders: Orders) -> None:
        self._keeps_partial_loads = orders.keeps_partial_loads
        for request_id, values in orders.loads.items():
            own = self.layout.to_load(values)
            self._loads[request_id] = own, self._mover.load(own)

    def start_saves(self, orders: Orders) -> None:
        """After the step's forward pass has been launched."""
        for number, values in orders.saves.items():
            self._saves[number] = self._mover.save(self.layout.to_save(values))

    def take_loads(self) -> tuple[set[str], set[str]]:
        """The requests whose loads have ended, and those among them that must start afresh."""
        ended = {request_id for request_id, (_, load) in self._loads.items() if load.done()}
        failed = set()
        for request_id in ended:
            values, load = self._loads.pop(request_id)
            self.metrics.note_transfer("load", load.result())
            missing = values[load.result().moved :]
            if self._keeps_partial_loads:
                self._bad_pages.update(p for each in missing for p in each.pages if p is not None)
            elif missing:
                failed.add(request_id)
        return ended, failed

    def take_bad_pages(self) -> set[int]:
        pages, self._bad_pages = self._bad_pages, set()
        return pages

    def collect_saves(self) -> None:
        """vLLM 0.32 takes the metrics before the report, after which it may not step again."""
        for number in [number for number, save in self._saves.items() if save.done()]:
            self.metrics.note_transfer("save", self._saves.pop(number).result())
            self._ended_saves.append(number)

    def take_report(self) -> Report | None:
        ended, self._ended_saves = self._ended_saves, []
        return Report(Counter(ended)) if ended else None

    def close(self) -> None:
        if hasattr(self, "_mover"):  # Unless the cache was refused.
            self._mover.close()
