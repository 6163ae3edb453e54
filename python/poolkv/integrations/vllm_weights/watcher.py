"""Knows, before each of an engine's steps, which weights will compute it."""

from __future__ import annotations

import logging
import time
import weakref
from collections.abc import Callable
from typing import Any

from poolkv.integrations._cache import fingerprint
from poolkv.integrations._digest import digest_model
from poolkv.integrations.vllm_weights.facts import server_facts

# Any other call to the workers may have changed the weights, whatever it is called.
_READ_ONLY_CALLS = (
    "check_health",
    "execute_model",
    "flush_aux_output",
    "list_loras",
    "release_late_interaction_query_cache",
    "sample_tokens",
    "take_draft_token_ids",
)
# Against writes that come with no call, a busy engine spends this share of its time on audits.
_AUDIT_SHARE = 0.005
_MIN_AUDIT_SECONDS = 1.0

_log = logging.getLogger("vllm.poolkv")
_by_engine: weakref.WeakValueDictionary[str, Watcher] = weakref.WeakValueDictionary()


def watcher_of(engine_id: str) -> Watcher:
    if engine_id not in _by_engine:
        raise ValueError(
            "poolkv cannot see this server's weights, because its plugin is not loaded: install "
            "poolkv with pip, and if VLLM_PLUGINS is set, add poolkv to it"
        )
    return _by_engine[engine_id]


class Watcher:
    """It runs on the scheduler's thread, as does every call to the workers."""

    scheduler: Any

    def __init__(self, executor: Any) -> None:
        self.config = executor.vllm_config
        _refuse_unseen_weights(self.config)
        self.name: str | None = None
        """Of the configuration and of every rank's weights. None while they cannot be read."""
        self.stale_inputs: set[str] = set()
        """The images, and the like, that other weights have left in the encoder's cache."""
        self.is_mixed = False
        """Whether other weights have run since the engine's and its connector's last reset."""
        self.after_check: Callable[[], None] = lambda: None
        self.before_preempting_all: Callable[[], None] = lambda: None
        self.call_workers = executor.collective_rpc
        self._is_suspect = False
        self._has_run = False
        self._audit_at = 0.0
        executor.collective_rpc = self._on_call
        _by_engine[self.config.kv_transfer_config.engine_id] = self

    def attach(self, scheduler: Any) -> None:
        self.scheduler = scheduler
        self._facts = server_facts(self.config)
        _log.debug("poolkv's keys cover %s", self._facts)
        self._schedule, scheduler.schedule = scheduler.schedule, self._on_schedule
        self._reset, scheduler.reset_prefix_cache = scheduler.reset_prefix_cache, self._on_reset
        self._check()
        if self.name is None:
            raise ValueError("poolkv cannot read this model's weights; the workers have logged why")

    def _on_call(self, method: Any, *args: Any, **kwargs: Any) -> Any:
        self._is_suspect |= method not in _READ_ONLY_CALLS
        return self.call_workers(method, *args, **kwargs)

    def _on_reset(self, reset_running_requests: bool = False, reset_connector: bool = False) -> Any:
        self._is_suspect = True  # Whoever wrote to the weights directly must reset the cache too.
        if reset_running_requests:
            self.before_preempting_all()
        is_done = self._reset(reset_running_requests, reset_connector)
        if is_done and reset_connector:
            self.is_mixed = self._has_run = False
        return is_done

    def _on_schedule(self, *args: Any, **kwargs: Any) -> Any:
        # A paused engine neither computes nor starts a load, and its weights may be asleep.
        if self.scheduler.has_unfinished_requests():
            if self._is_suspect or time.monotonic() >= self._audit_at:
                self._check()
            self._has_run = True
        return self._schedule(*args, **kwargs)

    def _check(self) -> None:
        began = time.monotonic()
        ranks = self.call_workers(_digest_weights)
        name = None if None in ranks else fingerprint([self._facts, ranks])
        # New weights are hashed in full, which says nothing of what an audit costs.
        cost = time.monotonic() - began if name == self.name else 0
        self._audit_at = time.monotonic() + max(_MIN_AUDIT_SECONDS, cost / _AUDIT_SHARE)
        if name != self.name:
            _log.info("poolkv names these weights %s", name)
            if name and self.name and not self._is_suspect:
                _log.error("the weights changed unannounced: poolkv may have saved wrong blocks")
            self.stale_inputs = set(self.scheduler.encoder_cache_manager.cached)
            self.is_mixed |= self._has_run
        elif not self._is_suspect:
            return
        elif not self._has_run:
            self.stale_inputs &= self.scheduler.encoder_cache_manager.cached.keys()
        self.name, self._is_suspect = name, False
        self.after_check()


def _digest_weights(worker: Any) -> object | None:
    """In each worker."""
    try:
        models = [worker.get_model(), worker.get_draft_model()]
        return [digest_model(model) for model in models if model is not None]
    except Exception:
        _log.exception("going on without poolkv, which cannot read the weights")
        return None


def _refuse_unseen_weights(config: Any) -> None:
    parallel = config.parallel_config
    unseen = {
        "its experts are spread over data-parallel engines": (
            config.model_config.is_moe and parallel.data_parallel_size > 1
        ),
        "--enable-eplb moves experts as it runs": parallel.enable_eplb,
        "--offload-group-size swaps layers as it runs": (
            config.offload_config.prefetch.offload_group_size
        ),
        "another server runs its encoder": config.ec_transfer_config,
        "with an external launcher each engine sees only its own rank": (
            parallel.distributed_executor_backend == "external_launcher"
        ),
    }
    for reason in filter(unseen.get, unseen):
        raise ValueError(f"poolkv cannot name this server's weights: {reason}")
