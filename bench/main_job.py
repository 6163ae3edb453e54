#!/usr/bin/env python3
"""Runs the cases by which poolkv is judged, and prints a line or a few for each.

A replay runs on each store in turn, and CASE@LOAD gives it another load. Waits are p50/p99, in
milliseconds for replays. Hits are a share of an ideal LRU's. Run this from the project's root.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

AGENTS = "agent_trace.jsonl"
CONVERSATIONS = "conversation_trace.jsonl"
REPLAY = "replay --owners 8"
SMALL = "--block-size 256KiB --pool 512MiB"
# The trace, if any, and the other flags, which end with the load.
REPLAYS = {
    "chat": ("", "--workload chat --pool 1GiB --workers 24 --duration 9 --load 7"),
    "agents": (AGENTS, f"{SMALL} --load 20"),
    "agents-fast": (AGENTS, f"{SMALL} --workers 24 --requests 1700 --load 60"),
    "conversations": (CONVERSATIONS, "--pool 2GiB --requests 3000 --load 70"),
    "conversations-fast": (CONVERSATIONS, f"{SMALL} --workers 24 --requests 7000 --load 250"),
    # Requests go to random hosts, so about 2 hits in 32 are local. 600 hosts would have fewer.
    "agents-wide": (
        AGENTS,
        "--owners 32 --block-size 256KiB --pool 256MiB --workers 6 --requests 1700 --load 60",
    ),
    # At 70% of memcached's knee. The traces' blocks are then of 1 MiB.
    "chat-knee": ("", "--workload chat --pool 1GiB --workers 24 --duration 9 --load 8.3"),
    "agents-knee": (AGENTS, "--pool 2GiB --workers 24 --requests 1000 --load 17.8"),
    "conversations-knee": (CONVERSATIONS, "--pool 2GiB --workers 24 --requests 5000 --load 118"),
    "burst": ("", "--workload burst --pool 1GiB --workers 24 --load 7"),
    "long": ("", "--workload long --pool 2GiB --workers 1 --duration 30 --load 2"),
}
# Hits with disks of eight times the pools, which may write all of what the trace saves without one,
# 25% or 8%. Those limits, in KiB, are lowered by the minute's worth that an owner may run ahead.
TINY = "--block-size 16KiB --pool 32MiB --disk 256MiB --server-flags=--disk-write-limit="
REPLAYS |= {
    "disk-agents": (AGENTS, f"{TINY}0 --load 10"),
    "disk-agents-25": (AGENTS, f"{TINY}668KiB --load 4"),
    "disk-agents-8": (AGENTS, f"{TINY}214KiB --load 4"),
    "disk-conversations": (CONVERSATIONS, f"{TINY}0 --load 30"),
    "disk-conversations-25": (CONVERSATIONS, f"{TINY}767KiB --load 15"),
    "disk-conversations-8": (CONVERSATIONS, f"{TINY}245KiB --load 15"),
}
# With disks too, the conversations' hits are all from memory here, and 98% of the agents'.
IN_MEMORY = {
    "agents-in-memory": (AGENTS, "--block-size 128KiB --pool 512MiB --requests 900 --load 30"),
    "conversations-in-memory": (
        CONVERSATIONS,
        "--block-size 32KiB --pool 512MiB --requests 3000 --load 70",
    ),
}
REPLAYS |= IN_MEMORY | {
    f"disk-{name}": (trace, f"--disk 4GiB {flags}") for name, (trace, flags) in IN_MEMORY.items()
}
WRONG_ANSWERS = 3  # The benchmark's exit status.

Report = dict[str, Any]


def waits(figures: Report) -> str:
    milliseconds = (figures[name] / 1e3 for name in ("p50", "p99"))
    return "/".join(f"{each:.{1 if each < 100 else 0}f}" for each in milliseconds)


def service(part: Report) -> str:
    hits = part["byte_hit_ratio"] / part["ideal_lru_byte_hit_ratio"]
    return (
        f"{waits(part['restore_us'])} {waits(part['save_us'])} {hits:.3f} "
        f"{part['local_hit_share']:.0%} {100 * part['refused_put_share']:.2g}%"
    )


def describe_replay(report: Report) -> str:
    text = f"{service(report)} {report['verified_gb_per_core_second']:.3f}"
    if "stolen_seconds" in report:  # --bench may name an older program.
        text += f" {report['stolen_seconds']:.1f}"
    for name in ("wrong_answers", "failed_requests", "abandoned_requests", "cold_buffers"):
        if report.get(name):
            text += f" {name.partition('_')[0]}={report[name]}"
    if "disk_hit_share" in report:
        text += " hit {byte_hit_ratio:.1%}, {disk_hit_share:.0%} from disk,".format(**report)
        text += f" wrote {report['disk_written_bytes'] / 1e9:.2f} GB"
    if not report["kept_up"]:
        text += " behind"
    for period, part in report.get("burst", {}).items():
        text += f"\n {period} {service(part)}"
    return text


def against_bare(part: Report) -> str:
    rows = [*part["get"], *(row | {"block": "32 MiB"} for row in part["restore_of_32"])]
    return "; ".join(
        f"{p50['block']} {p50['poolkv_us']:.0f}/{p99['poolkv_us']:.0f}us"
        f" {p50['poolkv_us'] / p50['bare_sealed_us']:.2f}x{p50['bare_sealed_us']:.0f}"
        f" plain {p50['bare_plain_us']:.0f}"
        for p50, p99 in zip(rows[::2], rows[1::2], strict=True)
    )


def describe_copies(report: Report) -> str:
    return f"{against_bare(report['copies'])}\nmatched {against_bare(report['copies_after_match'])}"


def describe_full_rate(report: Report) -> str:
    line = "{block} {get_p50_us:.0f}/{get_p99_us:.0f}us save {save_p50_us:.0f}/{save_p99_us:.0f}"
    return "; ".join(f"{line.format(**row)} failed={row['failed']}" for row in report["full_rate"])


def describe_prefix(report: Report) -> str:
    prefix = report["prefix"]
    rates = "{sealed_gb_per_second:.1f} ({plain_gb_per_second:.1f} plain) on {streams}"
    bare = ", ".join(rates.format(**row) for row in prefix["bare"])
    return f"{prefix['gb_per_second']:.1f} GB/s evicted={prefix['evictions']} bare {bare} streams"


def describe_disk(report: Report) -> str:
    lines = [
        "{block} fio {fio:.1f} GB/s ".format(**row)
        + " ".join(f"{way} {row[way] / row['fio']:.2f}x" for way in ("own", "other", "views"))
        for row in report["gb_per_second"]
    ]
    return "\n".join([*lines, f"loaded {report['loaded_share']:.0%}"])


def describe_match(report: Report) -> str:
    return "{keys} keys {p50_us:.0f}/{p99_us:.0f}us".format(**report["match"])


def describe_local(report: Report) -> str:
    verified = report["without_trust"]["worst_p99_us"]
    return f"worst p99 {report['worst_p99_us']:.2f}us, verified {verified:.0f}"


def describe_fanout(report: Report) -> str:
    line = "{hosts} hosts {median_ms:.0f}ms worst {worst_ms:.0f} short={short_restores}"
    return "; ".join(line.format(**row) for row in report["last_reader"])


def describe_flood(report: Report) -> str:
    return (
        f"put {waits(report['put_us'])}ms {report['put_p99_against_room']:.2f}x"
        f" restore {waits(report['restore_us'])} {report['restore_p99_against_calm']:.2f}x"
        f" hits {report['hits_against_calm']:.3f} refused {report['refused_put_share']:.2%}"
    )


def describe_load(step: Report) -> str:
    rates = {name: f"{rate / 1e3:.4g}k" for name, rate in step["per_second"].items()}
    served = "lookups {lookups} refused {refused_lookups}, puts {puts} refused {refused_writes}"
    cores = step["cores"]
    busiest, share = max(cores["busiest_thread"].items(), key=lambda thread: thread[1])
    return (
        f"x{step['load']:g} {served.format(**rates)}, round {waits(step['calm']['lookup_us'])}ms"
        f" {step['p99_over_bare']['lookup']:.1f}x bare, cores {cores['masters']:.1f}"
        f" ({busiest} {share:.2f}) owners {cores['owners']:.1f} stolen {cores['stolen']:.1f}"
        f" own lateness {waits(step['calm']['own_lateness_us'])}"
    )


def describe_control(report: Report) -> str:
    steps = [step for name, step in report.items() if name.startswith("step_")]
    memory = (steps[-1]["masters"][f"memory_bytes{when}"] for when in ("_at_first", "_halfway", ""))
    lines = [
        *map(describe_load, steps),
        "leases lost {leases_lost}, elections heard {elections_heard}, GB ".format(
            **report["all_loads"]
        )
        + " ".join(f"{size / 1e9:.2f}" for size in memory),
    ]
    if after := report.get("after_fault"):
        line = "refused {refused_lookups} lookups and {refused_writes} writes".format(**after)
        line += f", leases lost {after['leases_lost']}, repairs {report['repairs']}"
        line += f", own lateness {waits(after['own_lateness_us'])}"
        lines.append(f"fault: round {waits(after['lookup_us'])}ms, {line}")
    if reclaimed := report.get("reclaimed"):
        lines.append("reclaimed {copies} in {seconds:.1f}s".format(**reclaimed))
    if burst := report.get("burst"):
        line = "{undecided_at_once} at once, {committed} committed, {aborted} aborted"
        lines.append(f"burst: {line.format(**burst)} in {burst['seconds']:.1f}s")
    return "\n".join(lines)


def describe_limits(report: Report) -> str:
    memory = report["memory_gb_per_second"]
    times = "{copy_us[p50]:.0f}us, sealed {sealed_us[p50]:.0f}"
    tcp = {(row["bytes"] >> 10, row["streams"]): times.format(**row) for row in report["tcp"]}
    return (
        " ".join(f"{name} {rates['one_thread']:.1f}" for name, rates in memory.items())
        + f" GB/s; TCP 256 KiB {tcp[256, 1]}; 32 MiB on 4 {tcp[32 << 10, 4]};"
        f" wake-up {report['wake_up_us']['after_idling']['p50']:.0f};"
        f" TLS {report['polled_round_trip_us']['tls']['p50']:.0f}"
    )


FLEET = "control --owners 600 --masters 5 --keys 17000000"
# Each load is measured from two seconds after the one before it has ended.
CONTROL = {
    "control": f"{FLEET} --duration 8",
    "control-long": f"{FLEET} --duration 300",
    "control-spin": f"{FLEET} --duration 8 --master-flag=--spin=20ms",
    "control-overload": f"{FLEET} --duration 4 --load 1 1.5 2 1",
    "control-half-cores": f"{FLEET} --duration 4 --master-cores 5 --load 0.25 0.5 1 2 0.25",
    "control-stalls": f"{FLEET} --duration 8 --load 1 1 1 --stall-ms 0 100 0",
    "control-failover": f"{FLEET} --duration 4 --fault kill --burst 2000000 --fault-duration 10",
    "control-heirs": f"{FLEET} --duration 4 --restart-owners 60 --keep-pools --fault-duration 20",
    "control-wide": "control --owners 2000 --masters 5 --keys 17000000 --duration 8 --load 0.3",
    # The last load is 4 million lookups and a million puts a second.
    "control-ceiling": "control --owners 2000 --masters 1 --duration 4 --load 0.4 0.6 0.8 1",
}

# Of poolkv alone. "2.50x100" is a p50 of 2.5 times a bare sealed copy's, which took 100
# microseconds. "plain 60" is the time of a bare copy in the clear.
OTHERS: dict[str, tuple[str, Callable[[Report], str]]] = {
    "limits": ("limits --duration 0.2", describe_limits),
    "views": ("remote --only wire --samples 200", against_bare),
    "copies": ("remote --only copies --samples 200", describe_copies),
    "full-rate": ("remote --only full-rate", describe_full_rate),
    "prefix": ("remote --only prefix", describe_prefix),
    "disk-prefix": ("disk", describe_disk),
    "match": ("remote --only match --samples 100", describe_match),
    "local": ("local --seconds 0.5", describe_local),
    "fanout": ("fanout --hosts 8 32 --rounds 5", describe_fanout),
    "flood": ("flood", describe_flood),
    **{name: (flags, describe_control) for name, flags in CONTROL.items()},
}
PYTHON = "env PYTHONPATH=tests .venv/bin/python"
FROM_PYTHON = {"python": "bench/python/remote_restore.py", "disk-python": "bench/python/disk.py"}


class BrokeOff(Exception):
    def __init__(self, ran: subprocess.CompletedProcess[str]) -> None:
        super().__init__("broke off: " + ran.stderr.strip().rpartition("\n")[2])


def report_of(command: list[str]) -> Report:
    with tempfile.NamedTemporaryFile() as file:
        command = [*command, "--json", file.name]
        ran = subprocess.run(command, capture_output=True, text=True, check=False)
        if ran.returncode not in (0, WRONG_ANSWERS):
            raise BrokeOff(ran)
        return {"wrong_answers": int(ran.returncode == WRONG_ANSWERS), **json.load(file)}


def measure(command: list[str], describe: Callable[[Report], str]) -> tuple[int, str]:
    try:
        report = report_of(command)
    except BrokeOff as error:
        return 1, str(error)
    text = describe(report)
    return (WRONG_ANSWERS, f"{text} WRONG") if report["wrong_answers"] else (0, text)


def run_case(case: str, options: argparse.Namespace) -> Iterator[tuple[int, str]]:
    """The exit status and the text of each run."""
    name, _, load = case.partition("@")
    if name in REPLAYS:
        trace, flags = REPLAYS[name]
        command = [options.bench, *REPLAY.split(), *flags.split()]
        command[-1] = load or command[-1]
        command += ["--trace", str(Path(options.traces, trace))] if trace else []
        for store in options.stores.split(","):
            if "--disk" in command and not store.startswith("poolkv"):
                continue
            status, text = measure([*command, "--store", store], describe_replay)
            yield status, f"{store} {text}"
    elif name in OTHERS:
        flags, describe = OTHERS[name]
        yield measure([options.bench, *flags.split(), *options.flags.split()], describe)
    else:
        command = [*PYTHON.split(), FROM_PYTHON[name]]
        ran = subprocess.run(command, capture_output=True, text=True, check=False)
        yield (1, str(BrokeOff(ran))) if ran.returncode else (0, "; ".join(ran.stdout.splitlines()))


def parse_options() -> argparse.Namespace:
    names = [*REPLAYS, *OTHERS, *FROM_PYTHON]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", metavar="CASE", help=", ".join(names))
    parser.add_argument("--stores", default="poolkv-copies,poolkv-plain,memcached,memcached-tls")
    parser.add_argument("--traces", default=".", help=f"the folder of {AGENTS} and {CONVERSATIONS}")
    parser.add_argument("--bench", default="build/bin/poolkv-bench")
    parser.add_argument("--flags", default="", help="more of them, for cases that are no replays")
    options = parser.parse_args()
    if not Path(options.bench).is_file():
        parser.error(f"{options.bench} is missing; run `make`, or see --bench")
    for case in options.cases:
        trace, _ = REPLAYS.get(case.partition("@")[0], (None, None))
        if trace is None and case not in names:
            parser.error(f"{case} is not a case; there are {', '.join(names)}")
        if trace and not Path(options.traces, trace).is_file():
            parser.error(f"{Path(options.traces, trace)} is missing; see --traces")
    return options


def main() -> int:
    options = parse_options()
    worst = 0
    if any(case.partition("@")[0] in REPLAYS for case in options.cases):
        print("store restore save hits local refused GB/core-s stolen-s")
    for case in options.cases:
        print(f"# {case}")
        for status, text in run_case(case, options):
            print(text, flush=True)
            worst = max(worst, status)
    return worst


if __name__ == "__main__":
    sys.exit(main())
