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
from poolkv.integrations._loan import Recalled

Tag = TypeVar("Tag")

MOST_SAVES_PER_THREAD = 64
"""Waiting or under way. Each keeps some of the engine's memory."""


class _Crew:
    def __init__(self, threads: int, name: str) -> None:
        self.threads = ThreadPoolExecutor(threads, name)
        self._jobs: list[Future[None]] = []

    def unfinished(self) -> list[Future[None]]:
        self._jobs = [job for job in self._jobs if not job.done()]
        return self._jobs

    def submit(self, run: Callable[[], None]) -> None:
        self.unfinished().append(self.threads.submit(run))


class Jobs(Generic[Tag]):
    """A job gives back its tag and a flag for each of its keys. One thread at a time may submit."""

    _others: _Crew
    _saves: _Crew  # Apart, so that no load or lookup waits behind a save that stands in line.
    _finished: queue.SimpleQueue[tuple[Tag, list[bool]]]

    def __init__(self, threads: int, has_credit: Callable[[], bool]) -> None:
        self._thread_count = threads
        self._has_credit = has_credit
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
        self._others.submit(lambda: self._run(tag, key_count, call))

    def submit_save(self, tag: Tag, key_count: int, call: Callable[[], list[bool]]) -> None:
        """It fails untried if too many wait, or if the host has no credit now or at its turn."""
        shed = [False] * key_count

        def save() -> list[bool]:
            return call() if self._has_credit() else shed

        has_room = len(self._saves.unfinished()) < MOST_SAVES_PER_THREAD * self._thread_count
        if has_room and self._has_credit():
            self._saves.submit(lambda: self._run(tag, key_count, save))
        else:
            self._run(tag, key_count, shed.copy)

    def take_finished(self) -> list[tuple[Tag, list[bool]]]:
        with suppress(BlockingIOError):
            os.eventfd_read(self.fd)
        return [self._finished.get_nowait() for _ in range(self._finished.qsize())]

    def wait_for_saves(self) -> None:
        wait(self._saves.unfinished())

    def wait_for_all(self) -> None:
        wait(self._others.unfinished() + self._saves.unfinished())

    def close(self) -> None:
        self._others.threads.shutdown()
        self._saves.threads.shutdown()
        if self.fd >= 0:
            os.close(self.fd)
            self.fd = -1

    def _run(self, tag: Tag, key_count: int, call: Callable[[], list[bool]]) -> None:
        flags = [False] * key_count
        try:
            flags = call()
        except Recalled:
            pass
        except Exception:
            logging.getLogger("poolkv").exception("a job failed")
        self._finished.put((tag, flags))
        os.eventfd_write(self.fd, 1)

    def _start(self) -> None:
        self._others = _Crew(self._thread_count, "poolkv")
        self._saves = _Crew(self._thread_count, "poolkv-save")
        self._finished = queue.SimpleQueue()


def _new_eventfd() -> int:
    return os.eventfd(0, os.EFD_CLOEXEC | os.EFD_NONBLOCK)
