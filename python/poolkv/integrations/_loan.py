"""Lets an engine take its pages back from a load or a save, however long the store stalls."""

from __future__ import annotations

import select
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

import poolkv
from poolkv.integrations._cache import Deadline

_of_thread = threading.local()


class Recalled(Exception):
    """It says nothing of the store."""


class Loan:
    """The right to touch some pages."""

    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._is_recalled = False
        self._calls: set[poolkv.Pending[Any]] = set()
        self._copies = 0

    def recall(self) -> None:
        """Waits only for copies, and never for the store."""
        with self._changed:
            self._is_recalled = True
            for call in self._calls:
                call.interrupt()
            self._changed.wait_for(lambda: self._copies == 0)

    @contextmanager
    def copying(self) -> Iterator[None]:
        with self._changed:
            self._check()
            self._copies += 1
        try:
            yield
        finally:
            with self._changed:
                self._copies -= 1
                self._changed.notify_all()

    def call(self, client: poolkv.Client, method: str, /, *args: Any, **kwargs: Any) -> Any:
        """Through a queue, since only that can be made to let go of a call's buffers."""
        if getattr(_of_thread, "client", None) is not client:
            _of_thread.queue, _of_thread.client = client.queue(1, polled=True), client
        queue = _of_thread.queue
        with self._changed:
            self._check()
            self._calls.add(pending := getattr(queue, method)(*args, **kwargs))
        poller = select.poll()
        poller.register(queue, select.POLLIN)
        while not pending.done():
            poller.poll()
            queue.drain()
        with self._changed:
            self._calls.remove(pending)
            self._check()
        return pending.result()

    def _check(self) -> None:
        if self._is_recalled:
            raise Recalled


class UnderLoan(Deadline):
    """For calls whose buffers are the pages themselves."""

    def __init__(self, seconds: float, loan: Loan) -> None:
        super().__init__(seconds)
        self._loan = loan

    def calls_of(self, client: poolkv.Client) -> Any:
        return _Calls(partial(self._loan.call, client))


class _Calls:
    def __init__(self, call: Callable[..., Any]) -> None:
        self._call = call

    def __getattr__(self, method: str) -> Any:
        return partial(self._call, method)
