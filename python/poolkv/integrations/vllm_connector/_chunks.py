"""How a request's tokens are cut into chunks, and which pages make up each value.

vLLM puts layers that keep the same tokens in a group, and gives each group its own pages. A value
is one group's pages of one chunk. Chunks are counted from the start of the request.

Mamba and linear attention keep a state in place of tokens. Its page after a chunk is all that the
model needs to go on, so here it is a window of one token, which vLLM has kept only for some chunks.
"""

from __future__ import annotations

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from poolkv.integrations._cache import BlockCache, Deadline
from poolkv.integrations.vllm_connector._messages import RankFormat, key_of
from poolkv.integrations.vllm_connector._refusals import require

# Each value costs a commit, so a chunk is as long as these allow. A hit ends at a whole chunk, so
# longer ones would waste more of a prefix; and values of a few MiB suit the pool's allocator.
_MAX_CHUNK_TOKENS = 256
_MAX_VALUE_BYTES = 4 << 20
# The state that a step reads, the one that it writes, a checkpoint, and one kept for the next turn.
_STATE_PAGES = 4


@dataclass(frozen=True)
class Group:
    page_tokens: int
    page_bytes: int  # Of its largest shard.
    shards: tuple[int, ...]
    window: int | None  # How many earlier tokens a token attends to. None for all of them.
    state_pages: int = 0  # If it keeps a state: the most that a request holds of those at once.


def group_of(manager: Any, index: int, formats: list[RankFormat]) -> Group:
    """From vLLM's manager of the group's pages, and what the ranks have said of them."""
    ranks = [each for each in formats if index in each.shards]
    shards = tuple(sorted({each.shards[index] for each in ranks}))
    require(
        len({(each.shards[index], each.fingerprint) for each in ranks}) == len(shards),
        "ranks that should have the same latent attention differ in their devices or layouts",
    )
    pages = manager.block_size, max(each.page_bytes[index] for each in ranks), shards
    kind = type(manager).__name__
    if kind == "FullAttentionManager":
        return Group(*pages, None)
    if kind == "MambaManager":
        require(
            getattr(manager, "mamba_cache_mode", "align") == "align",
            "--mamba-cache-mode must be align, or vLLM keeps no state that it could go on from",
        )
        return Group(*pages, 1, _STATE_PAGES + manager.num_speculative_blocks)
    require(
        kind == "SlidingWindowManager",
        f"it knows full attention, sliding windows and states, and some layers use a {kind}",
    )
    far = 1 << 40
    return Group(*pages, far - int(manager.get_num_skipped_tokens(far)))


@dataclass(frozen=True)
class Found:
    """What the pool has of a request, in chunks."""

    hit: int  # The most after which the model could go on.
    shared: int  # Those of the groups that keep all tokens. A window or a state may be missing.


class Chunking:
    def __init__(self, groups: list[Group], tokens: int | None) -> None:
        self.groups = groups
        unit = math.lcm(*(group.page_tokens for group in groups))
        self.has_states = any(group.state_pages for group in groups)
        if self.has_states:
            require(
                tokens in (None, unit),
                f"vLLM keeps a state at the end of any page, so chunk_tokens must be {unit}",
            )
            tokens = unit
        elif tokens is None:
            token_bytes = max(group.page_bytes // group.page_tokens for group in groups)
            tokens = unit
            while 2 * tokens <= min(_MAX_CHUNK_TOKENS, _MAX_VALUE_BYTES // token_bytes):
                tokens *= 2
        require(tokens > 0 and tokens % unit == 0, f"chunk_tokens must be a multiple of {unit}")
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

    def look_up(
        self,
        cache: BlockCache,
        prefix: bytes,
        hashes: Sequence[bytes],
        longest_usable: int,
        deadline: Deadline,
    ) -> Found:
        def keys(groups: list[int], chunks: int) -> list[bytes]:
            return [
                key_of(self.name(prefix, each, group), shard)
                for each in hashes[:chunks]
                for group in groups
                for shard in self.groups[group].shards
            ]

        full = [index for index, group in enumerate(self.groups) if group.window is None]
        windowed = [index for index in range(len(self.groups)) if index not in full]
        shared = len(hashes)
        if full and shared:
            shared = cache.match(keys(full, shared), deadline) // len(keys(full, 1))
        chunks = min(shared, longest_usable)
        if not windowed or not chunks:
            return Found(chunks, shared if full else 0)

        found = iter(cache.contains(keys(windowed, chunks), deadline))
        present_from = dict.fromkeys(windowed, 0)
        longest = 0
        for end in range(1, chunks + 1):
            for group in windowed:
                if False in [next(found) for _ in self.groups[group].shards]:
                    present_from[group] = end
            if all(present_from[group] <= self.first_needed(group, end) for group in windowed):
                longest = end
        return Found(longest, shared if full else longest)
