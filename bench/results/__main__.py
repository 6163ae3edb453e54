"""Measures a commit, and writes docs/results.md and its chart. `make results` does both."""

import argparse
import sys
from pathlib import Path

from bench.main_job import BrokeOff
from bench.results.chart import chart
from bench.results.measure import Bench
from bench.results.page import page
from bench.results.record import Rounds


def measure(options: argparse.Namespace) -> None:
    bench = Bench(options.bench)
    for _ in range(options.rounds):
        print(bench.measure_round(options.commit, options.traces).encode(), flush=True)


def render(options: argparse.Namespace) -> None:
    rounds = Rounds(line for file in options.records for line in file.read_text().splitlines())
    texts = {
        "results.jsonl": "".join(f"{each.encode()}\n" for each in rounds),
        "results.md": page(rounds),
        "images/results.svg": chart(rounds),
    }
    (options.docs / "images").mkdir(exist_ok=True)
    for name, text in texts.items():
        (options.docs / name).write_text(text, encoding="utf-8")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.results", description=__doc__)
    steps = parser.add_subparsers(required=True)
    step = steps.add_parser("measure", help="print a line of JSON for each round")
    step.add_argument("traces", nargs="*", type=Path, metavar="TRACE")
    step.add_argument("--commit", required=True, help="that the programs were built from")
    step.add_argument("--rounds", type=int, default=3)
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
