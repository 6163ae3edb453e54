"""Where a server's resets wait for poolkv, so that its scheduler need not."""

from __future__ import annotations

import logging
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
    answer: Future[Any] = field(default_factory=Future)

    def run(self, scheduler: Any) -> Any:
        return scheduler.reset_prefix_cache(self.preempts_all, self.includes_connector)


class Resets:
    """vLLM cannot reset a cache while a transfer holds its memory, but can answer a call late."""

    def __init__(self) -> None:
        self.is_held_up: Callable[[Reset], bool] = lambda reset: False
        self.waiting: deque[Reset] = deque()

    def ask(self, reset: Reset, scheduler: Any) -> Any:
        """Gives whether it succeeded, or a future of that."""
        if not self._must_wait(reset, scheduler):
            return reset.run(scheduler)
        _log.info("a reset waits for the loads and saves that are under way")
        self.waiting.append(reset)
        return reset.answer

    def after_step(self, scheduler: Any) -> None:
        while self.waiting and not self._must_wait(self.waiting[0], scheduler):
            reset = self.waiting.popleft()
            try:
                reset.answer.set_result(reset.run(scheduler))
            except Exception as error:
                reset.answer.set_exception(error)

    def _must_wait(self, reset: Reset, scheduler: Any) -> bool:
        """An idle engine takes no step, and the reset that ends a pause must be done at once."""
        return self.is_held_up(reset) and scheduler.has_requests()
