"""No array is copied, and none is ever left on recycled or published bytes."""

import ctypes
import gc
import zlib
from mmap import PAGESIZE
from types import SimpleNamespace

import numpy as np
import pytest

import poolkv
from arrays import assert_arrays_are_safe
from harness import MIB, PATIENCE, metric, payload, read, wait_until, worker


def after_its_memoryview_is_released(as_array):
    def make(memory):
        with memoryview(memory) as lent:
            return as_array(lent)

    return make


def through_an_array_interface(memory):
    interface = {"version": 3, "shape": (len(memory),), "typestr": "|u1", "data": memory}
    return np.asarray(SimpleNamespace(__array_interface__=interface))


AS_ARRAY = {
    "array_interface": through_an_array_interface,
    "asarray": np.asarray,
    "frombuffer": lambda memory: np.frombuffer(memory, np.uint8),
    "from_dlpack": np.from_dlpack,
    "ndarray": lambda memory: np.ndarray(len(memory), np.uint8, buffer=memory),
    "memoryview": lambda memory: np.ndarray(len(memory), np.uint8, buffer=memoryview(memory)),
}
AS_ARRAY |= {
    f"{way}, released": after_its_memoryview_is_released(AS_ARRAY[way])
    for way in ("asarray", "frombuffer", "ndarray")
}


@pytest.mark.parametrize("as_array", AS_ARRAY.values(), ids=AS_ARRAY)
def test_a_view_is_read_only_and_not_copied(store, key, as_array):
    store.put(key, payload(key, MIB))
    with store.get(key) as view:
        array = as_array(view)
        assert np.shares_memory(array, as_array(view))
        assert not array.flags.writeable


def test_arrays_outlive_their_views_and_slots(start_cluster):
    assert_arrays_are_safe(start_cluster(owners=2, pool_mib=64), AS_ARRAY)


def keeping_only(lent: memoryview):
    """As torch.frombuffer does."""
    address = np.frombuffer(lent, np.uint8).ctypes.data
    at_address = (ctypes.c_uint8 * len(lent)).from_address(address)
    at_address.keeps = lent
    return np.frombuffer(at_address, np.uint8)


def keeping_only_a_released_memoryview(memory):
    with memoryview(memory) as lent:
        return keeping_only(lent)


def keeping_only_a_released_slice(memory):
    with memoryview(memory) as whole, whole[:] as lent:
        return keeping_only(lent)


@pytest.mark.parametrize("threshold", [1, 700, 0], ids=["eager", "usual", "never"])
def test_a_released_memoryview_keeps_its_bytes_until_it_is_gone(start_cluster, threshold):
    cluster = start_cluster(owners=2, pool_mib=64)
    ways = {"whole": keeping_only_a_released_memoryview, "slice": keeping_only_a_released_slice}
    usual = gc.get_threshold()
    gc.set_threshold(threshold)  # How often Python collects its young objects.
    try:
        assert_arrays_are_safe(cluster, ways)
    finally:
        gc.set_threshold(*usual)


def test_a_released_memoryview_that_is_gone_ends_its_lease_with_no_further_call(start_cluster):
    cluster = start_cluster(owners=2, pool_mib=64)
    store, owner = cluster.connect(0), cluster.owners[0]
    store.put("key", payload("key", MIB), timeout=PATIENCE)
    with store.get("key", timeout=PATIENCE) as view, memoryview(view) as lent:
        store.delete("key", timeout=PATIENCE)
    wait_until(lambda: metric(owner, "passing_bytes") == MIB, "only the lease keeps it")

    del lent

    wait_until(lambda: metric(owner, "passing_bytes") == 0, "it is freed")


def test_a_released_buffer_of_a_slot_keeps_its_bytes_until_it_is_gone(start_cluster):
    def as_array(memory):
        if not isinstance(memory, poolkv.Slot):
            return np.asarray(memory)  # A view has no such buffer.
        with memory.buffer as lent:
            return keeping_only(lent)

    assert_arrays_are_safe(start_cluster(owners=2, pool_mib=64), {"released": as_array})


def test_a_buffer_that_is_gone_gives_its_slot_back(start_cluster):
    store = start_cluster(owners=2, pool_mib=64).connect(0)
    for _ in range(100):
        with store.reserve("key", MIB, timeout=PATIENCE) as slot:
            slot.buffer[0] = 1


