"""What the connector's halves tell each other. vLLM carries it, with each step and its output."""

from __future__ import annotations

from collections import Counter
from dataclasses import dataclass, field

from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorMetadata,
    KVConnectorWorkerMetadata,
)


@dataclass
class RankFormat:
    """From each worker, at the start."""

    fingerprint: str
    # For each group that has layers on this rank.
    page_bytes: dict[int, int]  # Over all those layers.
    shards: dict[int, int]  # The first rank that has the same bytes.


@dataclass
class Value:
    """One group's pages of one chunk. Each of its shards has a key of its own."""

    name: bytes
    group: int
    pages: list[int | None]  # A load drops the bytes for None.


def key_of(name: bytes, shard: int) -> bytes:
    return b"%b/%d" % (name, shard)


@dataclass
class Orders(KVConnectorMetadata):
    """From the scheduler to every worker."""

    loads: dict[str, list[Value]] = field(default_factory=dict)  # By request.
    saves: dict[int, list[Value]] = field(default_factory=dict)  # By the save's number.
    # Whether vLLM can go on from the pages before one that failed to load.
    keeps_partial_loads: bool = False


@dataclass
class Report(KVConnectorWorkerMetadata):
    """From a worker to the scheduler."""

    ended_saves: Counter[int]  # On how many ranks each has ended.

    def aggregate(self, other: Report) -> Report:
        return Report(self.ended_saves + other.ended_saves)
