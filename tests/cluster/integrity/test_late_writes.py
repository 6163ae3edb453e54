"""Writes that land in a pool when nobody expects them any more."""

import sys
from subprocess import PIPE, run

import pytest
from pinning import pinned

from harness import (
    MIB,
    PATIENCE,
    ROOT,
    Node,
    address_of,
    metric,
    payload,
    read,
    running,
    wait_until,
)
from released import with_client

# Its child stands for a device, which outlives the process that gave it the pages.
WORKER_WITH_A_DEVICE = """
import os, sys, time
import pinning, poolkv
from harness import MIB, address_of
store = poolkv.connect(sys.argv[1], timeout=60)
store.put("viewed", bytes(MIB), timeout=60)
view = store.get("viewed", timeout=60)
store.delete("viewed", timeout=60)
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


READER = """
import sys, poolkv
store = poolkv.connect(sys.argv[1], timeout=60)
value = sys.stdin.buffer.read()
while True:
    try:
        sys.exit(bytes(store.get("key", timeout=60)) != value)
    except poolkv.Retry:
        pass
"""


def restart(owner: Node) -> None:
    owner.stop_for_restart()
    owner.restart()
    wait_until(owner.is_ready, "it is back")


@pytest.mark.parametrize("client", ["0.4", "newest"])
@pytest.mark.parametrize("case", ["plain", "restart", "restart before the death"])
def test_a_dead_workers_device_writes_into_no_other_value(start_cluster, case, client):
    cluster = start_cluster(masters=1, owners=2)
    owner = cluster.owners[0]
    wait_until(lambda: metric(owner, "pool_kept"), "the pool is kept")
    command = sys.executable, "-c", WORKER_WITH_A_DEVICE, owner.socket
    keys, value = [f"other {number}" for number in range(16)], payload("other", MIB)
    with running(
        *command, stdin=PIPE, stdout=PIPE, cwd=ROOT / "tests", env=with_client(client)
    ) as worker:
        assert worker.stdout.readline() == "pinned\n"
        wait_until(lambda: metric(owner, "passing_bytes") == 3 * MIB, "all that it holds counts")
        if case == "restart before the death":
            restart(owner)
        worker.kill()
        wait_until(lambda: metric(owner, "passing_bytes") <= MIB, "the copied slot is free")
        if case == "restart":
            restart(owner)
        store = cluster.connect(0)
        slots = store.reserve_many(keys, [MIB] * len(keys), timeout=PATIENCE, in_place=True)
        for slot in slots:
            slot.buffer[:] = value
        print(file=worker.stdin, flush=True)
        assert worker.stdout.readline() == "written\n"
        assert not any(store.commit_many(slots, timeout=PATIENCE))
    elsewhere = cluster.connect(1)
    assert [key for key in keys if read(elsewhere, key) != value] == []
    if case == "plain":
        wait_until(lambda: metric(owner, "passing_bytes") == 0, "the quarantine is over")


WORKER_WITH_A_COPIED_SLOT = """
import poolkv, sys
store = poolkv.connect(sys.argv[1], timeout=60)
store.put("viewed", bytes(1 << 20), timeout=60)
view = store.get("viewed", timeout=60)
store.delete("viewed", timeout=60)
slot = store.reserve("never", 1 << 20, timeout=60)
print("reserved", flush=True)
input()
"""


@pytest.mark.parametrize("client", ["0.4", "newest"])
def test_a_dead_workers_copied_slot_is_free_as_soon_as_its_views(start_cluster, client):
    (owner,) = start_cluster(masters=1, owners=1, replicas=1).owners
    command = sys.executable, "-c", WORKER_WITH_A_COPIED_SLOT, owner.socket
    with running(*command, stdin=PIPE, stdout=PIPE, env=with_client(client)) as worker:
        assert worker.stdout.readline() == "reserved\n"
        wait_until(lambda: metric(owner, "passing_bytes") == 2 * MIB, "both count")
    wait_until(lambda: metric(owner, "passing_bytes") <= MIB, "its death is seen")
    # A quarantine would take twice as long.
    wait_until(lambda: metric(owner, "passing_bytes") == 0, "the slot is free", 15)


@pytest.mark.parametrize("client", ["0.4", "newest"])
@pytest.mark.parametrize("case", ["plain", "restart"])
def test_no_view_of_a_value_that_was_written_in_place_is_trusted(start_cluster, case, client):
    flags = ["--owner-flags=--trust-memory yes --scrub-rate 0"]
    cluster = start_cluster(masters=1, owners=2, flags=flags)
    owner, store = cluster.owners[0], cluster.connect(0)
    wait_until(lambda: metric(owner, "pool_kept"), "the pool is kept")
    value = payload("value", MIB)
    slot = store.reserve("key", MIB, timeout=PATIENCE, in_place=True)
    with pinned(address_of(slot), MIB) as write:
        slot.buffer[:] = value
        slot.commit(timeout=PATIENCE)
        if case == "restart":
            restart(owner)
        assert read(store, "key") == value
        write(b"late")
    command = sys.executable, "-c", READER, owner.socket
    run(command, input=value, env=with_client(client), check=True, timeout=PATIENCE)
