"""The rolling upgrade from release 0.4 of docs/operating/upgrades.md. It may lose no value."""

import signal
from collections.abc import Iterator
from pathlib import Path

from faults.inject.cluster import Owner
from faults.inject.kept_pools import TAKEN_OVER, await_keeper, saying
from faults.inject.procedures import restart
from faults.inject.process import Daemon
from faults.inject.rig import Rig
from faults.record import audit
from faults.record.tool import Stuck
from faults.record.workloads import COLD
from released import RELEASED_BIN, RELEASED_VERSION, use_programs


def restart_with_pool(rig: Rig, owner: Owner) -> None:
    await_keeper(owner)
    with saying(TAKEN_OVER, [owner]):
        owner.signal(signal.SIGUSR2)
        owner.await_exit()
        owner.start()
    rig.order("wait", owner.name, "--timeout", "20s")


def roll(rig: Rig, daemons: list[Daemon], programs: Path) -> None:
    for daemon in daemons:
        use_programs(daemon, programs)
        if rig.cluster.shape.keepers and isinstance(daemon, Owner) and rig.random.random() < 0.6:
            restart_with_pool(rig, daemon)
        else:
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


def restart_as_new(rig: Rig) -> Iterator[list[Daemon]]:
    """The masters then read disks that both releases have written, and so does an owner."""
    cluster = rig.cluster
    with rig.alone() as daemons:
        rig.order("upgrade", "finish")  # It has nothing to do, but operators' scripts run it.
        roll(rig, [*cluster.masters, cluster.owners[0]], cluster.programs)
    yield daemons


STEPS = [upgrade_masters_first, take_upgrade_back, upgrade_owners_first, restart_as_new]
