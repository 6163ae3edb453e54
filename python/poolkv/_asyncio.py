"""Makes a Pending awaitable, by watching its queue's file descriptor while anything waits."""

from __future__ import annotations

import asyncio
from collections.abc import Iterable
from typing import TypeVar

from poolkv._core import Pending, Queue
from poolkv.errors import InvalidArgument

T = TypeVar("T")


class _Watcher:
    def __init__(self, queue: Queue) -> None:
        self.loop = asyncio.get_running_loop()
        self._queue = queue
        self._fd = queue.fileno()
        self._done: dict[int, asyncio.Event] = {}
        self.loop.add_reader(self._fd, lambda: self._wake(queue.drain()))

    def event_of(self, ticket: int) -> asyncio.Event:
        return self._done.setdefault(ticket, asyncio.Event())

    def wake_all(self) -> None:
        self._wake(list(self._done))

    def _wake(self, tickets: Iterable[int]) -> None:
        for ticket in tickets:
            if ticket in self._done:
                self._done.pop(ticket).set()
        if not self._done:
            self.loop.remove_reader(self._fd)
            del _watchers[self._queue]


_watchers: dict[Queue, _Watcher] = {}


async def _until_done(pending: Pending[T]) -> None:
    if pending.done():
        return
    if pending.queue not in _watchers:
        _watchers[pending.queue] = _Watcher(pending.queue)
    watcher = _watchers[pending.queue]
    if watcher.loop is not asyncio.get_running_loop():
        raise InvalidArgument("another event loop is waiting on this queue; open one for each")
    await watcher.event_of(pending.ticket).wait()


async def wait(pending: Pending[T]) -> T:
    try:
        await _until_done(pending)
    except asyncio.CancelledError:
        # The caller may reuse its buffers once the cancellation is through.
        pending.interrupt()
        await _until_done(pending)
        raise
    return pending.result()


def on_closed(queue: Queue) -> None:
    if queue in _watchers:
        _watchers[queue].wake_all()
