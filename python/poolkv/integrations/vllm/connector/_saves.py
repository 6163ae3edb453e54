"""The scheduler's saves, from the step that plans one until every rank has copied its pages."""

from __future__ import annotations

import itertools
import math
import time
from collections.abc import Callable
from dataclasses import dataclass
from enum import StrEnum, auto
from typing import Any

from poolkv.integrations.vllm.connector._messages import Report
from poolkv.integrations.vllm.weights.watcher import Watcher

# The share of vLLM's pages that saves may hold, so that a slow store cannot starve the engine.
_MAX_HELD_SHARE = 0.5


class Drop(StrEnum):
    """Why a value was computed and not saved."""

    PAGES_REUSED = auto()  # Saves held all the pages that they may, until vLLM needed this one's.
    NOT_STORED = auto()  # The store refused it or one before it, was behind, or did not answer.
    DISCARDED = auto()  # The weights changed, a step failed, or a reset could not wait.


@dataclass
class _Save:
    values: list[Any]  # Each has a `name`.
    held_pages: list[Any]
    ranks_left: int
    began: float = math.inf
    is_given_up: bool = False  # It keeps its pages, but nothing waits for it.


class Saves:
    """Each holds a reference to its pages, so that vLLM cannot reuse them.

    That holds even if the request ends, is preempted or moves its window.
    """

    def __init__(
        self,
        watcher: Watcher,
        pool: Any,
        ranks: int,
        check_adapters: Callable[[], bool],
        start_in_worker: Callable[[Any, dict[int, list[Any]]], None],
    ) -> None:
        self.on_dropped: Callable[[Drop, int], None] = lambda why, values: None
        self.on_discarded: Callable[[], None] = lambda: None
        """No page that has been computed so far may be saved any more."""
        self._start_in_worker = start_in_worker
        self._call_workers = watcher.call_workers
        self._pool = pool
        self._ranks = ranks
        self._check_adapters = check_adapters
        self._saves: dict[int, _Save] = {}
        self._numbers = itertools.count()
        self._names: set[bytes] = set()
        self._held_pages = 0
        self._quarantine = watcher.quarantine
        self._quarantine.on_passed = self._start
        self._quarantine.on_discarded = self._discard
        # vLLM finds these by counting references, of which ours are no request's.
        tables = watcher.scheduler.kv_cache_manager
        groups = len(tables.coordinator.single_type_managers)
        tables.get_num_common_prefix_blocks = lambda _request_id: [0] * groups

    def is_empty(self) -> bool:
        """But for those that were given up."""
        return all(save.is_given_up for save in self._saves.values())

    def give_up(self, begun_before: float) -> None:
        for save in self._saves.values():
            save.is_given_up |= save.began < begun_before

    def pages_given_up(self) -> list[list[Any]]:
        return [save.held_pages for save in self._saves.values() if save.is_given_up]

    def has(self, name: bytes) -> bool:
        return name in self._names

    def room(self) -> float:
        """In pages."""
        return float(_MAX_HELD_SHARE * self._pool.num_gpu_blocks - self._held_pages)

    def add(self, values: list[Any], pages: list[Any]) -> None:
        number = next(self._numbers)
        self._pool.touch(pages)
        self._held_pages += len(pages)
        self._saves[number] = _Save(values, pages, self._ranks)
        self._names.update(value.name for value in values)
        self._quarantine.hold(number)
        self._quarantine.is_urgent |= self.room() < self._held_pages

    def will_free_pages(self) -> bool:
        """Asked when vLLM has run out of pages."""
        awaited = (save for save in self._saves.values() if not save.is_given_up)
        pages = (page for save in awaited for page in save.held_pages)
        will_free = any(page.ref_cnt == 1 for page in pages)
        self._quarantine.is_urgent |= will_free and not self._quarantine.is_empty()
        return will_free

    def on_report(self, report: Report) -> None:
        self.on_dropped(Drop.NOT_STORED, report.unsaved_values)
        for number, ranks in report.ended_saves.items():
            if save := self._saves.get(number):  # A reset does not wait for the report.
                save.ranks_left -= ranks
                if save.ranks_left == 0:
                    self._end([number])

    def on_workers_idle(self) -> None:
        self._quarantine.discard()
        self._end([*self._saves])

    def end_awaited(self) -> None:
        self._quarantine.discard()
        self._end([number for number, save in self._saves.items() if not save.is_given_up])

    def _start(self, numbers: list[int]) -> None:
        """Not with a step, since an engine in its caller's process may never take another."""
        if self._check_adapters():
            values = {number: self._saves[number].values for number in numbers}
            for number in numbers:
                self._saves[number].began = time.monotonic()
            self._call_workers(self._start_in_worker, args=(values,))
        else:
            self._discard(numbers)

    def _discard(self, numbers: list[int]) -> None:
        self.on_dropped(Drop.DISCARDED, sum(len(self._saves[each].values) for each in numbers))
        self._end(numbers)
        self.on_discarded()

    def _end(self, numbers: list[int]) -> None:
        for save in map(self._saves.pop, numbers):
            self._names.difference_update(value.name for value in save.values)
            self._held_pages -= len(save.held_pages)
            # vLLM reuses first what is freed first, and a prefix's tail is worth the least.
            self._pool.free_blocks(reversed(save.held_pages))
