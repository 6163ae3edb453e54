"""One value is written over another that has the same length and the same CRC32C."""

import sys
from contextlib import suppress
from subprocess import PIPE, run

import pytest
from same_crcs import RIGHT, WRONG, as_copy, misplace

import poolkv
from harness import (
    PATIENCE,
    address_of,
    back_door,
    metric,
    payload,
    read,
    wait_until,
)
from released import with_client

NO_SCRUB = ["--owner-flags=--trust-memory no --scrub-rate 0"]
WRITER = """
import poolkv, sys
poolkv.connect(sys.argv[1], timeout=60).put("key", sys.stdin.buffer.read(), timeout=60)
"""
READER = """
import poolkv, sys
store, buffer = poolkv.connect(sys.argv[1], timeout=60), bytearray(2 << 20)
if sys.argv[2] == "view":
    got = store.get("key", timeout=60)
else:
    while isinstance(size := store.get_many_into(["key"], [buffer], timeout=60)[0], poolkv.Retry):
        pass
    got = buffer[:size]
sys.stdout.buffer.write(bytes(got))
"""


def as_view(store: poolkv.Client) -> bytes | None:
    with suppress(poolkv.Retry):
        if view := store.get("key", timeout=5):
            return bytes(view)
    return None


@pytest.mark.parametrize("host", [0, 1], ids=["here", "elsewhere"])
@pytest.mark.parametrize("get", [as_copy, as_view])
@pytest.mark.parametrize("is_sealed", [True, False])
def test_a_misplaced_value_is_not_taken_for_another(start_cluster, is_sealed, get, host):
    right, wrong = (RIGHT, WRONG) if is_sealed else (payload(seed, len(RIGHT)) for seed in "ab")
    cluster = start_cluster(masters=1, owners=2, replicas=1, flags=NO_SCRUB)
    cluster.connect(0).put("key", right, timeout=PATIENCE)
    misplace(cluster, wrong)
    assert get(cluster.connect(host)) is None


def test_an_heir_that_trusts_its_memory_drops_it(start_cluster):
    flags = ["--owner-flags=--trust-memory yes --scrub-rate 0"]
    cluster = start_cluster(masters=1, owners=2, flags=flags)
    owner, store = cluster.owners[0], cluster.connect(0)
    wait_until(lambda: metric(owner, "pool_kept"), "the pool is kept")
    store.put("key", RIGHT, timeout=PATIENCE)
    view = store.get("key", timeout=PATIENCE)
    with back_door(owner, address_of(view)) as write:
        view.release()
        owner.stop_for_restart()
        write(WRONG)
    owner.restart()
    wait_until(owner.is_ready, "it is back")
    assert read(store, "key") == RIGHT


def test_nor_is_it_in_a_kept_pool(start_cluster):
    cluster = start_cluster(masters=1, owners=1, replicas=1, flags=NO_SCRUB)
    store, (owner,) = cluster.connect(0), cluster.owners
    store.put("key", RIGHT, timeout=PATIENCE)
    wait_until(lambda: metric(owner, "pool_kept"), "the pool is kept")
    owner.stop_for_restart()
    owner.restart()
    wait_until(owner.is_ready, "it is back")
    assert read(store, "key") == RIGHT
    misplace(cluster)
    assert as_copy(store) is None


def test_the_scrub_finds_it(start_cluster):
    cluster = start_cluster(masters=1, owners=2)
    cluster.connect(0).put("key", RIGHT, timeout=PATIENCE)
    misplace(cluster)
    wait_until(lambda: metric(cluster.owners[0], "damaged_copies_total"), "the copy is dropped")
    assert read(cluster.connect(0), "key") == RIGHT


@pytest.mark.parametrize("host", [0, 1], ids=["here", "elsewhere"])
def test_nor_is_it_taken_for_one_that_an_older_client_wrote(start_cluster, host):
    cluster = start_cluster(masters=1, owners=2, replicas=1, flags=NO_SCRUB)
    command = sys.executable, "-c", WRITER, cluster.owners[0].socket
    run(command, input=RIGHT, env=with_client("0.4"), check=True)
    assert read(cluster.connect(0), "key") == RIGHT
    misplace(cluster)
    assert as_copy(cluster.connect(host)) is None


@pytest.mark.parametrize("way", ["view", "copy"])
def test_an_older_client_gets_the_other_holders_copy(start_cluster, way):
    cluster = start_cluster(masters=1, owners=2, flags=NO_SCRUB)
    cluster.connect(0).put("key", RIGHT, timeout=PATIENCE)
    misplace(cluster)
    command = sys.executable, "-c", READER, cluster.owners[0].socket, way
    done = run(command, stdout=PIPE, env=with_client("0.4"), check=True, timeout=PATIENCE)
    is_right = done.stdout == RIGHT
    assert is_right
