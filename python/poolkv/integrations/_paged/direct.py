"""A cache on a device that copies straight from and to the pool."""

from __future__ import annotations

import torch

from poolkv.integrations._cache import BlockCache, Deadline
from poolkv.integrations._paged.device import Device
from poolkv.integrations._paged.pages import Group, Value, count_leading, keys_of
from poolkv.integrations._paged.registration import Registration
from poolkv.integrations._paged.staged import StagedPages


class DirectPages(StagedPages):
    """A tensor of a view or a slot holds its lease, and a lane keeps it until the copy has ended.

    What does not fit in the client's budget is staged, since that needs only one lease at a time.
    """

    def __init__(self, cache: BlockCache, groups: list[Group], device: Device) -> None:
        super().__init__(cache, groups, device)
        cache.on_connected = lambda store: Registration(device, store).start()
        if cache.client:
            registration = Registration(device, cache.client)
            registration.start()
            # Before the engine captures its graphs, which registering on any thread could spoil.
            registration.wait_until_current()

    def load(self, batch: list[Value], deadline: Deadline) -> int:
        loaded = self._load_in_place(batch, deadline)
        return loaded + (super().load(batch[loaded:], deadline) if batch[loaded:] else 0)

    def save(self, batch: list[Value], deadline: Deadline) -> int:
        lookup = Deadline(min(self._cache.lookup_timeout, deadline.left()))
        present = count_leading(self._cache.contains(keys_of(batch), lookup))
        return present + (self._save_in_place(batch[present:], deadline) if batch[present:] else 0)

    def _load_in_place(self, batch: list[Value], deadline: Deadline) -> int:
        views = self._cache.borrow(keys_of(batch), deadline)
        loaded = count_leading([len(view) == self._size_of(batch[0]) for view in views])
        if loaded:
            self._inward.scatter(
                [torch.from_dlpack(view) for view in views[:loaded]], batch[:loaded]
            )
        return loaded

    def _save_in_place(self, batch: list[Value], deadline: Deadline) -> int:
        slots = self._cache.reserve(keys_of(batch), self._size_of(batch[0]), deadline)
        if not slots:
            return super().save(batch, deadline)
        self._outward.gather(batch, [torch.from_dlpack(slot) for slot in slots])
        return count_leading(self._cache.commit(slots, deadline))
