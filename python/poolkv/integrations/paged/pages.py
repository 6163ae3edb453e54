"""What a mover asks of a cache, wherever it lies."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Protocol

import torch

from poolkv.integrations._loan import Loan

Group = list[torch.Tensor]

# A load's batches are short, so that the first is on its way to the device while the next is read.
LOAD_BATCH_BYTES = 32 << 20
# A save's are longer, since the pool takes each for a chain, and keeps its early blocks longest.
SAVE_BATCH_BYTES = 64 << 20


@dataclass
class Value:
    """Some pages of one group."""

    name: bytes
    group: int
    pages: list[int | None]  # A load drops the bytes for None.


class Fence(Protocol):
    def synchronize(self) -> None: ...


class Pages(Protocol):
    """A batch has values of one group and one length. Many threads move batches at once.

    Both calls say how many of the batch's leading values they moved, and return only when nothing
    is reading or writing its pages any more.
    """

    def fence(self) -> Fence:
        """Passes once the device has done all that this thread has asked of it so far."""

    def load(self, batch: list[Value], loan: Loan) -> int: ...

    def save(self, batch: list[Value], loan: Loan) -> int: ...


def page_bytes(group: Group) -> int:
    return sum(layer.shape[1] for layer in group)


def keys_of(batch: list[Value]) -> list[bytes]:
    return [value.name for value in batch]


def count_leading(flags: list[bool]) -> int:
    return [*flags, False].index(False)
