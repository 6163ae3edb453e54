"""A plugin, which SGLang runs in each rank's scheduler. See docs/weights.md.

SGLang tells a storage backend nothing of the weights, nor which of them computed a page. So the
backend is in the pool only while all that SGLang has cached is from the weights that it has now.
"""

from __future__ import annotations

import logging
from collections.abc import Callable
from typing import Any

import sglang
from sglang.srt.distributed.communication_op import control_request_all_gather_object
from sglang.srt.plugins.hook_registry import HookRegistry, HookType
from sglang.srt.runtime_context import get_context, is_control_broadcast_local

from poolkv.integrations._cache import fingerprint
from poolkv.integrations._digest import digest_model, watch_packing
from poolkv.integrations._files import digest_files

# Any other request to the scheduler may have changed the weights. Each comes to all ranks together.
_READ_ONLY_REQUESTS = (
    "AbortReq",
    "BatchTokenizedEmbeddingReqInput",
    "BatchTokenizedGenerateReqInput",
    "CloseSessionReqInput",
    "GetInternalStateReq",
    "OpenSessionReqInput",
    "ShutdownReq",
    "TokenizedEmbeddingReqInput",
    "TokenizedGenerateReqInput",
)
# What decides a page's bytes, besides the weights and the model's own configuration.
_ARGUMENTS = (
    "context_length",
    "dtype",
    "kv_cache_dtype",
    "quantization",
    "quantization_param_path",
    "speculative_algorithm",
    "speculative_draft_kv_cache_dtype",
    "speculative_draft_model_quantization",
)

_log = logging.getLogger("poolkv")


def register() -> None:
    from sglang.srt.managers.scheduler import Scheduler

    hooks: dict[str, Any] = {
        "__init__": _start,
        "_process_input_request": _handle,
        "flush_cache": _flush,
        "run_batch": _run,
    }
    # All or none, since SGLang only logs a hook that it cannot place. The backend refuses none.
    if all(hasattr(Scheduler, method) for method in hooks):
        for method, hook in hooks.items():
            target = f"{Scheduler.__module__}.Scheduler.{method}"
            HookRegistry.register(target, hook, HookType.AROUND)


class Watcher:
    """Of this process's weights."""

    def __init__(self) -> None:
        self.is_plugged_in = False
        self.is_wanted = False
        self.files: list[str] = []
        self.name: str | None = None  # None during an update, and while they cannot be read.
        self.cached: set[str | None] = set()  # The weights behind what SGLang has cached.

    def start_watching(self) -> None:
        settings = _settings()
        unseen = {
            "its plugin is not loaded: install poolkv with pip, and if SGLANG_PLUGINS is set, "
            "add poolkv to it": not self.is_plugged_in,
            "SGLang knows an adapter only by its name and path": settings["enable_lora"],
            "a rank cannot learn of the others' weights at each update": (
                settings["pp_size"] > 1
                or settings["elastic_ep_backend"]
                or is_control_broadcast_local()
            ),
            "it moves weights as it runs": (
                settings["enable_eplb"] or settings["offload_group_size"] > 0
            ),
            "another server runs its encoder": settings["language_only"],
        }
        for reason in filter(unseen.get, unseen):
            raise ValueError(f"poolkv cannot name this server's weights: {reason}")
        self.is_wanted = True

    def name_for_transfer(self) -> str | None:
        """None if the backend must stay out of the pool. The backend's threads call this."""
        name = self.name
        if name is None or not self.cached <= {name}:
            return None
        self.cached.add(name)
        return name

    def check(self, scheduler: Any) -> None:
        """On all ranks together, since one rank's pages depend on the weights of all."""
        if not self.is_wanted:
            return
        own = _digest_rank(scheduler.weight_updater)
        ranks = control_request_all_gather_object(own and [own, self.files])
        settings = _settings()
        facts = [sglang.__version__, [settings[each] for each in _ARGUMENTS], ranks]
        old, self.name = self.name, None if None in ranks else fingerprint(facts)
        if self.name and self.name != old:
            _log.info("poolkv names these weights %s", self.name)
            if not self.cached <= {self.name}:
                _log.warning("going on without poolkv until /flush_cache: the weights have changed")


watcher = Watcher()


def _settings() -> dict[str, Any]:
    settings: dict[str, Any] = get_context().resolved_server_args_dict()
    return settings


def _digest_rank(updater: Any) -> object | None:
    if updater._session is not None or "weights" in updater.offload_tags:
        return None
    try:
        return [
            [runner.model_config.hf_config.to_diff_dict(), digest_model(runner.model)]
            for _, runner in updater._select_runners()
        ]
    except Exception:
        _log.exception("going on without poolkv, which cannot read the weights")
        return None


def _start(start: Callable[..., None], scheduler: Any, *args: Any, **kwargs: Any) -> None:
    watcher.is_plugged_in = True
    settings = _settings()
    if settings["enable_hierarchical_cache"]:  # The backend may be attached later.
        source = [settings[each] for each in ("model_path", "revision", "trust_remote_code")]
        before = digest_files(*source)
        with watch_packing():
            start(scheduler, *args, **kwargs)
        watcher.files = [before, digest_files(*source)]
    else:
        start(scheduler, *args, **kwargs)
    watcher.check(scheduler)


def _handle(handle: Callable[..., None], scheduler: Any, request: Any) -> None:
    handle(scheduler, request)
    if type(request).__name__ not in _READ_ONLY_REQUESTS:
        watcher.check(scheduler)


def _flush(flush: Callable[..., bool], *args: Any, **kwargs: Any) -> bool:
    is_done = flush(*args, **kwargs)
    if is_done:
        watcher.cached = set()
    return is_done


def _run(run: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
    watcher.cached.add(watcher.name)
    return run(*args, **kwargs)
