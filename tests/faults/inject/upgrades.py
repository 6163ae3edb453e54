"""The rolling upgrade from release 0.3 of docs/operating/upgrades.md. It may lose no value."""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

from faults.inject.network_faults import both_ways
from faults.inject.procedures import restart
from faults.inject.process import Daemon
from faults.inject.rig import Rig
from faults.record import audit
from faults.record.tool import PATIENCE, Stuck
from faults.record.workloads import COLD
from released import RELEASED_BIN, RELEASED_FORMAT, RELEASED_VERSION, use_programs


def roll(rig: Rig, daemons: list[Daemon], programs: Path) -> None:
    for daemon in daemons:
        use_programs(daemon, programs)
        restart(rig, daemon)
        is_old = f'version="{RELEASED_VERSION}"' in daemon.page("/metrics")
        if is_old != (programs == RELEASED_BIN):
            raise Stuck(f"{daemon.name} does not run the program in {programs}")


def upgrade_masters_first(rig: Rig) -> Iterator[list[Daemon]]:
    audit.pin(rig.stores[0], COLD)  # Most are never written again, and so meet every step.
    with rig.alone() as daemons:
        roll(rig, daemons, rig.cluster.programs)
    yield daemons


def take_upgrade_back(rig: Rig) -> Iterator[list[Daemon]]:
    with rig.alone() as daemons:
        roll(rig, rig.random.sample(daemons, len(daemons)), RELEASED_BIN)
    yield daemons


def upgrade_owners_first(rig: Rig) -> Iterator[list[Daemon]]:
    with rig.alone() as daemons:
        roll(rig, daemons[::-1], rig.cluster.programs)
    yield daemons


def finish_on_a_failing_leader(rig: Rig) -> Iterator[list[Daemon]]:
    """Only the root's leader gets the order. If nodes may then go back, the format must stay."""
    cluster = rig.cluster

    def upgrade_status(*flags: str) -> str:
        command = cluster.tool.command("upgrade", "status", *flags)
        return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE).stdout

    def roots_leaders(status: dict) -> list[Daemon]:
        names = {master["name"] for master in status["masters"] if master["leads_root"]}
        return [master for master in cluster.masters if master.name in names]

    with rig.alone():
        leaders = roots_leaders(cluster.tool.status() or {"masters": []})
        with cluster.network.treat(both_ways(leaders, cluster.masters), "drop"):
            cluster.tool.order("upgrade", "finish", seconds=0.3)  # Killed before an election.
            for leader in leaders:
                leader.kill()
            rig.await_status("another leader", roots_leaders)
        may_go_back = "any node can go back" in upgrade_status()
        for leader in leaders:
            leader.start()
        cluster.await_health()
        if may_go_back and json.loads(upgrade_status("--json"))["fleet_format"] != RELEASED_FORMAT:
            raise Stuck("the format has risen after the status said that any node can go back")
    yield leaders


def finish_upgrade(rig: Rig) -> Iterator[list[Daemon]]:
    """The masters then read disks that hold both formats, and an owner joins in the new one."""
    cluster = rig.cluster
    with rig.alone() as daemons:
        rig.order("upgrade", "finish")
        rig.pause(3, 4)  # The new features start on links and copies from before it.
        roll(rig, [*cluster.masters, cluster.owners[0]], cluster.programs)
    yield daemons


STEPS = [
    upgrade_masters_first,
    take_upgrade_back,
    upgrade_owners_first,
    finish_on_a_failing_leader,
    finish_upgrade,
]
