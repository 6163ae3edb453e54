"""What the connector adds to vLLM's own /metrics, and to its periodic line in the log."""

from __future__ import annotations

import logging
import time
from collections import deque
from collections.abc import Sequence
from enum import StrEnum, auto
from itertools import compress
from statistics import fmean
from typing import Any

from vllm.distributed.kv_transfer.kv_connector.v1.metrics import (
    KVConnectorPromMetrics,
    KVConnectorStats,
)

from poolkv.integrations._cache import Block, Deadline, Name, TaggedCache
from poolkv.integrations.vllm.connector._saves import Drop

_WARN_EVERY_SECONDS = 10.0  # For each reason to drop saves.

_log = logging.getLogger("vllm.poolkv")


class Outcome(StrEnum):
    """Whether a request began from a hit in the pool, and if not, why. See docs/using/vllm.md."""

    HIT = auto()
    NOT_NEEDED = auto()
    NOT_SAVED = auto()
    NO_WINDOW_OR_STATE = auto()
    NO_ANSWER = auto()
    LOAD_FAILED = auto()
    PRIVATE = auto()
    NOT_LOADED = auto()


_DIRECTIONS = "direction", ("load", "save")
# Each one's meaning, its label, and that label's values.
_COUNTERS = {
    "requests": ("Requests, by whether they hit in poolkv or why not.", "outcome", [*Outcome]),
    "bytes": ("Bytes that all ranks have loaded from poolkv, or saved to it.", *_DIRECTIONS),
    "failed_values": ("Values that a rank tried in vain to load or save.", *_DIRECTIONS),
    "dropped_saves": ("Values that were computed and not saved.", "reason", [*Drop]),
}
_WAITS = "lookup", "load", "saves"
# From a lookup's usual time to beyond the default timeout.
_BUCKETS = [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10]


class Stats(KVConnectorStats):
    """Its data is a list of amounts for each series. vLLM carries it to its front end."""

    def reset(self) -> None:
        self.data: dict[str, list[float]] = {}

    def is_empty(self) -> bool:
        return not self.data

    def aggregate(self, other: Stats) -> Stats:
        for series, amounts in other.data.items():
            self.data.setdefault(series, []).extend(amounts)
        return self

    def reduce(self) -> dict[str, float]:
        return {f"poolkv_{each}": _summary(each, self.data[each]) for each in sorted(self.data)}


def _summary(series: str, amounts: list[float]) -> float:
    if series == "owner_connected":
        return amounts[-1]
    return round(fmean(amounts), 4) if series.startswith("wait_seconds") else sum(amounts)


class Recorder:
    """Any thread may note. vLLM takes what there is after each step."""

    def __init__(self) -> None:
        self._notes: deque[tuple[str, float]] = deque()
        self._warn_at = dict.fromkeys(Drop, 0.0)

    def note(self, series: str, amount: float) -> None:
        self._notes.append((series, amount))

    def note_dropped(self, why: Drop, values: int) -> None:
        if values == 0:
            return
        self.note(f"dropped_saves/{why}", values)
        if (now := time.monotonic()) >= self._warn_at[why]:
            self._warn_at[why] = now + _WARN_EVERY_SECONDS
            _log.warning("poolkv drops saves (%s): see vllm:poolkv_dropped_saves_total", why)

    def take(self) -> Stats | None:
        data: dict[str, list[float]] = {}
        while self._notes:
            series, amount = self._notes.popleft()
            data.setdefault(series, []).append(amount)
        return Stats(data) if data else None


class MeteredCache(TaggedCache):
    def __init__(self, recorder: Recorder, /, **settings: Any) -> None:
        super().__init__(**settings)
        self._recorder = recorder

    def load(
        self, names: Sequence[Name], blocks: Sequence[Block], deadline: Deadline
    ) -> list[bool]:
        return self._count("load", blocks, super().load(names, blocks, deadline))

    def save(
        self, names: Sequence[Name], blocks: Sequence[Block], deadline: Deadline
    ) -> list[bool]:
        return self._count("save", blocks, super().save(names, blocks, deadline))

    def _count(self, direction: str, blocks: Sequence[Block], moved: list[bool]) -> list[bool]:
        size = sum(piece.nbytes for block in compress(blocks, moved) for piece in block)
        self._recorder.note(f"bytes/{direction}", size)
        self._recorder.note(f"failed_values/{direction}", moved.count(False))
        return moved


class PrometheusMetrics(KVConnectorPromMetrics):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._observers: dict[tuple[str, int], Any] = {}
        for name, (meaning, label, values) in _COUNTERS.items():
            counter = self._register(self._counter_cls, name, meaning, label)
            self._add_series(name, counter, values, "inc")
        meaning = "How long a request waited for poolkv."
        waits = self._register(
            self._histogram_cls, "wait_seconds", meaning, "what", buckets=_BUCKETS
        )
        self._add_series("wait_seconds", waits, _WAITS, "observe")
        meaning = "Whether the engine was connected to its owner when the last request began."
        self._connected = self._register(
            self._gauge_cls, "owner_connected", meaning, multiprocess_mode="mostrecent"
        )

    def observe(self, transfer_stats_data: dict[str, list[float]], engine_idx: int = 0) -> None:
        for series, amounts in transfer_stats_data.items():
            if series == "owner_connected":  # It has no sample until then, since 0 would alarm.
                self._connected.labels(*self.per_engine_labelvalues[engine_idx]).set(amounts[-1])
            else:
                for amount in amounts:
                    self._observers[series, engine_idx](amount)

    def _register(self, kind: Any, name: str, meaning: str, *labels: str, **options: Any) -> Any:
        names = [*self._labelnames, *labels]
        return kind(name=f"vllm:poolkv_{name}", documentation=meaning, labelnames=names, **options)

    def _add_series(self, name: str, metric: Any, values: Sequence[str], method: str) -> None:
        for engine, labels in self.per_engine_labelvalues.items():
            for value in values:
                series = metric.labels(*labels, value)
                self._observers[f"{name}/{value}", engine] = getattr(series, method)
