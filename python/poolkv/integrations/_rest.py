"""Keeps calls away from a store that has failed one, until it has answered a probe.

The probes have a thread of their own, so no request spends its deadline on a store that is down.
"""

from __future__ import annotations

import logging
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from weakref import WeakMethod

import poolkv

_PAUSE_SECONDS = 1.0  # Before each probe.

_log = logging.getLogger("poolkv")


class Rest:
    """Thread-safe."""

    def __init__(self, probe: Callable[[], None]) -> None:
        """`probe` is a method that raises if the store is down. Probes end with its object."""
        self._probe = WeakMethod(probe)
        self._lock = threading.Lock()
        self._causes: dict[str, poolkv.Error] = {}  # By kind of call.

    def cause_for(self, kind: str) -> poolkv.Error | None:
        """None if such calls may go ahead."""
        return self._causes.get(kind)

    def begin(self, kinds: Iterable[str], cause: poolkv.Error) -> None:
        with self._lock, suppress(RuntimeError):  # Without a thread, nothing would end the rest.
            if not self._causes:
                threading.Thread(
                    None, self._probe_until_answered, "poolkv-probe", daemon=True
                ).start()
            self._causes = self._causes | dict.fromkeys(kinds, _bare(cause))

    def _probe_until_answered(self) -> None:
        while True:
            time.sleep(_PAUSE_SECONDS)
            failure = self._try_probe()
            with self._lock:
                self._causes = dict.fromkeys(self._causes, failure) if failure else {}
            if not failure:
                return

    def _try_probe(self) -> poolkv.Error | None:
        try:
            if probe := self._probe():
                probe()
        except poolkv.Error as error:
            return _bare(error)
        except Exception:
            _log.exception("a probe has failed, so calls must find out for themselves")
        return None


def _bare(error: poolkv.Error) -> poolkv.Error:
    """Without its traceback, whose frames hold the engine's buffers."""
    return type(error)(*error.args)
