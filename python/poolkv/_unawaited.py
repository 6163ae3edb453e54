"""Cancels a call with the task that it was handed to, if that task never gets to await it.

A call starts when it is made. In `create_task(helper(queue.put(key, buffer)))`, nothing tells it of
a cancellation that comes before the helper's `await`, and yet the caller sees one.
"""

from __future__ import annotations

import asyncio
import gc
from collections.abc import Callable, Iterator
from types import CellType, CoroutineType
from typing import Any
from weakref import WeakValueDictionary

from poolkv._core import Pending

_CARRIERS = (CoroutineType, CellType, tuple, list, set, dict)
_MOST_STEPS = 4  # From a task's coroutine to a call. Its arguments may lead to the whole heap.


class _Loan:
    """A call that has its caller's buffers. Only the loop's callbacks keep this alive."""

    def __init__(self, pending: Pending[Any], abandon: Callable[[Pending[Any]], None]) -> None:
        self.pending = pending
        self._abandon = abandon

    def on_task_done(self, task: asyncio.Future[Any]) -> None:
        if task.cancelled() and id(self.pending) in _unawaited:
            self._abandon(self.pending)


class _Turn(list[_Loan]):
    """Those that one task has made in one step."""


_unawaited: WeakValueDictionary[int, _Loan] = WeakValueDictionary()  # By the call's identity.
_turns: WeakValueDictionary[tuple[object, object], _Turn] = WeakValueDictionary()


def on_made(pending: Pending[Any], abandon: Callable[[Pending[Any]], None]) -> None:
    try:
        loop = asyncio.get_running_loop()
    except RuntimeError:
        return
    maker = asyncio.current_task()
    if (turn := _turns.get((loop, maker))) is None:
        turn = _turns[loop, maker] = _Turn()
        loop.call_soon(_tie_to_tasks, loop, maker, turn)  # Before a new task's first step.
    turn.append(loan := _Loan(pending, abandon))
    _unawaited[id(pending)] = loan


def on_awaited(pending: Pending[Any]) -> None:
    _unawaited.pop(id(pending), None)


def _tie_to_tasks(loop: asyncio.AbstractEventLoop, maker: object, turn: _Turn) -> None:
    del _turns[loop, maker]
    if not any(id(loan.pending) in _unawaited for loan in turn):
        return
    for task in asyncio.all_tasks(loop):
        coroutine = task.get_coro()
        if isinstance(coroutine, CoroutineType) and not coroutine.cr_suspended:
            for loan in _loans_in(coroutine):
                _call_first(task, loan.on_task_done)


def _loans_in(coroutine: object) -> Iterator[_Loan]:
    carriers = [coroutine]
    for _ in range(_MOST_STEPS):
        held = {id(each): each for each in gc.get_referents(*carriers)}
        calls = (number for number, each in held.items() if type(each) is Pending)
        yield from filter(None, map(_unawaited.get, calls))
        carriers = [each for each in held.values() if type(each) in _CARRIERS]


def _call_first(task: asyncio.Task[Any], callback: Callable[[asyncio.Future[Any]], None]) -> None:
    """Before whoever awaits the task hears of its end."""
    others = [*(task._callbacks or ())]
    for other, _ in others:
        task.remove_done_callback(other)
    task.add_done_callback(callback)
    for other, context in others:
        task.add_done_callback(other, context=context)
