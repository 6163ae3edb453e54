"""Keeps a transfer's pages from vLLM for as long as LMCache's server may still copy them.

LMCache gives up all transfers once its server misses a heartbeat. But a server that has only
stalled goes on with them later: it would store another request's pages, or write over them.
"""

from __future__ import annotations

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any
from weakref import WeakSet

import zmq
from zmq.utils.monitor import recv_monitor_message

from poolkv.integrations.vllm.connector._refusals import require

_PATIENCE_HEARTBEATS = 3
# A worker that copies for itself waits for the answers to these, within a step.
_AWAITED_CALLS = ("commit_retrieve", "commit_store", "prepare_retrieve", "prepare_store")
_POLL_SECONDS = 0.005
_CONNECT_FAILED = zmq.EVENT_CLOSED


def patience_of(adapter: Any) -> float:
    """The seconds for which anything in a running engine waits for LMCache's server."""
    return float(min(_PATIENCE_HEARTBEATS * adapter._heartbeat_interval, adapter._mq_timeout))


class _Server:
    """A connection of its own tells a server that has ended from a stalled one.

    A server has ended once no new connection can be made. That one was dropped proves nothing: a
    proxy drops idle ones, and ZeroMQ any whose peer is slow to greet it, or speaks gRPC.
    """

    def __init__(self, url: str) -> None:
        require(not url.startswith("grpc"), "give LMCache's server a tcp:// or ipc:// address")
        self._socket = zmq.Context.instance().socket(zmq.DEALER)
        self._news = self._socket.get_monitor_socket(zmq.EVENT_CONNECTED | _CONNECT_FAILED)
        self._socket.connect(url)
        self._lock = threading.Lock()  # LMCache's heartbeat has its own thread.
        self._is_gone = False
        self._absences = 0

    def absences(self) -> int:
        """It grows if there has been no server at any time since the last call."""
        with self._lock:
            self._absences += self._is_gone
            while not self._news.closed and self._news.poll(0):
                self._is_gone = recv_monitor_message(self._news)["event"] == _CONNECT_FAILED
                self._absences += self._is_gone
            return self._absences

    def close(self) -> None:
        with self._lock:
            self._news.close(linger=0)
            self._socket.close(linger=0)


class _Health(threading.Event):
    """Stands in for the adapter's, which would miss a restart between two heartbeats.

    The new server knows nothing of the worker's pages until the heartbeat registers them again.
    """

    def __init__(self, adapter: Any, server: _Server) -> None:
        super().__init__()
        self.set()
        self._server = server
        self._registered_at = server.absences()
        self._register = adapter._reregister_kv_caches_callback
        adapter._reregister_kv_caches_callback = self._register_again

    def is_set(self) -> bool:
        return self._server.absences() == self._registered_at and super().is_set()

    def _register_again(self) -> bool:
        self.clear()
        self._registered_at = self._server.absences()
        return bool(self._register())


class Transfers:
    """Of one worker."""

    def __init__(self, adapter: Any) -> None:
        self._adapter = adapter
        self._server = _Server(adapter._server_url)
        adapter._health_event = _Health(adapter, self._server)
        self._absences_seen = 0
        self._orphans: WeakSet[Any] = WeakSet()  # Sent to a server that has ended since.
        for name in _AWAITED_CALLS:
            call = getattr(adapter.req_client, name)
            setattr(adapter.req_client, name, partial(self._call_impatiently, call))

    def note_orphans(self) -> None:
        """Also before a transfer begins, so that it is not taken for one of an earlier server."""
        if (absences := self._server.absences()) != self._absences_seen:
            self._absences_seen = absences
            self._orphans.update(self._futures())

    @contextmanager
    def hidden_while_under_way(self) -> Iterator[None]:
        """From the adapter, which then cannot give them up."""
        self.note_orphans()
        adapter = self._adapter
        stores, loads = adapter.store_futures, adapter.retrieve_futures
        storing = [name for name, future in stores.items() if self._is_under_way(future)]
        loading = [name for name, (future, _) in loads.items() if self._is_under_way(future)]
        hidden = [
            (table, {name: table.pop(name) for name in names if name in table})
            for table, names in (
                (stores, storing),
                (adapter.store_events, storing),
                (loads, loading),
                (adapter.retrieve_events, loading),
            )
        ]
        try:
            yield
        finally:
            for table, entries in hidden:
                table.update(entries)

    def wait(self, is_patient: bool = True) -> bool:
        """False if the server may still copy some pages."""
        deadline = time.monotonic() + (patience_of(self._adapter) if is_patient else 0)
        while any(map(self._is_under_way, self._futures())):
            if time.monotonic() >= deadline:
                return False
            time.sleep(_POLL_SECONDS)
            self.note_orphans()
        return True

    def close(self) -> None:
        self._server.close()

    def _call_impatiently(self, call: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        future = call(*args, **kwargs)
        future.wait = partial(self._wait_for_answer, future.is_done_)
        return future

    def _wait_for_answer(self, is_answered: threading.Event, timeout: float | None = None) -> bool:
        """The server touches no page in such a transfer, so it can be given up at any time.

        After one that is late, all others miss until a heartbeat has been answered.
        """
        health = self._adapter._health_event
        patience = patience_of(self._adapter)
        deadline = time.monotonic() + (patience if timeout is None else min(timeout, patience))
        while not is_answered.wait(_POLL_SECONDS):
            if time.monotonic() >= deadline:
                health.clear()
            if not health.is_set():
                return False
        return True

    def _futures(self) -> list[Any]:
        loads = [future for future, _ in self._adapter.retrieve_futures.values()]
        return [*self._adapter.store_futures.values(), *loads]

    def _is_under_way(self, future: Any) -> bool:
        return future not in self._orphans and not future.query()
