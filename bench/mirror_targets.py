"""Measures what mirrors are for, and prints each figure beside its target.

Waits are p50/p99 in milliseconds. A line that starts with "!" misses its target. "No master" is the
share of reads that waited for none. It wants 32 cores and 128 GiB. Run it with `python3 -m`.
"""

import argparse
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

from bench.main_job import REPLAYS, WRONG_ANSWERS, BrokeOff, Report, report_of

MOST_MS, MOST_LONG_MATCH_MS, MOST_OVER_CALM, LEAST_WITHOUT_MASTER = 1, 10, 1.25, 0.99

FLEET = "control --owners 600 --masters 5 --keys 17000000 --through-pool 0.01 --duration 8"
REAL_HOST = f"{FLEET} --threads 8 --real-cores 10 --real-host 1 --fault-duration 6"
CONTROL = {
    "host-killed-leader": f"{REAL_HOST} --lookups 0 --fault kill",
    "host-stutter": f"{REAL_HOST} --lookups 0 --fault stutter",
    # There are 24 mirrors where 600 hosts have 96, so each gets the questions that it would there.
    "host-beside-lookups": f"{REAL_HOST} --lookups 0.25 --fault kill",
    "all-lookups": f"{FLEET} --threads 11 --real-cores 7",
}
REPLAY = "replay --owners 8 --store poolkv-copies --lookups always"
CHAT = f"{REPLAY} --masters 5 --workload chat --pool 1GiB --workers 24 --threads 16 --load 7"
FAULTS = {
    "calm": "9 resume owner 2",
    "stutter": ",".join(["9 stutter master_leader"] * 5),
    "killed-leader": "9 kill master_leader",
    # Each of eight owners is a mirror of twelve shards, and a holder too.
    "killed-mirror": "9 kill owner 2,16 restart owner",
}
TRACES = {"agents": "agents-fast", "conversations": "conversations-fast"}

Line = tuple[bool, str]  # Whether it meets its target, if it has one.


def ms(waits: Report) -> str:
    return "/".join(f"{waits[rank] / 1e3:.3g}" for rank in ("p50", "p99"))


def under(name: str, waits: Report, most_ms: float, more: str = "") -> Line:
    is_met = waits["count"] > 0 and waits["p99"] <= most_ms * 1e3
    return is_met, f"{name} {ms(waits)} (p99 <= {most_ms}){more}"


def over_calm(name: str, waits: Report, calm: Report) -> Line:
    times = waits["p99"] / calm["p99"]
    text = f"{name} {ms(waits)}, calm {ms(calm)}: {times:.2f}x (<= {MOST_OVER_CALM})"
    return times <= MOST_OVER_CALM, text


def without_master(share: float, more: str) -> Line:
    return share >= LEAST_WITHOUT_MASTER, f"no master {share:.2%} (>= 99%), {more}"


def service_of_host(part: Report) -> Line:
    more = "hits {hit_ratio:.2%}, {short_matches} short matches, {failed_saves} failed saves"
    is_met, text = without_master(part["share_without_master"], more.format(**part))
    return is_met and part["hit_ratio"] == 1 and not part["short_matches"], text


def describe_host(host: Report) -> Iterator[Line]:
    for part in (host["small"], host["large"]):
        bare = f", bare {ms(part['bare_round_trip_us'])}"
        yield under("match", part["match_us"], MOST_MS, bare)
        yield under(part["block"], part["get_us"], MOST_MS, f", bare {ms(part['bare_copy_us'])}")
        yield service_of_host(part)
    yield under("match of 16,000", host["long_match"]["match_us"], MOST_LONG_MATCH_MS)


