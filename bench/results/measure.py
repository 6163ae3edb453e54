"""Measures the parts of a round: each workload on every store in turn, and then poolkv alone."""

import json
import math
import os
import re
import sys
import time
from pathlib import Path

from bench.main_job import (
    AGENTS,
    OTHERS,
    REPLAY,
    REPLAYS,
    SMALL,
    BrokeOff,
    Report,
    describe_replay,
    report_of,
)
from bench.results.aims import Aim, aims_of_cold, aims_of_masters, aims_of_prefix, aims_of_workload
from bench.results.record import (
    MEMCACHED,
    MEMCACHED_TLS,
    OTHER_PARTS,
    PLAIN,
    POOLKV,
    STORES,
    WIDE,
    Cold,
    Limits,
    Machine,
    Masters,
    Prefix,
    Replay,
    Replays,
)

MIB = 1 << 20
# The traces on which the aims were set have their own loads. Any other gets about the same.
FLAGS_BY_TRACE = dict(REPLAYS[case] for case in ("agents-fast", "conversations-fast"))
SECONDS, BLOCKS_PER_SECOND = 9, 22_000
# What --store calls them, unless that is their name in lower case.
KINDS = {POOLKV: "poolkv-copies", PLAIN: "poolkv-plain", MEMCACHED_TLS: "memcached-tls"}
JUDGING_STORES = (POOLKV, PLAIN, MEMCACHED, MEMCACHED_TLS)  # The others are slower than memcached.


def workloads_of(traces: list[Path]) -> dict[str, list[str]]:
    """The flags of each."""
    workloads = {"chat": REPLAYS["chat"][1].split()}
    for trace in traces:
        if trace.stem in workloads or trace.stem in OTHER_PARTS or trace.stem.endswith(WIDE):
            raise ValueError(f"give {trace} another name, since {trace.stem} means something else")
        workloads[trace.stem] = flags_for(trace)
    for trace in traces:
        if trace.name == AGENTS:
            flags = REPLAYS["agents-wide"][1].split()
            workloads[trace.stem + WIDE] = [*flags, "--trace", str(trace)]
    return workloads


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


def prefix_in(report: Report) -> Prefix:
    prefix = report["prefix"]
    bare = max(row["sealed_gb_per_second"] for row in prefix["bare"])
    return Prefix(prefix["gb_per_second"], bare)


def limits_in(report: Report) -> Limits:
    def best_ms(size: int) -> float:
        return min(float(r["sealed_us"]["p50"]) for r in report["tcp"] if r["bytes"] == size) / 1e3

    sizes = sorted({row["bytes"] for row in report["tcp"]})
    return Limits(
        tcp_ms_by_mib=[[size / MIB, best_ms(size)] for size in sizes],
        checked_copy_gb_per_second=report["memory_gb_per_second"]["checked_copy"]["one_thread"],
        tls_round_trip_ms=report["polled_round_trip_us"]["tls"]["p50"] / 1e3,
    )


class Bench:
    """It tells what it finds on the standard error, with each aim beside its figure."""

    def __init__(self, program: str, workloads: dict[str, list[str]], all_peers: bool) -> None:
        self._program = program
        self._workloads = workloads
        self._all_peers = all_peers
        self._start = time.monotonic()

    def measure(self, part: str) -> object:
        """The figures for its record."""
        match part:
            case "limits":
                return limits_in(self._case("limits"))
            case "cold":
                cold = cold_in(self._case("copies"), self._case("full-rate"))
                self._judge(aims_of_cold([cold]))
                return cold
            case "prefix":
                prefix = prefix_in(self._case("prefix"))
                self._judge(aims_of_prefix([prefix]))
                return prefix
            case "masters":
                masters = masters_in(self._case("control"))
                self._judge(aims_of_masters([masters]))
                return masters
        stores = STORES if self._all_peers and not part.endswith(WIDE) else JUDGING_STORES
        runs: Replays = {store: self._replay(part, store) for store in stores}
        self._judge(aims_of_workload(part, [runs]))
        return runs

    def _say(self, text: str) -> None:
        print(f"{time.monotonic() - self._start:3.0f} s {text}", file=sys.stderr, flush=True)

    def _judge(self, aims: list[Aim]) -> None:
        for aim in aims:
            print(f"  {aim.what} {aim.verdict()}", file=sys.stderr, flush=True)

    def _replay(self, workload: str, store: str) -> Replay | None:
        flags = [*self._workloads[workload], "--store", KINDS.get(store, store.lower())]
        try:
            report = report_of([self._program, *REPLAY.split(), *flags])
        except BrokeOff as error:
            if store == POOLKV:
                raise
            self._say(f"{workload} on {store} {error}")
            return None
        if not report["ideal_lru_byte_hit_ratio"]:
            raise ValueError(f"{workload} reads no block again, so no store would get a hit")
        self._say(f"{workload} on {store}: {describe_replay(report)}")
        return replay_in(report)

    def _case(self, name: str) -> Report:
        self._say(name)
        report = report_of([self._program, *OTHERS[name][0].split()])
        if report["wrong_answers"]:
            raise ValueError(f"{name} had wrong answers; run `bench/main_job.py {name}`")
        return report
