"""Cancels a call with the tasks that have yet to await it: its maker, and those it is handed to.

A call starts when it is made. Nothing tells it of a cancellation that comes before its `await`, and
yet the caller sees one, and reuses the buffers. asyncio has no callback that is sure to come before
that, so such a task gets a `cancel` of its own.
"""

from __future__ import annotations

import asyncio
import gc
from collections import deque
from collections.abc import Callable, Iterator
from types import CellType, CoroutineType
from typing import Any
from weakref import WeakSet, WeakValueDictionary, ref

from poolkv._core import Pending

_CARRIERS = (CoroutineType, CellType, tuple, list, set, frozenset, dict, deque)
_MOST_STEPS = 4  # From a task's coroutine to a call. Its arguments may lead to the whole heap.


class _Loan:
    """A call that has its caller's buffers, and that nothing has awaited."""

    def __init__(self, pending: Pending[Any], abandon: Callable[[Pending[Any]], None]) -> None:
        self.pending = pending
        self.abandon = abandon
        self.holders: WeakSet[_Holder] = WeakSet()

    def tie_to(self, task: asyncio.Task[Any]) -> None:
        holder = task.cancel if isinstance(task.cancel, _Holder) else _Holder(task)
        holder.loans.add(self)
        self.holders.add(holder)

    def untie(self) -> None:
        _unawaited.pop(id(self.pending), None)
        for holder in self.holders:
            holder.loans.discard(self)


class _Holder:
    """Keeps a task's loans, and stands in for its `cancel`."""

    def __init__(self, task: asyncio.Task[Any]) -> None:
        self.task = ref(task)
        self.loans: set[_Loan] = set()
        _call_first(task, self._on_task_done)
        task.cancel = self  # type: ignore[method-assign]

    def __call__(self, msg: object = None) -> bool:
        task = self.task()
        if task is None or not type(task).cancel(task, msg):
            return False
        self._end_loans(task)
        return True

    def _end_loans(self, task: asyncio.Task[Any]) -> None:
        if not self.loans:
            return
        # As by `shield`. Such a call is told by its own task, even before that has started.
        tasks_themselves = {id(each.get_coro()) for each in asyncio.all_tasks(task.get_loop())}
        for loan in list(self.loans):
            if id(loan.pending) not in tasks_themselves:
                loan.abandon(loan.pending)
            loan.untie()

    def _on_task_done(self, done: asyncio.Future[Any]) -> None:
        # A `cancel` that was bound earlier, as for `call_later`, passes us by. Whoever wakes next
        # may look at other tasks too, ahead of their callbacks.
        if done.cancelled():
            for holder in {each for loan in _all_loans() for each in loan.holders}:
                task = holder.task()
                if task and task.get_loop() is done.get_loop() and task.cancelled():
                    holder._end_loans(task)
        self.loans.clear()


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
        loop.call_soon(_tie_to_new_tasks, loop, maker, turn)  # Before their first steps.
    turn.append(loan := _Loan(pending, abandon))
    _unawaited[id(pending)] = loan
    if maker is not None:
        loan.tie_to(maker)


def on_awaited(pending: Pending[Any]) -> None:
    if loan := _unawaited.get(id(pending)):
        loan.untie()


def _all_loans() -> list[_Loan]:
    """In one step, since other threads' loops add to them."""
    return [loan for each in _unawaited.valuerefs() if (loan := each())]


def _tie_to_new_tasks(loop: asyncio.AbstractEventLoop, maker: object, turn: _Turn) -> None:
    del _turns[loop, maker]
    if not any(id(loan.pending) in _unawaited for loan in turn):
        return
    for loan in {each for holder in turn[0].holders for each in holder.loans}:
        if loan.pending.done():  # A task that polls its calls would keep them all.
            loan.untie()
    for task in asyncio.all_tasks(loop):
        coroutine = task.get_coro()
        if isinstance(coroutine, CoroutineType) and not coroutine.cr_suspended:
            for loan in _loans_in(coroutine):
                loan.tie_to(task)


def _loans_in(coroutine: object) -> Iterator[_Loan]:
    carriers = [coroutine]
    for _ in range(_MOST_STEPS):
        held = {id(each): each for each in gc.get_referents(*carriers)}
        calls = (number for number, each in held.items() if type(each) is Pending)
        yield from filter(None, map(_unawaited.get, calls))
        carriers = [each for each in held.values() if issubclass(type(each), _CARRIERS)]


def _call_first(task: asyncio.Task[Any], callback: Callable[[asyncio.Future[Any]], None]) -> None:
    """Before whoever awaits the task hears of its end."""
    others = [*(task._callbacks or ())]
    for other, _ in others:
        task.remove_done_callback(other)
    task.add_done_callback(callback)
    for other, context in others:
        task.add_done_callback(other, context=context)