def describe_control(report: Report) -> Iterator[Line]:
    step = report["step_1"]
    rates = {name: f"{rate / 1e3:.3g}k" for name, rate in step["per_second"].items()}
    load = "puts {puts}/s, refused {refused_writes}, lookups {lookups}, questions {questions}"
    yield not step["per_second"]["refused_writes"], load.format(**rates)
    cores = "cores: masters {masters:.1f} real {real_owners:.1f} synthetic {owners:.1f}"
    yield True, f"{cores} stolen {{stolen:.1f}}".format(**step["cores"])
    synthetic = f"synthetic: put {ms(step['calm']['put_us'])}"
    if step["per_second"]["lookups"]:
        synthetic += f", lookup {ms(step['calm']['lookup_us'])}, found {step['found_share']:.1%}"
        synthetic += f", no master {step['share_without_master']:.1%}"
    yield True, synthetic
    if "real_host" not in step:
        return
    yield from describe_host(step["real_host"])
    calm, after = step["real_host"]["small"], report["real_host_after_fault"]
    yield over_calm("FAULT 256 KiB", after["get_us"], calm["get_us"])
    yield over_calm("FAULT match", after["match_us"], calm["match_us"])
    yield service_of_host(after)
    moved, others = (report[f"{which}_shards"]["eviction_us"] for which in ("affected", "other"))
    evictions = f"calm {ms(step['calm']['eviction_us'])}, moved shards {ms(moved)}"
    pause = f"no save for {report['longest_without_a_save_seconds']:.2f} s"
    yield True, f"evictions: {evictions}, others {ms(others)}; {pause}"


def describe_fault(report: Report) -> Iterator[Line]:
    after = report["faults"][0]
    restores = after["other_hosts_restore_us"]
    yield over_calm("restore", restores, report["calm_restore_us"])
    hits = after["other_hosts_byte_hit_ratio"] / report["calm_byte_hit_ratio"]
    yield without_master(report["share_without_master"], f"hits {hits:.3f} of calm's")
    yield from ((False, fault["error"]) for fault in report["faults"] if fault["error"])


def describe_trace(report: Report) -> Iterator[Line]:
    """Release 0.3 reports no share, and gives the hits to compare with."""
    hits = report["byte_hit_ratio"] / report["ideal_lru_byte_hit_ratio"]
    more = f"hits {hits:.3f} of LRU's (>= 0.99 of 0.3's), restore {ms(report['restore_us'])}"
    yield without_master(report.get("share_without_master", 0), more)


def plan(case: str, traces: str) -> tuple[list[str], Callable[[Report], Iterator[Line]]]:
    if case in CONTROL:
        return CONTROL[case].split(), describe_control
    if case in FAULTS:
        return [*CHAT.split(), "--duration", "16", "--faults", FAULTS[case]], describe_fault
    trace, flags = REPLAYS[TRACES[case]]
    return [*REPLAY.split(), *flags.split(), "--trace", str(Path(traces, trace))], describe_trace


def with_flags(words: list[str], more: list[str]) -> list[str]:
    """Each flag of `more` takes the place of the same one, with its value."""
    for flag in more:
        if flag.startswith("--") and flag in words:
            words = words[: words.index(flag)] + words[words.index(flag) + 2 :]
    return words + more


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=[*CONTROL, *FAULTS, *TRACES])
    parser.add_argument("--traces", default=".", help="their folder, as for main_job.py")
    parser.add_argument("--bench", default="build/bin/poolkv-bench")
    parser.add_argument("--flags", default="", help="for the benchmark, in place of a case's own")
    options = parser.parse_args()
    status = 0
    for case in options.cases:
        print(f"# {case}", flush=True)
        words, describe = plan(case, options.traces)
        try:
            report = report_of([options.bench, *with_flags(words, options.flags.split())])
        except BrokeOff as error:
            print(error)
            status = max(status, 1)
            continue
        for is_met, text in describe(report):
            print(text if is_met else f"! {text}")
        if report["wrong_answers"]:
            print(f"! {report['wrong_answers']} WRONG ANSWERS")
            status = WRONG_ANSWERS
    return status


if __name__ == "__main__":
    sys.exit(main())
