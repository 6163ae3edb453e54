"""Beside the real programs of release 0.3, with disks and kept pools."""

import json
import subprocess
import time
from collections.abc import Callable

from harness import (
    BIN,
    KIB,
    PATIENCE,
    Cluster,
    Node,
    complaint,
    metric,
    payload,
    put_eventually,
    running,
    wait_until,
)
from hosts import Hosts, masters_at
from network import between, dropping
from reboots import boot, contents, put_on_disks, roll, shut_down
from released import RELEASED_BIN, use_programs

OLD = RELEASED_BIN
MASTERS = masters_at("m0", "m1", "m2")


def start_old_fleet(start_cluster: Callable[..., Cluster]) -> tuple[Cluster, dict[str, bytes]]:
    """Its values are more than the pools hold, so some are only on the disks."""
    flags = ("--shards", 2, "--disk", "256MiB")
    fleet = start_cluster(owners=2, pool_mib=32, flags=flags, programs=OLD)
    wait_until(
        lambda: all(metric(owner, 'disk_state{state="working"}') for owner in fleet.owners),
        "the disks work",
    )
    values = {f"key {number}": payload(number, 512 * KIB) for number in range(80)}
    put_on_disks(fleet, values.items())
    with fleet.owners[0].connect() as store:
        for key in (f"pin {number}" for number in range(20)):
            values[key] = payload(key, 16 * KIB)
            put_eventually(store, key, values[key], pin=True)
    return fleet, values


def reboot_as_new(fleet: Cluster) -> None:
    shut_down(fleet.owners)
    for node in fleet.keepers + fleet.masters:
        node.kill()
    nodes = fleet.keepers + fleet.masters + fleet.owners
    for node in nodes:
        use_programs(node, BIN)
    boot(nodes)
    fleet.tool("wait")


def test_a_fleet_goes_back_and_forth_and_finishes_with_all_its_values(
    start_cluster: Callable[..., Cluster],
) -> None:
    fleet, values = start_old_fleet(start_cluster)
    for programs in (BIN, OLD, BIN):
        roll(fleet, programs)
        assert contents(fleet.owners[1], values) == values
    assert "No upgrade is under way" in fleet.tool("upgrade", "finish")
    assert "too old" in complaint(str(OLD / "poolkv"), "status", "--dir", fleet.dir)
    reboot_as_new(fleet)
    assert contents(fleet.owners[0], values) == values


def roots_leader(masters: list[Node]) -> Node:
    leaders: list[Node] = []

    def has_one() -> bool:
        leaders[:] = [each for each in masters if "_leads_root 1" in each.fetch("/metrics")]
        return bool(leaders)

    wait_until(has_one, "the root has a leader")
    return leaders[0]


def test_a_finish_that_only_a_failed_leader_has_taken_has_no_later_effect(hosts: Hosts) -> None:
    """Bug 416."""

    def status() -> dict:
        return json.loads(hosts.tool(MASTERS, "upgrade", "status", "--json").stdout)

    hosts.formatter = OLD / "poolkv-master"
    masters = hosts.found(MASTERS, "--shards", 2, "--replicas", 1)
    hosts.start_owner(0, MASTERS)
    hosts.await_health(MASTERS, "o0")
    wait_until(lambda: status()["can_finish"], "every node is heard")
    leader = roots_leader(masters)
    others = [master for master in masters if master is not leader]

    cut = [between(MASTERS[leader.name], MASTERS[other.name])[0] for other in others]
    finish = [BIN / "poolkv", "upgrade", "finish", "--masters", ",".join(MASTERS.values())]
    with dropping(*cut):
        with running(*finish, stderr=subprocess.PIPE) as tool:
            time.sleep(0.25)  # The cut leader takes the order. Nothing shows when it has.
            leader.kill()
            tool.wait(2 * PATIENCE)
        roots_leader(others)
        may_go_back = "any node can go back" in hosts.tool(MASTERS, "upgrade", "status").stdout
    assert may_go_back == (tool.returncode != 0)

    leader.restart()
    hosts.await_health(MASTERS, leader.name)
    assert status()["fleet_format"] == (12 if may_go_back else 13)
