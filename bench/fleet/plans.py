"""What a fleet goes through. Every machine has the same plan, and times count from its start."""

import json
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from pathlib import Path

ZONES = 10  # Hosts take them in turn.


@dataclass(frozen=True)
class Job:
    """One replay of `chat`, or of prefixes that one host saves and all others restore at once."""

    at: float
    seconds: float
    load: float = 1
    is_stampede: bool = False


@dataclass(frozen=True)
class Outage:
    """Some daemons are killed, and started again. With `begin` at 0 they only start late."""

    role: str
    strikes: Callable[[int], bool]  # By a machine's index in its role.
    begin: float
    end: float


@dataclass(frozen=True)
class Phase:
    name: str
    begin: float
    end: float


@dataclass(frozen=True)
class Plan:
    jobs: list[Job]
    phases: list[Phase]  # The one named "calm" is what the others are held against.
    outages: list[Outage] = field(default_factory=list)

    @property
    def end(self) -> float:
        return self.phases[-1].end

    def outages_of(self, role: str, index: int) -> list[Outage]:
        return [each for each in self.outages if each.role == role and each.strikes(index)]

    def shortened(self, by: float) -> "Plan":
        return Plan(
            [replace(job, at=job.at / by, seconds=job.seconds / by) for job in self.jobs],
            [replace(each, begin=each.begin / by, end=each.end / by) for each in self.phases],
            [replace(each, begin=each.begin / by, end=each.end / by) for each in self.outages],
        )


def in_turn(*lengths: tuple[str, float]) -> list[Phase]:
    phases: list[Phase] = []
    for name, seconds in lengths:
        begin = phases[-1].end if phases else 0
        phases.append(Phase(name, begin, begin + seconds))
    return phases


WARM_UP = [("start", 20), ("fill", 40), ("calm", 20)]

PLANS = {
    "faults": Plan(
        [Job(20, 160)],
        in_turn(
            *WARM_UP,
            ("a master is lost", 20),
            ("it returns", 20),
            ("a tenth of the hosts are lost", 30),
            ("they return", 30),
        ),
        [
            Outage("master", lambda index: index == 1, 80, 100),
            Outage("host", lambda index: index % ZONES == 1, 120, 150),
        ],
    ),
    "growth": Plan(
        [Job(20, 90)],
        in_turn(*WARM_UP, ("half as many again join", 30)),
        [Outage("host", lambda index: index % 3 == 2, 0, 80)],
    ),
    "push": Plan(
        [
            Job(20, 60),
            Job(80, 20, is_stampede=True),
            Job(100, 15, load=2),
            Job(115, 15, load=4),
            Job(130, 15, load=8),
            Job(145, 20),
        ],
        in_turn(
            *WARM_UP,
            ("one prefix for all", 20),
            ("2 times the load", 15),
            ("4 times the load", 15),
            ("8 times the load", 15),
            ("afterwards", 20),
        ),
    ),
    # For faults that are brought about from outside.
    "steady": Plan([Job(20, 140)], in_turn(*WARM_UP, *[(f"part {n}", 20) for n in range(1, 5)])),
}

STAMPEDES = 4
STAMPEDE_BLOCKS = 32


def write_stampedes(path: Path, job: Job, hosts: int) -> None:
    with path.open("w") as trace:
        for turn in range(STAMPEDES):
            keys = [f"{turn}-{block}" for block in range(STAMPEDE_BLOCKS)]
            for host in range(hosts):
                due = job.seconds / STAMPEDES * (turn + (0.4 if host else 0.2))
                line = {"t_us": int(due * 1e6), "host": host, "worker": 0, "op": "restore"}
                print(json.dumps({**line, "keys": keys}), file=trace)
