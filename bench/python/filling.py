"""Fills a fleet with numbered values, and reads them back. Each call is for one process."""

import time
from dataclasses import dataclass

import poolkv
from harness import PATIENCE

CHAIN = 256
KEY_BYTES = 16


@dataclass(frozen=True)
class Share:
    """One host's part of the values, in chains."""

    firsts: range
    value_bytes: int
    pin: bool = False

    def __len__(self) -> int:
        return CHAIN * len(self.firsts)

    def save(self, socket: str) -> None:
        with poolkv.connect(socket) as store:
            for keys, values in map(self._chain_from, self.firsts):
                while any(store.put_many(keys, values, pin=self.pin, timeout=PATIENCE)):
                    time.sleep(0.1)

    def count_readable(self, socket: str) -> int:
        """Fails at a wrong byte."""
        count = 0
        buffers = [bytearray(self.value_bytes) for _ in range(CHAIN)]
        with poolkv.connect(socket) as store:
            for keys, values in map(self._chain_from, self.firsts):
                sizes = store.get_many_into(keys, buffers, timeout=PATIENCE)
                for size, buffer, value in zip(sizes, buffers, values, strict=True):
                    if isinstance(size, int):
                        assert (size, buffer) == (len(value), value), "a wrong answer"
                        count += 1
        return count

    def _chain_from(self, first: int) -> tuple[list[str], list[bytes]]:
        keys = [f"{number:0{KEY_BYTES}}" for number in range(first, first + CHAIN)]
        return keys, [self.value_bytes // KEY_BYTES * key.encode() for key in keys]


def shares_of(values: range, hosts: int, value_bytes: int, pin: bool = False) -> list[Share]:
    return [Share(values[host * CHAIN :: hosts * CHAIN], value_bytes, pin) for host in range(hosts)]
