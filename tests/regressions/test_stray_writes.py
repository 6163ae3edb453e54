"""A careless worker harms only its own open slots, and no call copies a damaged value (bug 27)."""

import os
import signal
import subprocess
import sys
from contextlib import suppress
from mmap import MADV_REMOVE, PAGESIZE, mmap
from pathlib import Path

import pytest

import poolkv
from harness import (
    MIB,
    PATIENCE,
    address_of,
    back_door,
    complaint,
    metric,
    payload,
    put_eventually,
    read,
    running,
    spoil,
    wait_until,
)
from known_bugs import known_bug, promise

CARELESS = """
import ctypes, mmap, sys, numpy, poolkv
store, how, size = poolkv.connect(sys.argv[1]), sys.argv[2], int(sys.argv[3])
slot = store.reserve("shared prefix", size, timeout=60)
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
mine = [store.reserve("another", size, timeout=60) for _ in range(2)] if "own" in how else []
print("ready", flush=True)
input()
ctypes.memset(address, 0, 64)
"""


def careless_worker(cluster, how, size):
    command = [sys.executable, "-c", CARELESS, cluster.owners[0].socket, how, size]
    return running(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


@pytest.mark.parametrize("size", [100, MIB])
@pytest.mark.parametrize(
    "how",
    ["overrun", "underrun", "after an abort", "after a commit", "after a commit, beside its own"],
)
def test_a_write_outside_an_open_slot_faults_and_changes_no_value(start_cluster, how, size):
    cluster = start_cluster(masters=1, owners=2, pool_mib=32)
    stores = cluster.connect_to_all()
    values = {key: payload(key, size) for key in ("shared prefix", "open", "saved")}
    put_eventually(stores[0], "shared prefix", values["shared prefix"])

    with careless_worker(cluster, how, size) as careless:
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


def pool_mappings(owner, access):
    """The first page and the number of pages of each of this process's."""
    pool = {line.split()[4] for line in maps_of(owner.pid) if "poolkv-pool" in line}
    for line in maps_of("self"):
        span, permissions, offset, _, inode = line.split()[:5]
        if "poolkv-pool" in line and inode in pool and permissions.startswith(access):
            begin, end = (int(bound, 16) for bound in span.split("-"))
            yield int(offset, 16) // PAGESIZE, (end - begin) // PAGESIZE


def maps_of(process):
    return Path(f"/proc/{process}/maps").read_text().splitlines()


def test_a_small_slot_shares_no_page_with_another_value(cluster, store):
    slots = store.reserve_many(list("abcdefgh"), [0, 1, 100, PAGESIZE + 1] * 2, timeout=PATIENCE)
    mappings = list(pool_mappings(cluster.owners[0], "rw"))
    assert sorted(pages for _, pages in mappings) == [1, 1, 1, 1, 2, 2]
    assert len({first + page for first, pages in mappings for page in range(pages)}) == 8
    assert store.commit_many(slots, timeout=PATIENCE) == [None] * 8


def test_a_worker_with_no_open_slot_can_write_nowhere_in_the_pool(cluster, store, key):
    store.put(key, payload(key, MIB), timeout=PATIENCE)
    store.reserve(key, MIB, timeout=PATIENCE).abort()
    with store.get(key, timeout=PATIENCE):
        assert list(pool_mappings(cluster.owners[0], "r-"))
        assert not list(pool_mappings(cluster.owners[0], "rw"))


def test_slots_leave_a_process_the_mappings_that_it_needs(start_cluster):
    most_slots = int(Path("/proc/sys/vm/max_map_count").read_text()) // 4
    if most_slots > 20_000:
        pytest.skip("this host allows more mappings than a small pool has slots")
    store = start_cluster(masters=1, owners=1, replicas=1, pool_mib=256).connect(0)
    keys = [str(index) for index in range(most_slots + 10)]

    slots = store.reserve_many(keys, [1] * len(keys), timeout=PATIENCE)

    refusals = [slot for slot in slots if isinstance(slot, poolkv.Refused)]
    assert 10 <= len(refusals) < 1000  # Earlier tests may have left this process some slots.
    assert "vm.max_map_count" in str(refusals[0])
    slots[0].buffer[0] = 7
    with slots[0].buffer:  # So that the commit needs one more, for a copy.
        slots[0].commit(timeout=PATIENCE)
    assert read(store, "0") == b"\7"
    slots.clear()
    store.put("more", b"more", timeout=PATIENCE)


def restored(store, keys, buffers):
    return store.restore_into(keys, buffers, timeout=PATIENCE)


def got(store, keys, buffers):
    sizes = store.get_many_into(keys, buffers, timeout=PATIENCE)
    return [size for size in sizes if not isinstance(size, poolkv.Retry)]


@pytest.fixture
def unscrubbed(start_cluster):
    return start_cluster(masters=1, owners=2, flags=("--owner-flags", "--scrub-rate 0"))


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
    for path in Path(f"/proc/{owner.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if "poolkv-pool" in os.readlink(path):
                with path.open("r+b") as file, mmap(file.fileno(), 0) as pool:
                    # Reserved huge pages would go back to the host, and might not be had again.
                    assert os.fstatvfs(file.fileno()).f_bsize == PAGESIZE
                    pool.madvise(MADV_REMOVE)

    assert got(store, ["key"], [buffer]) == []

    wait_until(lambda: got(store, ["key"], [buffer]) == [MIB], "it is fetched again")
    assert buffer == value


@known_bug(27)
def test_a_view_gives_no_damaged_value(unscrubbed):
    owner, store = unscrubbed.owners[0], unscrubbed.connect(0)
    put_eventually(store, "key", b"what was saved")
    spoil(owner, store, "key")

    with promise(), suppress(poolkv.Retry):
        assert read(store, "key") == b"what was saved"


@known_bug(27)
def test_a_late_write_does_not_become_part_of_a_value_that_is_filled_in_place(unscrubbed):
    owner, (store, elsewhere) = unscrubbed.owners[0], unscrubbed.connect_to_all()
    value = b"what its worker wrote"

    def is_saved_despite_a_late_write():
        with suppress(poolkv.Refused, poolkv.OutcomeUnknown):
            slot = store.reserve("key", len(value), timeout=PATIENCE)
            slot.buffer[:] = value
            with back_door(owner, address_of(slot)) as write:
                write(b"late")
            slot.commit(timeout=PATIENCE)
            return True
        return False

    wait_until(is_saved_despite_a_late_write, "it is saved")
    with promise():
        assert read(elsewhere, "key") == value
