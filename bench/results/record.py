"""What one round of measurements keeps. It is one line of JSON, in which a tuple is a list."""

import json
from collections.abc import Iterable
from typing import NamedTuple

POOLKV, MEMCACHED = "poolkv", "memcached"
PEERS = (MEMCACHED, "Valkey", "Mooncake")
STORES = (POOLKV, *PEERS)


class Machine(NamedTuple):
    processor: str
    cores: int
    memory_gib: int
    kernel: str


class Replay(NamedTuple):
    restore_p50_ms: float
    restore_p99_ms: float
    restore_mean_ms: float
    restore_mean_mib: float
    save_p50_ms: float
    save_p99_ms: float
    hits: float  # Over an ideal LRU's.
    local_percent: float
    unsaved_percent: float
    gb_per_core_second: float
    stolen_cores: float
    failed_requests: int
    wrong_answers: int


class Masters(NamedTuple):
    lookups_per_second: int
    puts_per_second: int
    refused_per_second: int
    lookup_p50_ms: float
    lookup_p99_ms: float
    bare_p99_ms: float
    cores: float
    leases_lost: int
    stolen_cores: float


class Cold(NamedTuple):
    """Restores of blocks that the host has never seen. Ratios are to a bare copy in that run."""

    small_ms: float  # 256 KiB.
    small_ratio: float
    matched_ratio: float
    large_ms: float  # 32 blocks of 1 MiB.
    large_ratio: float
    full_rate_p99_ms: float  # Up to 1 MiB.


class Limits(NamedTuple):
    tcp_ms_by_mib: list[list[float]]  # On the best number of streams.
    checked_copy_gb_per_second: float
    tls_round_trip_ms: float


class Round(NamedTuple):
    commit: str
    machine: Machine
    replays: dict[str, dict[str, Replay]]  # By workload and store. A peer's may have broken off.
    masters: Masters
    cold: Cold
    limits: Limits

    def encode(self) -> str:
        rounded = json.loads(json.dumps(self._asdict()), parse_float=_keep_four_digits)
        return json.dumps(rounded, separators=(",", ":"))


def _keep_four_digits(number: str) -> float:
    return float(f"{float(number):.4g}")


def _decode(line: str) -> Round:
    parts = json.loads(line)
    replays = {
        workload: {store: Replay(*figures) for store, figures in stores.items()}
        for workload, stores in parts["replays"].items()
    }
    return Round(
        parts["commit"],
        Machine(*parts["machine"]),
        replays,
        Masters(*parts["masters"]),
        Cold(*parts["cold"]),
        Limits(*parts["limits"]),
    )


class Rounds(list[Round]):
    """Of one commit, one kind of machine and one set of workloads."""

    def __init__(self, lines: Iterable[str]) -> None:
        for number, line in enumerate(lines, 1):
            try:
                self.append(_decode(line))
            except (ValueError, LookupError, TypeError, AttributeError) as error:
                raise ValueError(f"line {number} is not a round's record: {error}") from error
        if len({(each.commit, each.machine, *each.replays) for each in self}) != 1:
            raise ValueError("give rounds of one commit, one machine and one set of workloads")
        self.workloads = list(self[0].replays)

    def runs(self, workload: str, store: str) -> list[Replay]:
        return [each.replays[workload][store] for each in self if store in each.replays[workload]]

    def all_runs(self) -> list[Replay]:
        return [run for each in self for runs in each.replays.values() for run in runs.values()]
