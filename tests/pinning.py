"""A write through pinned pages, which like a DMA needs no mapping. io_uring is the device."""

import ctypes
import os
import struct
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from mmap import mmap
from select import select

import pytest

SETUP, ENTER, REGISTER = 425, 426, 427  # The system calls' numbers, on every architecture.
REGISTER_BUFFERS, READ_FIXED, WAIT = 0, 4, 1
ENTRIES_AT = 0x10000000


def _call(number: int, *arguments) -> int:
    words = (ctypes.c_long(each) if isinstance(each, int) else each for each in arguments)
    result = ctypes.CDLL(None, use_errno=True).syscall(number, *words)
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


@contextmanager
def pinned(address: int, size: int) -> Iterator[Callable[[bytes], None]]:
    """Gives a way to write to the pages that are at `address` now, whatever becomes of it."""
    parameters = ctypes.create_string_buffer(120)
    try:
        ring = _call(SETUP, 1, parameters)
    except OSError as error:
        pytest.skip(f"this host offers no io_uring: {error}")
    with ExitStack() as stack:
        source, sink = os.pipe()
        for file in (ring, source, sink):
            stack.callback(os.close, file)
        _call(REGISTER, ring, REGISTER_BUFFERS, struct.pack("PN", address, size), 1)
        (tail_at,) = struct.unpack_from("I", parameters, 44)
        queue = stack.enter_context(mmap(ring, tail_at + 4))
        entry = stack.enter_context(mmap(ring, 64, offset=ENTRIES_AT))

        def write(data: bytes) -> None:
            os.write(sink, data)
            struct.pack_into("BBHiqQI", entry, 0, READ_FIXED, 0, 0, source, -1, address, len(data))
            (begun,) = struct.unpack_from("I", queue, tail_at)
            struct.pack_into("I", queue, tail_at, begun + 1)
            _call(ENTER, ring, 1, begun + 1, WAIT, 0, 0)
            assert not select([source], [], [], 0)[0], "the write was not made"

        yield write
