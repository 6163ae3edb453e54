"""What one round of measurements keeps.

Each part of a round is a line of JSON, in which a tuple is a list. So parts can be measured apart.
"""

import json
from collections.abc import Iterable
from typing import Any, NamedTuple

POOLKV, PLAIN = "poolkv", "poolkv, plain"
MEMCACHED, MEMCACHED_TLS = "memcached", "memcached, TLS"
PEERS = (MEMCACHED, MEMCACHED_TLS, "Valkey", "Mooncake")
STORES = (POOLKV, PLAIN, *PEERS)
WIDE = "-wide"  # Ends the name of a workload that runs on 32 hosts.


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


Replays = dict[str, Replay | None]  # By store. None stands for a peer's run that broke off.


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
    """Restores of blocks that the host has never seen. Ratios are to a bare sealed copy."""

    small_ms: float  # 256 KiB.
    small_ratio: float
    matched_ratio: float
    large_ms: float  # 32 blocks of 1 MiB.
    large_ratio: float
    full_rate_p99_ms: float  # Up to 1 MiB.


class Prefix(NamedTuple):
    """One restore of 9 GB, and a bare sealed copy of as much on the best number of streams."""

    gb_per_second: float
    bare_gb_per_second: float


class Limits(NamedTuple):
    tcp_ms_by_mib: list[list[float]]  # Sealed, on the best number of streams.
    checked_copy_gb_per_second: float
    tls_round_trip_ms: float


# Each part of a round that is no workload, with what it keeps.
OTHER_PARTS = {"limits": Limits, "cold": Cold, "prefix": Prefix, "masters": Masters}


class Round(NamedTuple):
    commit: str
    machine: Machine
    replays: dict[str, Replays]  # By workload.
    limits: Limits
    cold: Cold
    prefix: Prefix
    masters: Masters

    def lines(self) -> list[str]:
        parts = {**self.replays, **{name: getattr(self, name) for name in OTHER_PARTS}}
        return [encode(self.commit, self.machine, *part) for part in parts.items()]


def encode(commit: str, machine: Machine, part: str, figures: object) -> str:
    line = {"commit": commit, "machine": machine, "part": part, "figures": figures}
    rounded = json.loads(json.dumps(line), parse_float=_keep_four_digits)
    return json.dumps(rounded, separators=(",", ":"))


def _keep_four_digits(number: str) -> float:
    return float(f"{float(number):.4g}")


def _decode(part: str, figures: Any) -> Any:
    if part in OTHER_PARTS:
        return OTHER_PARTS[part](*figures)
    return {store: run and Replay(*run) for store, run in figures.items()}


class Rounds(list[Round]):
    """Of one commit and one kind of machine. A part's second line is of the second round."""

    def __init__(self, lines: Iterable[str]) -> None:
        origins: set[tuple[str, Machine]] = set()
        parts: dict[str, list[Any]] = {name: [] for name in OTHER_PARTS}
        for number, text in enumerate(lines, 1):
            try:
                line = json.loads(text)
                origins.add((line["commit"], Machine(*line["machine"])))
                parts.setdefault(line["part"], []).append(_decode(line["part"], line["figures"]))
            except (ValueError, LookupError, TypeError, AttributeError) as error:
                raise ValueError(f"line {number} is not a part's record: {error}") from error
        if len(origins) != 1:
            raise ValueError("give rounds of one commit and one machine")
        self.workloads = [name for name in parts if name not in OTHER_PARTS]
        counts = {name: len(runs) for name, runs in parts.items()}
        if not self.workloads or len(set(counts.values())) != 1:
            raise ValueError(f"give a workload, and every part equally often, not {counts}")
        ((commit, machine),) = origins
        for index in range(counts["limits"]):
            replays = {name: parts[name][index] for name in self.workloads}
            others = {name: parts[name][index] for name in OTHER_PARTS}
            self.append(Round(commit, machine, replays, **others))

    def stores(self, workload: str) -> list[str]:
        """Those that have a run of it."""
        return [store for store in STORES if self.runs(workload, store)]

    def runs(self, workload: str, store: str) -> list[Replay]:
        return [run for each in self if (run := each.replays[workload].get(store))]

    def all_runs(self) -> list[Replay]:
        return [run for name in self.workloads for s in STORES for run in self.runs(name, s)]
