"""Fills in page.md.in."""

from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from statistics import median
from string import Template

from bench.results.aims import aims
from bench.results.figures import Worst, caveat, number, spread, table
from bench.results.record import POOLKV, STORES, Limits, Rounds

# By heading: the record's field, and which run is the worst.
REPLAY_COLUMNS: dict[str, tuple[str, Worst]] = {
    "Restore p50": ("restore_p50_ms", max),
    "p99": ("restore_p99_ms", max),
    "Save p50": ("save_p50_ms", max),
    "Save p99": ("save_p99_ms", max),
    "Hits": ("hits", min),
    "Local, %": ("local_percent", median),
    "Unsaved, %": ("unsaved_percent", max),
    "GB per core-second": ("gb_per_core_second", min),
}
MASTERS_COLUMNS: dict[str, tuple[str, Worst]] = {
    "Lookups a second": ("lookups_per_second", min),
    "Puts": ("puts_per_second", min),
    "Refusals": ("refused_per_second", max),
    "Lookup p50": ("lookup_p50_ms", max),
    "p99": ("lookup_p99_ms", max),
    "Cores": ("cores", max),
}


def cells(runs: list[object], columns: dict[str, tuple[str, Worst]]) -> list[str]:
    if not runs:
        return [""] * len(columns)
    return [spread((getattr(run, name) for run in runs), worst) for name, worst in columns.values()]


def replay_rows(rounds: Rounds) -> Iterator[list[str]]:
    for workload in rounds.workloads:
        for store in STORES:
            name = f"`{workload}`: **{store}**" if store == POOLKV else store
            yield [name, *cells([*rounds.runs(workload, store)], REPLAY_COLUMNS)]


def mishaps(rounds: Rounds) -> str:
    sentences = []
    for store in STORES:
        runs = [run for workload in rounds.workloads for run in rounds.runs(workload, store)]
        counts = {
            "**Wrong answers**": sum(run.wrong_answers for run in runs),
            "Failed requests": sum(run.failed_requests for run in runs),
            "Broken runs": len(rounds) * len(rounds.workloads) - len(runs),
        }
        sentences += [f"{what} of {store}: {count}." for what, count in counts.items() if count]
    other = "other " * bool(sentences)
    return " ".join([*sentences, f"No {other}request failed or got a wrong answer."])


def bare_tcp_ms(limits: Limits, mib: float) -> float:
    """On the line through the two nearest sizes that were measured."""
    spans = list(pairwise(limits.tcp_ms_by_mib))
    (low, low_ms), (high, high_ms) = next((s for s in spans if mib <= s[1][0]), spans[-1])
    return low_ms + (high_ms - low_ms) * max(mib - low, 0) / (high - low)


def limit_rows(rounds: Rounds) -> Iterator[list[str]]:
    def row(what: str, ours: list[float], limit: str, best: list[float]) -> list[str]:
        return [
            what,
            spread(ours),
            limit,
            number(median(best)),
            number(median(ours) / median(best)),
        ]

    def beside_tcp(what: str, ours: list[float], mib: float) -> list[str]:
        best = [bare_tcp_ms(each.limits, mib) for each in rounds]
        return row(f"{what}, {number(mib)} MiB", ours, "TCP copy", best)

    for workload in rounds.workloads:
        runs = rounds.runs(workload, POOLKV)
        mib = median(run.restore_mean_mib for run in runs)
        yield beside_tcp(f"`{workload}`: mean restore", [r.restore_mean_ms for r in runs], mib)
    yield beside_tcp("One cold block", [each.cold.small_ms for each in rounds], 0.25)
    yield beside_tcp("32 cold blocks", [each.cold.large_ms for each in rounds], 32)
    masters, idle = [r.masters for r in rounds], [r.limits.tls_round_trip_ms for r in rounds]
    yield row("Lookup p50", [m.lookup_p50_ms for m in masters], "Polled TLS round trip", idle)
    busy = [m.bare_p99_ms for m in masters]
    yield row("Lookup p99", [m.lookup_p99_ms for m in masters], "Bare round trip beside it", busy)


def page(rounds: Rounds) -> str:
    judged = aims(rounds)
    masters = cells([each.masters for each in rounds], MASTERS_COLUMNS)
    template = Template(Path(__file__).with_name("page.md.in").read_text(encoding="utf-8"))
    return template.substitute(
        rounds[0].machine._asdict(),
        commit=rounds[0].commit,
        rounds=len(rounds),
        caveat=caveat(rounds) and f" **{caveat(rounds)}**",
        traces=" ".join(f"{name}.jsonl" for name in rounds.workloads[1:]),
        replays=table(["", *REPLAY_COLUMNS], replay_rows(rounds)),
        mishaps=mishaps(rounds),
        masters=table(MASTERS_COLUMNS, [masters]),
        limits=table(["", "poolkv", "Limit", "", "Times"], limit_rows(rounds)),
        checked_copy=number(median(each.limits.checked_copy_gb_per_second for each in rounds)),
        aims=table(["", "Aim", "Measured", ""], (aim.cells() for aim in judged)),
        aims_met=sum(aim.is_met() for aim in judged),
        aim_count=len(judged),
        stolen_in_replays=spread(run.stolen_cores for run in rounds.all_runs()),
        stolen_from_masters=spread(each.masters.stolen_cores for each in rounds),
    )
