"""What the connector cannot handle. Each is refused when the server starts."""

from __future__ import annotations

from typing import Any

from poolkv.integrations.vllm_weights.facts import STATELESS_DRAFTS


def require(condition: object, otherwise: str) -> None:
    if not condition:
        raise ValueError(f"PoolKVConnector cannot serve this configuration: {otherwise}")


def check_config(config: Any) -> None:
    parallel = config.parallel_config
    require(
        config.kv_transfer_config.kv_load_failure_policy == "recompute",
        'set "kv_load_failure_policy": "recompute", or a block that is evicted between its lookup '
        "and its load would fail the request",
    )
    require(
        config.cache_config.enable_prefix_caching,
        "prefix caching is off, and then vLLM does not promise that a block's hash names its bytes",
    )
    require(
        config.cache_config.prefix_caching_hash_algo.startswith("sha256"),
        "--prefix-caching-hash-algo must be sha256 or sha256_cbor, as a collision is a wrong block",
    )
    require(
        parallel.world_size == parallel.tensor_parallel_size
        and parallel.decode_context_parallel_size == 1,
        "pipeline and context parallelism are not supported",
    )
    require(
        not (config.lora_config and config.lora_config.enable_tower_connector_lora),
        "vLLM's cache of encoded images knows an adapter only by its name",
    )
    speculation = config.speculative_config
    require(
        speculation is None or speculation.method in STATELESS_DRAFTS,
        "a draft model's attention state is not supported; speculate with ngram or suffix",
    )
    require(not config.model_config.is_diffusion, "a diffusion model rewrites blocks that are full")
