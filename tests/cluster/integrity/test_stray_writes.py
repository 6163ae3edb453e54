"""A careless worker harms only its own open slots, and no call gives a damaged value (bug 27)."""

import os
import signal
import subprocess
import sys
import time
import zlib
from mmap import MADV_REMOVE, PAGESIZE, mmap
from pathlib import Path

import numpy
import pytest
from pinning import pinned

import poolkv
from harness import (
    MIB,
    PATIENCE,
    address_of,
    complaint,
    metric,
    payload,
    pool_files,
    put_eventually,
    read,
    running,
    spoil,
    wait_until,
    worker,
)

CARELESS = """
import ctypes, mmap, sys, numpy, poolkv
store, how, size = poolkv.connect(sys.argv[1]), sys.argv[2], int(sys.argv[3])
reserve = lambda key: store.reserve(key, size, timeout=60, in_place=sys.argv[4] == "True")
slot = reserve("shared prefix")
address = numpy.frombuffer(slot, numpy.uint8).ctypes.data
ctypes.memset(address, 1, size)
if how == "overrun":
    address += -(-size // mmap.PAGESIZE) * mmap.PAGESIZE
elif how == "underrun":
    address -= 64
elif how == "after an abort":
    slot.abort()
else:
    slot.commit(if_absent=True, timeout=60)
mine = [reserve("another") for _ in range(2)] if "own" in how else []
print("ready", flush=True)
input()
ctypes.memset(address, 0, 64)
"""