def test_a_whole_budget_of_slots_is_committed_under_live_arrays(start_cluster):
    store = start_cluster(owners=2, pool_mib=64).connect(0)
    keys = [str(index) for index in range(store.limits().budget_bytes // MIB)]
    slots = store.reserve_many(keys, [MIB] * len(keys), timeout=PATIENCE)
    arrays = [np.frombuffer(slot, np.uint8) for slot in slots]
    for index, array in enumerate(arrays):
        array.fill(index)
    with pytest.raises(poolkv.InvalidArgument, match="twice"):
        store.commit_many([slots[0], *slots])
    assert store.commit_many(slots, timeout=PATIENCE) == [None] * len(keys)
    for index, array in enumerate(arrays):
        array.fill(255)
        assert read(store, keys[index]) == bytes([index]) * MIB


def test_a_slot_under_a_live_array_needs_no_room_but_its_own(start_cluster):
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=16)
    stores = [cluster.connect(0) for _ in range(3)]
    slots = [store.reserve("key", 5 * MIB, timeout=PATIENCE) for store in stores]  # Now it is full.
    array = np.frombuffer(slots[0], np.uint8)
    array.fill(1)

    slots[0].commit(pin=True, timeout=PATIENCE)  # Or so full a pool would evict it.

    array.fill(2)
    assert read(stores[0], "key") == b"\1" * (5 * MIB)


def test_slots_that_were_hashed_count_for_nothing_once_committed(start_cluster):
    store = start_cluster(masters=1, owners=1, replicas=1, pool_mib=16).connect(0)
    committed = []
    for _ in range(2 * store.limits().budget_bytes // MIB):
        with store.reserve("key", MIB, timeout=PATIENCE) as slot:
            assert zlib.crc32(slot) == zlib.crc32(bytes(MIB))
            slot.commit(timeout=PATIENCE)
        committed.append(slot)


def test_a_released_view_of_nothing_holds_no_lease_for_having_been_hashed(start_cluster):
    store = start_cluster(masters=1, owners=1, replicas=1, pool_mib=16).connect(0)
    keys = [str(index) for index in range(store.limits().budget_bytes // PAGESIZE + 1)]
    wait_until(lambda: not any(store.save(keys, [b""] * len(keys), timeout=PATIENCE)), "saved")
    released = []
    for key in keys:
        with store.get(key, timeout=PATIENCE) as view:
            assert zlib.crc32(view) == 0
        released.append(view)


def test_a_released_view_lends_nothing(store, key):
    store.put(key, b"value")
    view = store.get(key)
    view.release()
    with pytest.raises(poolkv.InvalidArgument, match="released"):
        memoryview(view)


def test_a_released_view_gives_its_bytes_back(start_cluster):
    store = start_cluster(owners=2, pool_mib=64).connect(0)
    released = []
    for index in range(100):
        value = payload(index, MIB)
        store.put("key", value, timeout=PATIENCE)
        with store.get("key") as view, memoryview(view) as lent:
            assert np.frombuffer(view, np.uint8)[-1] == lent[-1] == value[-1]
            assert value.startswith(view)
        released.append(view)
    assert read(store, "key") == value


EXTENSION = """
import ctypes, os, sys, poolkv
store, flags, size = poolkv.connect(sys.argv[1], timeout=60), int(sys.argv[2]), 1 << 20

def address_once_given_back(view):
    buffer = (ctypes.c_void_p * 16)()  # A Py_buffer, which starts with the address.
    ctypes.pythonapi.PyObject_GetBuffer(ctypes.py_object(view), buffer, flags)
    ctypes.pythonapi.PyBuffer_Release(buffer)
    return ctypes.c_void_p(buffer[0])

def look(address):
    # Where a read would fault, a system call fails instead.
    source, sink = os.pipe()
    is_read = ctypes.CDLL(None).write(sink, address, 4) == 4
    return os.read(source, 4).decode() if is_read else "fault"

store.put("key", b"mine" * (size // 4), timeout=60)
with store.get("key", timeout=60) as view:
    address = address_once_given_back(view)
    print(look(address))
store.delete("key", timeout=60)
for index in range(40):
    store.put(f"{index}", b"else" * (size // 4), timeout=60)
    with store.get(f"{index}", timeout=60) as other:
        address_once_given_back(other)
print(look(address))
"""


@pytest.mark.parametrize(
    ("flags", "afterwards"),
    [(0, "fault"), (0x11C, "fault"), (0xC, "mine")],
    ids=["simple", "full", "with a shape"],
)
def test_an_extension_that_keeps_only_the_view_sees_no_recycled_bytes(
    start_cluster, flags, afterwards
):
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=16)
    with worker(EXTENSION, cluster.owners[0].socket, flags) as extension:
        assert extension.communicate(timeout=3 * PATIENCE)[0].split() == ["mine", afterwards]


def test_more_views_are_hashed_at_once_than_can_have_mappings_of_their_own(start_cluster):
    store = start_cluster(masters=1, owners=1, replicas=1, pool_mib=16).connect(0)
    store.put("key", b"value", timeout=PATIENCE)
    views = [store.get("key", timeout=PATIENCE) for _ in range(40_000)]
    assert {zlib.crc32(view) for view in views} == {zlib.crc32(b"value")}
    store.put("key", b"more", timeout=PATIENCE)
