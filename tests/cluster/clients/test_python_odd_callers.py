"""Callers whose buffers are not what they were asked for, or whose process has no memory left."""

import ctypes

import numpy as np
import pytest

import poolkv
from harness import read, worker
from reboots import Start

GetBuffer = ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.py_object, ctypes.c_void_p, ctypes.c_int)


@GetBuffer
def lend_whatever_is_asked(exporter: object, view: int, _flags: int) -> int:
    strided_and_maybe_read_only = 0x1C  # PyBUF_RECORDS_RO
    get_buffer = GetBuffer(("PyObject_GetBuffer", ctypes.pythonapi))
    return get_buffer(exporter.array, view, strided_and_maybe_read_only)


class TypeSlot(ctypes.Structure):
    _fields_ = (("slot", ctypes.c_int), ("function", ctypes.c_void_p))


class TypeSpec(ctypes.Structure):
    _fields_ = (
        ("name", ctypes.c_char_p),
        ("sizes", ctypes.c_int * 2),
        ("flags", ctypes.c_uint),
        ("slots", ctypes.POINTER(TypeSlot)),
    )


GET_BUFFER_SLOT, MAY_BE_A_BASE = 1, 1 << 10
SLOTS = (TypeSlot * 2)((GET_BUFFER_SLOT, ctypes.cast(lend_whatever_is_asked, ctypes.c_void_p)))
SPEC = TypeSpec(b"tests.Exporter", (0, 0), MAY_BE_A_BASE, SLOTS)
make_type = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.POINTER(TypeSpec))


class Heedless(make_type(("PyType_FromSpec", ctypes.pythonapi))(SPEC)):
    """Like PyArrow's tensors, it answers every request for a buffer with what it has."""

    def __init__(self, array: np.ndarray) -> None:
        self.array = array


def test_a_strided_buffer_is_refused_though_its_exporter_lends_it(store: poolkv.Client) -> None:
    table = np.arange(16, dtype=np.uint8).reshape(4, 4)
    store.put("rows", Heedless(table[:2]))
    assert read(store, "rows") == bytes(range(8))

    columns = Heedless(table[:, :2])
    with pytest.raises(poolkv.InvalidArgument, match="contiguous"):
        store.put("columns", columns)
    with pytest.raises(poolkv.InvalidArgument, match="contiguous"):
        store.get_many_into(["rows"], [columns])
    with pytest.raises(TypeError):
        store.get(columns)


def test_so_is_a_read_into_one_that_is_read_only(store: poolkv.Client) -> None:
    store.put("ones", b"\xff" * 8)
    constant = bytes(8)
    with pytest.raises(poolkv.InvalidArgument, match="writable"):
        store.get_many_into(["ones"], [Heedless(np.frombuffer(constant, np.uint8))])
    assert not any(constant)


WITHOUT_MEMORY = """
import os, poolkv, resource, select, signal, sys
store = poolkv.connect(sys.argv[1])
queue = store.queue(max_threads=1, polled=True)
os.kill(int(sys.argv[2]), signal.SIGSTOP)
try:
    first = queue.delete("absent", timeout=600)  # The long call waits behind this one.
    long = queue.get_many([b"%d" % each for each in range(2_000_000)], timeout=600)
    used = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
    resource.setrlimit(resource.RLIMIT_AS, (used + (16 << 20), resource.RLIM_INFINITY))
finally:
    os.kill(int(sys.argv[2]), signal.SIGCONT)
while not long.done():
    select.select([queue], [], [])
    queue.drain()
try:
    long.result()
except MemoryError:
    print("no memory")
"""


def test_a_queued_call_without_memory_raises_as_a_blocking_one_does(start_cluster: Start) -> None:
    owner = start_cluster(masters=1, owners=2, pool_mib=16).owners[0]
    with worker(WITHOUT_MEMORY, owner.socket, owner.pid) as process:
        assert process.stdout.read() == "no memory\n"
        assert process.wait() == 0