def careless_worker(cluster, how, size, in_place):
    command = [sys.executable, "-c", CARELESS, cluster.owners[0].socket, how, size, in_place]
    return running(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


@pytest.mark.parametrize(("size", "in_place"), [(100, False), (MIB, False), (4 * MIB, True)])
@pytest.mark.parametrize(
    "how",
    ["overrun", "underrun", "after an abort", "after a commit", "after a commit, beside its own"],
)
def test_a_write_outside_an_open_slot_faults_and_changes_no_value(
    start_cluster, how, size, in_place
):
    cluster = start_cluster(masters=1, owners=2, pool_mib=64 if in_place else 32)
    stores = cluster.connect_to_all()
    values = {key: payload(key, size) for key in ("shared prefix", "open", "saved")}
    put_eventually(stores[0], "shared prefix", values["shared prefix"])

    with careless_worker(cluster, how, size, in_place) as careless:
        assert careless.stdout.readline() == "ready\n"
        slot = stores[0].reserve("open", size, timeout=PATIENCE)
        slot.buffer[:] = values["open"]
        put_eventually(stores[0], "saved", values["saved"])
        view = stores[0].get("saved", timeout=PATIENCE)
        careless.communicate("\n", timeout=PATIENCE)
    slot.commit(timeout=PATIENCE)

    assert bytes(view) == values["saved"]
    for store in stores:
        assert {key: read(store, key) for key in values} == values
    assert careless.returncode == -signal.SIGSEGV


def maps_of(process):
    return Path(f"/proc/{process}/maps").read_text().splitlines()


def access_to_the_pool(owner) -> set[str]:
    """The permissions of this process's mappings of it."""
    pool = {line.split()[4] for line in maps_of(owner.pid) if "poolkv-pool" in line}
    mappings = [line.split() for line in maps_of("self") if "poolkv-pool" in line]
    return {fields[1] for fields in mappings if fields[4] in pool}


def test_a_small_value_shares_no_page_with_another(store, key):
    """A worker maps whole pages for writing while it copies a value in."""
    sizes = [1, 100, PAGESIZE + 1] * 2
    keys = [f"{key}/{index}" for index in range(len(sizes))]
    assert not any(store.put_many(keys, list(map(bytes, sizes)), timeout=PATIENCE))
    views = [store.get(each, timeout=PATIENCE) for each in keys]
    assert [address_of(view) % PAGESIZE for view in views] == [0] * len(sizes)


def test_between_its_calls_a_worker_can_write_nowhere_in_the_pool(cluster, store, key):
    store.put(key, payload(key, MIB), timeout=PATIENCE)
    store.reserve(key, MIB, timeout=PATIENCE).abort()
    with store.get(key, timeout=PATIENCE), store.reserve(key, MIB, timeout=PATIENCE):
        assert access_to_the_pool(cluster.owners[0]) == {"r--s"}


@pytest.fixture
def most_slots():
    most = int(Path("/proc/sys/vm/max_map_count").read_text()) // 4
    if most > 20_000:
        pytest.skip("this host allows more mappings than a small pool has slots")
    return most


def test_slots_leave_a_process_the_mappings_that_it_needs(start_cluster, most_slots):
    store = start_cluster(masters=1, owners=1, replicas=1, pool_mib=256).connect(0)
    keys = [str(index) for index in range(most_slots + 10)]

    slots = store.reserve_many(keys, [1] * len(keys), timeout=PATIENCE)

    refusals = [slot for slot in slots if isinstance(slot, poolkv.Refused)]
    assert 10 <= len(refusals) < 1000  # Earlier tests may have left this process some slots.
    assert "vm.max_map_count" in str(refusals[0])
    slots[0].buffer[0] = 7
    with slots[0].buffer:  # So that the commit needs other room, and frees no mapping.
        slots[0].commit(timeout=PATIENCE)
    assert read(store, "0") == b"\7"
    slots.clear()
    store.put("more", b"more", timeout=PATIENCE)


def test_a_commit_whose_time_has_run_out_leaves_its_buffers_to_another_thread(
    start_cluster, most_slots
):
    store = start_cluster(masters=1, owners=1, replicas=1, pool_mib=512).connect(0)
    keys = [str(index) for index in range(most_slots - 1000)]

    def reserve_all():
        slots = store.reserve_many(keys, [1] * len(keys), timeout=PATIENCE)
        assert all(isinstance(slot, poolkv.Slot) for slot in slots)
        return slots

    def work_of(call):
        """This thread's own time on a core, which a busy machine does not stretch."""
        began = time.thread_time()
        return call(), time.thread_time() - began

    slots = reserve_all()
    (_, *results), committing = work_of(lambda: store.commit_many(slots, timeout=0))
    assert {type(result) for result in results} == {poolkv.Refused}
    again = reserve_all()  # It is not refused for buffers that are on their way out.
    _, dropping = work_of(again.clear)
    assert committing < dropping / 2
    assert not any(store.contains_many(keys[1:], timeout=PATIENCE))


FULL_PARENT = """
import os, sys, poolkv
store, count = poolkv.connect(sys.argv[1], timeout=60), int(sys.argv[2]) + 1
slots = store.reserve_many(["key"] * count, [1] * count, timeout=60)
print("vm.max_map_count" in str(slots[-1]))
if os.fork() == 0:
    print(len(poolkv.connect(sys.argv[1], timeout=60).reserve("key", 1, timeout=60)))
    os._exit(0)
os.wait()
"""


def test_a_parents_slots_do_not_count_against_its_child(start_cluster, most_slots):
    owner = start_cluster(masters=1, owners=1, replicas=1, pool_mib=256).owners[0]
    with worker(FULL_PARENT, owner.socket, most_slots) as parent:
        assert parent.communicate(timeout=3 * PATIENCE)[0].split() == ["True", "1"]


def restored(store, keys, buffers):
    return store.restore_into(keys, buffers, timeout=PATIENCE)


def got(store, keys, buffers):
    sizes = store.get_many_into(keys, buffers, timeout=PATIENCE)
    return [size for size in sizes if not isinstance(size, poolkv.Retry)]


@pytest.fixture
def unscrubbed(start_cluster):
    return start_cluster(
        masters=1, owners=2, flags=("--owner-flags", "--scrub-rate 0 --trust-memory no")
    )


@pytest.mark.parametrize("size", [8, 5 * MIB + 1])
@pytest.mark.parametrize("copy", [restored, got])
def test_a_call_that_copies_gives_no_damaged_value_and_has_it_replaced(unscrubbed, copy, size):
    owner, store = unscrubbed.owners[0], unscrubbed.connect(0)
    keys = ["good", "bad"]
    for key in keys:
        put_eventually(store, key, payload(key, size))
    spoil(owner, store, "bad")
    buffers = [[bytearray(3), bytearray(size - 3)] for _ in keys]

    assert copy(store, keys, buffers) == [size]

    wait_until(lambda: metric(owner, "damaged_copies_total") == 1, "the owner drops its copy")
    wait_until(lambda: copy(store, keys, buffers) == [size, size], "it is fetched again")
    assert [b"".join(pieces) for pieces in buffers] == [payload(key, size) for key in keys]


def test_the_tool_gives_no_damaged_value(unscrubbed):
    owner, store = unscrubbed.owners[0], unscrubbed.connect(0)
    put_eventually(store, "key", payload("key", MIB))
    spoil(owner, store, "key")
    assert "checksum" in complaint("poolkv", "get", "key", "--socket", owner.socket)


def test_a_hole_punched_in_the_pool_harms_neither_its_owner_nor_a_copy(unscrubbed):
    owner, store = unscrubbed.owners[0], unscrubbed.connect(0)
    value, buffer = payload("key", MIB), bytearray(MIB)
    put_eventually(store, "key", value)
    for path in pool_files(owner):
        with path.open("r+b") as file, mmap(file.fileno(), 0) as pool:
            # Reserved huge pages would go back to the host, and might not be had again.
            assert os.fstatvfs(file.fileno()).f_bsize == PAGESIZE
            pool.madvise(MADV_REMOVE)

    assert got(store, ["key"], [buffer]) == []

    wait_until(lambda: got(store, ["key"], [buffer]) == [MIB], "it is fetched again")
    assert buffer == value


def test_a_view_gives_no_damaged_value(unscrubbed):
    owner, store = unscrubbed.owners[0], unscrubbed.connect(0)
    block = payload("key", 2 * MIB)
    put_eventually(store, "key", block)
    spoil(owner, store, "key")

    assert read(store, "key") == block


@pytest.mark.parametrize("size", [100, 2 * MIB])
@pytest.mark.parametrize("ending", ["abort", "commit"])
def test_a_late_dma_changes_no_value(start_cluster, ending, size):
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=16)
    owner, store, careless = cluster.owners[0], cluster.connect(0), cluster.connect(0)
    value = payload("value", size)
    slot = careless.reserve("first", size, timeout=PATIENCE)
    slot.buffer[:] = value

    with pinned(address_of(slot), size) as write:
        if ending == "commit":
            slot.commit(timeout=PATIENCE)
            write(b"late")
            assert read(store, "first") == value
        slot.abort()
        careless.delete("first", timeout=PATIENCE)  # So the owner has heard of the abort too.
        wait_until(lambda: metric(owner, "passing_bytes") == 0, "the room is free")
        with store.reserve("second", size, timeout=PATIENCE) as other:
            other.buffer[:] = value
            write(b"late")
            other.commit(timeout=PATIENCE)

    assert read(store, "second") == value


