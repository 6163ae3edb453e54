"""Each mistake gets an error that names it, and loses nothing."""

import socket

import numpy as np
import pytest

import poolkv
from harness import MIB, complaint, output_of, read


@pytest.mark.parametrize("bad_key", ["", b"k" * 1025], ids=["empty", "oversized"])
def test_a_bad_key(store, bad_key):
    for call in (store.get, store.delete, lambda key: store.put(key, b"value")):
        with pytest.raises(poolkv.InvalidArgument, match=r"key.*1,?024"):
            call(bad_key)


def test_a_bad_key_in_a_batch_spoils_only_itself(store, key):
    good, bad = store.put_many([key, ""], [b"good", b"bad"])
    assert good is None
    assert isinstance(bad, poolkv.InvalidArgument)
    assert read(store, key) == b"good"


def test_an_oversized_value_leaves_the_old_one(store, key):
    store.put(key, b"old")
    with pytest.raises(poolkv.InvalidArgument, match=r"64 ?MiB|67108864"):
        store.put(key, bytes(64 * MIB + 1))
    assert read(store, key) == b"old"


@pytest.mark.parametrize(
    ("call", "error", "message"),
    [
        (lambda store: store.get(7), TypeError, "bytes or str"),
        (lambda store: store.put("key", "text"), TypeError, "not str"),
        (lambda store: store.match("key"), TypeError, "not one key"),
        (lambda store: store.commit_many([b""]), TypeError, "Slots"),
        (lambda store: store.put("key", np.zeros(8)[::2]), poolkv.InvalidArgument, "contiguous"),
        (lambda store: store.get_many_into(["key"], [b"x"]), poolkv.InvalidArgument, "writable"),
        (lambda store: store.save(["a", "b"], [b""]), poolkv.InvalidArgument, "2 keys but 1"),
        (lambda store: store.reserve("key", -1), poolkv.InvalidArgument, "size"),
        (lambda store: store.get("key", timeout=-1), poolkv.InvalidArgument, "timeout"),
    ],
)
def test_a_wrong_argument(store, call, error, message):
    with pytest.raises(error, match=message):
        call(store)
    assert store.get("key") is None


def test_a_missing_socket():
    with pytest.raises(poolkv.SystemFailure, match=r"/nowhere\.sock"):
        poolkv.connect("/nowhere.sock", timeout=0.1)
    assert "/nowhere.sock" in complaint("poolkv", "get", "key", "--socket", "/nowhere.sock")


@pytest.mark.parametrize("role", ["masters", "owners"])
def test_a_wrong_flag_or_config_key(cluster, role, tmp_path):
    program, *arguments = getattr(cluster, role)[0].argv
    assert "--colour" in complaint(program, *arguments, "--colour", "red")
    (tmp_path / "wrong.toml").write_text('colour = "red"\n')
    assert "colour" in complaint(program, *arguments, "--config", tmp_path / "wrong.toml")


def test_a_port_in_use(cluster):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        address = f"127.0.0.1:{taken.getsockname()[1]}"
        message = complaint(*cluster.owners[0].argv_with("--listen", address))
    assert address in message
    assert "in use" in message


@pytest.mark.parametrize("role", ["masters", "owners"])
def test_starting_a_node_twice_leaves_the_first_alone(cluster, key, role):
    complaint(*getattr(cluster, role)[0].argv)
    cluster.connect(0).put(key, b"still served")
    assert read(cluster.connect(1), key) == b"still served"


def test_starting_a_cluster_twice_leaves_the_first_alone(cluster, store, key):
    store.put(key, b"still there")
    assert str(cluster.dir) in complaint("poolkv", "up", "--dir", cluster.dir, "--detach")
    assert read(store, key) == b"still there"
    output_of("poolkv", "status", "--dir", cluster.dir)


def test_fewer_machines_than_copies_at_the_start(tmp_path):
    message = complaint("poolkv", "up", "--dir", tmp_path, "--owners", 1, "--replicas", 2)
    assert "--owners" in message


def test_fewer_machines_than_copies_later(start_cluster):
    cluster = start_cluster(owners=2)
    store = cluster.connect(0)
    store.put("key", b"old", pin=True)
    cluster.owners[1].kill()
    with pytest.raises(poolkv.Refused, match="machines"):
        store.put("key", b"new", timeout=10)
    assert read(store, "key") == b"old"
