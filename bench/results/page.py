"""Fills in page.md.in."""

from collections.abc import Iterator
from itertools import chain, pairwise
from pathlib import Path
from statistics import median
from string import Template

from bench.results.aims import Aim, aims_by_workload, other_aims
from bench.results.figures import Worst, caveat, number, spread, table
from bench.results.record import POOLKV, STORES, WIDE, Limits, Replay, Rounds

# By heading: the record's field, and which run is the worst.
MASTERS_COLUMNS: dict[str, tuple[str, Worst]] = {
    "Lookups a second": ("lookups_per_second", min),
    "Puts": ("puts_per_second", min),
    "Lookup p50": ("lookup_p50_ms", max),
    "p99": ("lookup_p99_ms", max),
    "Bare round trip p99": ("bare_p99_ms", max),
}


REPLAY_HEADINGS = ("", "Restore p50/p99", "Save p50/p99", "Hits", "GB per core-second")


def replay_cells(runs: list[Replay]) -> list[str]:
    def usual(field: str) -> str:
        return number(median(getattr(run, field) for run in runs))

    return [
        f"{usual('restore_p50_ms')}/{spread(run.restore_p99_ms for run in runs)}",
        f"{usual('save_p50_ms')}/{usual('save_p99_ms')}",
        usual("hits"),
        spread((run.gb_per_core_second for run in runs), min),
    ]


def replay_rows(rounds: Rounds) -> Iterator[list[str]]:
    for workload in rounds.workloads:
        for store in rounds.stores(workload):
            runs = rounds.runs(workload, store)
            local = median(run.local_percent for run in runs)
            name = f"`{workload}`: **{store}**, {local:.0f}% local" if store == POOLKV else store
            yield [name, *replay_cells(runs)]


def masters_cells(rounds: Rounds) -> list[str]:
    return [
        spread((getattr(each.masters, field) for each in rounds), worst)
        for field, worst in MASTERS_COLUMNS.values()
    ]


def aim_rows(aims: dict[str, list[Aim]]) -> Iterator[list[str]]:
    """With a column for each workload."""
    columns = [{aim.what: aim.verdict() for aim in each} for each in aims.values()]
    for what in dict.fromkeys(what for column in columns for what in column):
        yield [what, *(column.get(what, "") for column in columns)]


def mishaps(rounds: Rounds) -> str:
    sentences, left_unsaved = [], []
    for store in STORES:
        runs = [run for workload in rounds.workloads for run in rounds.runs(workload, store)]
        tries = sum(store in each for one in rounds for each in one.replays.values())
        counts = {
            "**Wrong answers**": sum(run.wrong_answers for run in runs),
            "Failed requests": sum(run.failed_requests for run in runs),
            "Broken runs": tries - len(runs),
        }
        sentences += [f"{what} of {store}: {count}." for what, count in counts.items() if count]
        if (unsaved := max((run.unsaved_percent for run in runs), default=0)) > 0:
            left_unsaved.append(f"{number(unsaved)}% on {store}")
    other = "other " * bool(sentences)
    sentences.append(f"No {other}request failed or got a wrong answer.")
    if left_unsaved:
        sentences.append(f"Unsaved blocks, at worst: {'; '.join(left_unsaved)}.")
    return " ".join(sentences)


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

    for workload in rounds.workloads:
        runs = rounds.runs(workload, POOLKV)
        mib = median(run.restore_mean_mib for run in runs)
        what = f"`{workload}`: mean restore, {number(mib)} MiB"
        bare = [bare_tcp_ms(each.limits, mib) for each in rounds]
        yield row(what, [run.restore_mean_ms for run in runs], "Sealed copy", bare)
    for what, runs_and_ratios in (
        (
            "One cold block, 256 KiB",
            [(each.cold.small_ms, each.cold.small_ratio) for each in rounds],
        ),
        ("32 of 1 MiB", [(each.cold.large_ms, each.cold.large_ratio) for each in rounds]),
    ):
        bare = [ms / ratio for ms, ratio in runs_and_ratios]
        yield row(what, [ms for ms, _ in runs_and_ratios], "Sealed copy", bare)


def page(rounds: Rounds) -> str:
    by_workload, others = aims_by_workload(rounds), other_aims(rounds)
    judged = [*chain(*by_workload.values()), *others]
    traces = [name for name in rounds.workloads if name != "chat" and not name.endswith(WIDE)]
    template = Template(Path(__file__).with_name("page.md.in").read_text(encoding="utf-8"))
    return template.substitute(
        rounds[0].machine._asdict(),
        commit=rounds[0].commit,
        rounds=len(rounds),
        caveat=caveat(rounds) and f" **{caveat(rounds)}**",
        traces=" ".join(f"{name}.jsonl" for name in traces),
        replays=table(REPLAY_HEADINGS, replay_rows(rounds)),
        mishaps=mishaps(rounds),
        masters=table(MASTERS_COLUMNS, [masters_cells(rounds)]),
        limits=table(["", "poolkv", "Limit", "", "Times"], limit_rows(rounds)),
        checked_copy=number(median(each.limits.checked_copy_gb_per_second for each in rounds)),
        round_trip=number(median(each.limits.tls_round_trip_ms for each in rounds)),
        workloads_aims=table(["", *(f"`{name}`" for name in by_workload)], aim_rows(by_workload)),
        other_aims="\n".join(f"- {aim.what} {aim.verdict()}" for aim in others),
        aims_met=sum(aim.is_met() for aim in judged),
        aim_count=len(judged),
        stolen_in_replays=spread(run.stolen_cores for run in rounds.all_runs()),
        stolen_from_masters=spread(each.masters.stolen_cores for each in rounds),
    )
