"""Runs loads and saves on threads beside the model's."""

from __future__ import annotations

import logging
import math
import threading
from collections import defaultdict, deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass

from poolkv.integrations._cache import BlockCache, Deadline
from poolkv.integrations._loan import Loan, Recalled
from poolkv.integrations.paged.device import Device
from poolkv.integrations.paged.host import HostPages
from poolkv.integrations.paged.pages import (
    LOAD_BATCH_BYTES,
    SAVE_BATCH_BYTES,
    Fence,
    Group,
    Pages,
    Value,
    page_bytes,
)
from poolkv.integrations.paged.staged import StagedPages

_log = logging.getLogger("poolkv")


@dataclass(frozen=True)
class _Direction:
    move: Callable[[list[Value], Loan], int]
    threads: ThreadPoolExecutor
    batch_bytes: int
    max_queued_seconds: float
    may_begin: Callable[[], bool] = lambda: True


class Mover:
    """A transfer begins when the device has done all that the calling thread had asked of it.

    Its time runs only from then, however long that step takes. Its future never fails, and gives
    the values from the first that was not moved. After a load, their pages may hold anything. By
    then nothing is using any of the transfer's pages.
    """

    def __init__(
        self, cache: BlockCache, groups: list[Group], threads: int, device: Device | None = None
    ) -> None:
        """`device` is for taking a device's path with a cache that is in the host's memory."""
        self._cache = cache
        self._threads = threads
        self._transfers: set[_Transfer] = set()
        self._page_bytes = [page_bytes(group) for group in groups]
        is_on_host = device is None and groups[0][0].is_cpu
        device = device or Device(groups[0][0].device)
        self._pages: Pages = (
            HostPages(cache, groups) if is_on_host else StagedPages(cache, groups, device)
        )
        self._step_waiter = ThreadPoolExecutor(1, "poolkv-step", device.use_in_this_thread)
        # Apart, so that a request's load never queues behind saves.
        loaders = ThreadPoolExecutor(threads, "poolkv-load", device.use_in_this_thread)
        savers = ThreadPoolExecutor(threads, "poolkv-save", device.use_in_this_thread)
        self._loading = _Direction(self._pages.load, loaders, LOAD_BATCH_BYTES, math.inf)
        # Saves that queue behind a silent store would hold their pages for many timeouts.
        self._saving = _Direction(
            self._pages.save, savers, SAVE_BATCH_BYTES, cache.timeout, cache.has_credit
        )

    def load(self, values: list[Value]) -> Future[list[Value]]:
        return self._start(self._loading, values)

    def save(self, values: list[Value]) -> Future[list[Value]]:
        return self._start(self._saving, values)

    def recall_pages(self) -> None:
        """Ends every transfer now, as if it had moved nothing."""
        for transfer in [*self._transfers]:
            transfer.abandon()

    def wait_for_steps(self) -> None:
        self._pages.fence().synchronize()

    def close(self) -> None:
        """Waits for the batches that are under way, and drops the others."""
        for threads in (self._step_waiter, self._loading.threads, self._saving.threads):
            threads.shutdown(cancel_futures=True)

    def _start(self, direction: _Direction, values: list[Value]) -> Future[list[Value]]:
        transfer = _Transfer(direction, values, self._page_bytes)
        self._transfers.add(transfer)
        transfer.rest.add_done_callback(lambda _: self._transfers.remove(transfer))
        self._step_waiter.submit(transfer.start_after, self._pages.fence(), self._threads)
        return transfer.rest


class _Transfer:
    """Its batches run side by side, and none begins after an earlier value has failed.

    Each has a timeout of its own, so a long prefix is not cut short while a silent store is soon
    given up. One joins the threads' queue as another ends, so a short transfer passes a long one.
    """

    def __init__(self, direction: _Direction, values: list[Value], page_bytes: list[int]) -> None:
        self.rest: Future[list[Value]] = Future()
        self._direction = direction
        self._values = values
        self._page_bytes = page_bytes
        self._loan = Loan()
        self._lock = threading.Lock()
        self._first_failed = len(values)
        self._waiting: deque[list[int]] = deque()
        self._under_way = 0
        self._has_begun = False

    def start_after(self, step: Fence, threads: int) -> None:
        try:
            self._waiting.extend(self._batches())
            step.synchronize()
        except Exception:
            _log.exception("a load or a save could not start")
            self._first_failed = 0
        self._begin_by = Deadline(self._direction.max_queued_seconds)
        with self._lock:
            self._go_on(threads)

    def abandon(self) -> None:
        self._loan.recall()
        with self._lock:
            self._first_failed = 0
            if not self.rest.done():
                self.rest.set_result(self._values)

    def _batches(self) -> list[list[int]]:
        """The indices of each one's values."""
        alike = defaultdict(list)
        for index, value in enumerate(self._values):
            alike[value.group, len(value.pages)].append(index)
        batches = []
        for (group, pages), indices in alike.items():
            count = max(1, self._direction.batch_bytes // (pages * self._page_bytes[group]))
            batches += [indices[first : first + count] for first in range(0, len(indices), count)]
        return sorted(batches)

    def _go_on(self, batches: int) -> None:
        for _ in range(batches):
            if self._waiting and self._waiting[0][0] < self._first_failed:
                self._under_way += 1
                self._direction.threads.submit(self._run, self._waiting.popleft())
        if self._under_way == 0 and not self.rest.done():
            self.rest.set_result(self._values[self._first_failed :])

    def _may_begin(self) -> bool:
        return self._begin_by.left() > 0 and self._direction.may_begin()

    def _run(self, batch: list[int]) -> None:
        moved = 0
        try:
            if batch[0] < self._first_failed and (self._has_begun or self._may_begin()):
                self._has_begun = True
                values = [self._values[index] for index in batch]
                moved = self._direction.move(values, self._loan)
        except Recalled:
            pass
        except Exception:
            _log.exception("a load or a save failed")
        with self._lock:
            self._first_failed = min([self._first_failed, *batch[moved:]])
            self._under_way -= 1
            self._go_on(1)
