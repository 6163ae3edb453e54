"""Cancels a read with the tasks that have yet to await it: its maker, and those it is handed to.

A read fills its buffers while it runs, and a caller that has seen a cancellation may reuse them.
asyncio has no callback that is sure to come before that, so such a task gets a `cancel` of its own,
and its loop a `call_soon`.
"""

from __future__ import annotations

import asyncio
import gc
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from inspect import CORO_CREATED, getcoroutinestate
from itertools import compress, starmap
from operator import length_hint
from types import CellType, CoroutineType
from typing import Any
from weakref import WeakKeyDictionary, WeakSet, ref

from poolkv._core import Pending

_CARRIERS = (CoroutineType, CellType, tuple, list, set, frozenset, dict, deque)
_MOST_STEPS = 4  # From a task's coroutine to a call. Its arguments may lead to the whole heap.
_MOST_ITEMS = 4096  # At each of those steps, for each task. Tasks share the search of the rest.


class _Loan:
    """A call that has its caller's buffers, and that nothing has awaited."""

    def __init__(self, pending: Pending[Any], abandon: Callable[[Pending[Any]], None]) -> None:
        number = self.number = id(pending)
        self.pending = ref(pending, lambda _: _unawaited.pop(number, None))
        # The read goes on even if its Pending is dropped.
        self._queue, self._ticket = ref(pending.queue), pending.ticket
        self._abandon = abandon
        self._among = _new_tasks_of(asyncio.get_running_loop()).loans
        # With how often it was handed on before it reached each.
        self.holders: WeakKeyDictionary[_Holder, int] = WeakKeyDictionary()
        self._among.add(self)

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
        elif queue := self._queue():
            queue._interrupt(self._ticket)
        self.untie()

    def untie(self) -> None:
        if _unawaited.get(self.number) is self:
            _unawaited.pop(self.number, None)
        for holder in [*self.holders]:
            holder.loans.discard(self)
        self._among.discard(self)


class _Holder:
    """Keeps a task's loans, and stands in for its `cancel`."""

    def __init__(self, task: asyncio.Task[Any]) -> None:
        self.task = ref(task)
        self.loans: WeakSet[_Loan] = WeakSet()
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
            loans = _new_tasks_of(self._loop).loans
            for holder in {each for loan in loans for each in loan.holders}:
                if (task := holder.task()) and task.cancelled():
                    holder._end_loans()
        self.loans.clear()


class _NewTasks:
    """Stands in for a loop's `call_soon`. However a task is made, it asks that for a first step."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.loans: WeakSet[_Loan] = WeakSet()  # All of this loop's.
        self._loop = loop
        self._call_soon = loop.call_soon
        self._creators: dict[asyncio.Task[Any], asyncio.Task[Any] | None] = {}
        for task in filter(_is_new_task, asyncio.all_tasks(loop)):
            self._add(task)

    def __call__(self, callback: Any, *args: Any, context: Any = None) -> asyncio.Handle:
        if _is_new_task(getattr(callback, "__self__", None)):
            self._add(callback.__self__)
        return self._call_soon(callback, *args, context=context)

    def hand_over(self) -> None:
        """Ties the reads to the new tasks that have been given them."""
        creators, self._creators = self._creators, {}
        search = _Search()
        # Reads that are tasks themselves come first, since they may leave nothing to search for.
        for task in sorted(creators, key=lambda each: type(each.get_coro()) is not Pending):
            creator = creators[task]
            giver = creator.cancel if creator and isinstance(creator.cancel, _Holder) else None
            sought = giver.loans if giver else () if creator else self.loans
            for loan in search.loans_of(task, sought):
                if not (isinstance(task.cancel, _Holder) and task.cancel in loan.holders):
                    loan.tie_to(task, loan.holders.get(giver, -1) + 1 if giver else 0)

    def _add(self, task: asyncio.Task[Any]) -> None:
        if not self._creators:
            self._call_soon(self.hand_over)  # And so before its first step.
        self._creators.setdefault(task, asyncio.current_task(self._loop))


class _Search:
    """Finds the reads in the arguments of one turn's new tasks."""

    def __init__(self) -> None:
        self._in_large: dict[tuple[int, int], set[int]] = {}  # By identity and steps left.

    def loans_of(self, task: asyncio.Task[Any], sought: Iterable[_Loan]) -> Iterator[_Loan]:
        """It looks into huge carriers only if one that is `sought` is nowhere else."""
        huge: list[tuple[object, int]] = []
        calls: set[int] = set()
        held: list[object] = [task.get_coro()] if _unawaited and _is_new_task(task) else []
        steps_left = _MOST_STEPS
        while (carriers := _sift(held, calls)) and steps_left:
            held, room = [], _MOST_ITEMS
            for each in sorted(carriers, key=length_hint):
                if (room := room - length_hint(each)) >= 0:
                    held += gc.get_referents(each)
                elif length_hint(each) <= 4 * len(_unawaited):
                    calls |= self._calls_in_large(each, steps_left)
                else:
                    huge.append((each, steps_left))
            steps_left -= 1
        if huge and any(loan.number not in calls for loan in sought):
            calls.update(*starmap(self._calls_in_large, huge))
        return filter(None, map(_unawaited.get, calls))

    def _calls_in_large(self, carrier: object, steps: int) -> set[int]:
        if (key := (id(carrier), steps)) not in self._in_large:
            calls = self._in_large[key] = set()
            carriers = [carrier]
            for _ in range(steps):
                carriers = _sift(gc.get_referents(*carriers), calls)
        return self._in_large[key]


def _sift(held: list[object], calls: set[int]) -> list[object]:
    """Gives the carriers among them, and adds the unawaited reads' identities to `calls`."""
    kinds = {each for each in {*map(type, held)} if issubclass(each, (Pending, _CARRIERS))}
    if not kinds:
        return []
    found = {id(each): each for each in compress(held, map(kinds.__contains__, map(type, held)))}
    calls.update(filter(_unawaited.__contains__, found))
    return [each for each in found.values() if type(each) is not Pending]


def _is_new_task(candidate: Any) -> bool:
    """A task that is implemented in Python is no `asyncio.Task`."""
    if not hasattr(type(candidate), "get_coro") or candidate.done():
        return False
    coroutine = candidate.get_coro()
    return not isinstance(coroutine, CoroutineType) or getcoroutinestate(coroutine) == CORO_CREATED


def _new_tasks_of(loop: Any) -> _NewTasks:
    if not hasattr(loop, "_poolkv_new_tasks"):
        loop.call_soon = loop._poolkv_new_tasks = _NewTasks(loop)
    new_tasks: _NewTasks = loop._poolkv_new_tasks
    return new_tasks


_unawaited: dict[int, _Loan] = {}  # By the call's identity.


def on_made(pending: Pending[Any], abandon: Callable[[Pending[Any]], None]) -> _Loan:
    """In a running loop."""
    loan = _unawaited[id(pending)] = _Loan(pending, abandon)
    if maker := asyncio.current_task():
        loan.tie_to(maker)
    return loan


def on_awaited(pending: Pending[Any]) -> None:
    if loan := _unawaited.get(id(pending)):
        for holder in loan.holders:
            holder.has_awaited |= holder.task() is asyncio.current_task()
        loan.untie()


def _call_first(task: asyncio.Task[Any], callback: Callable[[asyncio.Future[Any]], None]) -> None:
    """Before whoever awaits the task hears of its end."""
    others = [*(task._callbacks or ())]
    for other, _ in others:
        task.remove_done_callback(other)
    task.add_done_callback(callback)
    for other, context in others:
        task.add_done_callback(other, context=context)
