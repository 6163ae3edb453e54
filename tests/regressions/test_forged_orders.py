"""Masters check an order for themselves, whatever tool has made it (bug 49)."""

import shutil
import subprocess
import time

import pytest

from harness import BIN, PATIENCE, complaint, put_eventually, read, wait_until

KEYS = [f"key/{number}" for number in range(40)]
TIME_TO_OBEY = 2  # Seconds. An order that is ignored has no answer to wait for.


@pytest.fixture
def fleet(start_cluster):
    cluster = start_cluster(owners=2, pool_mib=16, flags=("--no-tls", "--shards", 2))
    store = cluster.connect(0)
    for key in KEYS:
        put_eventually(store, key, b"kept", pin=True)
    return cluster


def forge_reset(cluster, kind):
    """More than once, since a master ignores it if its log has grown since the forger looked."""
    addresses = [master.address for master in cluster.masters]
    for _ in range(3):
        command = [BIN.parent / "test-bin/forge-order", kind, *addresses]
        subprocess.run(command, check=True, timeout=2 * PATIENCE)
        time.sleep(TIME_TO_OBEY / 3)


@pytest.mark.parametrize("kind", ["whole", "one-shard", "no-replicas", "strange-voters"])
def test_no_reset_empties_a_healthy_fleet(fleet, kind):
    forge_reset(fleet, kind)

    reader = fleet.connect(1)
    assert {read(reader, key) for key in KEYS} == {b"kept"}


@pytest.mark.parametrize("kind", ["no-replicas", "strange-voters"])
def test_a_lost_fleet_ignores_an_absurd_reset_and_obeys_a_sound_one(fleet, kind):
    store = fleet.connect(1)  # Not after the reset, when its owner starts afresh and has no socket.
    for master in fleet.masters[1:]:
        master.kill()
    for master in fleet.masters[1:]:
        shutil.rmtree(master.data_dir)
        master.restart()
    wait_until(lambda: len(fleet.status()["lost_groups"]) == 3, "the status tells of the loss")

    forge_reset(fleet, kind)

    assert "the whole fleet" in fleet.tool("reset", "--without", "m1,m2")
    put_eventually(store, "fresh", b"value")


@pytest.mark.parametrize(
    ("name", "address"),
    [("two words", "host:7100"), ("m" * 65, "host:7100"), ("m3", "h" * 1000 + ":7100")],
    ids=["a name with a space", "a long name", "a long address"],
)
def test_no_master_is_added_that_could_never_run(fleet, name, address):
    assert "must be" in complaint("poolkv", "add-master", name, address, "--dir", fleet.dir)
    assert len(fleet.status()["masters"]) == 3
