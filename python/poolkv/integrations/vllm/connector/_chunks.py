"""How a request's tokens are cut into chunks, and which pages make up each value.

vLLM puts layers that keep the same tokens in a group, and gives each group its own pages. A value
is one group's pages of one chunk. Chunks are counted from the start of the request.
"""

from __future__ import annotations

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any

from poolkv import tag_index
from poolkv.integrations._cache import TAG_BYTES
from poolkv.integrations.vllm.connector._refusals import require
from poolkv.integrations.vllm.connector._rules import Rule, Snapshot
from poolkv.integrations.vllm.connector._shards import MAX_SHARD_BYTES

# Each value costs a commit, so a chunk is as long as this and the size of a shard allow. A hit ends
# at a whole chunk, so longer ones would waste more of a prefix.
_MAX_CHUNK_TOKENS = 256


@dataclass(frozen=True)
class Group:
    rule: Rule
    page_tokens: int
    shards: dict[str, int]  # The bytes of a page in each, by its name.


class Chunking:
    def __init__(
        self, groups: list[Group], tokens: int | None, hash_tokens: int, unhashed_lookahead: int
    ) -> None:
        """Each of vLLM's hashes adds `hash_tokens`.

        A draft's pages depend on a few tokens after them, which vLLM's hashes may leave out.
        """
        self.groups = groups
        self.snapshots = [i for i, group in enumerate(groups) if isinstance(group.rule, Snapshot)]
        self._hash_tokens = hash_tokens
        self._hashes_ahead = math.ceil(unhashed_lookahead / hash_tokens)
        unit = math.lcm(*(group.page_tokens for group in groups))
        if self.snapshots:
            require(
                tokens in (None, unit),
                f"vLLM may keep a state at the end of any page, so chunk_tokens must be {unit}",
            )
            tokens = unit
        elif tokens is None:
            token_bytes = max(max(group.shards.values()) // group.page_tokens for group in groups)
            tokens = unit
            while 2 * tokens <= min(_MAX_CHUNK_TOKENS, MAX_SHARD_BYTES // token_bytes):
                tokens *= 2
        require(tokens % unit == 0, f"chunk_tokens must be a multiple of {unit}, not {tokens}")
        self.tokens = tokens

    @staticmethod
    def name(prefix: bytes, hash_of: Callable[[int], bytes], chunk: int, group: int) -> bytes:
        tag = hash_of(tag_index(chunk))[:TAG_BYTES].ljust(TAG_BYTES)
        return b"%b%b/%b/%d" % (tag, prefix, hash_of(chunk), group)

    def name_in(self, request: Any, prefix: bytes, chunk: int, group: int) -> bytes:
        return self.name(prefix, partial(self.hash, request), chunk, group)

    def hashed_chunks(self, request: Any) -> int:
        hashes = max(0, len(request.block_hashes) - self._hashes_ahead)
        return hashes * self._hash_tokens // self.tokens

    def hash(self, request: Any, chunk: int) -> bytes:
        """Covers every token that the chunk depends on, images, the adapter and cache_salt."""
        hashes = (chunk + 1) * self.tokens // self._hash_tokens + self._hashes_ahead
        return bytes(request.block_hashes[hashes - 1])

    def hashes(self, request: Any) -> list[bytes]:
        stride = self.tokens // self._hash_tokens
        return list(request.block_hashes[stride + self._hashes_ahead - 1 :: stride])

    def page_indices(self, group: int, chunk: int) -> range:
        """Where a value's pages are in the request's table: only those that some hit could use."""
        rule, page_tokens = self.groups[group].rule, self.groups[group].page_tokens
        end = (chunk + 1) * self.tokens
        start = max(chunk * self.tokens, rule.first_token(end))
        return range(start // page_tokens, end // page_tokens)
