#!/usr/bin/env python3
"""Restarts every owner of a full fleet in turn under `chat`, and holds the run against its calm.

The waits are those of the hosts whose turn it is not. The hits are those of all hosts.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

MOST_MOVED, LEAST_HITS, MOST_P99 = 0.02, 0.97, 1.5

Json = dict[str, Any]


def replay(options: argparse.Namespace, folder: str, more_flags: list[str]) -> tuple[Json, str]:
    """The report, and the fleet's events."""
    tool, report = options.bin / "poolkv", Path(folder, "report.json")
    turns = [options.calm + options.turn * host for host in range(options.owners + 1)]
    faults = [f"{due} roll owner {host}" for host, due in enumerate(turns[:-1])]
    command = [options.bin / "poolkv-bench", "replay", "--workload", "chat", "--dir", folder]
    command += ["--duration", turns[-1], "--load", options.load, "--faults", ",".join(faults)]
    with (
        tempfile.TemporaryFile("w+") as events,
        subprocess.Popen(
            [tool, "events", "--dir", folder], stdout=events, stderr=subprocess.DEVNULL
        ) as follower,
    ):
        try:
            command += ["--json", report, *more_flags]
            subprocess.run(list(map(str, command)), stdout=subprocess.DEVNULL, check=False)
        finally:
            follower.kill()
        events.seek(0)
        return json.loads(report.read_text()), events.read()


def judge(report: Json, events: list[Json], pool_bytes: int) -> bool:
    rolling = report["rolling"]
    lost = sum(event["event"] in ("loss", "gap") for event in events)
    moved = sum(event["size"] for event in events if event["event"] == "repair")
    moved /= report["saved_fill"] * pool_bytes
    hits = rolling["byte_hit_ratio"] / report["calm_byte_hit_ratio"]
    ideal = rolling["ideal_lru_byte_hit_ratio"] / rolling["calm_ideal_lru_byte_hit_ratio"]
    calm, p99 = report["calm_restore_us"]["p99"], rolling["other_hosts_restore_us"]["p99"]
    errors = [fault["error"] for fault in report["faults"] if fault["error"]]
    is_met = moved < MOST_MOVED and hits > LEAST_HITS and p99 <= MOST_P99 * calm
    is_met &= not (lost or errors or report["wrong_answers"])
    print(
        f"{report['pool_fill']:.0%} full ({report['saved_fill']:.0%} saved), {lost} lost,"
        f" {report['wrong_answers']} wrong, {moved:.2%} moved, hits {hits:.1%} (LRU {ideal:.1%}),"
        f" p99 {calm / 1e3:.1f} to {p99 / 1e3:.1f} ms ({p99 / calm:.2f}x),"
        f" {report['failed_requests']} failed, {report['stolen_seconds']:.1f} s stolen;",
        *errors,
        "met" if is_met else "MISSED",
    )
    return is_met


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to the replay.")
    parser.add_argument("--bin", type=Path, default=Path("build/bin"))
    parser.add_argument("--owners", type=int, default=8)
    parser.add_argument("--pool-mib", type=int, default=1024)
    parser.add_argument("--load", type=float, default=5)
    parser.add_argument("--calm", type=float, default=18, help="seconds before the first restart")
    parser.add_argument("--turn", type=float, default=2, help="seconds for each owner")
    parser.add_argument("--no-keepers", action="store_true", help="so that each restart drains")
    options, more_flags = parser.parse_known_args()
    tool = options.bin / "poolkv"
    shape = ["--owners", str(options.owners), "--pool", f"{options.pool_mib}MiB"]
    shape += ["--no-keepers"] * options.no_keepers
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(
            [tool, "up", "--detach", "--dir", folder, *shape], stdout=subprocess.DEVNULL, check=True
        )
        try:
            report, events = replay(options, folder, more_flags)
        finally:
            subprocess.run([tool, "down", "--dir", folder], check=True)
    told = [json.loads(line) for line in events.split("\n")[:-1]]
    return 0 if judge(report, told, options.owners * options.pool_mib << 20) else 1


if __name__ == "__main__":
    sys.exit(main())
