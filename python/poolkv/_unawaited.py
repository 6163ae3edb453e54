"""Cancels a read with the tasks that have yet to await it: its maker, and those it is handed to.

Such a read leaves its buffers alone. But a caller that has seen a cancellation may reuse them, and
then await it to tidy up. asyncio has no callback that is sure to come before that, so such a task
gets a `cancel` of its own, and its loop a `create_task`.
"""

from __future__ import annotations

import asyncio
import gc
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from inspect import CORO_CREATED, getcoroutinestate
from operator import length_hint
from types import CellType, CoroutineType
from typing import Any
from weakref import WeakKeyDictionary, ref

from poolkv._core import Pending

_CARRIERS = (CoroutineType, CellType, tuple, list, set, frozenset, dict, deque)
_MOST_STEPS = 4  # From a task's coroutine to a call. Its arguments may lead to the whole heap.
_MOST_ITEMS = 4096  # At each of those steps, beyond a few for each read.


class _Loan:
    """A call that has its caller's buffers, and that nothing has awaited."""

    def __init__(self, pending: Pending[Any], abandon: Callable[[Pending[Any]], None]) -> None:
        self.pending = ref(pending, lambda _: self.untie())
        self.number = id(pending)
        self.loop = asyncio.get_running_loop()
        self._abandon = abandon
        # With how often it was handed on before it reached each.
        self.holders: WeakKeyDictionary[_Holder, int] = WeakKeyDictionary()

    def tie_to(self, task: asyncio.Task[Any], depth: int = 0) -> None:
        if task.get_coro() is self.pending():
            self.untie()  # Its own task tells it of a cancellation, even before that has started.
        elif task._must_cancel:  # type: ignore[attr-defined]
            self.end()  # As after a Ctrl-C. The task hears of it at its next `await`.
        else:
            holder = task.cancel if isinstance(task.cancel, _Holder) else _Holder(task)
            self.holders[holder] = depth
            holder.loans.add(self)

    def is_taken_from(self, giver: _Holder) -> bool:
        """A task that has awaited none of the calls that it got may only be looking at them."""
        own = self.holders[giver]
        return any(
            each.has_awaited and self in each.loans and depth > own
            for each, depth in self.holders.items()
        )

    def end(self) -> None:
        if pending := self.pending():
            self._abandon(pending)
        self.untie()

    def untie(self) -> None:
        _unawaited.pop(self.number, None)
        for holder in [*self.holders]:
            holder.loans.discard(self)


class _Holder:
    """Keeps a task's loans, and stands in for its `cancel`."""

    def __init__(self, task: asyncio.Task[Any]) -> None:
        self.task = ref(task)
        self.loans: set[_Loan] = set()
        self.has_awaited = False
        self._loop = task.get_loop()
        _call_first(task, self._on_task_done)
        task.cancel = self  # type: ignore[method-assign]

    def __call__(self, msg: object = None) -> bool:
        task = self.task()
        if task is None or not type(task).cancel(task, msg):
            return False
        self._end_loans()
        return True

    def _end_loans(self) -> None:
        _new_tasks_of(self._loop).hand_over()
        for loan in [each for each in [*self.loans] if not each.is_taken_from(self)]:
            loan.end()

    def _on_task_done(self, done: asyncio.Future[Any]) -> None:
        # A `cancel` that was bound earlier, as for `call_later`, passes us by. Whoever wakes next
        # may look at other tasks too, ahead of their callbacks.
        if done.cancelled():
            loans = (each for each in [*_unawaited.values()] if each.loop is self._loop)
            for holder in {each for loan in loans for each in loan.holders}:
                if (task := holder.task()) and task.cancelled():
                    holder._end_loans()
        self.loans.clear()


class _NewTasks:
    """Stands in for a loop's `create_task`, so that each task is looked at once."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._create = loop.create_task
        self._with_creators: list[tuple[asyncio.Task[Any], asyncio.Task[Any] | None]] = []
        self._expect_one()
        self._with_creators += (
            (each, asyncio.current_task(loop)) for each in asyncio.all_tasks(loop)
        )

    def __call__(self, *args: Any, **kwargs: Any) -> asyncio.Task[Any]:
        self._expect_one()
        task = self._create(*args, **kwargs)
        self._with_creators.append((task, asyncio.current_task(self._loop)))
        return task

    def hand_over(self) -> None:
        """Ties the reads to the new tasks that have been given them."""
        new, self._with_creators = self._with_creators, []
        for task, creator in new if _unawaited else ():
            giver = creator and creator.cancel
            for loan in {*_loans_of_new(task)}:
                if not (isinstance(task.cancel, _Holder) and task.cancel in loan.holders):
                    depth = loan.holders.get(giver, -1) if isinstance(giver, _Holder) else -1
                    loan.tie_to(task, depth + 1)

    def _expect_one(self) -> None:
        if not self._with_creators:
            self._loop.call_soon(self.hand_over)  # And so before its first step.


def _new_tasks_of(loop: Any) -> _NewTasks:
    if not hasattr(loop, "_poolkv_new_tasks"):
        loop.create_task = loop._poolkv_new_tasks = _NewTasks(loop)
    new_tasks: _NewTasks = loop._poolkv_new_tasks
    return new_tasks


_unawaited: dict[int, _Loan] = {}  # By the call's identity.


def on_made(pending: Pending[Any], abandon: Callable[[Pending[Any]], None]) -> None:
    """In a running loop."""
    loan = _unawaited[id(pending)] = _Loan(pending, abandon)
    _new_tasks_of(loan.loop)
    if maker := asyncio.current_task():
        loan.tie_to(maker)


def on_awaited(pending: Pending[Any]) -> None:
    if loan := _unawaited.get(id(pending)):
        for holder in loan.holders:
            holder.has_awaited |= holder.task() is asyncio.current_task()
        loan.untie()


def _loans_of_new(task: asyncio.Task[Any]) -> Iterator[_Loan]:
    coroutine = task.get_coro()
    if isinstance(coroutine, CoroutineType) and getcoroutinestate(coroutine) != CORO_CREATED:
        return
    held: dict[int, object] = {id(coroutine): coroutine}
    for steps_left in range(_MOST_STEPS, -1, -1):
        calls = (number for number, each in held.items() if type(each) is Pending)
        yield from filter(None, map(_unawaited.get, calls))
        carriers = _smallest(each for each in held.values() if issubclass(type(each), _CARRIERS))
        held = {id(each): each for each in gc.get_referents(*carriers)} if steps_left else {}


def _smallest(carriers: Iterable[object]) -> Iterator[object]:
    room = _MOST_ITEMS + 4 * len(_unawaited)
    for each in sorted(carriers, key=length_hint):
        if (room := room - length_hint(each)) >= 0:
            yield each


def _call_first(task: asyncio.Task[Any], callback: Callable[[asyncio.Future[Any]], None]) -> None:
    """Before whoever awaits the task hears of its end."""
    others = [*(task._callbacks or ())]
    for other, _ in others:
        task.remove_done_callback(other)
    task.add_done_callback(callback)
    for other, context in others:
        task.add_done_callback(other, context=context)
