"""Beside the real programs of release 0.3. The scenario `upgrade` in tests/faults adds load."""

import json
import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from harness import (
    BIN,
    KIB,
    PATIENCE,
    Cluster,
    Node,
    complaint,
    output_of,
    payload,
    put_eventually,
    read,
    wait_until,
)
from released import RELEASED_BIN, package_of, use_programs, with_client

StartCluster = Callable[..., Cluster]

OLD_TOOL = str(RELEASED_BIN / "poolkv")
KEYS = [f"key {index}" for index in range(200)]
# As release 0.3 words them.
LATER_WIRE = "this program is too old: it speaks format 12 at most, and the fleet needs 13"
LATER_DISK = "has format 13, and this program reads only format 10 to 12"

OLD_WORKER = """
import poolkv, sys
assert poolkv.__file__.startswith(sys.argv[1])
with poolkv.connect(sys.argv[2], timeout=60) as store, store.get("new", timeout=60) as view:
    store.put("old", bytes(view) + b" and old", timeout=60)
"""


def restart_as(programs: Path, cluster: Cluster, *nodes: Node) -> None:
    for node in nodes:
        node.terminate()
        use_programs(node, programs)
        node.restart()
        cluster.tool("wait", node.name)


def upgrade_status(cluster: Cluster) -> dict:
    return json.loads(cluster.tool("upgrade", "status", "--json"))


def formats_of(cluster: Cluster) -> dict[str, int | None]:
    status = upgrade_status(cluster)
    return {node["name"]: node["format"] for node in status["masters"] + status["owners"]}


def refusal_to_finish(cluster: Cluster) -> str:
    return complaint("poolkv", "upgrade", "finish", "--dir", cluster.dir)


def pin_values(cluster: Cluster, version: str = "") -> None:
    with cluster.connect(0) as store:
        for key in KEYS:
            put_eventually(store, key, payload(key + version, KIB), pin=True)


def check_values(cluster: Cluster, version: str = "") -> None:
    with cluster.connect(1) as store:
        assert all(read(store, key) == payload(key + version, KIB) for key in KEYS)


def files_of(master: Node) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in master.data_dir.rglob("*") if path.is_file()}


def test_an_upgrade_is_finished_only_once_every_node_has_it(start_cluster: StartCluster) -> None:
    cluster = start_cluster(owners=3, pool_mib=16, programs=RELEASED_BIN)
    (m0, m1, m2), (o0, o1, o2) = cluster.masters, cluster.owners
    pin_values(cluster)
    assert "upgrade these: m0, m1, m2, o0, o1, o2\n" in refusal_to_finish(cluster)

    # The owner first falls back to format 12, and must not stay there.
    restart_as(BIN, cluster, o0, m0, m1)
    assert "upgrade these: m2, o1, o2\n" in refusal_to_finish(cluster)
    assert formats_of(cluster) == {"m0": 13, "m1": 13, "m2": 12, "o0": 13, "o1": 12, "o2": 12}
    restart_as(BIN, cluster, m2, o1)
    assert "upgrade these: o2\n" in refusal_to_finish(cluster)
    o2.terminate()
    wait_until(lambda: formats_of(cluster)["o2"] is None, "the masters miss it")
    assert "`poolkv remove-master`: o2\n" in refusal_to_finish(cluster)
    use_programs(o2, BIN)
    o2.restart()
    cluster.tool("wait", "o2")
    assert "Every node is ready" in cluster.tool("upgrade", "status")
    assert upgrade_status(cluster)["fleet_format"] == 12
    output_of(OLD_TOOL, "status", "--dir", cluster.dir)

    for _ in range(2):
        assert "No upgrade is under way" in cluster.tool("upgrade", "finish")

    for node in cluster.masters + cluster.owners:
        wait_until(lambda n=node: "_fleet_format 13" in n.fetch("/metrics"), "it has heard")
    assert LATER_WIRE in complaint(OLD_TOOL, "status", "--dir", cluster.dir)
    with cluster.connect(0, "tenant") as tenant:  # The old values are the default namespace's.
        assert read(tenant, KEYS[0]) is None
        tenant.clear(timeout=PATIENCE)
    check_values(cluster)
    for master in cluster.masters:
        master.kill()
        before = files_of(master)
        use_programs(master, RELEASED_BIN)
        assert LATER_DISK in complaint(*master.argv)
        assert files_of(master) == before
        use_programs(master, BIN)
        master.restart()
    pin_values(cluster, "later")
    check_values(cluster, "later")


