"""Where a fleet's time went, as Markdown tables."""

from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike

from bench.fleet.plans import Phase
from bench.fleet.records import Fleet, Record, Requests, growth, percentile, round_trips_us

Row = dict[str, str]

WRONG_ANSWERS = 3  # The exit status, as `poolkv-bench` has it.
BAD_TIMES_CALM = 5  # A wait of this many times calm's p99 is put down to the fault.
RESTORE_PARTS = ("start", "match", "queueing", "lookup", "room", "connecting", "transfer", "copy")
LAST_LISTED = 5


def spread(values: ArrayLike, ranks: tuple[int, ...] = (50, 90, 100), unit: float = 1) -> str:
    return ", ".join(f"{float(f'{percentile(values, rank) / unit:.3g}'):g}" for rank in ranks)


def ms(microseconds: ArrayLike) -> str:
    return spread(microseconds, (50, 99), 1000)


def limits(fleet: Fleet) -> Iterator[Row]:
    rates = [host["bytes_per_second"] for host in fleet.hosts]
    speeds = [host["hashed_mb_per_second"] for host in fleet.hosts]
    number = fleet.plan.phases.index(fleet.calm)
    tables = [host["metrics"][number].get("owner_mirrored_records", 0) for host in fleet.hosts]
    values = sum(master["metrics"][number].get("master_values", 0) for master in fleet.masters)
    yield {
        "Hosts, masters": f"{len(fleet.hosts)}, {len(fleet.masters)}",
        "Bare TCP, all at once, MB/s: least, p10, p50": spread(rates, (0, 10, 50), 1e6),
        "A core's hashing, MB/s: least, p10, p50, most": spread(speeds, (0, 10, 50, 100)),
        "Values on the fullest mirror": f"{max(tables) / max(1, values):.0%}",
        "Ideal LRU's hits": ", ".join(
            f"{replay.get('ideal_hits', 0):.1%}" for replay in fleet.hosts[0]["replays"]
        ),
    }


def least_restores_us(fleet: Fleet, some: Requests, phase: Phase) -> ArrayLike:
    """A median bare round trip to look up and one to fetch, and the remote bytes at TCP's rate."""
    rate = percentile([host["bytes_per_second"] for host in fleet.hosts], 50)
    remote_bytes = 1024 * some["hit_kib"] * (1 - some["local_hits"] / np.maximum(some["hits"], 1))
    return np.asarray(2 * percentile(fleet.round_trips_us(phase), 50) + 1e6 * remote_bytes / rate)


def service(fleet: Fleet) -> Iterator[Row]:
    for phase in fleet.plan.phases[1:]:
        some = fleet.others_during(phase)
        reads = max(1, fleet.counted(phase, "owner_reads_total"))
        by_masters = fleet.counted(phase, "owner_reads_by_masters_total")
        sound = some.where(np.isin(some["host"], fleet.hosts_with_their_cores(phase)))
        dropped = some["refused_puts"].sum() - some.saves()["refused_puts"].sum()
        everyone = fleet.requests.during(phase)
        struck = everyone.where(np.isin(everyone["host"], fleet.struck_hosts(phase)))
        yield {
            "Phase": phase.name,
            "Restores": f"{len(some)}",
            "GB/s": f"{some['hit_kib'].sum() * 1024 / (phase.end - phase.begin) / 1e9:.1f}",
            "Restore, ms": ms(some["restore_us"]),
            "With under 10% stolen": ms(sound["restore_us"]),
            "On the struck hosts": ms(struck["restore_us"]),
            "Its limit": ms(least_restores_us(fleet, some, phase)),
            "Bare round trip": ms(fleet.round_trips_us(phase)),
            "Save": ms(some.saves()["save_us"]),
            "Hits": f"{some.share('hit_kib', 'hit_kib', 'missed_kib'):.1%}",
            "Local": f"{some.share('local_hits', 'hits'):.0%}",
            "Reads by masters": f"{by_masters / reads:.1%}",
            "Failed": f"{some['failed'].sum()}",
            "Puts refused": f"{some.share('refused_puts', 'puts'):.2%}",
            "Of those, dropped by a worker": f"{dropped / max(1, some['refused_puts'].sum()):.0%}",
            "Links opened": f"{fleet.counted(phase, 'transfer_connections_opened_total'):.0f}",
        }


def mirrors(fleet: Fleet) -> Iterator[Row]:
    """A miss needs both mirrors of its shard, so the two that are asked most set the pace."""
    for phase in fleet.plan.phases[1:]:
        late = fleet.counted(phase, "owner_late_questions_total")
        asked = max(1, fleet.counted(phase, "owner_questions_total"))
        row = {"Phase": phase.name, "Late questions": f"{late / asked:.1%}"}
        answers = fleet.counts(phase, "owner_mirror_questions_total")
        for name, at in zip(
            ("The busiest mirror", "The next"), np.argsort(answers)[::-1], strict=False
        ):
            row[f"{name}: questions/s"] = f"{answers[at] / (phase.end - phase.begin):.0f}"
            row[f"{name}: bare round trip"] = ms(round_trips_us(fleet.hosts[at], phase))
        yield row


def parts_of_restores(fleet: Fleet) -> Iterator[Row]:
    """The mean, in ms, of those around the median and of the slowest hundredth."""
    for phase in fleet.plan.phases[1:]:
        some = fleet.others_during(phase)
        for name, ranks in (("typical", (45, 55)), ("slowest 1%", (99, 100))):
            least, most = (percentile(some["restore_us"], rank) for rank in ranks)
            band = some.where((some["restore_us"] >= least) & (some["restore_us"] <= most))
            row = {"Phase": f"{phase.name}, {name}"}
            row["MiB"] = f"{band['hit_kib'].sum() / 1024 / max(1, len(band)):.1f}"
            for part in ("restore", *RESTORE_PARTS):
                row[part] = f"{band[f'{part}_us'].sum() / 1000 / max(1, len(band)):.1f}"
            yield row


