"""Knows, before each of an engine's steps, which weights will compute it."""

from __future__ import annotations

import logging
import time
import weakref
from collections.abc import Callable
from typing import Any

import torch
from vllm.distributed import get_dp_group
from vllm.v1.core.sched.interface import PauseState

from poolkv.integrations._cache import fingerprint
from poolkv.integrations._digest import digest_model
from poolkv.integrations.vllm_weights.facts import server_facts

# Any other call to the workers may have changed the weights, whatever it is called.
_READ_ONLY_CALLS = (
    "check_health",
    "execute_dummy_batch",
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

    def __init__(self, executor: Any, files_before_loading: object = None) -> None:
        self.config = executor.vllm_config
        _refuse_unseen_weights(self.config)
        self.name: str | None = None
        """Of the configuration and of every rank's weights. None while they cannot be read."""
        self.stale_inputs: set[str] = set()
        """The images, and the like, that other weights have left in the encoder's cache."""
        self.is_mixed = False
        """Whether other weights have run since the engine's and its connector's last reset."""
        self.after_check: Callable[[], None] = lambda: None
        self.before_step: Callable[[], None] = lambda: None
        self.before_preempting_all: Callable[[], None] = lambda: None
        self.call_workers = executor.collective_rpc
        self._engines = _engines_behind_a_block(self.config)
        self._agreed: tuple[str | None, str | None] | None = None  # Its own name, and theirs.
        self._is_suspect = False
        self._has_run = False
        self._audit_at = 0.0
        self._files_before_loading = files_before_loading
        executor.collective_rpc = self._on_call
        _by_engine[self.config.kv_transfer_config.engine_id] = self

    def attach(self, scheduler: Any) -> None:
        self.scheduler = scheduler
        self._facts = [server_facts(self.config), self._files_before_loading]
        _log.debug("poolkv's keys cover %s", self._facts)
        self._schedule, scheduler.schedule = scheduler.schedule, self._on_schedule
        self._reset, scheduler.reset_prefix_cache = scheduler.reset_prefix_cache, self._on_reset
        if self._engines > 1:
            self._pause, scheduler.set_pause_state = scheduler.set_pause_state, self._on_pause
        self._check()
        if self.name is None:
            raise ValueError("poolkv cannot read this model's weights; the workers have logged why")

    def _on_call(self, method: Any, *args: Any, **kwargs: Any) -> Any:
        self._is_suspect |= method not in _READ_ONLY_CALLS
        if self._agreed and method == "synchronize_device":
            if self.scheduler.pause_state != PauseState.UNPAUSED:
                self._agreed = None  # A pause is complete, on all engines.
        elif self._agreed and method == "execute_dummy_batch":
            self._check_if_due()  # Its experts are about to compute for the other engines.
        return self.call_workers(method, *args, **kwargs)

    def _on_pause(self, state: PauseState) -> None:
        self._pause(state)
        if state == PauseState.UNPAUSED:  # All engines resume together.
            self._agreed, self._is_suspect = None, True
            self._check()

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
            self._check_if_due()
            self._has_run = True
            self.before_step()
        return self._schedule(*args, **kwargs)

    def _check_if_due(self) -> None:
        if self._is_suspect or time.monotonic() >= self._audit_at:
            self._check()

    def _check(self) -> None:
        began = time.monotonic()
        ranks = self.call_workers(_digest_weights)
        name = None if None in ranks else fingerprint([self._facts, ranks])
        if self._engines > 1:
            name = self._name_with_other_engines(name)
        # New weights are hashed in full, which says nothing of what an audit costs.
        cost = (time.monotonic() - began) * self._engines if name == self.name else 0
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

    def _name_with_other_engines(self, own: str | None) -> str | None:
        """They can hear of each other only at the start and at the end of a pause."""
        if self._agreed is None:
            names = self.call_workers(_gather_from_engines, args=(own,))[0]
            self._agreed = own, None if None in names else fingerprint(names)
        if own != self._agreed[0]:
            raise RuntimeError(
                "the weights changed outside a pause. This engine stops, or the others would save "
                "what its new experts compute in poolkv under the old weights' name"
            )
        return self._agreed[1]


def _digest_weights(worker: Any) -> object | None:
    """In each worker."""
    try:
        models = [worker.get_model(), worker.get_draft_model()]
        return [digest_model(model) for model in models if model is not None]
    except Exception:
        _log.exception("going on without poolkv, which cannot read the weights")
        return None


def _gather_from_engines(_worker: Any, own: str | None) -> list[str | None]:
    group = get_dp_group()
    names = [own] * int(group.world_size)
    torch.distributed.all_gather_object(names, own, group.cpu_group)
    return names


def _engines_behind_a_block(config: Any) -> int:
    """Data-parallel engines each have a whole model, unless it has experts, which they divide."""
    return int(config.parallel_config.data_parallel_size) if config.model_config.is_moe else 1


def _refuse_unseen_weights(config: Any) -> None:
    parallel = config.parallel_config
    unseen = {
        "an adapter's experts would be on other data-parallel engines": (
            _engines_behind_a_block(config) > 1 and config.lora_config
        ),
        "--enable-fault-tolerance moves experts between engines": parallel.enable_fault_tolerance,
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
