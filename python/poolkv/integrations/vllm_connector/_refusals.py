"""What the connector cannot handle. Each is refused when the server starts."""

from __future__ import annotations

from typing import Any

# These propose tokens without a model, and so keep no attention state of their own.
_STATELESS_SPECULATION = ("ngram", "ngram_gpu", "suffix")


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
        parallel.distributed_executor_backend != "external_launcher",
        "with an external launcher each rank has a scheduler, and their lookups could disagree",
    )
    speculation = config.speculative_config
    require(
        speculation is None or speculation.method in _STATELESS_SPECULATION,
        "a draft model's attention state is not supported; speculate with ngram or suffix",
    )
    require(not config.model_config.is_diffusion, "a diffusion model rewrites blocks that are full")
