"""What the connector cannot handle. Each is refused when the server starts."""

from __future__ import annotations

from typing import Any

import vllm.envs

from poolkv.integrations.vllm_weights.facts import STATELESS_DRAFTS

# Their layers are in vLLM's groups, and a page of theirs depends only on the tokens up to just
# after it. The others that vLLM knows, such as DFlash, fill theirs in other ways.
_PAGED_DRAFTS = ("draft_model", "eagle", "eagle3", "mtp")


def require(condition: object, otherwise: str) -> None:
    if not condition:
        raise ValueError(f"PoolKVConnector cannot serve this configuration: {otherwise}")


def check_transfer_config(outermost: Any) -> None:
    """vLLM ignores the policy of a connector that is inside another."""
    require(
        outermost.kv_load_failure_policy == "recompute",
        'set "kv_load_failure_policy": "recompute" at the top of --kv-transfer-config, or a block '
        "that is evicted between its lookup and its load would fail the request",
    )


def check_config(config: Any) -> None:
    parallel = config.parallel_config
    require(
        config.cache_config.enable_prefix_caching,
        "prefix caching is off, and then vLLM does not promise that a block's hash names its bytes",
    )
    require(
        config.cache_config.prefix_caching_hash_algo.startswith("sha256"),
        "--prefix-caching-hash-algo must be sha256 or sha256_cbor, as a collision is a wrong block",
    )
    require(
        parallel.prefill_context_parallel_size == parallel.decode_context_parallel_size == 1,
        "context parallelism divides a page's tokens among ranks, which is not supported",
    )
    require(
        parallel.pipeline_parallel_size == 1
        or parallel.distributed_executor_backend != "ray"
        or getattr(vllm.envs, "VLLM_USE_RAY_V2_EXECUTOR_BACKEND", True),
        "on Ray's compiled graphs an update of the weights can overtake a pipeline's steps; "
        "set VLLM_USE_RAY_V2_EXECUTOR_BACKEND=1",
    )
    require(
        not (config.lora_config and config.lora_config.enable_tower_connector_lora),
        "vLLM's cache of encoded images knows an adapter only by its name",
    )
    require(
        not config.cache_config.use_replayssm,
        "--use-replayssm keeps a part of each state outside its page",
    )
    if config.speculative_config:
        _check_speculation(config.speculative_config, parallel.pipeline_parallel_size)
    require(not config.model_config.is_diffusion, "a diffusion model rewrites blocks that are full")


def _check_speculation(speculation: Any, stages: int) -> None:
    method = getattr(speculation, "custom_method", None) or speculation.method
    known = (*_PAGED_DRAFTS, *STATELESS_DRAFTS)
    require(method in known, f"it can speculate with {', '.join(known)}, and not with {method}")
    require(
        stages == 1 or vllm.__version_tuple__ >= (0, 36),
        "before 0.36, vLLM lets only the last stage of a pipeline that speculates save its pages",
    )
