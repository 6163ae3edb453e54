"""A cache on a device, whose values pass through pinned buffers."""

from __future__ import annotations

import threading

import torch

from poolkv.integrations._cache import Block, BlockCache, Deadline
from poolkv.integrations._loan import Loan
from poolkv.integrations.paged.device import Device
from poolkv.integrations.paged.lane import Lane
from poolkv.integrations.paged.pages import (
    LOAD_BATCH_BYTES,
    SAVE_BATCH_BYTES,
    Fence,
    Group,
    Value,
    count_leading,
    keys_of,
)
from poolkv.integrations.paged.rows import Rows


class StagedPages:
    """Each thread has one buffer. While it waits for the device, others fill or empty theirs."""

    def __init__(self, cache: BlockCache, groups: list[Group], device: Device) -> None:
        self._cache = cache
        self._device = device
        self._groups = [Rows(group) for group in groups]
        self._inward = Lane(device, self._groups, LOAD_BATCH_BYTES)
        self._outward = Lane(device, self._groups, SAVE_BATCH_BYTES)
        self._own = threading.local()

    def fence(self) -> Fence:
        return self._device.fence()

    def load(self, batch: list[Value], loan: Loan) -> int:
        deadline = Deadline(self._cache.timeout)
        buffer, blocks = self._stage(batch, LOAD_BATCH_BYTES)
        loaded = count_leading(self._cache.load(keys_of(batch), blocks, deadline))
        if loaded:  # The rest of the buffer has other requests' bytes.
            with loan.copying():
                self._inward.scatter(buffer[: loaded * self._size_of(batch[0])], batch[:loaded])
        return loaded

    def save(self, batch: list[Value], loan: Loan) -> int:
        deadline = Deadline(self._cache.timeout)
        buffer, blocks = self._stage(batch, SAVE_BATCH_BYTES)
        with loan.copying():
            self._outward.gather(batch, buffer)
        return count_leading(self._cache.save(keys_of(batch), blocks, deadline))

    def _size_of(self, value: Value) -> int:
        return len(value.pages) * self._groups[value.group].page_bytes

    def _stage(self, batch: list[Value], usual_bytes: int) -> tuple[torch.Tensor, list[Block]]:
        """The batch's room in this thread's buffer, and each value's."""
        size = len(batch) * self._size_of(batch[0])
        if len(getattr(self._own, "buffer", ())) < size:
            self._own.buffer = self._device.pinned(max(size, usual_bytes))
        room = self._own.buffer[:size]
        return room, [[each.data] for each in room.numpy().reshape(len(batch), -1)]
