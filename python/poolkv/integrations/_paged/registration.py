"""Keeps a client's mappings of the pool registered with a device."""

from __future__ import annotations

import logging
import threading
from contextlib import suppress

import poolkv
from poolkv.integrations._paged.device import Device

_log = logging.getLogger("poolkv")


class Registration(threading.Thread):
    """It ends after its client. A copy of memory that is not registered is only slower.

    All registering is done on this thread. CUDA keeps a thread's last error, so a refusal on the
    engine's would be taken for a failure of the next kernel that it launches.
    """

    def __init__(self, device: Device, store: poolkv.Client) -> None:
        super().__init__(name="poolkv-register", daemon=True)
        self._device = device
        self._watch = store.watch_mappings()
        self._registered: set[int] = set()
        self._is_current = threading.Event()

    def wait_until_current(self) -> None:
        """Until it has registered the mappings that were there when it started."""
        self._is_current.wait()

    def run(self) -> None:
        try:
            self._device.use_in_this_thread()
            with suppress(poolkv.Retry):
                while change := self._watch.next(timeout=0):
                    self._apply(change)
        finally:
            self._is_current.set()
        for change in self._watch:
            self._apply(change)

    def _apply(self, change: poolkv.MappingChange) -> None:
        for address, writable in ((change.views_address, False), (change.slots_address, True)):
            if change.is_added:
                try:
                    self._device.register(address, change.size, writable)
                    self._registered.add(address)
                except RuntimeError as error:
                    _log.warning("the device will copy slowly in a part of the pool: %s", error)
            elif address in self._registered:
                self._registered.remove(address)
                self._device.unregister(address)
