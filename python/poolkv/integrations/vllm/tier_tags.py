"""Tags for the tier's chunks, so that runs of them lie in one shard. See journal/tags.md."""

from __future__ import annotations

from typing import Any

from vllm.v1.kv_offload.base import OffloadKey, ReqContext, get_offload_group_idx

from poolkv import tag_index
from poolkv.integrations._cache import TAG_BYTES


class ChunkTags:
    """Of one request. Use it on the scheduler's thread, which changes the request's keys."""

    def __init__(self, config: Any, request: ReqContext) -> None:
        self._chunk_tokens = {
            group.group_id: group.tokens_per_block * config.cache.blocks_per_chunk
            for group in config.groups
        }
        self._end_of = request.get_offload_key_position
        self._keys = {
            (get_offload_group_idx(key), self._end_of(key)): key
            for key in request.get_prefix_keys(None)
        }

    def tagged(self, key: OffloadKey) -> OffloadKey:
        """The key behind its tag. One whose place is unknown is a run by itself."""
        first = key
        if end := self._end_of(key):
            group = get_offload_group_idx(key)
            tokens = self._chunk_tokens[group]
            first_end = (tag_index((end - 1) // tokens) + 1) * tokens
            if first_end < end:  # A prompt's last chunk may be short.
                first = self._keys.get((group, first_end), key)
        return OffloadKey(first[:TAG_BYTES].ljust(TAG_BYTES) + key)
