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
from inspect import CORO_CREATED, getcoroutinestate
from types import CellType, CoroutineType
from typing import Any
from weakref import WeakKeyDictionary, WeakValueDictionary, ref

from poolkv._core import Pending

_CARRIERS = (CoroutineType, CellType, tuple, list, set, frozenset, dict, deque)
_MOST_STEPS = 4  # From a task's coroutine to a call. Its arguments may lead to the whole heap.


class _Loan:
    """A call that has its caller's buffers, and that nothing has awaited."""

    def __init__(self, pending: Pending[Any], abandon: Callable[[Pending[Any]], None]) -> None:
        self.pending = pending
        self.loop = asyncio.get_running_loop()
        self._abandon = abandon
        # With how often it was handed on before it reached each.
        self.holders: WeakKeyDictionary[_Holder, int] = WeakKeyDictionary()

    def tie_to(self, task: asyncio.Task[Any], depth: int = 0) -> None:
        if task.get_coro() is self.pending:
            self.untie()  # Its own task tells it of a cancellation, even before that has started.
        elif task._must_cancel:  # type: ignore[attr-defined]
            self.end()  # As after a Ctrl-C. The task hears of it at its next `await`.
        else:
            holder = task.cancel if isinstance(task.cancel, _Holder) else _Holder(task)
            self.holders[holder] = depth
            holder.take(self)

    def is_taken_from(self, giver: _Holder) -> bool:
        """A task that has awaited none of the calls that it got may only be looking at them."""
        own = self.holders[giver]
        return any(
            each.has_awaited and self in each.loans and depth > own
            for each, depth in self.holders.items()
        )

    def end(self) -> None:
        self._abandon(self.pending)
        self.untie()

    def untie(self) -> None:
        _unawaited.pop(id(self.pending), None)
        for holder in self.holders:
            holder.loans.discard(self)


class _Holder:
    """Keeps a task's loans, and stands in for its `cancel`."""

    def __init__(self, task: asyncio.Task[Any]) -> None:
        self.task = ref(task)
        self.loans: set[_Loan] = set()
        self.has_awaited = False
        self._loop = task.get_loop()
        self._is_following = False
        _call_first(task, self._on_task_done)
        task.cancel = self  # type: ignore[method-assign]

    def __call__(self, msg: object = None) -> bool:
        task = self.task()
        if task is None or not type(task).cancel(task, msg):
            return False
        self._end_loans()
        return True

    def take(self, loan: _Loan) -> None:
        self.loans.add(loan)
        if not self._is_following:
            self._loop.call_soon(self._after_step)
            self._is_following = True

    def _after_step(self, _awaited: object = None) -> None:
        """And so before the first step of any task that it has made."""
        for loan in [each for each in self.loans if each.pending.done()]:
            loan.untie()  # A task that polls its calls would keep them all.
        _hand_over(self._loop, self.loans, self)
        task = self.task()
        self._is_following = bool(self.loans and task and not task.done())
        if not self._is_following:
            return
        if awaited := getattr(task, "_fut_waiter", None):
            awaited.add_done_callback(self._after_step)
        else:
            self._loop.call_soon(self._after_step)

    def _end_loans(self) -> None:
        _hand_over(self._loop, self.loans, self)
        for loan in [each for each in self.loans if not each.is_taken_from(self)]:
            loan.end()

    def _on_task_done(self, done: asyncio.Future[Any]) -> None:
        # A `cancel` that was bound earlier, as for `call_later`, passes us by. Whoever wakes next
        # may look at other tasks too, ahead of their callbacks.
        if done.cancelled():
            loans = (each for each in _all_loans() if each.loop is self._loop)
            for holder in {each for loan in loans for each in loan.holders}:
                if (task := holder.task()) and task.cancelled():
                    holder._end_loans()
        self.loans.clear()


_unawaited: WeakValueDictionary[int, _Loan] = WeakValueDictionary()  # By the call's identity.


def on_made(pending: Pending[Any], abandon: Callable[[Pending[Any]], None]) -> None:
    try:
        loan = _unawaited[id(pending)] = _Loan(pending, abandon)
    except RuntimeError:  # No loop is running.
        return
    if maker := asyncio.current_task():
        loan.tie_to(maker)
    else:
        loan.loop.call_soon(_hand_over, loan.loop, {loan})


def on_awaited(pending: Pending[Any]) -> None:
    if loan := _unawaited.get(id(pending)):
        for holder in loan.holders:
            holder.has_awaited |= holder.task() is asyncio.current_task()
        loan.untie()


def _all_loans() -> list[_Loan]:
    """In one step, since other threads' loops add to them."""
    return [loan for each in _unawaited.valuerefs() if (loan := each())]


def _hand_over(
    loop: asyncio.AbstractEventLoop, loans: set[_Loan], giver: _Holder | None = None
) -> None:
    """Ties them to the new tasks that have been given them."""
    given = [
        (loan, task)
        for task in (asyncio.all_tasks(loop) if loans else ())
        for loan in loans.intersection(_loans_of_new(task))
        if task.cancel not in loan.holders
    ]
    for loan, task in given:
        if id(loan.pending) in _unawaited:
            loan.tie_to(task, loan.holders[giver] + 1 if giver else 0)


def _loans_of_new(task: asyncio.Task[Any]) -> Iterator[_Loan]:
    coroutine = task.get_coro()
    if isinstance(coroutine, CoroutineType) and getcoroutinestate(coroutine) != CORO_CREATED:
        return
    held: dict[int, object] = {id(coroutine): coroutine}
    for steps_left in range(_MOST_STEPS, -1, -1):
        calls = (number for number, each in held.items() if type(each) is Pending)
        yield from filter(None, map(_unawaited.get, calls))
        carriers = (each for each in held.values() if issubclass(type(each), _CARRIERS))
        held = {id(each): each for each in gc.get_referents(*carriers)} if steps_left else {}


def _call_first(task: asyncio.Task[Any], callback: Callable[[asyncio.Future[Any]], None]) -> None:
    """Before whoever awaits the task hears of its end."""
    others = [*(task._callbacks or ())]
    for other, _ in others:
        task.remove_done_callback(other)
    task.add_done_callback(callback)
    for other, context in others:
        task.add_done_callback(other, context=context)
