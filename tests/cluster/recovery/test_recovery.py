"""What an operator does when masters or their disks are gone, and the slips on the way."""

import os
import re
import shutil

import pytest
from roll_calls import await_refusal, excuse, recover

import poolkv
from harness import (
    PATIENCE,
    Node,
    complaint,
    free_port,
    output_of,
    put_eventually,
    read,
    run,
    wait_until,
)

EXIT_FENCED = 3
KEYS = [f"key/{number}" for number in range(200)]


def put_all(store, value):
    outcomes = store.put_many(KEYS, [value] * len(KEYS), pin=True, timeout=PATIENCE)
    assert outcomes == [None] * len(KEYS)


def values(store):
    return {read(store, key) for key in KEYS}


def answers(store):
    views = store.get_many(KEYS, timeout=2)
    assert None not in views
    return {"retry" if isinstance(view, poolkv.Retry) else bytes(view) for view in views}


def wipe(*nodes):
    for node in nodes:
        node.kill()
    for node in nodes:
        shutil.rmtree(node.data_dir)


def refusal(cluster, *arguments):
    return complaint("poolkv", *arguments, "--dir", cluster.dir)


def format_anew(cluster):
    wipe(*cluster.masters)
    for node in cluster.masters:
        output_of(*node.argv, "--format")
    for node in cluster.masters:
        node.restart()


def twin_of(cluster, node):
    """Another host under the node's name, with an empty disk. It is not started."""
    address, http = f"127.0.0.1:{free_port()}", f"127.0.0.1:{free_port()}"
    entry = {"name": f"{node.name}-twin", "pid": 0, "address": address, "http": http}
    twin = Node(entry | {"argv": node.argv}, cluster.dir)
    own = {"--listen": address, "--http": http, "--data-dir": cluster.dir / twin.name}
    for flag, value in own.items():
        twin.argv = twin.argv_with(flag, value)
    cluster.masters.append(twin)
    return twin


def replace(cluster, old):
    """By the guide: another host, at another address."""
    successor = twin_of(cluster, old)
    successor.restart()
    cluster.tool("add-master", old.name, successor.address)
    wait_until(successor.is_ready, "the successor has caught up")
    return successor


def test_a_hung_master_that_was_replaced_is_retired_for_good(start_cluster):
    cluster = start_cluster()
    old = cluster.masters[2]
    old.restart()
    wait_until(old.is_ready, "the master is back")
    with old.paused():
        successor = replace(cluster, old)
        put_all(cluster.connect(0), b"new")

    assert old.exit_status() == EXIT_FENCED
    successor.kill()
    cluster.tool("add-master", old.name, old.address)
    old.restart()  # Its host reboots, at the name's address, while the successor is down.
    assert old.exit_status() == EXIT_FENCED
    assert "retired" in (cluster.dir / "m2.restarted.log").read_text()
    cluster.tool("add-master", old.name, successor.address)
    successor.restart()
    wait_until(successor.is_ready, "the successor is back")

    cluster.masters[0].kill()
    assert values(cluster.connect(1)) == {b"new"}


@pytest.mark.parametrize("place", [0, 2], ids=["the root's leader", "a follower"])
def test_a_master_that_is_well_can_be_replaced(start_cluster, place):
    cluster = start_cluster()
    old = cluster.masters[place]
    old.restart()
    cluster.tool("wait")
    put_all(cluster.connect(0), b"kept")

    replace(cluster, old)

    assert old.exit_status() == EXIT_FENCED
    cluster.tool("wait")
    assert values(cluster.connect(1)) == {b"kept"}


def test_replaced_hosts_that_boot_together_end_and_their_successors_go_on(start_cluster):
    cluster = start_cluster()
    old, successors = cluster.masters[1:], []
    for node in old:
        node.kill()
        successors.append(replace(cluster, node))
    put_all(cluster.connect(0), b"new")

    for node in old:
        node.restart()

    assert [node.exit_status() for node in old] == [EXIT_FENCED] * 2
    cluster.masters[0].kill()
    assert values(cluster.connect(1)) == {b"new"}


