#!/usr/bin/env python3
"""Replays `chat` once for each kind of failure, and holds the other hosts' waits against calm.

Each line gives, for the ten seconds after the fault, the p99 and p99.9 in ms and as multiples of
the calm p99, for restores and for lookups, and byte hits as a share of calm's.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

REPLAY = (
    "replay --workload chat --owners 8 --masters 5 --pool 1GiB --workers 24 --threads 16"
    " --duration 20 --load 10"
)
FAULTS = {
    "none": "10 resume owner 2",
    "master-killed": "10 kill master_leader",
    "master-stopped": "10 pause master_leader",
    "master-cut-off": "10 isolate master_leader",
    "master-starved": "10 starve master_leader",
    "two-killed": "10 kill master_leader,10 kill master_leader",
    # Owners come back at the end, or their workers would take 20 s more to time out.
    "owner-killed": "10 kill owner 2,20 restart owner",
    "owner-stopped": "10 pause owner 2,20 resume owner",
    "zone-killed": "10 kill owner 3,10 kill owner 7,20 restart owner,20 restart owner",
    "zone-stopped": "10 pause owner 3,10 pause owner 7,20 resume owner,20 resume owner",
}
MOST_P99, MOST_P999, LEAST_HITS = 1.5, 5.0, 0.95
MOST_P99_WITHOUT_A_ZONE, MOST_P99_IN_REPAIR = 3.0, 2.0


def waits(report: dict[str, Any], what: str, is_zone: bool) -> tuple[str, bool]:
    calm = report.get(f"calm_{what}_us")
    if not calm or not calm["count"]:
        return f"{what} not timed", True
    after = report["faults"][0][f"other_hosts_{what}_us"]
    p99, p999 = after["p99"] / calm["p99"], after["p999"] / calm["p99"]
    text = (
        f"{what} calm {calm['p99'] / 1e3:.2f}, {after['p99'] / 1e3:.2f} ({p99:.2f}x),"
        f" {after['p999'] / 1e3:.1f} ({p999:.1f}x)"
    )
    return (
        text,
        p99 <= MOST_P99_WITHOUT_A_ZONE if is_zone else p99 <= MOST_P99 and p999 <= MOST_P999,
    )


def in_repair(report: dict[str, Any]) -> tuple[str, bool]:
    p99 = report["faults"][0]["other_hosts_in_repair_us"]["p99"] / report["calm_restore_us"]["p99"]
    return f"in repair {p99:.2f}x", p99 <= MOST_P99_IN_REPAIR


def hits(report: dict[str, Any]) -> tuple[str, bool]:
    if "calm_byte_hit_ratio" not in report:
        return "hits not counted", True
    share = report["faults"][0]["other_hosts_byte_hit_ratio"] / report["calm_byte_hit_ratio"]
    return f"hits {share:.1%}", share >= LEAST_HITS


def run(bench: str, name: str, more_flags: list[str]) -> bool:
    is_zone = name.startswith("zone")
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder, "report.json")
        command = [
            bench,
            *REPLAY.split(),
            "--faults",
            FAULTS[name],
            *["--zones", "4"] * is_zone,
            "--json",
            str(path),
            *more_flags,
        ]
        ended = subprocess.run(command, capture_output=True, text=True, check=False)
        if not path.exists():
            print(f"{name}: {ended.stderr.strip()[-200:]}", flush=True)
            return False
        report = json.loads(path.read_text())
    errors = [fault["error"] for fault in report["faults"] if fault["error"]]
    if report["wrong_answers"]:
        errors.append(f"{report['wrong_answers']} WRONG ANSWERS")
    figures = [waits(report, "restore", is_zone), waits(report, "lookup", is_zone), hits(report)]
    if is_zone or name.startswith("owner"):
        figures.append(in_repair(report))
    is_met = not errors and all(met for _, met in figures)
    texts = [text for text, _ in figures] + errors
    print(f"{name}: {'; '.join(texts)}; {'met' if is_met else 'MISSED'}", flush=True)
    return is_met


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to the replay.")
    parser.add_argument("--bench", default="build/bin/poolkv-bench")
    parser.add_argument("--only", nargs="+", choices=FAULTS, default=list(FAULTS))
    options, more_flags = parser.parse_known_args()
    results = [run(options.bench, name, more_flags) for name in options.only]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
