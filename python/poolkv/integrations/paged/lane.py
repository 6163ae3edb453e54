"""One direction between the host's memory and a device's pages."""

from __future__ import annotations

import threading
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
import torch

from poolkv.integrations.paged.device import Device
from poolkv.integrations.paged.pages import Value
from poolkv.integrations.paged.rows import Rows


class Lane:
    """A stream beside the model's, and a buffer on the device in which a batch is contiguous.

    Threads take turns to give the stream their work, and the stream's order keeps them apart in
    the buffer. Each then waits for its own work, so `host` is the caller's again when a call ends.
    """

    def __init__(self, device: Device, groups: list[Rows], batch_bytes: int) -> None:
        self._device = device
        self._groups = groups
        self._stream = device.new_stream()
        self._lock = threading.Lock()
        # Now, so that a device without room for it fails at the start.
        with device.on(self._stream):
            self._buffer = self._allocate(batch_bytes)

    def scatter(self, host: torch.Tensor, batch: list[Value]) -> None:
        rows = self._groups[batch[0].group]
        places = rows.places(batch)
        with self._turn(rows, batch) as (room, values):
            room.copy_(host, non_blocking=True)
            for table, part in rows.tables(len(batch[0].pages)):
                self._scatter(values[:, part], table, places[:, part])

    def gather(self, batch: list[Value], host: torch.Tensor) -> None:
        rows = self._groups[batch[0].group]
        places = rows.places(batch)
        assert places.min() >= 0, "a value that is saved has all its pages"
        with self._turn(rows, batch) as (room, values):
            for table, part in rows.tables(len(batch[0].pages)):
                _select(table, [self._upload(places[:, part])], values[:, part])
            host.copy_(room, non_blocking=True)

    def _scatter(self, values: torch.Tensor, table: torch.Tensor, places: Any) -> None:
        if places.min() < 0:
            kept = np.nonzero(places >= 0)
            selected = values.new_empty((len(kept[0]), values.shape[2]))
            _select(values, [self._upload(each) for each in kept], selected)
            values, places = selected, places[kept]
        table.index_put_((self._upload(places),), values)

    @contextmanager
    def _turn(self, rows: Rows, batch: list[Value]) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
        """Gives the batch's room in the buffer, both as bytes and as each value's rows."""
        size = len(batch) * len(batch[0].pages) * rows.page_bytes
        fence = None
        try:
            with self._lock, self._device.on(self._stream):
                try:
                    if size > len(self._buffer):  # One value may be larger than a batch.
                        self._buffer = self._allocate(size)
                    room = self._buffer[:size]
                    yield room, room.view(len(batch), -1, rows.row_bytes).view(rows.word)
                finally:
                    fence = self._device.fence()
        finally:
            # Even after an error, since a copy may have been started before it.
            if fence is not None:
                fence.synchronize()

    def _allocate(self, size: int) -> torch.Tensor:
        return torch.empty(size, dtype=torch.uint8, device=self._device.where)

    def _upload(self, index: Any) -> torch.Tensor:
        """PyTorch keeps both of these from reuse until the stream is done with them."""
        pinned = self._device.pinned(index.size, torch.int64).view(index.shape)
        pinned.numpy()[:] = index
        return torch.empty_like(pinned, device=self._device.where).copy_(pinned, non_blocking=True)


def _select(source: torch.Tensor, indices: list[torch.Tensor], target: torch.Tensor) -> None:
    torch.ops.aten.index.Tensor_out(source, indices, out=target)
