"""The aims that a measurement can judge. One is met only if every round meets it."""

from pathlib import Path
from typing import NamedTuple

from bench.main_job import CONVERSATIONS
from bench.results.figures import number, spread
from bench.results.record import (
    MEMCACHED,
    MEMCACHED_TLS,
    PEERS,
    PLAIN,
    POOLKV,
    WIDE,
    Cold,
    Masters,
    Prefix,
    Replays,
    Rounds,
)


class Aim(NamedTuple):
    what: str
    bound: float
    runs: list[float]
    is_floor: bool = False

    def is_met(self) -> bool:
        return bool(self.runs) and all(
            run >= self.bound if self.is_floor else run <= self.bound for run in self.runs
        )

    def verdict(self) -> str:
        """The figure beside its bound, in bold if it is missed."""
        text = f"{'≥' if self.is_floor else '≤'}{number(self.bound)}"
        if not self.runs:
            return f"{text}: not measured"
        text = f"{text}: {spread(self.runs, min if self.is_floor else max)}"
        return text if self.is_met() else f"**{text}**"


class Bounds(NamedTuple):
    """The aims that differ between workloads, as ratios to a peer's figure."""

    p99: float = 0.5
    p99_of_the_best: float = 0.4
    thrift_with_tls: float = 2
    thrift: float = 1.25
    save: float = 1.5  # Half of what 0.3 took on plain links.


BOUNDS = {
    "chat": Bounds(save=1.65),
    # Most of these blocks are saved and never read again.
    Path(CONVERSATIONS).stem: Bounds(0.8, 0.5, 1.5, 1, 2.25),
}


def aims_of_workload(workload: str, rounds: list[Replays]) -> list[Aim]:
    def ours(field: str) -> list[float]:
        return [getattr(runs[POOLKV], field) for runs in rounds]

    def ratios(field: str, *stores: str) -> list[float]:
        """To the least of those stores' figures, in each round that has any."""
        theirs = [[getattr(run, field) for s in stores if (run := each.get(s))] for each in rounds]
        return [own / min(other) for own, other in zip(ours(field), theirs, strict=True) if other]

    bounds, p99, thrift = BOUNDS.get(workload, Bounds()), "restore_p99_ms", "gb_per_core_second"
    aims = [
        Aim("Restore p99, of memcached's", bounds.p99, ratios(p99, MEMCACHED)),
        Aim("Further: of the best peer's", bounds.p99_of_the_best, ratios(p99, *PEERS)),
        Aim("GB per core-second, of plain links'", 0.85, ratios(thrift, PLAIN), True),
        Aim("Of memcached's with TLS", bounds.thrift_with_tls, ratios(thrift, MEMCACHED_TLS), True),
        Aim("Further: of memcached's", bounds.thrift, ratios(thrift, MEMCACHED), True),
        Aim("Save p50, of memcached's", bounds.save, ratios("save_p50_ms", MEMCACHED)),
        Aim("Hits", 0.97, ours("hits"), True),
        Aim("Unsaved, %", 0, ours("unsaved_percent")),
    ]
    return aims + [Aim("Local hits, %", 10, ours("local_percent"))] * workload.endswith(WIDE)


def aims_of_cold(runs: list[Cold]) -> list[Aim]:
    return [
        Aim("A cold 256 KiB, times a bare sealed copy", 3, [run.small_ratio for run in runs]),
        Aim("After a `match`", 2.5, [run.matched_ratio for run in runs]),
        Aim("32 MiB", 1.2, [run.large_ratio for run in runs]),
        Aim("p99 to 1 MiB at a host's full rate, ms", 1, [run.full_rate_p99_ms for run in runs]),
    ]


def aims_of_prefix(runs: list[Prefix]) -> list[Aim]:
    shares = [run.gb_per_second / run.bare_gb_per_second for run in runs]
    return [Aim("A prefix of 9 GB, of the bare sealed rate", 0.8, shares, is_floor=True)]


def aims_of_masters(runs: list[Masters]) -> list[Aim]:
    return [
        Aim("Masters: refusals a second", 0, [run.refused_per_second for run in runs]),
        Aim("Leases lost", 0, [run.leases_lost for run in runs]),
        Aim("Lookup p99, times bare", 2, [run.lookup_p99_ms / run.bare_p99_ms for run in runs]),
        Aim("Cores", 8, [run.cores for run in runs]),
    ]


def aims_by_workload(rounds: Rounds) -> dict[str, list[Aim]]:
    return {
        workload: aims_of_workload(workload, [each.replays[workload] for each in rounds])
        for workload in rounds.workloads
    }


def other_aims(rounds: Rounds) -> list[Aim]:
    return [
        *aims_of_cold([each.cold for each in rounds]),
        *aims_of_prefix([each.prefix for each in rounds]),
        *aims_of_masters([each.masters for each in rounds]),
    ]
