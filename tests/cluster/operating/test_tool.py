"""The poolkv tool's commands for a whole cluster."""

import json
import os
import signal
import subprocess

import pytest

import poolkv
from harness import (
    BIN,
    KIB,
    MIB,
    PATIENCE,
    Node,
    complaint,
    output_of,
    payload,
    put_eventually,
    read,
    run,
    wait_until,
)

SMALL = ["--masters", 1, "--owners", 2, "--pool", "16MiB", "--shards", 4]


def nodes_in(directory):
    listed = json.loads((directory / "cluster.json").read_text())
    return [Node(entry, directory) for entry in listed["masters"] + listed["owners"]]


def owner_named(cluster, name):
    return next(owner for owner in cluster.status()["owners"] if owner["name"] == name)


def test_up_and_down_in_a_deep_folder_twice(tmp_path):
    relative = "deep/" * 30
    for _ in range(2):
        output_of("poolkv", "up", "--dir", relative, "--detach", *SMALL, cwd=tmp_path)
        nodes = nodes_in(tmp_path / relative)
        try:
            at = ["--socket", nodes[1].socket]
            assert run("poolkv", "get", "key", *at).returncode == 3
            output_of("poolkv", "put", "key", "-", *at, input=b"value")
            assert output_of("poolkv", "get", "key", *at) == b"value"
            nodes[2].restart()
            wait_until(lambda at=nodes[2]: at.is_ready(), "the restarted owner serves")
            poolkv.connect(nodes[2].socket, timeout=PATIENCE).close()  # At the first try.
        finally:
            output_of("poolkv", "down", "--dir", tmp_path / relative)
        assert not any(node.is_running() for node in nodes)


def test_ctrl_c_stops_a_cluster_in_the_foreground(tmp_path):
    command = [BIN / "poolkv", "up", "--dir", tmp_path, *SMALL]
    with subprocess.Popen(map(str, command), stdout=subprocess.PIPE) as up:
        assert b"running" in up.stdout.readline()
        up.send_signal(signal.SIGINT)
        assert up.wait(PATIENCE) == 0
    assert not any(node.is_running() for node in nodes_in(tmp_path))


def test_a_node_that_cannot_start_is_quoted(tmp_path):
    message = complaint("poolkv", "up", "--dir", tmp_path, "--detach", "--pool", "7TiB")
    assert "memory" in message
    assert not any(node.is_running() for node in nodes_in(tmp_path))


@pytest.mark.parametrize(
    ("arguments", "advice"),
    [
        (["frobnicate"], "--help"),
        (["status"], "--dir or --masters"),
        (["status", "--dir", "/nowhere"], "poolkv up"),
        (["status", "--masters", "somewhere"], "HOST:PORT"),
        (["status", "--masters", "127.0.0.1:1", "--timeout", "0.1"], "refused"),
        (["get", "key"], "POOLKV_SOCKET"),
        (["up", "--dir", "unused", "--pool", "big"], "256MiB"),
    ],
)
def test_a_wrong_command(arguments, advice):
    assert advice in complaint("poolkv", *arguments, env={})


def test_a_wrong_value_or_name(cluster, tmp_path):
    at = ["--socket", cluster.owners[0].socket]
    (tmp_path / "huge").write_bytes(bytes(64 * MIB + 1))
    assert "too large" in complaint("poolkv", "put", "key", tmp_path / "huge", *at)
    assert "No such file" in complaint("poolkv", "put", "key", tmp_path / "absent", *at)
    assert "1024" in complaint("poolkv", "get", "", *at).replace(",", "")
    assert "no owner named" in complaint("poolkv", "drain", "o9", "--dir", cluster.dir)


