"""Knows which weights will compute each of an engine's steps, and then checks that they did."""

from __future__ import annotations

import logging
import time
import weakref
from collections import deque
from collections.abc import Callable
from typing import Any

import torch
from vllm.distributed import get_dp_group
from vllm.v1.core.sched.interface import PauseState

from poolkv.integrations._cache import fingerprint
from poolkv.integrations.differences import write_facts
from poolkv.integrations.vllm.weights.after_calls import (
    drop_unread_answers,
    forget_unused_inputs,
    inputs_in_workers,
)
from poolkv.integrations.vllm.weights.check import Check, Reading
from poolkv.integrations.vllm.weights.facts import page_facts, server_facts, versions, worker_facts
from poolkv.integrations.vllm.weights.quarantine import Quarantine
from poolkv.integrations.vllm.weights.refusals import engines_behind_a_block, refuse_unseen_weights
from poolkv.integrations.vllm.weights.resets import Reset, Resets

_EMPTY_STEPS = ("execute_dummy_batch", "probe_forward")
# Any other call to the workers may have changed the weights, whatever it is called.
_READ_ONLY_CALLS = (
    *_EMPTY_STEPS,
    "check_health",
    "execute_model",
    "flush_aux_output",
    "list_loras",
    "release_late_interaction_query_cache",
    "sample_tokens",
    "take_draft_token_ids",
)
# These take the pages' memory away, or let a reload borrow it.
_UNMAPPING_CALLS = ("checkpoint_prepare", "discard", "set_kv_cache_reclaimable", "sleep")
# Against writes that come with no call, a busy engine spends this share of its time on audits.
_AUDIT_SHARE = 0.005
_MIN_AUDIT_SECONDS = 1.0
# And this share while saves wait for one.
_SAVING_AUDIT_SHARE = 0.05
# A shorter pause is only the gap before a client's next request, which a check would slow down.
_IDLE_AFTER_SECONDS = 0.025

_log = logging.getLogger("vllm.poolkv")
_by_engine: weakref.WeakValueDictionary[str, Watcher] = weakref.WeakValueDictionary()


def watcher_of(engine_id: str) -> Watcher:
    if engine_id not in _by_engine:
        raise ValueError(
            "poolkv cannot see this server's weights, because its plugin is not loaded: install "
            "poolkv with pip, and if VLLM_PLUGINS is set, add poolkv to it"
        )
    return _by_engine[engine_id]


def log_facts(**parts: object) -> None:
    """Of all that goes into a key, for `poolkv.integrations.differences`."""
    write_facts(_log, **parts)


