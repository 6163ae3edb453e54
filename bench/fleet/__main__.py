"""The main job on a fleet of separate machines, and where its time goes.

Copy the programs, this folder and the output of `poolkv credentials` to every machine. Run `master`
or `host` on each, with the same flags, and give all their records to `table`. A machine uses the
port in its address, and the next two. Flags that are not listed here go to its daemon.
"""

import argparse
import signal
from pathlib import Path

from bench.fleet.machine import Machine
from bench.fleet.plans import PLANS


def addresses(text: str) -> list[str]:
    return text.split(",")


def main() -> None:
    machine = argparse.ArgumentParser(add_help=False)
    add = machine.add_argument
    add("index", type=int, help="of this machine in its list, from 0")
    add("--masters", required=True, type=addresses, help="HOST:PORT,...")
    add("--hosts", required=True, type=addresses, help="HOST:PORT,...")
    add("--credentials", required=True)
    add("--plan", required=True, choices=PLANS)
    add("--start-at", required=True, type=int, help="a Unix time, after the traces can be made")
    add("--dir", required=True, type=Path, help="a new folder for the daemon's files and logs")
    add("--out", required=True, type=Path, help="the folder for this machine's record")
    add("--programs", default="build/bin")
    add("--bind", default="0.0.0.0", help="the address to listen on")
    add("--store", default="poolkv-copies", help="or memcached-tls, with the plan `steady` alone")
    add("--pool", default="256MiB")
    add("--load", type=float, default=1, help="of `chat`, where the plan does not multiply it")
    add("--shrink", type=int, default=4, help="divides the blocks' sizes")
    add("--seed", type=int, default=1)
    add("--replay-flags", default="", help="more flags for `poolkv-bench replay`")
    add("--shorten", type=float, default=1, help="divides the plan's times, for a rehearsal")
    add("--linger", type=float, default=8, help="seconds that daemons stay after the plan")
    parser = argparse.ArgumentParser("python3 -m bench.fleet", description=__doc__)
    roles = parser.add_subparsers(required=True, dest="role")
    for role in ("master", "host"):
        roles.add_parser(role, parents=[machine], allow_abbrev=False)
    roles.add_parser("table").add_argument("records", nargs="+", type=Path)
    options, daemon_flags = parser.parse_known_args()
    if options.role == "table":
        from bench.fleet import table  # It needs NumPy, which the fleet's machines may lack.

        raise SystemExit(table.show(options.records))
    if not options.store.startswith("poolkv") and (options.role, options.plan) != (
        "host",
        "steady",
    ):
        parser.error("another --store has only hosts, and only --plan steady")
    options.daemon_flags = daemon_flags
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    Machine(options, PLANS[options.plan].shortened(options.shorten)).run()


main()
