"""What the connector's halves tell each other. vLLM carries it, with each step and its output."""

from __future__ import annotations

from collections import Counter
from dataclasses import dataclass, field

from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorHandshakeMetadata,
    KVConnectorMetadata,
    KVConnectorWorkerMetadata,
)

from poolkv.integrations.paged import Value as Value


@dataclass(frozen=True)
class Shard:
    group: int
    name: str
    page_bytes: int  # Over all its layers.


@dataclass
class RankFormat(KVConnectorHandshakeMetadata):
    """From each worker, at the start."""

    fingerprint: str
    shards: list[Shard]


def key_of(name: bytes, shard: str) -> bytes:
    """The scheduler names one group's pages of one chunk. Each shard has its own key for them."""
    return b"%b/%b" % (name, shard.encode())


@dataclass
class Orders(KVConnectorMetadata):
    """From the scheduler to every worker."""

    loads: dict[str, list[Value]] = field(default_factory=dict)  # By request.
    # Whether vLLM can go on from the pages before one that failed to load.
    keeps_partial_loads: bool = False


@dataclass
class Report(KVConnectorWorkerMetadata):
    """From a worker to the scheduler."""

    ended_saves: Counter[int]  # On how many ranks each has ended.
    unsaved_values: int = 0  # Of those saves, on all ranks together.

    def aggregate(self, other: Report) -> Report:
        unsaved = self.unsaved_values + other.unsaved_values
        return Report(self.ended_saves + other.ended_saves, unsaved)
