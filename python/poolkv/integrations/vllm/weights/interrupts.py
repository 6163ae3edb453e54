"""Has a Ctrl-C wait for the end of a call to an engine that runs in its caller's process.

That caller may go on afterwards. Python raises between any two statements, and no hook could make
the scheduler's or a connector's records whole again. A second Ctrl-C does not wait.
"""

from __future__ import annotations

import functools
import inspect
import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any


@functools.cache
def defer_interrupts_of_calls() -> None:
    from vllm.v1.engine.llm_engine import LLMEngine

    for name, method in [*vars(LLMEngine).items()]:
        if inspect.isfunction(method) and not name.startswith("_"):
            setattr(LLMEngine, name, deferring_an_interrupt()(method))


@contextmanager
def deferring_an_interrupt() -> Iterator[None]:
    handler = signal.getsignal(signal.SIGINT)
    if not callable(handler) or threading.current_thread() is not threading.main_thread():
        yield
        return
    deferred: list[tuple[Any, ...]] = []

    def defer(*interrupt: Any) -> None:
        if deferred:
            handler(*deferred.pop())
        else:
            deferred.append(interrupt)

    signal.signal(signal.SIGINT, defer)
    try:
        yield
    finally:
        signal.signal(signal.SIGINT, handler)
        if deferred:
            handler(*deferred.pop())
