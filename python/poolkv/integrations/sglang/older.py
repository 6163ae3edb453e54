"""What SGLang lacks before 1.0, made from what it has there."""

from __future__ import annotations

import time
from collections.abc import Callable
from functools import partial
from typing import Any

from sglang.srt.mem_cache.hicache_storage import HiCacheStorage

IS_OLDER = not hasattr(HiCacheStorage, "publishes_kv_events")

# As they are in a later release that has their features off. Any other argument that poolkv asks
# for must exist, so that one which a build has renamed is an error and not a feature let through.
MISSING_ARGUMENTS: dict[str, Any] = dict.fromkeys(
    ("dense_dwdp_size", "enable_hi_engram", "engram_config", "shared_experts_dwdp_size")
)


def hooks_in_place_of(handle: Callable[..., Any]) -> dict[tuple[Any, str], Any]:
    """`handle` is for `Scheduler._process_input_request`."""
    from sglang.srt.managers.cache_controller import StorageOperation
    from sglang.srt.managers.scheduler import Scheduler

    def wrap_dispatcher(make: Callable[..., None], scheduler: Any) -> None:
        make(scheduler)
        dispatch = scheduler._request_dispatcher
        scheduler._request_dispatcher = partial(handle, lambda _, each: dispatch(each), scheduler)

    def note_time(make: Callable[..., None], operation: Any, *args: Any, **kwargs: Any) -> None:
        make(operation, *args, **kwargs)
        operation.enqueue_time = time.perf_counter()

    return {
        (Scheduler, "init_request_dispatcher"): wrap_dispatcher,
        (StorageOperation, "__init__"): note_time,
    }


def refuse_images(model_config: Any) -> None:
    """No hash of a page could be true with them, nor with video or sound."""
    from sglang.srt.runtime_context import get_disagg

    if IS_OLDER and model_config.is_multimodal and not get_disagg().language_model_only:
        raise ValueError(
            "poolkv cannot name this server's pages: before 1.0, SGLang lets a client name an "
            "image, ignores its shape, and keeps its encoding through an update of the weights; "
            "use SGLang 1.0, or --language-model-only if this model takes it"
        )


def is_paused_with_transfers(scheduler: Any) -> bool:
    if not IS_OLDER:
        return bool(scheduler.pause_state.paused and scheduler.tree_cache.transfers_in_flight())
    cache = scheduler.tree_cache
    return bool(scheduler._engine_paused) and bool(
        cache.ongoing_write_through
        or cache.ongoing_load_back
        or cache.ongoing_backup
        or cache.ongoing_prefetch
        or (cache.buffer_pipeline is not None and not cache.buffer_pipeline.is_idle())
    )


def is_rank_replicated(config: Any) -> bool:
    """Whether all tensor ranks have the same pages of the target model's attention."""
    return bool(config.is_mla_model if IS_OLDER else config.is_rank_replicated)


def is_control_broadcast_local() -> bool:
    """Whether a control request reaches each group of ranks at a time of its own."""
    from sglang.srt import runtime_context

    if not IS_OLDER:
        return bool(runtime_context.is_control_broadcast_local())
    is_asked = runtime_context.get_parallel().enable_dp_attention_local_control_broadcast
    return bool(is_asked or runtime_context.get_exec().moe.is_ep_scale_joiner)


def has_engram_tables_elsewhere() -> bool:
    """Later releases have arguments in place of these variables."""
    from sglang.srt.environ import envs

    return IS_OLDER and bool(
        envs.SGLANG_ENABLE_DSV41_ENGRAM_HOST_TABLE.get()
        or envs.SGLANG_OPT_DSV41_ENGRAM_PEER_SHARDS.get()
    )
