"""Models in which a token's page depends on the other tokens of its step. No key can name it."""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any


def refuse_rotation_by_batch(model: Any, longest: int, flag: str) -> None:
    """`longest` is the most tokens that a request may have, and `flag` sets it."""
    turn = min((each for layer in model.modules() for each in _turns(layer)), default=longest)
    if turn < longest:
        raise ValueError(
            f"poolkv cannot name this server's blocks: once any request has over {turn} tokens, "
            f"its model rotates all the others in that step in another way; use {flag} {turn}, or "
            "the model's own implementation in vLLM"
        )


def _turns(layer: Any) -> Iterator[int]:
    """The lengths beyond which the layer changes its rotation for a whole batch."""
    # SGLang's LongRoPE. vLLM's is alike, but chooses once and for all.
    if hasattr(layer, "long_short_cos_sin_cache") and not hasattr(layer, "use_long_rope"):
        yield layer.original_max_position_embeddings
    # Transformers' rotations, in either engine. They may have a kind for each type of layer.
    if hasattr(layer, "max_seq_len_cached") and (kinds := getattr(layer, "rope_type", None)):
        given = getattr(getattr(layer, "config", None), "rope_parameters", None) or {}
        if given.get("long_mscale") != given.get("short_mscale"):  # PhiMoE's, whatever its kind.
            yield given["original_max_position_embeddings"]
        for layer_type, kind in kinds.items() if isinstance(kinds, dict) else [(None, kinds)]:
            if "dynamic" in kind:
                yield layer.original_max_seq_len
            elif kind == "longrope":
                yield given.get(layer_type, given)["original_max_position_embeddings"]
