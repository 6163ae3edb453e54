"""Fleets of releases that this one's client and tool may not speak to, and their upgrade."""

import json
import pickle
import subprocess
import sys
from pathlib import Path

from harness import BIN, MIB, PATIENCE, Cluster, Node, metric, output_of, wait_until
from reboots import Start, shut_down
from released import RELEASE_0_3, RELEASE_0_4, RELEASES, use_programs, with_client

WRITER = """
import pickle, sys, poolkv
store = poolkv.connect(sys.argv[1], timeout=60)
values, at_once, options = pickle.load(sys.stdin.buffer)
left = list(values)
while keys := left[:at_once]:
    errors = store.put_many(keys, [values[key] for key in keys], timeout=60, **options)
    left[:at_once] = [key for key, error in zip(keys, errors) if error]
"""


def put_with_client(
    release: str, owner: Node, values: dict[str, bytes], at_once: int = 1, **options: bool
) -> None:
    command = sys.executable, "-c", WRITER, owner.socket
    given = pickle.dumps((values, at_once, options))
    subprocess.run(command, input=given, env=with_client(release), check=True, timeout=PATIENCE)


def pin_with_client(release: str, owner: Node, values: dict[str, bytes], at_once: int = 1) -> None:
    put_with_client(release, owner, values, at_once, pin=True)


def put_on_old_disks(release: str, fleet: Cluster, values: dict[str, bytes]) -> None:
    """On every owner's. It goes in batches, so that none is evicted before it is written."""

    def await_on_all(name: str, least: int) -> None:
        wait_until(lambda: all(metric(owner, name) >= least for owner in fleet.owners), name)

    await_on_all('disk_state{state="working"}', 1)
    batch: dict[str, bytes] = {}
    written = 0
    for count, (key, value) in enumerate(values.items(), 1):
        batch[key] = value
        written += len(value)
        if sum(map(len, batch.values())) >= 4 * MIB or count == len(values):
            put_with_client(release, fleet.owners[0], batch)
            await_on_all("disk_written_bytes_total", written)
            batch = {}


def old_tool(release: str, fleet: Cluster, *arguments: str) -> str:
    return output_of(str(RELEASES[release] / "bin/poolkv"), *arguments, "--dir", fleet.dir).decode()


def start_as(programs: Path, nodes: list[Node]) -> None:
    """For nodes that have ended. An owner keeps what its keeper or its disk has."""
    for node in nodes:
        use_programs(node, programs)
        node.restart()


def start_as_new(nodes: list[Node]) -> None:
    start_as(BIN, nodes)


def stop_with_pools_kept(fleet: Cluster) -> None:
    wait_until(lambda: all(metric(owner, "pool_kept") for owner in fleet.owners), "they are kept")
    for owner in fleet.owners:
        owner.stop_for_restart()
    shut_down(fleet.masters)


def upgrade_by_a_stop(fleet: Cluster) -> None:
    stop_with_pools_kept(fleet)
    start_as_new(fleet.masters + fleet.owners)


def start_unfinished(start_cluster: Start, **shape: object) -> Cluster:
    """Its daemons are of 0.4, and its format is still 12."""
    fleet = start_cluster(**shape, programs=RELEASE_0_3 / "bin")
    stop_with_pools_kept(fleet)
    start_as(RELEASE_0_4 / "bin", fleet.masters + fleet.owners)
    wait_until(lambda: all(node.is_ready() for node in fleet.masters + fleet.owners), "it is back")
    return fleet


def say_that_no_other_keeper_has_its_pool(owner: Node) -> None:
    wait_until(lambda: "`touch " in owner.log(), "it says what to do")
    Path(owner.log().split("`touch ")[1].split("`")[0]).touch()


def upgrade_status(fleet: Cluster) -> dict:
    return json.loads(fleet.tool("upgrade", "status", "--json"))


def await_second_crcs(fleet: Cluster) -> None:
    def is_none_left() -> bool:
        status = fleet.status()
        return not status["leaderless_shards"] and not status["lacking_second_crc"]

    wait_until(is_none_left, "every value has its second CRC")
