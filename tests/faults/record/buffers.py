"""A caller's own memory, for the calls that scatter and gather."""

import ctypes
import itertools
import random

GAP = 8
MOST_PIECES = 3
SCRIBBLE = 0x5A


class Buffers:
    """Each value's pieces lie backwards in one allocation, with a gap of zeros beside each."""

    def __init__(self, sizes: list[int], chance: random.Random):
        self._memory = bytearray(sum(sizes) + GAP * MOST_PIECES * len(sizes))
        self._gaps: list[memoryview] = []
        self.pieces: list[list[memoryview]] = []
        left = memoryview(self._memory)
        for size in sizes:
            cuts = sorted(chance.randint(0, size) for _ in range(chance.randrange(MOST_PIECES)))
            self.pieces.append([])
            for start, end in itertools.pairwise([0, *cuts, size]):
                at = len(left) - GAP - (end - start)
                self.pieces[-1].append(left[at:-GAP])
                self._gaps.append(left[-GAP:])
                left = left[:at]

    @classmethod
    def holding(cls, values: list[bytes], chance: random.Random) -> "Buffers":
        buffers = cls([*map(len, values)], chance)
        for pieces, value in zip(buffers.pieces, map(memoryview, values), strict=True):
            for piece in pieces:
                piece[:], value = value[: len(piece)], value[len(piece) :]
        return buffers

    def value(self, index: int, size: int) -> memoryview:
        return memoryview(b"".join(self.pieces[index]))[:size]

    def is_overrun(self) -> bool:
        return any(b"".join(self._gaps))

    def scribble(self):
        """The next request's use of them. It begins at the last value, where a copy comes last."""
        if self._memory:
            start = ctypes.c_char.from_buffer(self._memory)
            ctypes.memset(ctypes.addressof(start), SCRIBBLE, len(self._memory))

    def strays(self) -> int:
        """How many bytes have been written since the scribble."""
        return len(self._memory) - self._memory.count(SCRIBBLE)