@pytest.mark.parametrize("disk", ["empty", "copied"])
def test_a_second_process_cannot_take_the_name_of_a_running_master(start_cluster, disk):
    cluster = start_cluster()
    master = cluster.masters[2]
    twin = twin_of(cluster, master)
    if disk == "copied":
        with master.paused():
            shutil.copytree(master.data_dir, cluster.dir / twin.name)

    twin.restart()

    log = cluster.dir / f"{twin.name}.restarted.log"
    wait_until(
        lambda: re.search("roll call|catching up|add-master", log.read_text()),
        "it has waited in vain",
    )
    assert not twin.is_ready()
    cluster.masters[0].kill()
    put_all(cluster.connect(0), b"needs the master")


def test_a_damaged_log_is_reported_and_vouches_for_nothing(start_cluster):
    cluster = start_cluster()
    wiped, damaged, behind = cluster.masters
    put_all(cluster.connect(0), b"old")
    behind.kill()
    put_all(cluster.connect(0), b"new")
    damaged.kill()
    wipe(wiped)
    segment = max(damaged.data_dir.glob("log-[0-9]*"), key=lambda path: int(path.name[4:]))
    with segment.open("r+b") as file:
        middle = len(file.read().rstrip(b"\0")) // 2
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, middle)[0] ^ 1]), middle)

    for node in cluster.masters:
        node.restart()

    wait_until(lambda: len(cluster.status()["lost_groups"]) == 49, "the status tells of the loss")
    assert "is missing or damaged" in (cluster.dir / "m1.restarted.log").read_text()


def test_a_fleet_recovers_without_a_master_whose_successor_waits_at_a_new_address(start_cluster):
    cluster = start_cluster()
    m0, m1, m2 = cluster.masters
    put_all(cluster.connect(0), b"kept")
    for node in cluster.masters:
        node.kill()
    successor = twin_of(cluster, m2)
    for node in (m0, m1, successor):
        node.restart()
    log = cluster.dir / f"{successor.name}.restarted.log"
    wait_until(lambda: "listening" in log.read_text(), "the successor runs")

    excuse([m0, m1], "--without", "m2")

    cluster.tool("add-master", "m2", successor.address)
    wait_until(successor.is_ready, "the successor has caught up")
    assert values(cluster.connect(1)) == {b"kept"}


def test_an_empty_disk_at_another_address_does_not_answer_for_a_master_that_is_down(start_cluster):
    cluster = start_cluster()
    m0, m1, m2 = cluster.masters
    put_all(cluster.connect(0), b"kept")
    m1.kill()
    wipe(m2)
    stray = twin_of(cluster, m1)
    for node in (m2, stray):
        node.restart()
        log = cluster.dir / f"{node.name}.restarted.log"
        wait_until(lambda log=log: "listening" in log.read_text(), "it runs")
    wait_until(lambda: cluster.status()["leaderless_shards"] == 48, "every shard has stopped")
    addresses = ",".join(node.address for node in (m0, stray, m2))
    access = ["--masters", addresses, "--credentials", cluster.dir / "credentials/operator"]

    assert b"format the fleet anew" not in run("poolkv", "status", *access).stdout

    m1.restart()
    cluster.tool("wait")
    assert values(cluster.connect(1)) == {b"kept"}


def test_an_order_to_recover_is_for_one_incident(start_cluster):
    cluster = start_cluster()
    m0, m1, m2 = cluster.masters
    put_all(cluster.connect(0), b"first")
    assert "waits for nobody" in recover(m0, "--without", "m2").stdout
    backup = cluster.dir / "backup"
    for node in cluster.masters:
        node.kill()
    shutil.copytree(m1.data_dir, backup)
    for node in (m0, m1):
        node.restart()
    await_refusal(m0, "--without", "m9", saying="no master named 'm9'")

    excuse([m0, m1], "--without", "m2")

    assert values(cluster.connect(1)) == {b"first"}
    m2.restart()
    cluster.tool("wait", "m2")

    # Later only m1 and m2 take a write, m1 gets an old disk, and m2 is slow.
    m0.kill()
    put_all(cluster.connect(0), b"second")
    with m2.paused():
        wipe(m1)
        shutil.copytree(backup, m1.data_dir)
        for node in (m0, m1):
            node.restart()
        with pytest.raises(poolkv.Retry):
            cluster.connect(2).get("key/never-put", timeout=5)
    assert values(cluster.connect(2)) == {b"second"}


