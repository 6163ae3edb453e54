"""Runs calls in the background, for engines that must not block."""

from __future__ import annotations

import logging
import os
import queue
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from typing import Generic, TypeVar

from poolkv.integrations._fork import renew_after_fork

Tag = TypeVar("Tag")


class Jobs(Generic[Tag]):
    """A job gives back its tag and a flag for each of its keys. One thread at a time may submit."""

    _running: list[Future[None]]
    _finished: queue.SimpleQueue[tuple[Tag, list[bool]]]

    def __init__(self, threads: int) -> None:
        self._thread_count = threads
        self.fd = _new_eventfd()
        """Readable while `take_finished` has something to give."""
        self._start()
        renew_after_fork(self)

    def renew(self) -> None:
        """The jobs that were under way remain the parent's, and so do their signals."""
        if self.fd >= 0:
            own = _new_eventfd()
            os.dup2(own, self.fd, inheritable=False)
            os.close(own)
            self._start()

    def submit(self, tag: Tag, key_count: int, call: Callable[[], list[bool]]) -> None:
        def run() -> None:
            flags = [False] * key_count
            try:
                flags = call()
            except Exception:
                logging.getLogger("poolkv").exception("a job failed")
            self._finished.put((tag, flags))
            os.eventfd_write(self.fd, 1)

        self._running = [job for job in self._running if not job.done()]
        self._running.append(self._threads.submit(run))

    def take_finished(self) -> list[tuple[Tag, list[bool]]]:
        with suppress(BlockingIOError):
            os.eventfd_read(self.fd)
        return [self._finished.get_nowait() for _ in range(self._finished.qsize())]

    def wait_for_all(self) -> None:
        wait(self._running)

    def close(self) -> None:
        self._threads.shutdown()
        if self.fd >= 0:
            os.close(self.fd)
            self.fd = -1

    def _start(self) -> None:
        self._threads = ThreadPoolExecutor(self._thread_count, thread_name_prefix="poolkv")
        self._running = []
        self._finished = queue.SimpleQueue()


def _new_eventfd() -> int:
    return os.eventfd(0, os.EFD_CLOEXEC | os.EFD_NONBLOCK)
