"""A cache in the host's memory. The client copies straight between its pages and the pool."""

from __future__ import annotations

import numpy as np
import torch

from poolkv.integrations._cache import Block, BlockCache
from poolkv.integrations._loan import Loan, UnderLoan
from poolkv.integrations.paged.pages import Fence, Group, Value, count_leading, keys_of


class HostPages:
    def __init__(self, cache: BlockCache, groups: list[Group]) -> None:
        self._cache = cache
        self._groups = [[layer.numpy() for layer in group] for group in groups]

    def fence(self) -> Fence:
        """A CPU has finished its step by the time that we are called."""
        passed: Fence = torch.cpu.Event()
        return passed

    def load(self, batch: list[Value], loan: Loan) -> int:
        deadline = UnderLoan(self._cache.timeout, loan)
        return count_leading(self._cache.load(keys_of(batch), self._blocks(batch), deadline))

    def save(self, batch: list[Value], loan: Loan) -> int:
        deadline = UnderLoan(self._cache.timeout, loan)
        return count_leading(self._cache.save(keys_of(batch), self._blocks(batch), deadline))

    def _blocks(self, batch: list[Value]) -> list[Block]:
        return [
            [
                memoryview(np.empty_like(layer[0]) if page is None else layer[page])
                for layer in self._groups[value.group]
                for page in value.pages
            ]
            for value in batch
        ]
