"""A client of 0.2 keeps its local hits under a newer owner, and all that rests on them."""

import sys
from subprocess import PIPE, run

import pytest

from harness import MIB, PATIENCE, Cluster, put_eventually, read, running
from known_bugs import known_bug, promise
from released import AWAIT_END_OF_HITS, with_client

CONNECT = """
import os, poolkv, signal, sys
store = poolkv.connect(sys.argv[1], timeout=60)
"""
VIEWS_TWICE = """
store.put("key", bytes(store.limits().budget_bytes * 3 // 5), timeout=60)
first = store.get("key", timeout=60)
print(type(store.get_many(["key"], timeout=30)[0]).__name__)
"""
VIEWS_ANOTHER = 'print(type(store.get_many(["other"], timeout=30)[0]).__name__)'
SEES = 'print(*store.contains_locally(["key"]))'
# The second block's holder goes on only once the first block has been handed over.
STREAMS = """
stream = store.restore_stream(["key", "there"], timeout=20)
next(stream).release()
os.kill(int(sys.argv[2]), signal.SIGCONT)
print(1 + len(list(stream)))
"""


@pytest.fixture
def fleet(start_cluster) -> Cluster:
    flags = ["--owner-flags=--trust-memory no"]
    cluster = start_cluster(masters=1, owners=2, replicas=1, flags=flags)
    for store, key in zip(cluster.connect_to_all(), ["key", "there"], strict=True):
        put_eventually(store, key, bytes(MIB))
        assert read(store, key)
    return cluster


def said_by(script: str, fleet: Cluster, client: str = "0.2") -> str:
    reader, holder = fleet.owners
    command = sys.executable, "-c", CONNECT + script, reader.socket, str(holder.pid)
    older = with_client(client)
    return run(command, stdout=PIPE, text=True, env=older, check=True, timeout=PATIENCE).stdout


def test_it_sees_a_value_and_views_it_twice(fleet):
    assert said_by(VIEWS_TWICE + SEES, fleet) == "View\nTrue\n"


def test_its_stream_gives_a_local_block_at_once(fleet):
    holder = fleet.owners[1]
    assert fleet.connect(0).where("there", timeout=PATIENCE).owners == [holder.name]
    with holder.paused():
        assert said_by(STREAMS, fleet) == "2\n"


def test_it_has_hits_beside_a_client_of_0_1(fleet):
    script = CONNECT + AWAIT_END_OF_HITS + "input('noticed\\n')"
    command = sys.executable, "-c", script, fleet.owners[0].socket
    with running(*command, stdin=PIPE, stdout=PIPE, env=with_client("0.1")) as oldest:
        assert oldest.stdout.readline() == "noticed\n"
        assert said_by(VIEWS_TWICE + SEES, fleet) == "View\nTrue\n"


def test_a_client_of_0_1_views_a_value_twice(fleet):
    store = fleet.connect(0)
    put_eventually(store, "other", bytes(store.limits().budget_bytes // 2))
    assert said_by(AWAIT_END_OF_HITS + VIEWS_TWICE + VIEWS_ANOTHER, fleet, "0.1") == "View\nRetry\n"


@known_bug(781)
def test_a_stream_of_0_1_gives_a_local_block_at_once(fleet):
    with fleet.owners[1].paused():
        said = said_by(AWAIT_END_OF_HITS + STREAMS, fleet, "0.1")
    with promise():
        assert said == "2\n"
