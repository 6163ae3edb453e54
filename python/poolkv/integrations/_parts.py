"""The files of each engine that poolkv relies on, by which it knows a build whatever its number.

They have all that the backends import, wrap or override, the code that decides when those are
called and what a page's hash covers, and the settings that a key leaves out.
"""

from __future__ import annotations

import hashlib
import json
from functools import cache
from importlib import import_module
from pathlib import Path

Parts = dict[str, str]
"""The digest of each file, by its path within the engine's package."""

TESTED_PARTS = Path(__file__).with_name("tested_parts.json")
"""By engine and release, the oldest first. Only `make test-release-NAME` may vouch for an entry."""

_PATTERNS = {
    "vllm": """
        config/*.py envs.py plugins/__init__.py pooling_params.py sampling_params.py
        distributed/__init__.py distributed/kv_events.py
        distributed/ec_transfer/ec_connector/utils.py
        distributed/eplb/eplb_state.py distributed/eplb/rebalance_execute.py
        distributed/kv_transfer/__init__.py distributed/kv_transfer/kv_connector/*.py
        distributed/kv_transfer/kv_connector/v1/base.py
        distributed/kv_transfer/kv_connector/v1/metrics.py
        distributed/kv_transfer/kv_connector/v1/multi_connector.py
        distributed/kv_transfer/kv_connector/v1/offloading_connector.py
        distributed/kv_transfer/kv_connector/v1/offloading/*.py
        lora/layers/*.py lora/model_manager.py lora/worker_manager.py
        model_executor/model_loader/base_loader.py multimodal/inputs.py multimodal/utils.py
        utils/jsontree.py
        v1/core/**/*.py v1/engine/__init__.py v1/engine/core.py v1/engine/llm_engine.py
        v1/executor/abstract.py v1/executor/multiproc_executor.py v1/executor/uniproc_executor.py
        v1/kv_cache_interface.py v1/outputs.py v1/request.py
        v1/kv_offload/async_lookup.py v1/kv_offload/base.py v1/kv_offload/tiering/*.py
        v1/worker/cpu_worker.py v1/worker/gpu_worker.py v1/worker/worker_base.py
        v1/worker/cpu_model_runner.py v1/worker/gpu_model_runner.py v1/worker/*/model_runner.py
        v1/worker/**/encoder_runner.py
        v1/worker/gpu/kv_connector.py v1/worker/kv_connector_model_runner_mixin.py
    """,
    "sglang": """
        srt/arg_groups/fields/*.py srt/environ.py srt/plugins/*.py srt/runtime_context.py
        srt/disaggregation/kv_events.py
        srt/managers/cache_controller.py srt/managers/io_struct.py srt/managers/scheduler.py
        srt/managers/mm_schedule.py srt/managers/scheduler_components/request_receiver.py
        srt/managers/scheduler_components/weight_updater.py
        srt/mem_cache/hicache_storage.py srt/mem_cache/unified_radix_cache.py srt/mem_cache/utils.py
        srt/mem_cache/hybrid_cache/hybrid_cache_controller.py srt/mem_cache/pool_host/*.py
        srt/managers/req.py srt/managers/req_types.py srt/mem_cache/multimodal_cache.py
        srt/multimodal/cache/*.py srt/session/session_controller.py
    """,
    "lmcache": """
        integration/vllm/*.py v1/distributed/api.py v1/distributed/config.py
        v1/distributed/storage_manager.py v1/distributed/l2_adapters/native_*.py
        v1/multiprocess/*.py v1/multiprocess/modules/*.py v1/multiprocess/transfer_context/*.py
        v1/multiprocess/transport/zmq_impl/*.py
    """,
}


@cache
def installed_parts(engine: str) -> Parts:
    """Of the code that runs, which need not be that of the installed package of this name."""
    root = Path(str(import_module(engine).__file__)).parent
    files = sorted(file for pattern in _PATTERNS[engine].split() for file in root.glob(pattern))
    return {
        str(file.relative_to(root)): hashlib.sha256(file.read_bytes()).hexdigest()[:16]
        for file in files
    }


@cache
def parts_by_release(engine: str) -> dict[str, Parts]:
    by_release: dict[str, Parts] = json.loads(TESTED_PARTS.read_text())[engine]
    return by_release


def differing_parts(engine: str, release: str) -> list[str]:
    """Those that this build has changed, added or removed."""
    differing = installed_parts(engine).items() ^ parts_by_release(engine)[release].items()
    return sorted({path for path, _ in differing})


@cache
def nearest_release(engine: str) -> str:
    """The tested one with which this build has the most parts in common, or the oldest of those."""
    own, tested = installed_parts(engine).items(), parts_by_release(engine)
    return max(tested, key=lambda release: len(own & tested[release].items()))