@pytest.mark.parametrize("size", [100, 4 * MIB + 1])
def test_an_array_that_outlives_a_commit_in_place_is_moved_off_the_pool(cluster, store, key, size):
    value = payload(key, size)
    with store.reserve(key, size, timeout=PATIENCE, in_place=True) as slot:
        array = numpy.frombuffer(slot.buffer, numpy.uint8)
        array[:] = memoryview(value)
        assert access_to_the_pool(cluster.owners[0]) == {"r--s", "rw-s"}
        slot.commit(timeout=PATIENCE)

    assert access_to_the_pool(cluster.owners[0]) == {"r--s"}
    assert array.tobytes() == value
    array[:] = 0
    with store.get(key, timeout=PATIENCE) as view:
        assert zlib.crc32(view) == zlib.crc32(value)  # It reads through a second mapping.


REUSER = """
import os
os.environ["OPENBLAS_NUM_THREADS"] = "1"  # Each would take addresses.
import resource, sys, numpy, poolkv
size = 4 << 20
in_use = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
most = in_use + (2 << 30)
resource.setrlimit(resource.RLIMIT_AS, (most, most))
store = poolkv.connect(sys.argv[1], timeout=60)

def reserve(key):
    slot = store.reserve(key, size, timeout=60)
    return slot, numpy.frombuffer(slot, numpy.uint8).ctypes.data

held, held_at = reserve("held")
held.buffer[:] = b"h" * size
last_use, rests = {}, []
for turn in range(2 * most // size):  # Without any reuse, the addresses would run out.
    slot, address = reserve("passing")
    assert not held_at - size < address < held_at + size
    assert slot.buffer[0] == slot.buffer[-1] == 0
    slot.buffer[0] = slot.buffer[-1] = 1
    slot.abort()
    rests += [turn - last_use[address]] if address in last_use else []
    last_use[address] = turn
held.commit(timeout=60)
print(min(rests) * size >= most // 32)
"""


def test_a_slots_addresses_are_used_again_only_after_their_rest_and_are_then_clean(start_cluster):
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=64)
    with worker(REUSER, cluster.owners[0].socket) as reuser:
        assert reuser.communicate(timeout=3 * PATIENCE)[0] == "True\n"
    assert read(cluster.connect(0), "held") == b"h" * (4 * MIB)
