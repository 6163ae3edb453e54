"""All that is asked of an accelerator, besides operations on tensors."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import torch

from poolkv.integrations.paged.pages import Fence


class Device:
    """It can also be the CPU, whose streams and events do nothing."""

    def __init__(self, where: torch.device) -> None:
        self.where = where
        self._module = torch.get_device_module(where)

    def use_in_this_thread(self) -> None:
        """A new thread would otherwise make a context on the first device, from every rank."""
        self._module.set_device(self.where)

    def new_stream(self) -> Any:
        """Its kernels are tiny, and go ahead of the model's so that the copies behind them can."""
        return self._module.Stream(priority=-1, **self._unless_cpu(device=self.where))

    @contextmanager
    def on(self, stream: Any) -> Iterator[None]:
        with self._module.stream(stream), torch.inference_mode():
            yield

    def fence(self) -> Fence:
        """Passes once the current stream has done all that it has been given."""
        # CUDA spins while it waits for any other kind of event.
        event = self._module.Event(**({"blocking": True} if self.where.type == "cuda" else {}))
        event.record()
        fence: Fence = event
        return fence

    def pinned(self, count: int, dtype: torch.dtype = torch.uint8) -> torch.Tensor:
        return torch.empty(count, dtype=dtype, device="cpu", **self._unless_cpu(pin_memory=True))

    def _unless_cpu(self, **options: object) -> dict[str, object]:
        return {} if self.where.type == "cpu" else options
