"""Values that wait until saves may hold more of vLLM's pages.

They hold none themselves. Their pages stay in vLLM's own cache, and a request that needs one takes
it as it would any other, which drops the value.
"""

from __future__ import annotations

import time
from dataclasses import dataclass
from typing import Any

from poolkv.integrations.vllm.connector._foreign import ForeignPages
from poolkv.integrations.vllm.connector._messages import Value
from poolkv.integrations.vllm.connector._saves import Drop, Saves

# How often a backlog that cannot move is searched for values that have lost a page.
_SWEEP_SECONDS = 1.0


@dataclass
class _Entry:
    value: Value
    pages: list[Any]
    hashes: list[bytes | None]  # The very objects that vLLM had given to those pages.

    def is_intact(self) -> bool:
        """By identity, since a reused page may have got an equal hash from a later step."""
        pairs = zip(self.pages, self.hashes, strict=True)
        return all(known is not None and page.block_hash is known for page, known in pairs)


class Backlog:
    def __init__(self, scheduler: Any, saves: Saves, foreign: ForeignPages) -> None:
        self._scheduler = scheduler
        self._pool = scheduler.kv_cache_manager.block_pool
        self._saves = saves
        self._foreign = foreign
        self._entries: dict[bytes, _Entry] = {}  # By name, the oldest first.
        self._sweep_at = 0.0
        saves.on_discarded = self.discard

    def add(self, value: Value, pages: list[Any]) -> None:
        self._entries[value.name] = _Entry(value, pages, [page.block_hash for page in pages])

    def can_move(self) -> bool:
        return bool(self._entries) and self._room() > 0

    def move(self) -> None:
        """Once the requests of a step have got their pages."""
        if not self._entries:
            return
        if time.monotonic() >= self._sweep_at:
            self._sweep()
        room = self._room()
        values: list[Value] = []
        held: list[Any] = []
        while self._entries and len(held) < room:
            entry = self._entries.pop(next(iter(self._entries)))
            if not entry.is_intact() or any(map(self._foreign.include, entry.pages)):
                self._saves.on_dropped(Drop.PAGES_REUSED, 1)
            elif not self._saves.has(entry.value.name):
                values.append(entry.value)
                held += entry.pages
        if values:
            self._saves.add(values, held)

    def discard(self) -> None:
        self._saves.on_dropped(Drop.DISCARDED, len(self._entries))
        self._entries.clear()

    def _room(self) -> float:
        """In pages. It leaves a queued request all that are free, and running ones half."""
        _, queued = self._scheduler.get_request_counts()
        return 0 if queued else min(self._saves.room(), int(self._pool.get_num_free_blocks()) // 2)

    def _sweep(self) -> None:
        self._sweep_at = time.monotonic() + _SWEEP_SECONDS
        intact = {name: each for name, each in self._entries.items() if each.is_intact()}
        self._saves.on_dropped(Drop.PAGES_REUSED, len(self._entries) - len(intact))
        self._entries = intact
