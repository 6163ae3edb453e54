"""Machines that stop and start again, so that only their disks keep anything."""

import os
import signal
from collections.abc import Callable, Iterable
from pathlib import Path

from harness import Cluster, Node, metric, output_of, put_eventually, read, wait_until
from released import use_programs

Start = Callable[..., Cluster]


def start_with_disks(
    start_cluster: Start, disk: str, owners: int = 2, masters: int = 1, flags: str = ""
) -> Cluster:
    given = ("--shards", 2, "--disk", disk, f"--owner-flags=--log-level info {flags}")
    replicas = min(owners, 2)
    fleet = start_cluster(
        masters=masters, owners=owners, replicas=replicas, pool_mib=32, flags=given
    )
    wait_until(
        lambda: all(metric(owner, 'disk_state{state="working"}') for owner in fleet.owners),
        "the disks work",
    )
    return fleet


def put_on_disks(fleet: Cluster, values: Iterable[tuple[str, bytes]]) -> None:
    """Each is written before the next is put."""

    def written() -> float:
        return sum(metric(owner, "disk_written_bytes_total") for owner in fleet.owners)

    with fleet.owners[0].connect() as store:
        due = written()
        for key, value in values:
            put_eventually(store, key, value)
            due += min(len(fleet.owners), 2) * len(value)
            wait_until(lambda: written() >= due, f"{key} is on the disks")  # noqa: B023


def shut_down(nodes: list[Node]) -> None:
    for node in nodes:
        os.kill(node.pid, signal.SIGTERM)
    assert not any(node.exit_status() for node in nodes)


def cut_power(fleet: Cluster, nodes: list[Node]) -> None:
    """Every pool goes too. The page cache stays, so a test takes back lost writes itself."""
    for node in nodes:
        os.kill(node.pid, signal.SIGKILL)
    for node in nodes:
        node.exit_status()
    for keeper in fleet.keepers:
        keeper.kill()


def boot(nodes: list[Node]) -> None:
    for node in nodes:
        node.restart()


def roll(fleet: Cluster, programs: Path) -> None:
    """Restarts each daemon in turn as one of these programs. The pools are kept."""
    for node in (fleet.owners[0], *fleet.masters, *fleet.owners[1:]):
        node.stop_for_restart() if node in fleet.owners else node.terminate()
        use_programs(node, programs)
        node.restart()
        output_of(str(programs / "poolkv"), "wait", node.name, "--dir", fleet.dir)


def contents(owner: Node, keys: Iterable[str]) -> dict[str, bytes | None]:
    with owner.connect() as store:
        return {key: read(store, key) for key in keys}


def await_call_for_order(fleet: Cluster) -> None:
    wait_until(lambda: all(master.is_ready() for master in fleet.masters), "the masters serve")
    wait_until(
        lambda: all(owner["awaits_order"] for owner in fleet.status()["owners"]),
        "every owner waits for the order",
    )
