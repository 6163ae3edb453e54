"""What the connector cannot handle. Each is refused when the server starts."""

from __future__ import annotations

from typing import Any

from poolkv.integrations.vllm_weights.facts import STATELESS_DRAFTS
from poolkv.integrations.vllm_weights.refusals import refuse_untrue_hashes


def require(condition: object, otherwise: str) -> None:
    if not condition:
        raise ValueError(f"poolkv cannot serve this configuration: {otherwise}")


def check_config(config: Any) -> None:
    """Of the whole server, since vLLM ignores the policy of a connector that is inside another."""
    refuse_untrue_hashes(config)
    transfer, parallel = config.kv_transfer_config, config.parallel_config
    require(
        transfer.kv_load_failure_policy == "recompute",
        'set "kv_load_failure_policy": "recompute" at the top of --kv-transfer-config, or a block '
        "that is evicted between its lookup and its load would fail the request",
    )
    require(
        repr(transfer).count("poolkv.integrations.vllm") == 1,
        "--kv-transfer-config names poolkv more than once",
    )
    require(
        parallel.world_size == parallel.tensor_parallel_size
        and parallel.decode_context_parallel_size == 1,
        "pipeline and context parallelism are not supported",
    )
    speculation = config.speculative_config
    require(
        speculation is None or speculation.method in STATELESS_DRAFTS,
        "a draft model's attention state is not supported; speculate with ngram or suffix",
    )


def window_of(manager: Any) -> int | None:
    kind = type(manager).__name__
    if kind == "FullAttentionManager":
        return None
    require(
        kind == "SlidingWindowManager",
        f"only full and sliding-window attention are supported, and some layers use a {kind}",
    )
    far = 1 << 40
    return far - int(manager.get_num_skipped_tokens(far))
