"""What the connector's halves tell each other. vLLM carries it, with each step and its output."""

from __future__ import annotations

from collections import Counter
from dataclasses import dataclass, field

from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorHandshakeMetadata,
    KVConnectorMetadata,
    KVConnectorWorkerMetadata,
)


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


@dataclass
class Value:
    """One group's pages of one chunk. Each of the group's shards has a key of its own for it."""

    name: bytes
    group: int
    pages: list[int | None]  # A load drops the bytes for None.


def key_of(name: bytes, shard: str) -> bytes:
    return b"%b/%b" % (name, shard.encode())


@dataclass
class Orders(KVConnectorMetadata):
    """From the scheduler to every worker."""

    loads: dict[str, list[Value]] = field(default_factory=dict)  # By request.
    # Whether vLLM can go on from the pages before one that failed to load.
    keeps_partial_loads: bool = False
    step: int = 0  # The number of the one that carries these orders.
    steps_ended: int = 0
    steps_to_report_again: frozenset[int] = frozenset()  # They have ended, but with no output.


@dataclass
class Report(KVConnectorWorkerMetadata):
    """From a worker to the scheduler."""

    ended_saves: Counter[int]  # On how many ranks each has ended.

    def aggregate(self, other: Report) -> Report:
        return Report(self.ended_saves + other.ended_saves)
