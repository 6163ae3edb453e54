"""Where saves wait until it is known that their blocks are right."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable
from typing import Any


class Quarantine:
    """A save leaves once its step has succeeded, and a later check has found the same weights."""

    def __init__(self) -> None:
        self.on_passed: Callable[[list[Any]], None] = lambda saves: None
        self.on_discarded: Callable[[list[Any]], None] = lambda saves: None
        self.is_urgent = False
        """Set by whoever needs the memory that these saves hold, to have the check at once."""
        self.steps_planned = 0
        self.steps_ended = 0
        self._held: deque[tuple[int, Any]] = deque()

    def hold(self, save: object) -> None:
        """Of blocks that the steps which have been planned so far compute."""
        self._held.append((self.steps_planned, save))

    def is_empty(self) -> bool:
        return not self._held

    def awaits_check(self) -> bool:
        return bool(self._held) and self._held[0][0] <= self.steps_ended

    def release(self, last_step: int) -> None:
        """After a check that has passed. A step that had not ended when it began needs another."""
        passed = []
        while self._held and self._held[0][0] <= last_step:
            passed.append(self._held.popleft()[1])
        if passed:
            self.on_passed(passed)

    def discard(self) -> None:
        self.is_urgent = False
        held, self._held = self._held, deque()
        self.on_discarded([save for _, save in held])
