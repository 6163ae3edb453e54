"""A client of 0.4 keeps its local hits under a newer owner. Earlier ones are refused."""

import sys
from subprocess import PIPE, run

import pytest

import poolkv
from harness import MIB, PATIENCE, Cluster, put_eventually, read
from reboots import Start
from released import RELEASES, with_client

CONNECT = """
import os, poolkv, signal, sys
store = poolkv.connect(sys.argv[1], timeout=60)
"""
VIEWS_TWICE = """
store.put("key", bytes(store.limits().budget_bytes * 3 // 5), timeout=60)
first = store.get("key", timeout=60)
print(type(store.get_many(["key"], timeout=30)[0]).__name__)
"""
SEES = 'print(*store.contains_locally(["key"]))'
# The second block's holder goes on only once the first block has been handed over.
STREAMS = """
stream = store.restore_stream(["key", "there"], timeout=20)
next(stream).release()
os.kill(int(sys.argv[2]), signal.SIGCONT)
print(1 + len(list(stream)))
"""
TRIES_UNTIL_IT_IS_TOLD = """
import poolkv, sys
while True:
    try:
        sys.exit(f"it got {poolkv.connect(sys.argv[1], timeout=60).get('key', timeout=2)}")
    except poolkv.Error as error:
        if "upgrade" in str(error):
            sys.exit(print(error))
"""


@pytest.fixture
def fleet(start_cluster: Start) -> Cluster:
    flags = ["--owner-flags=--trust-memory no"]
    cluster = start_cluster(masters=1, owners=2, replicas=1, flags=flags)
    for store, key in zip(cluster.connect_to_all(), ["key", "there"], strict=True):
        put_eventually(store, key, bytes(MIB))
        assert read(store, key)
    return cluster


def output_of_worker(script: str, fleet: Cluster, client: str = "0.4") -> str:
    reader, holder = fleet.owners
    command = sys.executable, "-c", script, reader.socket, str(holder.pid)
    older = with_client(client)
    return run(command, stdout=PIPE, text=True, env=older, check=True, timeout=PATIENCE).stdout


def test_it_sees_a_value_and_views_it_twice(fleet: Cluster) -> None:
    assert output_of_worker(CONNECT + VIEWS_TWICE + SEES, fleet) == "View\nTrue\n"


def test_its_stream_gives_a_local_block_at_once(fleet: Cluster) -> None:
    holder = fleet.owners[1]
    assert fleet.connect(0).where("there", timeout=PATIENCE).owners == [holder.name]
    with holder.paused():
        assert output_of_worker(CONNECT + STREAMS, fleet) == "2\n"


@pytest.mark.parametrize(
    ("client", "advice"),
    [
        ("0.1", "client is older than release 0.4"),
        ("0.2", "and this client 10 to 11"),
        ("0.3", "speaks formats 13 to 13, and this client 10 to 12"),
    ],
)
def test_an_earlier_client_gets_no_hit_and_is_told_to_upgrade(
    fleet: Cluster, client: str, advice: str
) -> None:
    """Bug 27: that of 0.1 looks into the index before it says anything. Bugs K15 and 960: 0.3."""
    for _ in range(5):
        assert advice in output_of_worker(TRIES_UNTIL_IT_IS_TOLD, fleet, client)
    assert read(fleet.connect(0), "key") == bytes(MIB)


@pytest.mark.parametrize(
    ("release", "advice"),
    [
        ("0.1", "owner is older than release 0.4"),
        ("0.2", "owner speaks formats 10 to 11"),
        ("0.3", "owner speaks formats 10 to 12"),
    ],
)
def test_a_client_refuses_an_earlier_owner(start_cluster: Start, release: str, advice: str) -> None:
    fleet = start_cluster(masters=1, owners=1, replicas=1, programs=RELEASES[release] / "bin")
    with pytest.raises(poolkv.SystemFailure, match=f"{advice}.*upgrade"):
        poolkv.connect(fleet.owners[0].socket, timeout=PATIENCE)
