"""Writes that land in a pool when nobody expects them any more."""

import os
import struct
import sys
from contextlib import suppress
from subprocess import PIPE

import pytest
from pinning import pinned

import poolkv
from harness import (
    KIB,
    MIB,
    PATIENCE,
    ROOT,
    address_of,
    back_door,
    metric,
    payload,
    read,
    running,
    wait_until,
)
from known_bugs import known_bug, promise
from released import RELEASE_0_2

# Its child stands for a device, which outlives the process that gave it the pages.
WORKER_WITH_A_DEVICE = """
import os, sys, time
import pinning, poolkv
from harness import MIB, address_of
store = poolkv.connect(sys.argv[1], timeout=60)
slot = store.reserve("never", MIB, in_place=True, timeout=60)
copied = store.reserve("nor this", MIB, timeout=60)
with pinning.pinned(address_of(slot), MIB) as write:
    if os.fork():
        time.sleep(600)
    print("pinned", flush=True)
    if sys.stdin.readline():
        write(b"from a dead worker")
        print("written", flush=True)
    os._exit(0)
"""


@pytest.mark.parametrize(
    "case", ["plain", "restart", pytest.param("client of 0.2", marks=known_bug("K10"))]
)
def test_a_dead_workers_device_writes_into_no_other_value(start_cluster, case):
    cluster = start_cluster(masters=1, owners=2)
    owner = cluster.owners[0]
    wait_until(lambda: metric(owner, "pool_kept"), "the pool is kept")
    path = {"PYTHONPATH": str(RELEASE_0_2 / "python")} if case == "client of 0.2" else {}
    command = sys.executable, "-c", WORKER_WITH_A_DEVICE, owner.socket
    keys, value = [f"other {number}" for number in range(16)], payload("other", MIB)
    with running(
        *command, stdin=PIPE, stdout=PIPE, cwd=ROOT / "tests", env=os.environ | path
    ) as worker:
        assert worker.stdout.readline() == "pinned\n"
        wait_until(lambda: metric(owner, "passing_bytes") == 2 * MIB, "both slots are counted")
        worker.kill()
        wait_until(lambda: metric(owner, "passing_bytes") <= MIB, "the copied slot is free")
        if case == "restart":
            owner.stop_for_restart()
            owner.restart()
            wait_until(owner.is_ready, "it is back")
        store = cluster.connect(0)
        slots = store.reserve_many(keys, [MIB] * len(keys), timeout=PATIENCE, in_place=True)
        for slot in slots:
            slot.buffer[:] = value
        print(file=worker.stdin, flush=True)
        assert worker.stdout.readline() == "written\n"
        assert not any(store.commit_many(slots, timeout=PATIENCE))
    elsewhere = cluster.connect(1)
    with promise():
        assert [key for key in keys if read(elsewhere, key) != value] == []
    if case == "plain":
        wait_until(lambda: metric(owner, "passing_bytes") == 0, "the quarantine is over")


def test_no_view_of_a_value_that_was_written_in_place_is_trusted(start_cluster):
    flags = ["--owner-flags=--trust-memory yes --scrub-rate 0"]
    store = start_cluster(masters=1, owners=2, flags=flags).connect(0)
    value = payload("value", MIB)
    slot = store.reserve("key", MIB, timeout=PATIENCE, in_place=True)
    with pinned(address_of(slot), MIB) as write:
        slot.buffer[:] = value
        slot.commit(timeout=PATIENCE)
        assert read(store, "key") == value
        write(b"late")

    def is_answered() -> bool:
        with suppress(poolkv.Retry):
            assert read(store, "key") == value
            return True
        return False

    wait_until(is_answered, "the good copy has come")


def with_its_crc32c(data: bytes) -> bytes:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return data + struct.pack("<I", crc ^ 0xFFFFFFFF)


@pytest.mark.parametrize("seal", [bytes, pytest.param(with_its_crc32c, marks=known_bug("K16"))])
def test_a_misplaced_value_is_not_taken_for_another(start_cluster, seal):
    cluster = start_cluster(masters=1, owners=1, replicas=1)
    store = cluster.connect(0)
    right, wrong = (seal(payload(seed, 4 * KIB)) for seed in ("right", "wrong"))
    store.put("key", right, timeout=PATIENCE)
    view = store.get("key", timeout=PATIENCE)
    with view, back_door(cluster.owners[0], address_of(view)) as write:
        write(wrong)
    buffer = bytearray(len(right))
    (size,) = store.get_many_into(["key"], [buffer])
    with promise():
        assert size != len(right) or buffer == right
