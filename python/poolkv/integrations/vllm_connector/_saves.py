"""The saves that are under way, and the pages that they hold.

A save takes a reference to its pages when it is planned, so vLLM cannot reuse them even if the
request ends, is preempted or moves its window before every rank has copied them.
"""

from __future__ import annotations

import itertools
from dataclasses import dataclass, field
from typing import Any

from poolkv.integrations.vllm_connector._messages import Report, Value

# The share of vLLM's pages that saves may hold, so that a slow store cannot starve the engine.
_MAX_HELD_SHARE = 0.5


@dataclass
class _Save:
    ranks_left: int
    values: list[Value] = field(default_factory=list)
    held_pages: list[Any] = field(default_factory=list)


class Saves:
    def __init__(self, pool: Any, ranks: int) -> None:
        self._pool = pool
        self._ranks = ranks
        self._next = _Save(ranks)
        self._under_way: dict[int, _Save] = {}
        self._numbers = itertools.count()
        self._names: set[bytes] = set()
        self._held_pages = 0

    def has_room(self) -> bool:
        return bool(self._held_pages < _MAX_HELD_SHARE * self._pool.num_gpu_blocks)

    def add(self, name: bytes, group: int, pages: list[Any]) -> None:
        """To the next save, unless another has it or vLLM has given up one of its pages."""
        if name not in self._names and not any(page.is_null for page in pages):
            self._pool.touch(pages)
            self._names.add(name)
            self._held_pages += len(pages)
            self._next.values.append(Value(name, group, [page.block_id for page in pages]))
            self._next.held_pages += pages

    def take_next(self) -> dict[int, list[Value]]:
        """By its number. Empty if nothing was added."""
        if not self._next.values:
            return {}
        number = next(self._numbers)
        self._under_way[number], self._next = self._next, _Save(self._ranks)
        return {number: self._under_way[number].values}

    def on_report(self, report: Report) -> None:
        for number, ranks in report.ended_saves.items():
            save = self._under_way[number]
            save.ranks_left -= ranks
            if save.ranks_left == 0:
                del self._under_way[number]
                self._names.difference_update(value.name for value in save.values)
                self._held_pages -= len(save.held_pages)
                # vLLM reuses first what is freed first, and a prefix's tail is worth the least.
                self._pool.free_blocks(reversed(save.held_pages))

    def are_under_way(self) -> bool:
        return bool(self._under_way)

    def will_free_pages(self) -> bool:
        saves = self._under_way.values()
        return any(page.ref_cnt == 1 for save in saves for page in save.held_pages)