def test_a_fleet_that_has_lost_most_disks_stops_until_it_is_founded_anew(start_cluster):
    cluster = start_cluster()
    m0, m1, m2 = cluster.masters
    store = cluster.connect(0)
    put_all(store, b"old")
    m0.kill()
    put_all(store, b"new")
    wipe(m1, m2)
    for node in (m0, m1):
        node.restart()
    await_refusal(m0, "--without", "m2", saying="format the fleet anew")
    m2.restart()

    wait_until(lambda: len(cluster.status()["lost_groups"]) == 49, "the status tells of the loss")
    wait_until(lambda: "poolkv_master_groups_lost 49" in m0.fetch("/metrics"), "m0 tells of it")
    reader = cluster.connect(1)
    with pytest.raises(poolkv.Retry):
        reader.get("key/never-put", timeout=3)

    await_refusal(m0, "--without", "m1,m2", saying="groups have stopped")
    assert len(cluster.status()["lost_groups"]) == 49
    with cluster.following_events() as events:
        format_anew(cluster)
        wait_until(lambda: "founding" in [e["event"] for e in events()], "it is told")
    cluster.tool("wait")
    put_eventually(store, "fresh", b"value")
    assert read(reader, "fresh") == b"value"
    assert read(cluster.connect(1), "fresh") == b"value"
    assert values(store) == {None}


@pytest.mark.parametrize("disks_lost", [2, 3])
def test_only_the_shards_that_lost_most_disks_stop(start_cluster, disks_lost):
    cluster = start_cluster(masters=9, flags=("--shard-replicas", 3, "--accept-loss-by-a-minority"))
    store, reader = cluster.connect(0), cluster.connect(1)
    put_all(store, b"old")
    group = cluster.masters[6:]  # They have shards in common, and no vote in the root.
    with cluster.following_events() as events:
        group[2].kill()
        put_all(store, b"new")
        wipe(*group[:disks_lost])
        for node in group:
            node.restart()
        wait_until(lambda: cluster.status()["lost_groups"], "the status tells of the loss")
        lost = cluster.status()["lost_groups"]
        assert 0 not in lost
        wait_until(lambda: answers(reader) == {b"new", "retry"}, "only those shards have stopped")

        format_anew(cluster)
        wait_until(lambda: "founding" in [e["event"] for e in events()], "it is told")
    for owner in cluster.owners:
        cluster.tool("wait", owner.name)
    assert values(store) == values(reader) == {None}
    assert store.save(KEYS, [b"new"] * len(KEYS), timeout=PATIENCE) == [None] * len(KEYS)
    assert values(reader) == {b"new"}
    cluster.tool("drain", "o2")


def test_masters_that_are_gone_for_good_are_left_out_of_a_new_founding(start_cluster):
    cluster = start_cluster()
    store = cluster.connect(0)
    put_all(store, b"old")
    for node in cluster.masters[1:]:
        node.kill()
    wait_until(lambda: cluster.status()["leaderless_shards"] == 48, "every shard has stopped")

    m0 = cluster.masters[0]
    del cluster.masters[1:]
    for node in (m0, *cluster.owners):
        node.argv = node.argv_with("--masters", f"m0={m0.address}")

    format_anew(cluster)

    for owner in cluster.owners:  # Most of the addresses that they have are dead.
        owner.restart()
    put_eventually(store, "fresh", b"value")
    assert values(store) == {None}


@pytest.mark.parametrize("name", ["label", "manifest", "cluster-id"])
def test_data_that_nothing_identifies_is_set_aside(start_cluster, name):
    cluster = start_cluster()
    node = cluster.masters[0]
    node.kill()
    (node.data_dir / name).write_bytes(b"garbage")

    node.restart()

    wait_until(node.is_ready, "it has caught up")
    assert f"{name} is missing or damaged" in (cluster.dir / "m0.restarted.log").read_text()
    assert (node.data_dir / "set-aside" / "snapshot-0").exists()
