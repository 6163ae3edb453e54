"""A group's memory as one table, so that one kernel can scatter or gather a whole batch."""

from __future__ import annotations

import itertools
import math
from functools import cache
from typing import Any

import numpy as np
import torch

from poolkv.integrations.paged.pages import Group, Value, page_bytes

_WORDS = {8: torch.int64, 4: torch.int32, 2: torch.int16, 1: torch.uint8}


class Rows:
    """A row is the longest run of bytes from which every layer's pages are made: mostly, a page.

    vLLM keeps all layers in one allocation. Where they are in several, each is a table of its own.
    """

    def __init__(self, group: Group) -> None:
        shapes = [(each.storage_offset(), each.stride(0), each.shape[1]) for each in group]
        self.page_bytes = page_bytes(group)
        self.row_bytes = math.gcd(*itertools.chain(*shapes))
        self._shapes = np.array(shapes) // self.row_bytes
        self._layout = cache(self._lay_out)
        self.word = _WORDS[math.gcd(8, self.row_bytes, *(each.data_ptr() for each in group))]
        # Each with the number of rows that a page has in it.
        self._tables: list[tuple[torch.Tensor, int]] = []
        for _, run in itertools.groupby(group, lambda each: each.untyped_storage().data_ptr()):
            layers = list(run)
            self._tables.append((self._as_table(layers[0]), page_bytes(layers) // self.row_bytes))

    def tables(self, pages: int) -> list[tuple[torch.Tensor, slice]]:
        """Each table, and which rows of a value of so many pages belong in it."""
        ends = [0, *itertools.accumulate(pages * rows for _, rows in self._tables)]
        return [(table, slice(*ends[i : i + 2])) for i, (table, _) in enumerate(self._tables)]

    def places(self, batch: list[Value]) -> Any:
        """For each row of each value, its place in its table, or -1 if it is to be dropped."""
        first, stride, which = self._layout(len(batch[0].pages))
        pages = np.array([[-1 if each is None else each for each in v.pages] for v in batch])
        pages = pages[:, which]
        return np.where(pages < 0, -1, first + pages * stride)

    def _lay_out(self, pages: int) -> Any:
        """For each row of a value: its place in page 0, its layer's stride, and its page."""
        rows = [
            (first + row, stride, page)
            for first, stride, height in self._shapes.tolist()
            for page in range(pages)
            for row in range(height)
        ]
        return np.array(rows).T.copy()

    def _as_table(self, layer: torch.Tensor) -> torch.Tensor:
        storage = layer.untyped_storage()
        shape = (storage.nbytes() // self.row_bytes, self.row_bytes // self.word.itemsize)
        return torch.empty(0, dtype=self.word, device=layer.device).set_(storage, 0, shape)
