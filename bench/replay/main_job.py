#!/usr/bin/env python3
"""Replays the cases by which poolkv is judged, on each store in turn, and prints a line for each.

Waits are in milliseconds, as p50/p99. Hits are a share of an ideal LRU's.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

AGENTS = "agent_trace.jsonl"
CONVERSATIONS = "conversation_trace.jsonl"
SMALL = "--block-size 256KiB --pool 512MiB"
# The trace, if any, and the other flags.
CASES = {
    "chat": ("", "--workload chat --pool 1GiB --workers 24 --duration 9 --load 7"),
    "agents": (AGENTS, f"{SMALL} --load 20"),
    "agents-fast": (AGENTS, f"{SMALL} --workers 24 --requests 1700 --load 60"),
    "conversations": (CONVERSATIONS, "--pool 2GiB --requests 3000 --load 70"),
    "conversations-fast": (CONVERSATIONS, f"{SMALL} --workers 24 --requests 7000 --load 250"),
    "burst": ("", "--workload burst --pool 1GiB --workers 24 --load 7"),
    "long": ("", "--workload long --pool 2GiB --workers 1 --duration 30 --load 2"),
}
WRONG_ANSWERS = 3  # The benchmark's exit status.


def waits(figures: dict[str, Any]) -> str:
    milliseconds = (figures[name] / 1e3 for name in ("p50", "p99"))
    return "/".join(f"{each:.{1 if each < 100 else 0}f}" for each in milliseconds)


def service(part: dict[str, Any]) -> str:
    hits = part["byte_hit_ratio"] / part["ideal_lru_byte_hit_ratio"]
    return (
        f"{waits(part['restore_us'])} {waits(part['save_us'])} {hits:.3f} "
        f"{part['local_hit_share']:.0%} {100 * part['refused_put_share']:.2g}%"
    )


def describe(report: dict[str, Any]) -> str:
    text = f"{service(report)} {report['verified_gb_per_core_second']:.3f}"
    if "stolen_seconds" in report:  # --bench may name an older program.
        text += f" {report['stolen_seconds']:.1f}"
    for name in ("wrong_answers", "failed_requests", "abandoned_requests", "cold_buffers"):
        if report.get(name):
            text += f" {name.partition('_')[0]}={report[name]}"
    if not report["kept_up"]:
        text += " behind"
    for period, part in report.get("burst", {}).items():
        text += f"\n {period} {service(part)}"
    return text


def replay(command: list[str]) -> tuple[int, str]:
    with tempfile.NamedTemporaryFile() as report:
        command = [*command, "--json", report.name]
        ran = subprocess.run(command, capture_output=True, text=True, check=False)
        if ran.returncode in (0, WRONG_ANSWERS):
            return ran.returncode, describe(json.load(report))
    return 1, "broke off: " + ran.stderr.strip().rpartition("\n")[2]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--stores", default="poolkv-copies,memcached,valkey,mooncake")
    parser.add_argument("--traces", default=".", help=f"the folder of {AGENTS} and {CONVERSATIONS}")
    parser.add_argument("--bench", default="build/bin/poolkv-bench")
    options = parser.parse_args()
    traces = {
        case: Path(options.traces, CASES[case][0]) for case in options.cases if CASES[case][0]
    }
    for path in [Path(options.bench), *traces.values()]:
        if not path.is_file():
            parser.error(f"{path} is missing; see --bench and --traces")

    worst = 0
    print("store restore save hits local refused GB/core-s stolen-s")
    for case in options.cases:
        print(f"# {case}")
        command = [options.bench, "replay", "--owners", "8", *CASES[case][1].split()]
        command += ["--trace", str(traces[case])] if case in traces else []
        for store in options.stores.split(","):
            status, text = replay([*command, "--store", store])
            print(store, text, flush=True)
            worst = max(worst, status)
    return worst


if __name__ == "__main__":
    sys.exit(main())