def last_bad_requests(fleet: Fleet, phase: Phase) -> list[float]:
    """For each host, when its last request ended that failed, was refused, or was far too slow."""
    calm, some = fleet.others_during(fleet.calm), fleet.others_during(phase)
    is_bad = (some["failed"] > 0) | (some["refused_puts"] > 0)
    is_bad |= some["restore_us"] > BAD_TIMES_CALM * percentile(calm["restore_us"], 99)
    is_bad |= some["save_us"] > BAD_TIMES_CALM * percentile(calm.saves()["save_us"], 99)
    ends = some["due"] + (some["restore_us"] + some["save_us"]) / 1e6 - phase.begin
    return [ends[is_bad & (some["host"] == host)].max(initial=0) for host in set(some["host"])]


def milestones(fleet: Fleet) -> Iterator[Row]:
    def row(name: str, seconds: ArrayLike, machines: int) -> Row:
        reached = f"{np.size(seconds)} of {machines}"
        return {"Until": name, "Machines": reached, "Half, 90%, last, in s": spread(seconds)}

    for phase in fleet.plan.phases:
        for role, machines in (("masters", fleet.masters), ("owners", fleet.hosts)):
            starts = [start for machine in machines for start in machine["starts"]]
            starts = [start for start in starts if phase.begin <= start["at"] < phase.end]
            for state in ("ready", "full") if role == "owners" else ("ready",):
                begin = max(phase.begin, fleet.plan.jobs[0].at if state == "full" else 0)
                seconds = [start[state] - begin for start in starts if state in start]
                if starts:
                    yield row(f"{phase.name}: {role} are {state}", seconds, len(starts))
        if ends := last_bad_requests(fleet, phase):
            yield row(f"{phase.name}: the last bad request", ends, len(ends))


def core_shares(machines: list[Record], phase: Phase) -> Row:
    counts = sum((growth(machine, phase) for machine in machines), Counter[str]())

    def sum_of(prefix: str) -> int:
        return sum(count for name, count in counts.items() if name.startswith(prefix))

    whole = max(1, sum_of("cpu."))
    resting = {name: counts[f"cpu.{name}"] for name in ("disk", "stolen", "idle")}
    ours = {name: sum_of(f"ran.{name}") for name in ("daemon", "workers", "meters")}
    rest = {"network and the rest": whole - sum(resting.values()) - sum(ours.values())}
    row = {name: f"{count / whole:.1%}" for name, count in (ours | rest | resting).items()}
    seconds = max(1, counts["at"])
    row["Threads waiting for a core"] = f"{sum_of('waited.') / 1000 / seconds:.2f}"
    row["Packets/s"] = f"{counts['tcp.OutSegs'] / seconds:.0f}"
    return row | {"Sent again": f"{counts['tcp.RetransSegs'] / max(1, counts['tcp.OutSegs']):.1%}"}


def cores(fleet: Fleet) -> Iterator[Row]:
    for role, machines in (("hosts", fleet.hosts), ("masters", fleet.masters)):
        for phase in fleet.plan.phases if machines else []:
            yield {"Share of the cores": f"{role}, {phase.name}"} | core_shares(machines, phase)


def the_last(fleet: Fleet) -> Iterator[Row]:
    """Hosts by their restores' p90 in the calm phase."""
    calm = fleet.others_during(fleet.calm)
    waits = {host: calm["restore_us"][calm["host"] == host] for host in set(calm["host"])}
    hosts = [host for host in fleet.hosts if host["index"] in waits]
    hosts.sort(key=lambda host: percentile(waits[host["index"]], 90))
    tenth = max(1, len(hosts) // 10)
    groups = {"the faster half": hosts[: max(1, len(hosts) // 2)], "the last tenth": hosts[-tenth:]}
    groups |= {f"host {host['index']}": [host] for host in hosts[-LAST_LISTED:]}
    number = fleet.plan.phases.index(fleet.calm)
    for name, some in groups.items():
        mirroring = sum("owner_mirrored_shards" in host["metrics"][number] for host in some)
        yield {
            "Calm": name,
            "Restore, ms": ms(np.concatenate([waits[host["index"]] for host in some])),
            "Hashing, MB/s": spread([host["hashed_mb_per_second"] for host in some], (50,)),
            "Mirrors": f"{mirroring / len(some):.0%}",
        } | core_shares(some, fleet.calm)


def print_table(rows: list[Row]) -> None:
    for cells in ([*rows[0]], ["---"] * len(rows[0]), *([*row.values()] for row in rows)):
        print(f"| {' | '.join(cells)} |")
    print()


def show(paths: list[Path]) -> int:
    """Returns the exit status."""
    fleet = Fleet(paths)
    for table in (limits, service, mirrors, parts_of_restores, milestones, cores, the_last):
        print_table(list(table(fleet)))
    errors = [each["error"] for host in fleet.hosts for each in host["replays"] if "error" in each]
    errors += ["a daemon ended by itself" for each in fleet.machines if each["daemon_ended"]]
    for error, count in Counter(errors).items():
        print(f"{count} times: {error}")
    wrong = fleet.requests["wrong"].sum()
    print(f"{wrong} wrong answers in {fleet.requests['hits'].sum()} verified blocks")
    return WRONG_ANSWERS if wrong else 1 if errors else 0
