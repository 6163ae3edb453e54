"""How a request's tokens are cut into chunks, and which pages make up each value.

vLLM puts layers that keep the same tokens in a group, and gives each group its own pages. A value
is one group's pages of one chunk. Chunks are counted from the start of the request.
"""

from __future__ import annotations

import math
from collections.abc import Sequence
from dataclasses import dataclass

from poolkv.integrations._cache import BlockCache, Deadline
from poolkv.integrations.vllm_connector._messages import key_of
from poolkv.integrations.vllm_connector._refusals import require

# Each value costs a commit, so a chunk is as long as these allow. A hit ends at a whole chunk, so
# longer ones would waste more of a prefix; and values of a few MiB suit the pool's allocator.
_MAX_CHUNK_TOKENS = 256
_MAX_VALUE_BYTES = 4 << 20


@dataclass(frozen=True)
class Group:
    page_tokens: int
    page_bytes: int
    window: int | None  # How many earlier tokens a token attends to. None for all of them.


class Chunking:
    def __init__(self, groups: list[Group], ranks: int, tokens: int | None) -> None:
        self.groups = groups
        self.ranks = ranks
        unit = math.lcm(*(group.page_tokens for group in groups))
        if tokens is None:
            token_bytes = max(group.page_bytes // group.page_tokens for group in groups)
            tokens = unit
            while 2 * tokens <= min(_MAX_CHUNK_TOKENS, _MAX_VALUE_BYTES // token_bytes):
                tokens *= 2
        require(
            isinstance(tokens, int) and tokens > 0 and tokens % unit == 0,
            f"chunk_tokens must be an integer and a multiple of {unit}, not {tokens!r}",
        )
        self.tokens = tokens

    @staticmethod
    def name(prefix: bytes, chunk_hash: bytes, group: int) -> bytes:
        return b"%b/%b/%d" % (prefix, chunk_hash, group)

    def page_indices(self, group: int, chunk: int) -> range:
        """Where a value's pages are in the request's table.

        Of a short window only the chunk's last pages are kept, since no hit can use the others.
        """
        page_tokens, window = self.groups[group].page_tokens, self.groups[group].window
        end = (chunk + 1) * self.tokens
        kept = self.tokens if window is None else min(self.tokens, window)
        return range((end - kept) // page_tokens, end // page_tokens)

    def first_needed(self, group: int, end: int) -> int:
        """The first chunk that a group needs, for the model to go on after `end` chunks."""
        window = self.groups[group].window
        return 0 if window is None else max(0, end * self.tokens - window) // self.tokens

    def longest_hit(
        self, cache: BlockCache, prefix: bytes, hashes: Sequence[bytes], deadline: Deadline
    ) -> int:
        """The most chunks after which the model could go on from what is in the pool."""

        def keys(groups: list[int], chunks: int) -> list[bytes]:
            names = (self.name(prefix, each, group) for each in hashes[:chunks] for group in groups)
            return [key_of(name, rank) for name in names for rank in range(self.ranks)]

        full = [index for index, group in enumerate(self.groups) if group.window is None]
        windowed = [index for index in range(len(self.groups)) if index not in full]
        chunks = len(hashes)
        if full and chunks:
            chunks = cache.match(keys(full, chunks), deadline) // (len(full) * self.ranks)
        if not windowed or not chunks:
            return chunks

        found = iter(cache.contains(keys(windowed, chunks), deadline))
        present_from = dict.fromkeys(windowed, 0)
        longest = 0
        for end in range(1, chunks + 1):
            for group in windowed:
                if sum(next(found) for _ in range(self.ranks)) < self.ranks:
                    present_from[group] = end
            if all(present_from[group] <= self.first_needed(group, end) for group in windowed):
                longest = end
        return longest
