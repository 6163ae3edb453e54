"""Measures a commit, and writes docs/results.md and its chart. `make results` does both."""

import argparse
import sys
from pathlib import Path

from bench.main_job import BrokeOff
from bench.results.chart import chart
from bench.results.measure import Bench, this_machine, workloads_of
from bench.results.page import page
from bench.results.record import OTHER_PARTS, Rounds, encode


def measure(options: argparse.Namespace) -> None:
    workloads = workloads_of(options.traces)
    known = [*workloads, *OTHER_PARTS]
    parts = options.parts.split(",") if options.parts else known
    if unknown := [part for part in parts if part not in known]:
        raise ValueError(f"{unknown[0]} is not a part; there are {', '.join(known)}")
    bench = Bench(options.bench, workloads, all_peers=not options.only_memcached)
    for part in parts * options.rounds:
        print(encode(options.commit, this_machine(), part, bench.measure(part)), flush=True)


def render(options: argparse.Namespace) -> None:
    rounds = Rounds(line for file in options.records for line in file.read_text().splitlines())
    texts = {
        "results.jsonl": "".join(f"{line}\n" for each in rounds for line in each.lines()),
        "results.md": page(rounds),
        "images/results.svg": chart(rounds),
    }
    (options.docs / "images").mkdir(exist_ok=True)
    for name, text in texts.items():
        (options.docs / name).write_text(text, encoding="utf-8")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.results", description=__doc__)
    steps = parser.add_subparsers(required=True)
    step = steps.add_parser("measure", help="print a line of JSON for each part of each round")
    step.add_argument("traces", nargs="*", type=Path, metavar="TRACE")
    step.add_argument("--commit", required=True, help="that the programs were built from")
    step.add_argument("--rounds", type=int, default=3)
    step.add_argument("--parts", help=f"only these workloads, or {', '.join(OTHER_PARTS)}")
    step.add_argument("--only-memcached", action="store_true", help="leave out the slower peers")
    step.add_argument("--bench", default="build/bin/poolkv-bench")
    step.set_defaults(run=measure)
    step = steps.add_parser("render", help="write the page, the chart and their records")
    step.add_argument("records", nargs="+", type=Path, metavar="FILE", help="with such lines")
    step.add_argument("--docs", type=Path, default=Path("docs"))
    step.set_defaults(run=render)
    options = parser.parse_args()
    try:
        options.run(options)
    except (BrokeOff, OSError, ValueError) as error:
        sys.exit(f"results: {error}")


if __name__ == "__main__":
    main()
