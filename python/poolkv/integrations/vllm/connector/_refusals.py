"""What the connectors cannot handle. The plugin asks before the weights load."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import vllm.envs

from poolkv.integrations._rotation import refuse_rotation_by_batch
from poolkv.integrations._versions import has_old_vllms_faults
from poolkv.integrations.vllm.weights.facts import STATELESS_DRAFTS
from poolkv.integrations.vllm.weights.refusals import refuse_untrue_hashes

_MODULE = "poolkv.integrations.vllm_connector"
# Their layers are in vLLM's groups, and a page of theirs depends only on the tokens up to just
# after it. The others that vLLM knows, such as DFlash, fill theirs in other ways.
_PAGED_DRAFTS = ("draft_model", "eagle", "eagle3", "mtp")
# Exact names: a subclass may keep state that is not a function of the tokens before it.
_SPECS = (
    "AttentionSpec",
    "ChunkedLocalAttentionSpec",
    "FullAttentionSpec",
    "MambaSpec",
    "MLAAttentionSpec",
    "SlidingWindowSpec",
)
_MANAGERS = (
    "ChunkedLocalAttentionManager",
    "FullAttentionManager",
    "MambaManager",
    "SlidingWindowManager",
)
_LAYOUTS_BY_HEAD = ("BHLNC", "LHBNC")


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
        parallel.prefill_context_parallel_size == parallel.decode_context_parallel_size == 1,
        "context parallelism divides a page's tokens among ranks, which is not supported",
    )
    is_through_lmcache = _is_through_lmcache(config)
    if parallel.pipeline_parallel_size > 1:
        require(not is_through_lmcache, "a pipeline needs PoolKVConnector, in place of LMCache")
        require(
            parallel.distributed_executor_backend != "ray"
            or getattr(vllm.envs, "VLLM_USE_RAY_V2_EXECUTOR_BACKEND", True),
            "on Ray's compiled graphs a check of the weights can overtake a pipeline's steps; "
            "set VLLM_USE_RAY_V2_EXECUTOR_BACKEND=1",
        )
    if speculation := config.speculative_config:
        method = getattr(speculation, "custom_method", None) or speculation.method
        known = STATELESS_DRAFTS if is_through_lmcache else (*_PAGED_DRAFTS, *STATELESS_DRAFTS)
        require(method in known, f"it can speculate with {', '.join(known)}, but not with {method}")
    require(
        not (has_old_vllms_faults() and config.aux_output_config.enabled),
        "with --enable-return-routed-experts, this vLLM ends at its first hit; use vLLM 0.36",
    )
    require(
        getattr(config.model_config, "disable_cascade_attn", True),
        "cascade attention takes a page that is being saved for one that all requests have; leave "
        "out --no-disable-cascade-attn",
    )
    require(
        not config.cache_config.use_replayssm,
        "--use-replayssm keeps a part of each state outside its page",
    )


def check_spec(layer: str, spec: Any) -> None:
    kind = type(spec).__name__
    require(kind in _SPECS, f"layer {layer} keeps a {kind}, which is not supported")


def check_manager(kind: type) -> None:
    require(
        kind.__name__ in _MANAGERS, f"some layers use a {kind.__name__}, which is not supported"
    )


@contextmanager
def checking_layers(config: Any) -> Iterator[None]:
    """In a worker: of each model that vLLM builds meanwhile, before it reads the weights."""
    from vllm.model_executor.model_loader.base_loader import BaseModelLoader

    build = BaseModelLoader.create_model

    def build_and_check(*args: Any, **kwargs: Any) -> Any:
        model = build(*args, **kwargs)
        refuse_rotation_by_batch(model, config.model_config.max_model_len, "--max-model-len")
        for name, layer in config.compilation_config.static_forward_context.items():
            _check_layer(config, name, layer)
        return model

    BaseModelLoader.create_model = build_and_check
    try:
        yield
    finally:
        BaseModelLoader.create_model = build


def _check_layer(config: Any, name: str, layer: Any) -> None:
    try:
        cache = (getattr(layer, "get_kv_cache_config", None) or layer.get_kv_cache_spec)(config)
    except Exception:
        return  # It keeps none, or cannot tell yet. Each is checked again once it has its pages.
    if hasattr(cache, "manager_cls"):  # Before vLLM 0.36, the spec decides the manager.
        check_manager(cache.manager_cls)
        cache = cache.spec
    if cache is not None:
        check_spec(name, cache)
    if getattr(cache, "num_kv_heads", 1) > 1 and not _is_through_lmcache(config):
        layout = vllm.envs.VLLM_KV_CACHE_LAYOUT
        require(
            layout not in _LAYOUTS_BY_HEAD,
            f"in {layout} a page is not one run of bytes; set VLLM_KV_CACHE_LAYOUT to LBHNC",
        )


def _is_through_lmcache(config: Any) -> bool:
    return f"{_MODULE}.lmcache" in repr(config.kv_transfer_config)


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
