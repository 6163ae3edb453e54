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
from unittest import mock

import torch
from torch.multiprocessing.reductions import StorageWeakRef
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_map_only

from poolkv.integrations._paged import mover
from poolkv.integrations._paged.device import Device

aten = torch.ops.aten
_COPIES = (aten.copy_.default, aten._foreach_copy_.default)
_KERNELS = (aten.index_put_.default, aten.index.Tensor_out)
_ALLOCATIONS = (aten.empty.memory_format, aten.empty_like.default, aten.new_empty.default)


class LateDevice(Device):
    def __init__(self, max_delay: float = 0.004) -> None:
        super().__init__(torch.device("cpu"))
        self.errors: list[BaseException] = []
        self.operations: list[object] = []
        self.pinned_buffers = 0
        self.registered: dict[int, int] = {}  # Sizes, by address.
        self.registrations = 0
        self.direct_copies = 0  # From or to memory that is registered.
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

    def register(self, address: int, size: int, writable: bool) -> None:
        assert address not in self.registered
        self.registered[address] = size
        self.registrations += 1

    def unregister(self, address: int) -> None:
        del self.registered[address]

    def check(self) -> None:
        self.fence().synchronize()
        if self.errors:
            raise self.errors[0]

    def is_registered(self, tensor: torch.Tensor) -> bool:
        return any(
            0 <= tensor.data_ptr() - start < size for start, size in self.registered.copy().items()
        )


class _Queueing(TorchDispatchMode):
    def __init__(self, device: LateDevice) -> None:
        super().__init__()
        self._device = device

    def __torch_dispatch__(self, operation, types, args=(), kwargs=None):
        if operation not in (*_COPIES, *_KERNELS):
            is_view = any(each.alias_info for each in operation._schema.returns)
            assert operation in _ALLOCATIONS or (is_view and not operation._schema.is_mutable)
            return operation(*args, **(kwargs or {}))
        assert operation in _KERNELS or args[2], "a copy that blocks would hold up other threads"
        leases = []

        def as_the_device_has_it(tensor: torch.Tensor) -> torch.Tensor:
            """Of the pool's memory it has only the address, which holds no lease."""
            if not self._device.is_registered(tensor):
                return tensor
            self._device.direct_copies += 1
            leases.append(StorageWeakRef(tensor.untyped_storage()))
            bare = torch._C._construct_storage_from_data_pointer(
                tensor.data_ptr(), tensor.device, tensor.nbytes
            )
            return torch.empty(0, dtype=tensor.dtype).set_(bare)

        queued, options = tree_map_only(torch.Tensor, as_the_device_has_it, (args, kwargs or {}))

        def run() -> None:
            assert not any(each.expired() for each in leases), "a lease ended before its copy"
            with torch.inference_mode():
                operation(*queued, **options)

        self._device.operations.append(operation)
        self._device.launch(run)
        return (kwargs or {}).get("out", args[0]) if operation._schema.returns else None


@contextmanager
def caches_on(device: LateDevice) -> Iterator[None]:
    """For the engines that start meanwhile."""
    real = mover._pages_of

    def pages_of(cache, groups, _, *others):
        return real(cache, groups, device, *others)

    with mock.patch.object(mover, "_pages_of", pages_of):
        yield