def test_key_commands_find_an_owner_that_is_up_in_a_clusters_folder(start_cluster):
    cluster = start_cluster()
    at = ["--dir", cluster.dir]
    output_of("poolkv", "put", "key", "-", *at, input=b"value", env={"POOLKV_SOCKET": "/other"})
    assert b"size:   5" in output_of("poolkv", "where", "key", *at)
    cluster.owners[0].terminate()
    assert output_of("poolkv", "get", "key", *at, "--timeout", PATIENCE) == b"value"
    output_of("poolkv", "delete", "key", *at, "--timeout", PATIENCE)
    assert run("poolkv", "get", "key", *at).returncode == 3


def test_a_drained_owner_leaves_nothing_short(start_cluster):
    cluster = start_cluster(owners=3)
    store = cluster.connect(0)
    values = {f"key {index}": payload(index, 200 * KIB) for index in range(100)}
    assert not any(store.put_many(values, values.values()))
    cluster.tool("drain", "o0")
    assert all("o0" not in store.where(key).owners for key in values)
    store.put("meanwhile", b"its workers go on")
    assert "o0" not in store.where("meanwhile").owners

    cluster.owners[0].kill()
    cluster.tool("remove", "o0")
    status = cluster.status()
    assert (status["healthy"], status["values"]) == (True, len(values) + 1)
    cluster.owners[1].kill()
    survivor = cluster.connect(2)
    assert all(read(survivor, key) == value for key, value in values.items())


def test_sigterm_waits_for_masters_only_while_the_owner_holds_values(start_cluster):
    cluster = start_cluster(masters=1, owners=3)
    owner = cluster.owners[0]
    owner.restart([*owner.argv, "--drain-timeout", "300ms"])
    wait_until(owner.is_ready, "it serves")
    with cluster.masters[0].paused():
        owner.terminate()
    owner.restart([*owner.argv, "--drain-timeout", "2s"])  # Its leases end before that.
    wait_until(owner.is_ready, "it serves again")
    store = cluster.connect(0)
    wait_until(
        lambda: put_eventually(store, "key", b"value") or owner.name in store.where("key").owners,
        "it holds a value",
    )
    with cluster.masters[0].paused():
        os.kill(owner.pid, signal.SIGTERM)
        wait_until(lambda: "staying beyond" in owner.log(), "it says why it stays")
    assert owner.exit_status() == 0


def test_a_removed_owner_is_told_and_stops(start_cluster):
    cluster = start_cluster(owners=3)
    cluster.tool("remove", "o2")
    wait_until(cluster.owners[2].died_by_itself, "it stops")
    cluster.owners[2].kill()
    assert "fenced" in (cluster.dir / "o2.log").read_text()
    assert owner_named(cluster, "o2")["state"] in ("removing", "removed")
    wait_until(lambda: owner_named(cluster, "o2")["state"] == "removed", "every shard says so")


def test_events_are_complete_for_a_reader_that_was_cut_off(start_cluster):
    cluster = start_cluster(owners=2, pool_mib=16)
    store = cluster.connect(0)
    keys = [f"key {index}" for index in range(200)]
    with cluster.following_events() as events:
        with events.paused():
            for key in keys:
                store.put(key, bytes(256 * KIB), timeout=PATIENCE)
                if key == keys[50]:
                    for master in cluster.masters:
                        master.restart()
                        cluster.tool("wait", master.name)
        gone = {store.digest(key) for key in keys if store.where(key) is None}
        assert len(gone) > 100
        wait_until(lambda: gone <= {each.get("digest") for each in events()}, "all are told")
        digests = [each["digest"] for each in events()]
        assert len(digests) == len(set(digests))


def test_the_status_says_how_far_each_shards_events_go(start_cluster):
    cluster = start_cluster(owners=2, pool_mib=16)
    store = cluster.connect(0)
    with cluster.following_events() as events:
        for index in range(200):
            store.put(f"key {index}", bytes(256 * KIB), timeout=PATIENCE)

        def agree():
            told = {str(each["group"]): each["sequence"] for each in events() if "digest" in each}
            latest = cluster.status()["latest_events"]
            return told and told == {shard: last for shard, last in latest.items() if last}

        wait_until(agree, "the status names the last event of each shard")
