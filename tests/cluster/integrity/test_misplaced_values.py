"""One value is written over another that has the same length and the same CRC32C."""

import os
import struct
import sys
from contextlib import suppress
from subprocess import run

import pytest

import poolkv
from harness import KIB, PATIENCE, Cluster, address_of, back_door, metric, payload, read, wait_until
from known_bugs import known_bug, promise
from released import RELEASE_0_2

NO_SCRUB = ["--owner-flags=--trust-memory no --scrub-rate 0"]
WRITER = """
import poolkv, sys
poolkv.connect(sys.argv[1], timeout=60).put("key", sys.stdin.buffer.read(), timeout=60)
"""


def with_its_crc32c(data: bytes) -> bytes:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return data + struct.pack("<I", crc ^ 0xFFFFFFFF)


RIGHT, WRONG = (with_its_crc32c(payload(seed, 4 * KIB)) * 256 for seed in ("right", "wrong"))


def misplace(cluster: Cluster, wrong: bytes = WRONG) -> None:
    view = cluster.connect(0).get("key", timeout=PATIENCE)
    assert view is not None
    with view, back_door(cluster.owners[0], address_of(view)) as write:
        write(wrong)


def as_copy(store: poolkv.Client) -> bytes | None:
    buffer = bytearray(len(RIGHT))
    (size,) = store.get_many_into(["key"], [buffer], timeout=5)
    return bytes(buffer) if size == len(buffer) else None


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


@known_bug("K16")
def test_nor_is_it_taken_for_one_that_an_older_client_wrote(start_cluster):
    cluster = start_cluster(masters=1, owners=1, replicas=1, flags=NO_SCRUB)
    command = sys.executable, "-c", WRITER, cluster.owners[0].socket
    older = os.environ | {"PYTHONPATH": str(RELEASE_0_2 / "python")}
    run(command, input=RIGHT, env=older, check=True)
    store = cluster.connect(0)
    assert read(store, "key") == RIGHT
    misplace(cluster)
    with promise():
        assert as_copy(store) is None