class Watcher:
    """It runs on the scheduler's thread, as does every call to the workers."""

    scheduler: Any

    def __init__(self, executor: Any, facts_before_loading: object = None) -> None:
        self.config = executor.vllm_config
        refuse_unseen_weights(self.config)
        self.name: str | None = None
        """Of the configuration and of every rank's weights. None while they cannot be read."""
        self.stale_inputs: set[str] = set()
        """The images, and the like, that other weights have left in the encoder's cache."""
        self.is_mixed = False
        """Whether other weights have run since the engine's and its connector's last reset."""
        self.failed_steps = 0
        self.quarantine = Quarantine()
        self.resets = Resets()
        self.before_call: Callable[[], object] = lambda: None
        self.after_check: Callable[[], None] = lambda: None
        self.before_step: Callable[[], None] = lambda: None
        self.amend_output: Callable[[Any], Any] = lambda output: output
        self.before_reset: list[Callable[[Reset], None]] = []
        self.before_unmapping: Callable[[], None] = lambda: None
        self.call_workers = executor.collective_rpc
        self._executor = executor
        self._engines = engines_behind_a_block(self.config)
        self._agreed: tuple[str | None, str | None] | None = None  # Its own name, and theirs.
        self._agreed_experts: frozenset[str] = frozenset()  # Those balanced over all engines.
        self._under_way: deque[Any] = deque()  # The plans of steps.
        self._check: Check | None = None  # Under way.
        self._joint_check: Check | None = None  # Until all engines' have ended.
        self._writes: list[object] = []  # By rank, at the last check.
        self._is_suspect = False
        self._has_run = self._has_run_since_check = False
        self._audit_at = self._audit_for_saves_at = self._computed_at = 0.0
        self._facts_before_loading = facts_before_loading
        executor.collective_rpc = self._on_call
        _by_engine[self.config.kv_transfer_config.engine_id] = self

    def attach(self, scheduler: Any) -> None:
        self.scheduler = scheduler
        ranks, code = zip(*self.call_workers(worker_facts, args=(versions(),)), strict=True)
        self._facts = {
            "as_given": self._facts_before_loading,
            "as_built": server_facts(self.config),
            "pages": page_facts(scheduler.kv_cache_config),
            "ranks": ranks,
        }
        log_facts(**self._facts, code=code)
        self._schedule, scheduler.schedule = scheduler.schedule, self._on_schedule
        self._update, scheduler.update_from_output = scheduler.update_from_output, self._on_output
        self._reset, scheduler.reset_prefix_cache = scheduler.reset_prefix_cache, self._on_reset
        self._is_unblocked = scheduler._handle_blocked_waiting_request
        scheduler._handle_blocked_waiting_request = self._may_start
        if self._engines > 1:
            self._pause, scheduler.set_pause_state = scheduler.set_pause_state, self._on_pause
        self._check_now()
        if self.name is None:
            raise ValueError("poolkv cannot read this model's weights; the workers have logged why")

    def is_auditing(self) -> bool:
        """While it is, the name is too old to take any block by it."""
        return self._check is not None and time.monotonic() >= self._audit_at

    def finish_check(self) -> None:
        """When no step may follow that would hear of its end."""
        if self._check:
            self._conclude(self._check.last_step, self._check.wait())

    def check_for_saves(self) -> None:
        """When no step may follow, or none before the pages are needed."""
        self.finish_check()
        if self._engines == 1 and self.quarantine.awaits_check() and not self._is_suspect:
            self._check_now()

    def check_with_other_engines(self, group: Any) -> None:
        """All that divide the experts call this after the same step."""
        self._poll_check()
        if self._joint_check is None:
            if _is_true_of_any(self._is_check_for_saves_due(), group):
                self._joint_check = self._begin_check()
        # An engine whose weights have changed has stopped instead of coming here.
        elif not _is_true_of_any(self._check is self._joint_check, group):
            self.quarantine.release(self._joint_check.last_step)
            self._joint_check = None

    def on_failed_step(self) -> None:
        _log.error("a step has failed: poolkv drops all that may have come from it")
        self.failed_steps += 1
        self._rename(None)
        self._is_suspect = True

    def _on_call(self, method: Any, *args: Any, **kwargs: Any) -> Any:
        if method in _UNMAPPING_CALLS and not _ends_borrowing(method, kwargs):
            self.before_unmapping()
        if method not in _READ_ONLY_CALLS:
            self._expect_a_change()
        if self._agreed and method == "synchronize_device":
            if self.scheduler.pause_state != PauseState.UNPAUSED:
                self._agreed = None  # A pause is complete, on all engines.
        elif self._agreed and method in _EMPTY_STEPS:
            self._poll_check()
            self._check_if_due()  # Its experts are about to compute for the other engines.
        try:
            return self.call_workers(method, *args, **kwargs)
        except RuntimeError as error:
            if method not in _READ_ONLY_CALLS:  # After a failed step, other ranks may never answer.
                drop_unread_answers(self._executor, error)
            raise

    def _on_pause(self, state: PauseState) -> None:
        self._pause(state)
        if state == PauseState.UNPAUSED:  # All engines resume together.
            self.finish_check()
            self._agreed, self._is_suspect = None, True
            self._check_now()

    def _on_reset(self, reset_running_requests: bool = False, reset_connector: bool = False) -> Any:
        self._expect_a_change()  # Whoever writes to the weights directly must reset the cache too.
        for prepare in self.before_reset:
            prepare(self.resets.of(reset_running_requests, reset_connector))
        is_done = self._reset(reset_running_requests, reset_connector)
        if is_done and reset_connector:
            self.is_mixed = self._has_run = False
        return is_done

    def _on_schedule(self, *args: Any, **kwargs: Any) -> Any:
        self._poll_check()
        if self._engines == 1 and not self._check and self._is_check_for_saves_due():
            self._begin_check()
        # A paused engine neither computes nor starts a load, and its weights may be asleep.
        if self.scheduler.has_unfinished_requests():
            self._check_if_due()
            self._has_run = self._has_run_since_check = True
            self.before_step()
        self.quarantine.steps_planned += 1
        self._under_way.append(None)  # It counts as a failed step if planning raises.
        self._under_way[-1] = self._schedule(*args, **kwargs)
        return self._under_way[-1]

    def _on_output(self, plan: Any, output: Any, *args: Any, **kwargs: Any) -> Any:
        # A caller in the engine's process may go on after a step has raised, or was interrupted.
        while self._under_way.popleft() is not plan:
            self.on_failed_step()
        self.quarantine.steps_ended = self.quarantine.steps_planned - len(self._under_way)
        if plan.total_num_scheduled_tokens:
            self._computed_at = time.monotonic()
        return self._update(plan, self.amend_output(output), *args, **kwargs)

    def _may_start(self, request: Any) -> bool:
        """Only one that would go on from cached or loaded pages waits for an audit."""
        if not self._is_unblocked(request):
            return False
        if not self.is_auditing():
            return True
        find_hit = self.scheduler.kv_cache_manager.coordinator.find_longest_cache_hit
        own_hit = find_hit(request.block_hashes, request.num_tokens - 1)[1]
        return not (own_hit or request.num_computed_tokens)

    def _expect_a_change(self) -> None:
        """The last chance to see the weights and adapters that computed the latest blocks."""
        self.finish_check()  # A call may take the memory that it reads.
        if self._is_suspect:
            return
        if self._engines == 1 and (self._has_run_since_check or self.quarantine.awaits_check()):
            self._check_now()
        self.before_call()
        self._is_suspect = True

    def _is_check_for_saves_due(self) -> bool:
        if not self.quarantine.awaits_check():
            return False
        is_computing = self.scheduler.running and self.scheduler.has_unfinished_requests()
        now = time.monotonic()
        is_idle = not is_computing and now >= self._computed_at + _IDLE_AFTER_SECONDS
        return now >= self._audit_for_saves_at or self.quarantine.is_urgent or is_idle

    def _check_if_due(self) -> None:
        if self._is_suspect or (not self._check and time.monotonic() >= self._audit_at):
            self._begin_check()

    def _check_now(self) -> None:
        self._begin_check()
        self.finish_check()

    def _begin_check(self) -> Check:
        self.finish_check()
        self._has_run_since_check = self.quarantine.is_urgent = False
        check = self._check = Check(self.call_workers, self.quarantine)
        if self._is_suspect:  # No step can be planned without a name.
            self.finish_check()
        return check

    def _poll_check(self) -> None:
        if self._check and (readings := self._check.poll()):
            self._conclude(self._check.last_step, readings)

    def _conclude(self, last_step: int, readings: list[Reading]) -> None:
        self._check = None
        if self._is_suspect:
            forget_unused_inputs(self.scheduler.encoder_cache_manager)
        ranks, writes = [each.digests for each in readings], [each.writes for each in readings]
        was_written, self._writes = writes != self._writes and not self._is_suspect, writes
        name = None if None in ranks else fingerprint([self._facts, ranks])
        experts = frozenset().union(*(each.experts for each in readings))
        if self._engines > 1:
            name = self._name_with_other_engines(name, experts, was_written)
        else:
            name = _name_of_all([name], experts)
        if was_written and name and name == self.name:
            _log.error("the weights were written unannounced: poolkv drops its waiting saves")
            self._rename(None)  # They are as they were, but need not have been during each step.
        # New weights are hashed in full, which says nothing of what an audit costs.
        cost = max(each.seconds for each in readings) * self._engines if name == self.name else 0
        self._audit_at = time.monotonic() + max(_MIN_AUDIT_SECONDS, cost / _AUDIT_SHARE)
        self._audit_for_saves_at = time.monotonic() + cost / _SAVING_AUDIT_SHARE
        if name != self.name:
            if name and self.name and not self._is_suspect:
                _log.error("the weights changed unannounced: poolkv drops its waiting saves")
            log_facts(weights=[*map(fingerprint, ranks)], name=name)
            self._rename(name)
        else:
            self._confirm(last_step)
        self._is_suspect = False

    def _rename(self, name: str | None) -> None:
        _log.info("poolkv names these weights %s", name)
        self.quarantine.discard()
        self.stale_inputs = inputs_in_workers(self.scheduler.encoder_cache_manager)
        self.is_mixed |= self._has_run
        self.name = name
        self.after_check()

    def _confirm(self, last_step: int) -> None:
        if self._engines == 1:
            self.quarantine.release(last_step)
        if self._is_suspect:
            if not self._has_run:
                self.stale_inputs &= inputs_in_workers(self.scheduler.encoder_cache_manager)
            self.after_check()

    def _name_with_other_engines(
        self, own: str | None, experts: frozenset[str], was_written: bool
    ) -> str | None:
        """They can hear of each other only at the start and at the end of a pause."""
        if self._agreed is None:
            engines = self.call_workers(_gather_from_engines, args=((own, experts),))[0]
            self._agreed_experts = frozenset().union(*(theirs for _, theirs in engines))
            self._agreed = own, _name_of_all([name for name, _ in engines], self._agreed_experts)
        elif own != self._agreed[0] or was_written or not experts <= self._agreed_experts:
            raise RuntimeError(
                "the weights changed outside a pause. This engine stops, or the others would save "
                "what its new experts compute in poolkv under the old weights' name"
            )
        return self._agreed[1]


def _ends_borrowing(method: str, options: dict[str, Any]) -> bool:
    return method == "set_kv_cache_reclaimable" and options.get("args") == (False,)


def _name_of_all(engines: list[str | None], experts: frozenset[str]) -> str | None:
    return None if None in engines else fingerprint([engines, sorted(experts)])


def _gather_from_engines(_worker: Any, own: object) -> list[object]:
    group = get_dp_group()
    names = [own] * int(group.world_size)
    torch.distributed.all_gather_object(names, own, group.cpu_group)
    return names


def _is_true_of_any(own: bool, group: Any) -> bool:
    count = torch.tensor(int(own), device="cpu")
    torch.distributed.all_reduce(count, group=group)
    return bool(count)