def test_a_new_fleet_refuses_old_daemons_and_serves_old_workers(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(owners=3, pool_mib=16)
    assert upgrade_status(cluster)["fleet_format"] == 13
    witness, master, owner = cluster.masters[0], cluster.masters[2], cluster.owners[2]
    restart_as(BIN, cluster, witness)
    owner.terminate()
    master.terminate()
    shutil.rmtree(master.data_dir)

    for node in (owner, master):
        use_programs(node, RELEASED_BIN)
        node.restart()
        wait_until(lambda n=node: LATER_WIRE in n.log(), "it says why it is refused")
        wait_until(
            lambda n=node: any(
                f" {n.name} at " in line and "its program is too old" in line
                for line in witness.log().splitlines()
            ),
            "a master says why it refuses",
        )
        assert not node.is_ready()
        node.kill()

    store = cluster.connect(0)
    put_eventually(store, "new", b"new")
    command = [sys.executable, "-c", OLD_WORKER, package_of("0.3"), cluster.owners[1].socket]
    subprocess.run(command, env=with_client("0.3"), check=True, timeout=3 * PATIENCE)
    assert read(store, "old") == b"new and old"


def test_the_old_program_reads_disks_that_only_the_new_one_wrote(
    start_cluster: StartCluster,
) -> None:
    """An empty disk is filled from snapshots, so this covers them on the wire and in files."""
    cluster = start_cluster(owners=2, pool_mib=16, programs=RELEASED_BIN)
    pin_values(cluster)
    for master in cluster.masters:
        master.terminate()
        shutil.rmtree(master.data_dir)
        use_programs(master, BIN)
        master.restart()
        cluster.tool("wait", master.name)

    for master in cluster.masters:
        master.kill()
    for master in cluster.masters:
        use_programs(master, RELEASED_BIN)
        master.restart()

    cluster.tool("wait")
    check_values(cluster)
    assert all("read 49 groups" in master.log() for master in cluster.masters)


def test_old_disks_open_under_running_old_owners(start_cluster: StartCluster) -> None:
    cluster = start_cluster(owners=2, pool_mib=16, programs=RELEASED_BIN)
    pin_values(cluster)

    for master in cluster.masters:
        master.kill()
    for master in cluster.masters:
        use_programs(master, BIN)
        master.restart()

    cluster.tool("wait")
    assert all("read 49 groups" in master.log() for master in cluster.masters)
    assert formats_of(cluster) == {"m0": 13, "m1": 13, "m2": 13, "o0": 12, "o1": 12}
    assert cluster.status()["values"] == len(KEYS)
    check_values(cluster)
    pin_values(cluster, "later")
    check_values(cluster, "later")


def test_the_status_names_new_nodes_though_an_old_master_leads(start_cluster: StartCluster) -> None:
    """That master knows no format beyond its own, and so takes every node for old."""
    cluster = start_cluster(owners=2, pool_mib=16, programs=RELEASED_BIN)
    leader = next(each["name"] for each in cluster.status()["masters"] if each["leads_root"])
    master = next(each for each in cluster.masters if each.name != leader)
    restart_as(BIN, cluster, master, cluster.owners[0])

    new = {name for name, number in formats_of(cluster).items() if number == 13}
    assert new == {master.name, "o0"}
