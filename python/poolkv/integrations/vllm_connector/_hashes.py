"""The part of a key that names the request: its tokens so far, images, adapter and cache_salt."""

from __future__ import annotations

from typing import Any

from vllm.utils.hashing import get_hash_fn_by_name
from vllm.v1.core import kv_cache_utils


class ChunkHashes:
    """Of one request, as it grows. They are vLLM's own, as it has them without PYTHONHASHSEED."""

    def __init__(self, config: Any, request: Any, block_tokens: int, chunk_tokens: int) -> None:
        """`block_tokens` is how many tokens each of vLLM's hashes adds."""
        self._request = request
        self._blocks_per_chunk = chunk_tokens // block_tokens
        # A draft's pages depend on the tokens after them, which vLLM 0.32 leaves out of its hashes.
        is_covered = hasattr(config, "num_hash_lookahead_tokens")
        lookahead = 0 if is_covered else config.num_prefill_lookahead_tokens
        self._blocks_ahead: int = -(-lookahead // block_tokens)
        self._unseeded: _Unseeded | None = None
        if kv_cache_utils.get_none_hash_seed() != kv_cache_utils.DEFAULT_NONE_HASH_SEED:
            self._unseeded = _Unseeded(request, config.cache_config.prefix_caching_hash_algo)

    def __len__(self) -> int:
        return max(0, len(self._blocks()) - self._blocks_ahead) // self._blocks_per_chunk

    def __getitem__(self, chunk: int) -> bytes:
        return bytes(self._blocks()[(chunk + 1) * self._blocks_per_chunk - 1 + self._blocks_ahead])

    def _blocks(self) -> Any:
        if self._unseeded is None:
            return self._request.block_hashes
        if len(self._unseeded.block_hashes) < len(self._request.block_hashes):
            self._unseeded.block_hashes += self._request._block_hasher(self._unseeded)
        return self._unseeded.block_hashes


class _Unseeded:
    """The request, with a second chain of hashes. Routers and other connectors rely on its own."""

    def __init__(self, request: Any, algorithm: str) -> None:
        self._request = request
        root = get_hash_fn_by_name(algorithm)(kv_cache_utils.DEFAULT_NONE_HASH_SEED)
        self.block_hashes = _Chain(root)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._request, name)


class _Chain(list[bytes]):
    """vLLM goes on from a chain's last hash, or from its seed if it finds none. This has a last."""

    def __init__(self, root: bytes) -> None:
        self._root = root

    def __bool__(self) -> bool:
        return True

    def __getitem__(self, index: Any) -> Any:
        return self._root if index == -1 and len(self) == 0 else super().__getitem__(index)
