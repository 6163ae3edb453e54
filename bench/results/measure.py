"""Measures one round: every workload on every store in turn, and then poolkv's parts."""

import json
import math
import os
import re
import sys
import time
from pathlib import Path

from bench.main_job import OTHERS, REPLAY, REPLAYS, SMALL, BrokeOff, Report, report_of
from bench.results.record import POOLKV, STORES, Cold, Limits, Machine, Masters, Replay, Round

MIB = 1 << 20
# The traces on which the aims were set have their own loads. Any other gets about the same.
FLAGS_BY_TRACE = dict(REPLAYS[case] for case in ("agents-fast", "conversations-fast"))
SECONDS, BLOCKS_PER_SECOND = 9, 22_000


def flags_for(trace: Path) -> list[str]:
    with trace.open() as lines:
        requests = [json.loads(line) for line in lines if line.strip()]
    flags = FLAGS_BY_TRACE.get(trace.name) or f"{SMALL} --workers 24 {pace_of(requests, trace)}"
    return [*flags.split(), "--trace", str(trace)]


def pace_of(requests: list[Report], trace: Path) -> str:
    blocks, times = 0, []
    for request in requests:
        blocks += len(request.get("hash_ids") or request.get("keys", ()))
        times.append(request.get("timestamp", 0) / 1e3 + request.get("t_us", 0) / 1e6)
        if blocks >= SECONDS * BLOCKS_PER_SECOND:
            break
    if not blocks or times[-1] <= times[0]:
        raise ValueError(f"{trace} has no requests at different times; see bench/README.md")
    return f"--requests {len(times)} --load {(times[-1] - times[0]) * BLOCKS_PER_SECOND / blocks}"


def this_machine() -> Machine:
    model = re.search(r"^model name\s*: (.*)", Path("/proc/cpuinfo").read_text(), re.MULTILINE)
    return Machine(
        processor=model[1] if model else os.uname().machine,
        cores=len(os.sched_getaffinity(0)),
        memory_gib=os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 30,
        kernel=".".join(os.uname().release.split(".")[:2]),
    )


def replay_in(report: Report) -> Replay:
    restores, saves = report["restore_us"], report["save_us"]
    verified_mib = report["verified_gb_per_second"] * report["timed_seconds"] * 1e9 / MIB
    return Replay(
        restore_p50_ms=restores["p50"] / 1e3,
        restore_p99_ms=restores["p99"] / 1e3,
        restore_mean_ms=restores["mean"] / 1e3,
        restore_mean_mib=verified_mib / restores["count"],
        save_p50_ms=saves["p50"] / 1e3,
        save_p99_ms=saves["p99"] / 1e3,
        hits=report["byte_hit_ratio"] / report["ideal_lru_byte_hit_ratio"],
        local_percent=100 * report["local_hit_share"],
        unsaved_percent=100 * (report["refused_put_share"] + report["unknown_put_share"]),
        gb_per_core_second=report["verified_gb_per_core_second"],
        stolen_cores=round(report["cores"]["stolen"], 2),
        failed_requests=report["failed_requests"] + report["abandoned_requests"],
        wrong_answers=report["wrong_answers"],
    )


def masters_in(report: Report) -> Masters:
    step = report["step_1"]
    rates, lookups = step["per_second"], step["calm"]["lookup_us"]
    return Masters(
        lookups_per_second=round(rates["lookups"]),
        puts_per_second=round(rates["puts"]),
        refused_per_second=math.ceil(rates["refused_lookups"] + rates["refused_writes"]),
        lookup_p50_ms=lookups["p50"] / 1e3,
        lookup_p99_ms=lookups["p99"] / 1e3,
        bare_p99_ms=step["bare"]["round_trip_us"]["p99"] / 1e3,
        cores=step["cores"]["masters"],
        leases_lost=report["all_loads"]["leases_lost"],
        stolen_cores=round(step["cores"]["stolen"], 2),
    )


def cold_in(copies: Report, full_rate: Report) -> Cold:
    small, large = copies["copies"]["get"][0], copies["copies"]["restore_of_32"][0]
    matched = copies["copies_after_match"]["get"][0]
    return Cold(
        small_ms=small["poolkv_us"] / 1e3,
        small_ratio=small["poolkv_us"] / small["bare_sealed_us"],
        matched_ratio=matched["poolkv_us"] / matched["bare_sealed_us"],
        large_ms=large["poolkv_us"] / 1e3,
        large_ratio=large["poolkv_us"] / large["bare_sealed_us"],
        full_rate_p99_ms=max(row["get_p99_us"] for row in full_rate["full_rate"]) / 1e3,
    )


def limits_in(report: Report) -> Limits:
    def best_ms(size: int) -> float:
        return min(float(r["copy_us"]["p50"]) for r in report["tcp"] if r["bytes"] == size) / 1e3

    sizes = sorted({row["bytes"] for row in report["tcp"]})
    return Limits(
        tcp_ms_by_mib=[[size / MIB, best_ms(size)] for size in sizes],
        checked_copy_gb_per_second=report["memory_gb_per_second"]["checked_copy"]["one_thread"],
        tls_round_trip_ms=report["polled_round_trip_us"]["tls"]["p50"] / 1e3,
    )


class Bench:
    def __init__(self, program: str) -> None:
        self._program = program
        self._start = time.monotonic()

    def measure_round(self, commit: str, traces: list[Path]) -> Round:
        workloads = {"chat": REPLAYS["chat"][1].split()} | {t.stem: flags_for(t) for t in traces}
        if len(workloads) <= len(traces):
            raise ValueError("give each trace a name of its own, other than chat")
        replays = {name: self._replay(name, flags) for name, flags in workloads.items()}
        limits = limits_in(self._case("limits"))
        cold = cold_in(self._case("copies"), self._case("full-rate"))
        masters = masters_in(self._case("control"))
        return Round(commit, this_machine(), replays, masters, cold, limits)

    def _say(self, text: str) -> None:
        print(f"{time.monotonic() - self._start:3.0f} s {text}", file=sys.stderr, flush=True)

    def _replay(self, workload: str, flags: list[str]) -> dict[str, Replay]:
        runs = {}
        for store in STORES:
            self._say(f"{workload} {store}")
            kind = "poolkv-copies" if store == POOLKV else store.lower()
            try:
                report = report_of([self._program, *REPLAY.split(), *flags, "--store", kind])
            except BrokeOff as error:
                if store == POOLKV:
                    raise
                self._say(str(error))
                continue
            if not report["ideal_lru_byte_hit_ratio"]:
                raise ValueError(f"{workload} reads no block again, so no store would get a hit")
            runs[store] = replay_in(report)
        return runs

    def _case(self, name: str) -> Report:
        self._say(name)
        report = report_of([self._program, *OTHERS[name][0].split()])
        if report["wrong_answers"]:
            raise ValueError(f"{name} had wrong answers; run `bench/main_job.py {name}`")
        return report
