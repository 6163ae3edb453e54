"""Where a server's resets wait for poolkv, so that its scheduler need not."""

from __future__ import annotations

import logging
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any

_log = logging.getLogger("vllm.poolkv")


@dataclass
class Reset:
    preempts_all: bool
    includes_connector: bool
    clears_pool: bool = False
    answer: Future[Any] = field(default_factory=Future)


class Resets:
    """vLLM cannot reset a cache while a transfer holds its memory, but can answer a call late."""

    def __init__(self) -> None:
        self.is_held_up: Callable[[Reset], bool] = lambda reset: False
        self.waiting: deque[Reset] = deque()
        self.clear_pool: Callable[[], bool | None] = lambda: None
        self.is_vllms_own = False
        """While a pause, a sleep or a checkpoint resets the caches."""
        self._clears: set[Future[Any]] = set()

    def of(self, preempts_all: bool, includes_connector: bool) -> Reset:
        return Reset(preempts_all, includes_connector, includes_connector and not self.is_vllms_own)

    def is_clearing(self) -> bool:
        """Meanwhile a load would bring old blocks back into vLLM's own cache."""
        return bool(self._clears)

    def ask(self, reset: Reset, scheduler: Any) -> Any:
        """Gives whether it succeeded, or a future of that."""
        if not self._must_wait(reset, scheduler):
            self._run(reset, scheduler)
            return reset.answer.result() if reset.answer.done() else reset.answer
        _log.info("a reset waits for the loads and saves that are under way")
        self.waiting.append(reset)
        return reset.answer

    def after_step(self, scheduler: Any) -> None:
        while self.waiting and not self._must_wait(self.waiting[0], scheduler):
            self._run(self.waiting.popleft(), scheduler)

    def clear(self) -> bool:
        """With no namespace of its own there is nothing to clear, and the reset has succeeded."""
        return self.clear_pool() is not False

    def _run(self, reset: Reset, scheduler: Any) -> None:
        try:
            is_done = scheduler.reset_prefix_cache(reset.preempts_all, reset.includes_connector)
        except Exception as error:
            reset.answer.set_exception(error)
            return
        if is_done and reset.clears_pool:
            self._clears.add(reset.answer)
            threading.Thread(target=self._answer_clear, args=(reset.answer,), daemon=True).start()
        else:
            reset.answer.set_result(is_done)

    def _answer_clear(self, answer: Future[Any]) -> None:
        is_done = False
        try:
            is_done = self.clear()
        finally:
            self._clears.remove(answer)
            answer.set_result(is_done)

    def _must_wait(self, reset: Reset, scheduler: Any) -> bool:
        """An idle engine takes no step, and the reset that ends a pause must be done at once."""
        return self.is_held_up(reset) and scheduler.has_requests()
