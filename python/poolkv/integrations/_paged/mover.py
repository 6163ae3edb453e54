"""Runs loads and saves on threads beside the model's."""

from __future__ import annotations

import logging
import math
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass

from poolkv.integrations._cache import BlockCache, Deadline
from poolkv.integrations._paged.device import Device
from poolkv.integrations._paged.direct import DirectPages
from poolkv.integrations._paged.host import HostPages
from poolkv.integrations._paged.pages import (
    LOAD_BATCH_BYTES,
    SAVE_BATCH_BYTES,
    Fence,
    Group,
    Pages,
    Value,
    page_bytes,
)
from poolkv.integrations._paged.staged import StagedPages

_log = logging.getLogger("poolkv")


@dataclass(frozen=True)
class Outcome:
    moved: int  # How many of the leading values. The pages of a load's others may hold anything.
    missed: int
    moved_bytes: int
    seconds: float  # From the end of the step before it.


@dataclass(frozen=True)
class _Direction:
    move: Callable[[list[Value], Deadline], int]
    threads: ThreadPoolExecutor
    batch_bytes: int
    max_queued_seconds: float


class Mover:
    """A transfer begins when the device has done all that the calling thread had asked of it.

    Its time runs only from then, however long that step takes. When its future is done, nothing is
    using its pages any more. A future never fails.
    """

    def __init__(
        self,
        cache: BlockCache,
        groups: list[Group],
        threads: int,
        staging: bool = True,
        device: Device | None = None,
    ) -> None:
        """`device` is for taking a device's path with a cache that is in the host's memory."""
        self._cache = cache
        self._page_bytes = [page_bytes(group) for group in groups]
        self._pages = _pages_of(cache, groups, device, staging)
        prepare = Device(groups[0][0].device).use_in_this_thread
        self._step_waiter = ThreadPoolExecutor(1, "poolkv-step", prepare)
        # Apart, so that a request's load never queues behind saves.
        loaders = ThreadPoolExecutor(threads, "poolkv-load", prepare)
        savers = ThreadPoolExecutor(threads, "poolkv-save", prepare)
        self._loading = _Direction(self._pages.load, loaders, LOAD_BATCH_BYTES, math.inf)
        # Saves that queue behind a silent store would hold their pages for many timeouts.
        self._saving = _Direction(self._pages.save, savers, SAVE_BATCH_BYTES, cache.timeout)

    def load(self, values: list[Value]) -> Future[Outcome]:
        return self._start(self._loading, values)

    def save(self, values: list[Value]) -> Future[Outcome]:
        return self._start(self._saving, values)

    def close(self) -> None:
        """Waits for the batches that are under way, and drops the others."""
        for threads in (self._step_waiter, self._loading.threads, self._saving.threads):
            threads.shutdown(cancel_futures=True)

    def _start(self, direction: _Direction, values: list[Value]) -> Future[Outcome]:
        sizes = [len(value.pages) * self._page_bytes[value.group] for value in values]
        transfer = _Transfer(direction, values, sizes, self._cache.timeout)
        self._step_waiter.submit(transfer.start_after, self._pages.fence())
        return transfer.outcome


class _Transfer:
    """Its batches run side by side, and none begins after an earlier value has failed.

    Each has a timeout of its own, so a long prefix is not cut short while a silent store is soon
    given up.
    """

    def __init__(
        self, direction: _Direction, values: list[Value], sizes: list[int], timeout: float
    ) -> None:
        self.outcome: Future[Outcome] = Future()
        self._direction = direction
        self._values = values
        self._sizes = sizes
        self._timeout = timeout
        self._lock = threading.Lock()
        self._first_failed = len(values)
        self._has_begun = False
        self._batches_left = 0
        self._started_at = time.monotonic()

    def start_after(self, step: Fence) -> None:
        try:
            step.synchronize()
            self._started_at = time.monotonic()
            batches = self._batches()
        except Exception:
            _log.exception("a load or a save could not start")
            self._first_failed, batches = 0, []
        self._batches_left = len(batches)
        for batch in batches:
            self._direction.threads.submit(self._run, batch)
        if not batches:
            self._end()

    def _batches(self) -> list[list[int]]:
        """The indices of each one's values."""
        alike = defaultdict(list)
        for index, value in enumerate(self._values):
            alike[value.group, self._sizes[index]].append(index)
        batches = []
        for (_, size), indices in alike.items():
            count = max(1, self._direction.batch_bytes // size)
            batches += [indices[first : first + count] for first in range(0, len(indices), count)]
        return sorted(batches)

    def _run(self, batch: list[int]) -> None:
        moved = 0
        try:
            if self._is_wanted(batch):
                values = [self._values[index] for index in batch]
                moved = self._direction.move(values, Deadline(self._timeout))
        except Exception:
            _log.exception("a load or a save failed")
        with self._lock:
            self._first_failed = min([self._first_failed, *batch[moved:]])
            self._batches_left -= 1
            if self._batches_left == 0:
                self._end()

    def _is_wanted(self, batch: list[int]) -> bool:
        if self._seconds() <= self._direction.max_queued_seconds:
            self._has_begun = True
        return self._has_begun and batch[0] < self._first_failed

    def _seconds(self) -> float:
        return time.monotonic() - self._started_at

    def _end(self) -> None:
        moved, missed = self._first_failed, len(self._values) - self._first_failed
        self.outcome.set_result(Outcome(moved, missed, sum(self._sizes[:moved]), self._seconds()))


def _pages_of(
    cache: BlockCache, groups: list[Group], device: Device | None, staging: bool
) -> Pages:
    where = groups[0][0].device
    if device is None and where.type == "cpu":
        return HostPages(cache, groups)
    return (StagedPages if staging else DirectPages)(cache, groups, device or Device(where))
