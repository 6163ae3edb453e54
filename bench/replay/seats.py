#!/usr/bin/env python3
"""Sums up a replay on separate machines, from the JSON of each `replay --seat` and each `bare`.

Only restores that crossed the network are held against the wire. The yardstick for each is the
median bare round trip, and the median bare fetch among those of about its size.
"""

import argparse
import json
import sys
from collections import defaultdict
from pathlib import Path
from statistics import median, quantiles
from typing import Any

SIZE_CLASS = 32 << 10
LEAST_HITS, MOST_OVER_BARE = 0.95, 2.0

Report = dict[str, Any]


def rows(reports: list[Report], table: str) -> list[Report]:
    return [row for report in reports for row in report.get(table, [])]


def print_service(seats: list[Report]) -> None:
    def total(figure: str) -> float:
        return float(sum(seat[figure] for seat in seats))

    def spread(figure: str) -> str:
        waits = [seat["restore_us"][figure] / 1e3 for seat in seats]
        return f"{figure} {median(waits):.2f} ms on the median machine, {max(waits):.2f} at worst"

    refused = sum(seat["refused_put_share"] * seat["puts_per_second"] for seat in seats)
    print(
        f"{len(seats)} machines, {total('timed_requests'):.0f} timed restores, "
        f"{total('verified_gb_per_second'):.2f} GB/s verified\n"
        f"{total('wrong_answers'):.0f} wrong, {total('failed_requests'):.0f} failed, "
        f"{total('abandoned_requests'):.0f} abandoned, "
        f"{refused / max(total('puts_per_second'), 1):.2%} of puts refused\n"
        f"All restores: {spread('p50')}; {spread('p99')}"
    )


def has_enough_hits(seats: list[Report]) -> bool:
    asked = sum(seat["asked_bytes"] for seat in seats)
    hits = sum(seat["byte_hit_ratio"] * seat["asked_bytes"] for seat in seats) / asked
    ideal = seats[0]["ideal_lru_byte_hit_ratio"]
    print(f"Byte hits {hits:.1%}, an ideal LRU's {ideal:.1%}: {hits / ideal:.3f} of those")
    return bool(hits >= LEAST_HITS * ideal)


def is_near_the_wire(seats: list[Report], bares: list[Report]) -> bool:
    restores = rows(seats, "small_remote_restores")
    if len(restores) < 2:
        sys.exit("hardly any restore of up to 1 MiB crossed the network; try --shrink")
    round_trip = median(row["us"] for row in rows(bares, "round_trips"))
    samples = defaultdict(list)
    for row in rows(bares, "fetches"):
        samples[row["bytes"] // SIZE_CLASS].append(row["us"])
    fetches = {size: median(times) for size, times in samples.items()}
    fetch = median(
        fetches[min(fetches, key=lambda size: abs(size - row["bytes"] // SIZE_CLASS))]
        for row in restores
    )
    waits = [row["us"] for row in restores]
    over_bare = median(waits) / (round_trip + fetch)
    print(
        f"{len(restores)} remote restores of up to 1 MiB, of "
        f"{median(row['bytes'] for row in restores) / 1024:.0f} KiB at the median: "
        f"p50 {median(waits):.0f} µs, p99 {quantiles(waits, n=100)[-1]:.0f} µs\n"
        f"Bare round trip {round_trip:.0f} µs and fetch {fetch:.0f} µs, on {len(bares)} machines: "
        f"the p50 is {over_bare:.2f} times their sum"
    )
    return bool(over_bare <= MOST_OVER_BARE)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", nargs="+", type=Path, help="of both kinds, in any order")
    reports = [json.loads(path.read_text()) for path in parser.parse_args().reports]
    seats = [report for report in reports if "restore_us" in report]
    bares = [report for report in reports if "fetches" in report]
    if not seats or not bares or len(seats) != seats[0]["hosts"]:
        sys.exit(f"{len(seats)} reports are of seats and {len(bares)} of `bare`; give every one")
    print_service(seats)
    aims = [has_enough_hits(seats), is_near_the_wire(seats, bares)]
    met = all(aims) and not any(seat["wrong_answers"] for seat in seats)
    print(
        f"The aims, {LEAST_HITS} of the hits and at most {MOST_OVER_BARE:g} times the wire with no "
        f"wrong answer, are {'met' if met else 'MISSED'}."
    )


if __name__ == "__main__":
    main()
