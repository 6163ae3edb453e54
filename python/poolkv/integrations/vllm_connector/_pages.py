"""A worker's KV cache, as bytes. One group's page is a run of bytes in each of its layers."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
import torch

from poolkv.integrations._cache import Block
from poolkv.integrations.vllm_connector._messages import Value
from poolkv.integrations.vllm_connector._refusals import check_spec, require


def as_pages(name: str, tensor: torch.Tensor, spec: Any) -> torch.Tensor:
    """A layer's cache with a row of bytes for each page."""
    check_spec(name, spec)
    # Nothing writes the padding after a state, so it holds what some other request left there.
    is_state = type(spec).__name__ == "MambaSpec"
    page_bytes = spec.real_page_size_bytes if is_state else spec.page_size_bytes
    # A kernel may cut each of vLLM's pages into several rows.
    content = page_bytes if is_state else spec.unpadded_page_size_bytes
    rows, rest = divmod(content, tensor[0].nbytes)
    require(rows > 0 and rest == 0, f"the rows of layer {name} are not its pages")
    page, item = tensor[:rows], tensor.element_size()
    last = sum((size - 1) * stride for size, stride in zip(page.shape, page.stride(), strict=True))
    stride = rows * tensor.stride(0) * item
    require(
        (last + 1) * item <= page_bytes <= stride,
        f"a page of layer {name} is not one run of bytes; set VLLM_KV_CACHE_LAYOUT to LBHNC",
    )
    return torch.empty(0, dtype=torch.uint8, device=tensor.device).set_(
        tensor.untyped_storage(),
        tensor.storage_offset() * item,
        (len(tensor) // rows, page_bytes),
        (stride, 1),
    )


def _pieces(layers: list[Any], pages: list[int | None]) -> Block:
    return [
        memoryview(np.empty_like(layer[0]) if page is None else layer[page])
        for layer in layers
        for page in pages
    ]


class HostPages:
    """In the host's memory, where the client copies straight between them and the pool."""

    def __init__(self, groups: list[list[torch.Tensor]]) -> None:
        self._groups = [[layer.numpy() for layer in layers] for layers in groups]

    def fence(self) -> Any:
        """A CPU has finished its step by the time that we are called."""
        return None

    def to_read(self, values: list[Value], fence: Any) -> list[Block]:
        return [_pieces(self._groups[value.group], value.pages) for value in values]

    @contextmanager
    def to_write(self, values: list[Value], fence: Any) -> Iterator[list[Block]]:
        yield self.to_read(values, fence)


class StagedPages:
    """On a device. They pass through the host's memory, on streams beside the model's."""

    def __init__(self, groups: list[list[torch.Tensor]]) -> None:
        self._groups = groups
        self._device = groups[0][0].device
        self._backend = torch.get_device_module(self._device)

    def fence(self) -> Any:
        """Passes once the device has done all that this thread has asked of it so far."""
        event = self._backend.Event()
        event.record()
        return event

    def to_read(self, values: list[Value], fence: Any) -> list[Block]:
        blocks: list[Block] = []
        with self._stream_after(fence):
            for value in values:
                pages = torch.tensor(value.pages, device=self._device)
                staged = torch.stack([layer[pages] for layer in self._groups[value.group]]).cpu()
                blocks.append([memoryview(staged.numpy()).cast("B")])
        return blocks

    @contextmanager
    def to_write(self, values: list[Value], fence: Any) -> Iterator[list[Block]]:
        # Zeros, since a value that fails to load is copied to the device like the others.
        staged = [
            [
                np.zeros((len(value.pages), layer.shape[1]), np.uint8)
                for layer in self._groups[value.group]
            ]
            for value in values
        ]
        yield [[layer.data.cast("B") for layer in layers] for layers in staged]
        with self._stream_after(fence):
            for value, layers in zip(values, staged, strict=True):
                # Only leading pages are ever dropped.
                dropped = value.pages.count(None)
                pages = torch.tensor(value.pages[dropped:], device=self._device)
                for layer, source in zip(self._groups[value.group], layers, strict=True):
                    layer[pages] = torch.from_numpy(source[dropped:]).to(self._device)

    @contextmanager
    def _stream_after(self, fence: Any) -> Iterator[None]:
        self._backend.set_device(self._device)
        fence.synchronize()
        with torch.inference_mode(), self._backend.stream(self._backend.Stream()):
            try:
                yield
            finally:
                self.fence().synchronize()


def pages_of(groups: list[list[torch.Tensor]]) -> HostPages | StagedPages:
    return HostPages(groups) if groups[0][0].device.type == "cpu" else StagedPages(groups)
