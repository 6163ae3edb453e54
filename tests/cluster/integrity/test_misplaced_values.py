"""One value is written over another that has the same length and the same CRC32C."""

import struct
import sys
from contextlib import suppress
from subprocess import PIPE, run

import pytest

import poolkv
from harness import (
    BIN,
    KIB,
    PATIENCE,
    Cluster,
    address_of,
    back_door,
    metric,
    payload,
    read,
    wait_until,
)
from known_bugs import known_bug, promise
from released import AWAIT_END_OF_HITS, RELEASE_0_2, use_programs, with_client

NO_SCRUB = ["--owner-flags=--trust-memory no --scrub-rate 0"]
WRITER = """
import poolkv, sys
poolkv.connect(sys.argv[1], timeout=60).put("key", sys.stdin.buffer.read(), timeout=60)
"""
READER = """
import poolkv, sys
store, buffer = poolkv.connect(sys.argv[1], timeout=60), bytearray(2 << 20)
{}
if sys.argv[2] == "view":
    got = store.get("key", timeout=60)
else:
    got = buffer[: store.get_many_into(["key"], [buffer], timeout=60)[0]]
sys.stdout.buffer.write(bytes(got))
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


@pytest.mark.parametrize("host", [0, 1], ids=["here", "elsewhere"])
@pytest.mark.parametrize("client", ["0.1", "0.2"])
def test_nor_is_it_taken_for_one_that_an_older_client_wrote(start_cluster, client, host):
    cluster = start_cluster(masters=1, owners=2, replicas=1, flags=NO_SCRUB)
    command = sys.executable, "-c", WRITER, cluster.owners[0].socket
    run(command, input=RIGHT, env=with_client(client), check=True)
    assert read(cluster.connect(0), "key") == RIGHT
    misplace(cluster)
    assert as_copy(cluster.connect(host)) is None


@pytest.mark.parametrize("client", ["0.1", pytest.param("0.2", marks=known_bug("K16"))])
@pytest.mark.parametrize("way", ["view", "copy"])
def test_an_older_client_gets_the_other_holders_copy(start_cluster, client, way):
    cluster = start_cluster(masters=1, owners=2, flags=NO_SCRUB)
    cluster.connect(0).put("key", RIGHT, timeout=PATIENCE)
    misplace(cluster)
    reader = READER.format(AWAIT_END_OF_HITS if client == "0.1" else "")
    command = sys.executable, "-c", reader, cluster.owners[0].socket, way
    is_right = run(command, stdout=PIPE, env=with_client(client), check=True).stdout == RIGHT
    with promise():
        assert is_right


@known_bug("K16")
def test_nor_is_it_taken_for_one_from_before_an_upgrade(start_cluster):
    older = RELEASE_0_2 / "bin"
    cluster = start_cluster(masters=1, owners=1, replicas=1, flags=NO_SCRUB, programs=older)
    store, (master,), (owner,) = cluster.connect(0), cluster.masters, cluster.owners
    store.put("key", RIGHT, timeout=PATIENCE)
    wait_until(lambda: metric(owner, "pool_kept"), "the pool is kept")
    for node in (owner, master):
        node.crash()
        use_programs(node, BIN)
        node.restart()
        cluster.tool("wait")
    cluster.tool("upgrade", "finish")
    assert read(store, "key") == RIGHT
    misplace(cluster)
    with promise():
        assert as_copy(store) is None
