"""Follows which of an engine's blocks this host's pool has, for the engine's KV events."""

from __future__ import annotations

import logging
import pickle
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from itertools import islice
from typing import Any, NamedTuple

from poolkv.integrations._cache import BlockCache, Name

MOST_BLOCKS = 1 << 18
"""A pool of 64 GiB in blocks of 256 KiB. Beyond that the oldest count as gone."""

_MOST_WAITING_REQUESTS = 1024
# For a save to end, or for an owner to serve its copies again after a failover or a restart.
_FORGET_AFTER_SECONDS = 60.0
_BLOCKS_AT_ONCE = 512  # The engine's threads get the GIL in between.
_LEAST_REST_SECONDS = 0.1
_CORE_SHARE = 0.02

_log = logging.getLogger("poolkv")


class Watched(NamedTuple):
    names: tuple[Name, ...]  # It is here while all of these are.
    weights: str | None
    describe: Callable[[], object]  # Gives the event that tells of its coming.


@dataclass
class Changes:
    """The blocks' events, parents first. Tell of those that have left before the others."""

    left: list[Any] = field(default_factory=list)
    came: list[Any] = field(default_factory=list)


@dataclass(slots=True)
class _Block:
    weights: str | None
    event: bytes  # Pickled, since a list of tokens takes ten times the memory.
    last_seen: float


class Residency:
    """It reads the owner's shared index on a thread of its own, and so sends no message.

    A block counts as here only while the engine has the weights that could use it.
    """

    def __init__(
        self,
        cache: BlockCache,
        weights: Callable[[], str | None],
        publish: Callable[[Changes], None],
    ) -> None:
        self._cache = cache
        self._weights = weights
        self._publish = publish
        self._waiting: deque[Iterable[Watched]] = deque(maxlen=_MOST_WAITING_REQUESTS)
        self._blocks: dict[tuple[Name, ...], _Block] = {}
        self._announced: set[tuple[Name, ...]] = set()  # Those that routers know of.
        self._announcing = threading.Lock()  # Held from a change of that set until it is published.
        self._announced_for: str | None = None
        self._must_start_over = False
        self._is_closed = threading.Event()
        threading.Thread(target=self._run, name="poolkv-events", daemon=True).start()

    def watch(self, blocks: Iterable[Watched]) -> None:
        """They are gone through later, on the other thread."""
        self._waiting.append(blocks)

    @contextmanager
    def clearing(self) -> Iterator[None]:
        """Within it, tell routers to forget all blocks. Those still here are announced again."""
        with self._announcing:
            self._announced.clear()
            yield

    def announce_again(self) -> None:
        """Removes each block first, for an engine that passes on no announcement twice."""
        self._must_start_over = True

    def close(self) -> None:
        self._is_closed.set()

    def _run(self) -> None:
        rest = _LEAST_REST_SECONDS
        while not self._is_closed.wait(rest):
            try:
                self._take_up_waiting()
                began = time.thread_time()
                self._review_all()
                rest = max(_LEAST_REST_SECONDS, (time.thread_time() - began) / _CORE_SHARE)
            except Exception:
                if not self._is_closed.is_set():
                    _log.exception("some of poolkv's KV events are lost")

    def _take_up_waiting(self) -> None:
        now = time.monotonic()
        for _ in range(len(self._waiting)):
            for names, weights, describe in self._waiting.popleft():
                if known := self._blocks.get(names):
                    known.last_seen = now
                else:
                    self._blocks[names] = _Block(weights, pickle.dumps(describe()), now)

    def _review_all(self) -> None:
        weights, watched = self._weights(), [*self._blocks]
        # Other weights give their blocks the same hashes, so the old ones must all go first.
        if self._must_start_over or weights != self._announced_for:
            self._must_start_over, self._announced_for = False, weights
            self._review(watched, weights=None)
        self._review(watched[:-MOST_BLOCKS], weights=None, forget_after=0)
        self._review(watched[-MOST_BLOCKS:], weights, _FORGET_AFTER_SECONDS)

    def _review(
        self,
        watched: list[tuple[Name, ...]],
        weights: str | None,
        forget_after: float = float("inf"),
    ) -> None:
        for first in range(0, len(watched), _BLOCKS_AT_ONCE):
            some, now = watched[first : first + _BLOCKS_AT_ONCE], time.monotonic()
            found = iter(self._cache.contains_locally([name for names in some for name in names]))
            here = set()
            for names in some:
                block, flags = self._blocks[names], [*islice(found, len(names))]
                if weights is not None and block.weights == weights and all(flags):
                    here.add(names)
                    block.last_seen = now
            self._announce(some, here)
            for names in some:
                if names not in here and now - self._blocks[names].last_seen >= forget_after:
                    del self._blocks[names]

    def _announce(self, some: list[tuple[Name, ...]], here: set[tuple[Name, ...]]) -> None:
        changes = Changes()
        with self._announcing:
            for names in some:
                if names in here and names not in self._announced:
                    self._announced.add(names)
                    changes.came.append(pickle.loads(self._blocks[names].event))
                elif names not in here and names in self._announced:
                    self._announced.remove(names)
                    changes.left.append(pickle.loads(self._blocks[names].event))
            if changes.left or changes.came:
                self._publish(changes)
