"""Beside the real programs of release 0.4. The scenario `upgrade` in tests/faults adds load."""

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
from released import RELEASE_0_3, RELEASED_BIN, package_of, use_programs, with_client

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


def pin_values(cluster: Cluster, version: str = "") -> None:
    with cluster.connect(0) as store:
        for key in KEYS:
            put_eventually(store, key, payload(key + version, KIB), pin=True)


def check_values(cluster: Cluster, version: str = "") -> None:
    with cluster.connect(1) as store:
        assert all(read(store, key) == payload(key + version, KIB) for key in KEYS)


def files_of(master: Node) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in master.data_dir.rglob("*") if path.is_file()}


def test_either_tool_serves_a_mixed_fleet_and_no_finish_ends_the_way_back(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(owners=3, pool_mib=16, programs=RELEASED_BIN)
    (m0, m1, m2), (o0, o1, o2) = cluster.masters, cluster.owners
    pin_values(cluster)
    for nodes in [(o0, m0, m1), (m2, o1, o2)]:
        restart_as(BIN, cluster, *nodes)
        for tool in (OLD_TOOL, "poolkv"):
            output_of(tool, "status", "--dir", cluster.dir)
            said = output_of(tool, "upgrade", "finish", "--dir", cluster.dir)
            assert b"No upgrade is under way" in said
        check_values(cluster)

    pin_values(cluster, "later")
    restart_as(RELEASED_BIN, cluster, *cluster.masters, *cluster.owners)
    check_values(cluster, "later")


def test_a_new_fleet_refuses_programs_of_0_3_and_serves_workers_of_0_4(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(owners=3, pool_mib=16)
    assert upgrade_status(cluster)["fleet_format"] == 13
    witness, master, owner = cluster.masters[0], cluster.masters[2], cluster.owners[2]
    restart_as(BIN, cluster, witness)
    owner.terminate()
    master.terminate()
    before = files_of(master)
    use_programs(master, RELEASE_0_3 / "bin")
    assert LATER_DISK in complaint(*master.argv)
    assert files_of(master) == before
    shutil.rmtree(master.data_dir)

    for node in (owner, master):
        use_programs(node, RELEASE_0_3 / "bin")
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
    assert LATER_WIRE in complaint(str(RELEASE_0_3 / "bin/poolkv"), "status", "--dir", cluster.dir)

    store = cluster.connect(0)
    put_eventually(store, "new", b"new")
    command = [sys.executable, "-c", OLD_WORKER, package_of("0.4"), cluster.owners[1].socket]
    subprocess.run(command, env=with_client("0.4"), check=True, timeout=3 * PATIENCE)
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
    assert cluster.status()["values"] == len(KEYS)
    check_values(cluster)
    pin_values(cluster, "later")
    check_values(cluster, "later")
