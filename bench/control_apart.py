#!/usr/bin/env python3
"""Runs `poolkv-bench control` with masters and owners on separate machines.

Make credentials with `poolkv credentials`, and copy them to every machine. Run `master` on each of
--masters, `mirror` for each real owner that is to answer lookups, and then `owners` on each of the
other machines. Without mirrors, lookups go to the masters. Give the owners' reports to `summary`.
Flags that are not listed here go to the daemon or to `poolkv-bench control`.
"""

import argparse
import contextlib
import json
import os
import signal
import statistics
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

Report = dict[str, Any]


def run_master(options: argparse.Namespace, flags: list[str]) -> None:
    """Founds a new fleet's master, with an echo on the same port number of UDP."""
    listen = f"{options.host}:{options.masters[options.index].rpartition(':')[2]}"
    names = ",".join(f"m{index}={address}" for index, address in enumerate(options.masters))
    master = [f"{options.programs}/poolkv-master", f"--name=m{options.index}", f"--masters={names}"]
    master += [f"--listen={listen}", f"--credentials={options.credentials}/master"]
    master += [f"--data-dir={options.dir}", *flags]
    subprocess.run([*master, "--format"], check=True)
    echo = [f"{options.programs}/poolkv-bench", "echo", "--listen", listen, "--dir", options.dir]
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    children = [subprocess.Popen(command) for command in (master, echo)]
    status = 0
    with contextlib.suppress(KeyboardInterrupt):
        status = children[0].wait()
    for child in children:
        child.kill()
        child.wait()
    sys.exit(status)


def run_mirror(options: argparse.Namespace, flags: list[str]) -> None:
    """Its pool bounds its tables: one of 1 GiB is good for nearly three million records."""
    name = f"mirror{options.index}"
    command = [f"{options.programs}/poolkv-owner", f"--name={name}", f"--machine={name}"]
    command += [f"--masters={','.join(options.masters)}", f"--listen={options.listen}"]
    command += [f"--socket={options.dir}/{name}.sock", f"--state-dir={options.dir}"]
    command += [f"--pool={options.pool}", f"--credentials={options.credentials}/owner"]
    os.execv(command[0], [*command, *flags])


def run_owners(options: argparse.Namespace, flags: list[str]) -> None:
    command = [f"{options.programs}/poolkv-bench", "control", f"--name=o{options.index}-"]
    command += ["--connect", *options.masters, "--echo", *options.masters]
    os.execv(command[0], [*command, f"--credentials={options.credentials}/owner", *flags])


def describe(reports: list[Report], name: str) -> str:
    steps = [report[name] for report in reports]

    def rate(kind: str) -> str:
        return f"{sum(step['per_second'][kind] for step in steps) / 1e3:.4g}k"

    def spread(waits: Callable[[Report], Report]) -> str:
        p50, p99 = ([waits(step)[rank] / 1e3 for step in steps] for rank in ("p50", "p99"))
        return f"{statistics.median(p50):.1f}/{statistics.median(p99):.1f}ms (worst {max(p99):.1f})"

    return (
        f"x{steps[0]['load']:g} lookups {rate('lookups')} refused {rate('refused_lookups')},"
        f" puts {rate('puts')} refused {rate('refused_writes')},"
        f" questions {rate('questions')},"
        f" frames {rate('frames_to_masters')},"
        f" round {spread(lambda step: step['calm']['lookup_us'])},"
        f" bare {spread(lambda step: step['bare']['round_trip_us'])}"
    )


def summarize(options: argparse.Namespace, _flags: list[str]) -> None:
    reports = [json.loads(path.read_text()) for path in options.reports]
    for name in reports[0]:
        if name.startswith("step_"):
            print(describe(reports, name))
    totals = {
        "leases lost": sum(report["all_loads"]["leases_lost"] for report in reports),
        "elections heard": sum(report["all_loads"]["elections_heard"] for report in reports),
        "wrong answers": sum(report["wrong_answers"] for report in reports),
        "machines": len(reports),
        "late": sum(report.get("started_late", False) for report in reports),
    }
    print(", ".join(f"{name} {count}" for name, count in totals.items()))


def main() -> None:
    node = argparse.ArgumentParser(add_help=False)
    node.add_argument("index", type=int, help="of this machine among those of its kind, from 0")
    node.add_argument("--masters", required=True, type=lambda text: text.split(","))
    node.add_argument("--credentials", required=True)
    node.add_argument("--programs", default="build/bin")
    parser = argparse.ArgumentParser(description=__doc__)
    roles = parser.add_subparsers(required=True)
    master = roles.add_parser("master", parents=[node], allow_abbrev=False)
    master.add_argument("--dir", required=True, help="an empty folder")
    master.add_argument("--host", default="0.0.0.0", help="the address to listen on")
    master.set_defaults(run=run_master)
    mirror = roles.add_parser("mirror", parents=[node], allow_abbrev=False)
    mirror.add_argument("--dir", required=True, help="a folder for its socket and its state")
    mirror.add_argument("--listen", required=True, help="HOST:PORT, which the others can reach")
    mirror.add_argument("--pool", default="1GiB")
    mirror.set_defaults(run=run_mirror)
    roles.add_parser("owners", parents=[node], allow_abbrev=False).set_defaults(run=run_owners)
    summary = roles.add_parser("summary", help="waits are p50/p99 on the median machine")
    summary.add_argument("reports", nargs="+", type=Path)
    summary.set_defaults(run=summarize)
    options, flags = parser.parse_known_args()
    options.run(options, flags)


if __name__ == "__main__":
    main()
