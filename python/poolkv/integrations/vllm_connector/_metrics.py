"""What the connector adds to vLLM's own /metrics, and to its periodic line in the log."""

from __future__ import annotations

from collections import deque
from typing import Any

from vllm.distributed.kv_transfer.kv_connector.v1.metrics import (
    KVConnectorPromMetrics,
    KVConnectorStats,
)

from poolkv.integrations._paged import Outcome

_COUNTERS = {
    "hit_tokens": "Tokens in whole chunks that lookups found in poolkv.",
    "missed_tokens": "Tokens in whole chunks that lookups did not find in poolkv, or not in time.",
    "load_bytes": "Bytes loaded from poolkv, by all ranks.",
    "save_bytes": "Bytes saved to poolkv or found there already, by all ranks.",
    "load_failed_values": "Values that a lookup had found, and that a rank did not load.",
    "save_failed_values": "Values that a rank did not save.",
}
_HISTOGRAMS = {
    "lookup_seconds": "How long a request waited for its lookup in poolkv.",
    "load_seconds": "How long a rank's load from poolkv took, from the end of the step before it.",
    "save_seconds": "How long a rank's save to poolkv took, from the end of the step before it.",
}
# From a lookup's usual time to beyond the default timeout.
_BUCKETS = [0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10]


class Stats(KVConnectorStats):
    """Its data is a list of observations for each metric. vLLM carries it to its front end."""

    @staticmethod
    def copy_of(data: dict[str, list[float]]) -> Stats:
        """vLLM gives the same data to each of its loggers, and `aggregate` would change it."""
        return Stats({name: list(amounts) for name, amounts in data.items()})

    def reset(self) -> None:
        self.data: dict[str, list[float]] = {}

    def is_empty(self) -> bool:
        return not self.data

    def aggregate(self, other: Stats) -> Stats:
        for name, amounts in other.data.items():
            self.data.setdefault(name, []).extend(amounts)
        return self

    def reduce(self) -> dict[str, float]:
        summary = {}
        for name, amounts in sorted(self.data.items()):
            if name in _COUNTERS:
                summary[f"poolkv_{name}"] = sum(amounts)
            else:
                summary[f"poolkv_mean_{name}"] = round(sum(amounts) / len(amounts), 4)
        return summary


class Recorder:
    """Any thread may note. vLLM takes what there is at each step."""

    def __init__(self) -> None:
        self._notes: deque[dict[str, float]] = deque()

    def note_lookup(self, hit_tokens: int, missed_tokens: int, seconds: float) -> None:
        self._notes.append(
            {"hit_tokens": hit_tokens, "missed_tokens": missed_tokens, "lookup_seconds": seconds}
        )

    def note_transfer(self, direction: str, outcome: Outcome) -> None:
        if outcome.moved or outcome.missed:  # A rank may have no share of it.
            self._notes.append(
                {
                    f"{direction}_bytes": outcome.moved_bytes,
                    f"{direction}_failed_values": outcome.missed,
                    f"{direction}_seconds": outcome.seconds,
                }
            )

    def take(self) -> Stats | None:
        data: dict[str, list[float]] = {}
        while self._notes:
            for name, amount in self._notes.popleft().items():
                data.setdefault(name, []).append(amount)
        return Stats(data) if data else None


class PrometheusMetrics(KVConnectorPromMetrics):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._observers = {}
        for name, meaning in (_COUNTERS | _HISTOGRAMS).items():
            about = {"documentation": meaning, "labelnames": self._labelnames}
            if name in _COUNTERS:
                metric = self._counter_cls(name=f"vllm:poolkv_{name}", **about)
            else:
                metric = self._histogram_cls(name=f"vllm:poolkv_{name}", buckets=_BUCKETS, **about)
            for engine, labels in self.per_engine_labelvalues.items():
                own = metric.labels(*labels)
                self._observers[name, engine] = own.inc if name in _COUNTERS else own.observe

    def observe(self, transfer_stats_data: dict[str, list[float]], engine_idx: int = 0) -> None:
        for name, amounts in transfer_stats_data.items():
            for amount in amounts:
                self._observers[name, engine_idx](amount)
