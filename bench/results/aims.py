"""The aims that a measurement can judge. One is met only if every round meets it."""

from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from bench.main_job import CONVERSATIONS
from bench.results.figures import number, spread
from bench.results.record import MEMCACHED, PEERS, POOLKV, Rounds


class Aim(NamedTuple):
    what: str
    bound: float
    runs: list[float]
    is_floor: bool = False

    def misses(self) -> int:
        return sum(run < self.bound if self.is_floor else run > self.bound for run in self.runs)

    def is_met(self) -> bool:
        return bool(self.runs) and not self.misses()

    def cells(self) -> list[str]:
        cells = [self.what, f"{'≥' if self.is_floor else '≤'}{number(self.bound)}"]
        if not self.runs:
            return [*cells, "", "not measured"]
        misses = self.misses()
        verdict = "**missed**" + f" in {misses}" * (misses < len(self.runs)) if misses else "met"
        return [*cells, spread(self.runs, min if self.is_floor else max), verdict]


def aims_of_workload(rounds: Rounds, workload: str) -> Iterator[Aim]:
    # Most of the conversations' blocks are saved and never read again.
    p99, hits, thrift = (
        (0.5, 1.15, 1) if workload == Path(CONVERSATIONS).stem else (0.4, 0.97, 1.25)
    )
    waits, shares, costs = [], [], []
    for each in rounds:
        runs = each.replays[workload]
        ours = runs[POOLKV]
        shares.append(ours.hits)
        if theirs := [runs[peer].restore_p99_ms for peer in PEERS if peer in runs]:
            waits.append(ours.restore_p99_ms / min(theirs))
        if MEMCACHED in runs:
            costs.append(ours.gb_per_core_second / runs[MEMCACHED].gb_per_core_second)
    yield Aim(f"`{workload}`: restore p99, of the best peer's", p99, waits)
    yield Aim("Hits", hits, shares, is_floor=True)
    yield Aim("GB per core-second, of memcached's", thrift, costs, is_floor=True)


def aims(rounds: Rounds) -> list[Aim]:
    cold, masters = [each.cold for each in rounds], [each.masters for each in rounds]
    return [
        *(aim for workload in rounds.workloads for aim in aims_of_workload(rounds, workload)),
        Aim("Cold blocks: 256 KiB, times a bare copy", 3.5, [c.small_ratio for c in cold]),
        Aim("After a `match`", 2.5, [c.matched_ratio for c in cold]),
        Aim("32 MiB", 1.2, [c.large_ratio for c in cold]),
        Aim("p99 to 1 MiB at a host's full rate, ms", 1, [c.full_rate_p99_ms for c in cold]),
        Aim("Masters: refusals a second", 0, [m.refused_per_second for m in masters]),
        Aim("Leases lost", 0, [m.leases_lost for m in masters]),
        Aim("Lookup p99, times bare", 2, [m.lookup_p99_ms / m.bare_p99_ms for m in masters]),
        Aim("Cores", 10, [m.cores for m in masters]),
    ]
