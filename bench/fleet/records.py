"""The records of a fleet's machines, merged."""

import json
import lzma
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from bench.fleet.meters import CPU_STATES
from bench.fleet.plans import PLANS, Phase

Record = dict[str, Any]
Column = NDArray[Any]


def percentile(values: ArrayLike, rank: float) -> float:
    array = np.asarray(values)
    return float(np.percentile(array, rank, method="higher")) if array.size else 0


@dataclass
class Requests:
    """The columns of `poolkv-bench replay --records`, and `host` and `due`, in seconds."""

    columns: dict[str, Column]

    def __getitem__(self, name: str) -> Column:
        return self.columns[name]

    def __len__(self) -> int:
        return len(self["due"])

    def where(self, chosen: Column) -> "Requests":
        return Requests({name: column[chosen] for name, column in self.columns.items()})

    def during(self, phase: Phase) -> "Requests":
        return self.where((self["due"] >= phase.begin) & (self["due"] < phase.end))

    def saves(self) -> "Requests":
        return self.where(self["save_us"] > 0)

    def share(self, part: str, *whole: str) -> float:
        return float(self[part].sum() / max(1, sum(self[name].sum() for name in whole)))


def requests_of(host: Record) -> dict[str, Column]:
    columns = {name: np.array(values) for name, values in host["requests"].items()}
    due = np.cumsum(columns.pop("ms_after_last")) / 1000
    return columns | {"due": due, "host": np.full(len(due), host["index"])}


def round_trips_us(host: Record, phase: Phase) -> Column:
    at, took = np.array(host["round_trips"] or [[], []])
    return np.asarray(took[(at >= phase.begin) & (at < phase.end)])


def growth(machine: Record, phase: Phase) -> Counter[str]:
    """Of the kernel's counts. `at` gives the seconds between the two samples."""
    first, last = (
        min(machine["samples"], key=lambda sample: abs(sample["at"] - time))
        for time in (phase.begin, phase.end)
    )
    grown = Counter({name: count - first.get(name, 0) for name, count in last.items()})
    for name in grown:
        if name.startswith(("cpu.", "tcp.")):  # Hosts that share a machine each take their part.
            grown[name] //= machine["sharers"]
    return grown


class Fleet:
    def __init__(self, paths: list[Path]) -> None:
        machines = [json.loads(lzma.decompress(path.read_bytes())) for path in paths]
        self.machines: list[Record] = sorted(machines, key=lambda machine: machine["index"])
        self.hosts = [each for each in self.machines if each["role"] == "host"]
        self.masters = [each for each in self.machines if each["role"] == "master"]
        self.plan = PLANS[machines[0]["plan"]].shortened(machines[0]["shorten"])
        self.calm = next(phase for phase in self.plan.phases if phase.name == "calm")
        parts = [requests_of(host) for host in self.hosts if host["requests"]]
        self.requests = Requests(
            {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}
        )

    def round_trips_us(self, phase: Phase) -> Column:
        return np.concatenate([round_trips_us(host, phase) for host in self.hosts])

    def struck_hosts(self, phase: Phase) -> list[int]:
        """Those whose owners are down, or start, in this phase."""
        return [
            host["index"]
            for host in self.hosts
            for outage in self.plan.outages_of("host", host["index"])
            if outage.begin < phase.end and outage.end >= phase.begin
        ]

    def hosts_with_their_cores(self, phase: Phase) -> list[int]:
        """Those whose hypervisors took under a tenth of their time."""
        counts = {host["index"]: growth(host, phase) for host in self.hosts}
        return [
            index
            for index, count in counts.items()
            if 10 * count["cpu.stolen"] < sum(count[f"cpu.{state}"] for state in CPU_STATES)
        ]

    def others_during(self, phase: Phase) -> Requests:
        requests = self.requests.during(phase)
        return requests.where(~np.isin(requests["host"], self.struck_hosts(phase)))

    def counts(self, phase: Phase, metric: str) -> list[float]:
        """By each owner in this phase. A count that has fallen has begun again."""
        number = self.plan.phases.index(phase)
        grown = []
        for host in self.hosts:
            counts = [0, *(metrics.get(metric, 0) for metrics in host["metrics"])]
            before, after = counts[number : number + 2]
            grown.append(after - before if after >= before else after)
        return grown

    def counted(self, phase: Phase, metric: str) -> float:
        return sum(self.counts(phase, metric))
