"""Makes a Pending awaitable, by watching its queue's file descriptor while anything waits.

However a wait is left early, the call gives its buffers back there and then. Nothing is awaited for
that, since a task that is being cancelled may never get to await again.
"""

from __future__ import annotations

import asyncio
import os
from collections.abc import AsyncGenerator, Iterable
from contextlib import suppress
from typing import Any, NoReturn, TypeVar

from poolkv._core import Pending, Queue, Stream, View
from poolkv.errors import InvalidArgument

T = TypeVar("T")


class _Watcher:
    """Drains a queue until each ticket that it was given has come."""

    def __init__(self, queue: Queue) -> None:
        self.loop = asyncio.get_running_loop()
        self._queue = queue
        # Its own, since another thread may close the queue, and the number be given out again.
        self._fd = queue._duplicate_fileno()
        self._waiters: dict[int, list[asyncio.Future[None]]] = {}
        if self._fd is not None:  # Otherwise a thread is closing the queue, and then stops this.
            self.loop.add_reader(self._fd, self._drain, self._fd)

    def watch(self, pending: Pending[Any]) -> list[asyncio.Future[None]]:
        if pending.done():  # The queue was closed meanwhile, and may have found no watcher to stop.
            self.loop.call_soon(self.wake, [pending.ticket])
        return self._waiters.setdefault(pending.ticket, [])

    def is_in_use(self) -> bool:
        waiters = (waiter for each in self._waiters.values() for waiter in each)
        return self.loop.is_running() or not (
            self.loop.is_closed() or all(waiter.done() for waiter in waiters)
        )

    def stop(self) -> None:
        """On the loop's thread, unless the loop is not running. It may be repeated."""
        if self.loop.is_closed():
            self._waiters.clear()
        self.wake(list(self._waiters))

    def _drain(self, fd: int) -> None:
        try:
            tickets = self._queue.drain()
        except InvalidArgument:  # Another thread is closing the queue, and then stops this.
            self.loop.remove_reader(fd)
        else:
            self.wake(tickets)

    def wake(self, tickets: Iterable[int]) -> None:
        for ticket in tickets:
            for waiter in self._waiters.pop(ticket, []):
                if not waiter.done():
                    waiter.set_result(None)
        if not self._waiters and _watchers.get(self._queue) is self:
            del _watchers[self._queue]
            if self._fd is not None:
                if not self.loop.is_closed():
                    self.loop.remove_reader(self._fd)
                os.close(self._fd)


_watchers: dict[Queue, _Watcher] = {}


def _watcher_of(queue: Queue) -> _Watcher:
    watcher = _watchers.get(queue)
    if watcher is not None and watcher.loop is not asyncio.get_running_loop():
        if watcher.is_in_use():
            raise InvalidArgument("another event loop is waiting on this queue; open one for each")
        watcher.stop()
    if queue not in _watchers:
        _watchers[queue] = _Watcher(queue)
    return _watchers[queue]


def _completion(pending: Pending[Any]) -> asyncio.Future[None]:
    watcher = _watcher_of(pending.queue)
    waiter: asyncio.Future[None] = watcher.loop.create_future()
    watcher.watch(pending).append(waiter)
    return waiter


def abandon(pending: Pending[Any]) -> None:
    pending.interrupt()
    if not pending.done():
        # So that the views or slots that it still brings are released. Where there is no loop to
        # do that, the next drain does.
        with suppress(RuntimeError, InvalidArgument):
            _watcher_of(pending.queue).watch(pending)


async def wait(pending: Pending[T]) -> T:
    try:
        if not pending.done():
            await _completion(pending)
    except BaseException:
        abandon(pending)
        raise
    return pending.result()


async def blocks_of(opening: Pending[Stream]) -> AsyncGenerator[View, None]:
    """A cancellation ends it, since the block that was on its way is lost."""
    with await opening as stream:
        while (view := await stream._start_next(opening.queue)) is not None:
            # A variable would keep the view, and its part of the budget, until the next had come.
            passing = [view]
            del view
            yield passing.pop()


def send(pending: Pending[Any]) -> Any:
    """One step of a Pending as a task's coroutine."""
    if pending.done():
        raise StopIteration(pending.result())
    try:
        return next(_completion(pending).__await__())
    except BaseException:
        abandon(pending)
        raise


def throw(pending: Pending[Any], kind: Any, value: Any = None, traceback: Any = None) -> NoReturn:
    abandon(pending)
    try:
        raise value if isinstance(value, BaseException) else kind
    finally:
        # The traceback keeps this frame, and a cycle would keep the call's views from the budget.
        del pending, kind, value


def on_closed(queue: Queue) -> None:
    """On any thread, or in a signal handler, once all of the queue's calls are done."""
    watcher = _watchers.get(queue)
    if watcher is None:
        return
    if watcher.loop.is_running():
        with suppress(RuntimeError):  # The loop has just been closed.
            watcher.loop.call_soon_threadsafe(watcher.stop)
            return
    watcher.stop()
