"""A stand-in for a GPU, on which a missing wait gives wrong bytes.

What a thread asks of a stream is only queued. The stream's own thread does it later, in order, and
is slower for some operations than for others. Nothing orders two streams but a fence.
"""

from __future__ import annotations

import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from types import SimpleNamespace

import torch
from torch.utils._python_dispatch import TorchDispatchMode

from poolkv.integrations.paged.device import Device

aten = torch.ops.aten
_KERNELS = (aten.index_put_.default, aten.index.Tensor_out)
_ALLOCATIONS = (aten.empty.memory_format, aten.empty_like.default, aten.new_empty.default)


class LateDevice(Device):
    def __init__(self, max_delay: float = 0.004) -> None:
        super().__init__(torch.device("cpu"))
        self.errors: list[BaseException] = []
        self.operations: list[object] = []
        self.pinned_buffers = 0
        self.model_stream = self.new_stream()
        self._max_delay = max_delay
        self._current = threading.local()

    def new_stream(self) -> ThreadPoolExecutor:
        return ThreadPoolExecutor(1, "stream")

    @contextmanager
    def on(self, stream: ThreadPoolExecutor) -> Iterator[None]:
        self._current.stream = stream
        try:
            with super().on(None), _Queueing(self):
                yield
        finally:
            del self._current.stream

    def launch(self, work: Callable[[], object]) -> Future:
        """On this thread's stream, which is the model's unless it has chosen another."""

        def late() -> None:
            time.sleep(self._max_delay * random.random() ** 4)
            try:
                work()
            except BaseException as error:
                self.errors.append(error)

        return getattr(self._current, "stream", self.model_stream).submit(late)

    def fence(self) -> SimpleNamespace:
        return SimpleNamespace(synchronize=self.launch(lambda: None).result)

    def pinned(self, count: int, dtype: torch.dtype = torch.uint8) -> torch.Tensor:
        self.pinned_buffers += dtype == torch.uint8
        return super().pinned(count, dtype)

    def check(self) -> None:
        self.fence().synchronize()
        if self.errors:
            raise self.errors[0]


class _Queueing(TorchDispatchMode):
    def __init__(self, device: LateDevice) -> None:
        super().__init__()
        self._device = device

    def __torch_dispatch__(self, operation, types, args=(), kwargs=None):
        if operation not in (aten.copy_.default, *_KERNELS):
            is_view = any(each.alias_info for each in operation._schema.returns)
            assert operation in _ALLOCATIONS or (is_view and not operation._schema.is_mutable)
            return operation(*args, **(kwargs or {}))
        assert operation in _KERNELS or args[2], "a copy that blocks would hold up other threads"

        def run() -> None:
            with torch.inference_mode():
                operation(*args, **(kwargs or {}))

        self._device.operations.append(operation)
        self._device.launch(run)
        return (kwargs or {}).get("out", args[0]) if operation._schema.returns else None
