"""A plugin, which vLLM runs in each of its processes. See integrations/README.md.

vLLM shows a connector or a tier neither the model nor the calls that can change it. This puts a
`Watcher` beside each scheduler that uses poolkv, and changes nothing for any other server.
"""

from __future__ import annotations

import functools
import importlib
import logging
from contextlib import ExitStack
from typing import Any


@functools.cache
def register() -> None:
    from vllm.v1.core.sched.scheduler import Scheduler
    from vllm.v1.engine.core import DPEngineCoreProc, EngineCore, EngineCoreProc
    from vllm.v1.executor.abstract import Executor
    from vllm.v1.worker.worker_base import WorkerWrapperBase

    from poolkv.integrations._digest import watch_packing
    from poolkv.integrations.vllm.weights.encoder import batch_inputs_by_layout
    from poolkv.integrations.vllm.weights.facts import note_choices, server_facts
    from poolkv.integrations.vllm.weights.hashes import mend_hashes, note_unjudged_fields
    from poolkv.integrations.vllm.weights.inputs import InputNames
    from poolkv.integrations.vllm.weights.interrupts import defer_interrupts_of_calls
    from poolkv.integrations.vllm.weights.planned import PlannedPages
    from poolkv.integrations.vllm.weights.refusals import (
        refuse_half_copied_pages,
        refuse_in_callers_process,
        refuse_unseen_weights,
    )
    from poolkv.integrations.vllm.weights.watcher import Watcher, watcher_of

    start_executor, start_scheduler = Executor.__init__, Scheduler.__init__
    start_core, reset = EngineCore.__init__, EngineCore.reset_prefix_cache
    end_step, meet_engines = EngineCore.post_step, DPEngineCoreProc._has_global_unfinished_reqs
    receive, reset_all = EngineCore.preprocess_add_request, EngineCore._reset_caches

    @functools.wraps(start_core)
    def check_core(core: Any, vllm_config: Any, *args: Any, **kwargs: Any) -> None:
        if type(core) is EngineCore and _uses_poolkv(vllm_config):
            refuse_in_callers_process(vllm_config)
            defer_interrupts_of_calls()
        start_core(core, vllm_config, *args, **kwargs)

    @functools.wraps(start_executor)
    def watch_executor(executor: Any, vllm_config: Any, *args: Any, **kwargs: Any) -> None:
        if _uses_poolkv(vllm_config):
            _log_as_vllm_does()
            refuse_unseen_weights(vllm_config)
        if _uses_connector(vllm_config):
            _of_connector("_refusals").check_config(vllm_config)
            _of_connector("_settings").check_settings(vars(vllm_config.kv_transfer_config))
        # The layers are built from the configuration as it is now, and vLLM changes it later.
        facts = server_facts(vllm_config) if _uses_poolkv(vllm_config) else None
        start_executor(executor, vllm_config, *args, **kwargs)
        if facts:
            Watcher(executor, facts)

    @functools.wraps(start_scheduler)
    def watch_scheduler(scheduler: Any, *args: Any, **kwargs: Any) -> None:
        start_scheduler(scheduler, *args, **kwargs)
        if _uses_poolkv(scheduler.vllm_config):
            refuse_half_copied_pages(scheduler)
            PlannedPages(scheduler)
            mend_hashes(scheduler)
            watcher = watcher_of(scheduler.vllm_config.kv_transfer_config.engine_id)
            watcher.attach(scheduler)
            scheduler.poolkv_watcher = watcher
            scheduler.poolkv_input_names = InputNames(scheduler.vllm_config)

    @functools.wraps(receive)
    def announce_request(core: Any, as_sent: Any, *args: Any, **kwargs: Any) -> Any:
        request, wave = receive(core, as_sent, *args, **kwargs)
        if input_names := getattr(core.scheduler, "poolkv_input_names", None):
            input_names.give_to(request)
            note_unjudged_fields(request, as_sent)
        if on_arrival := getattr(core.scheduler, "poolkv_on_arrival", None):
            on_arrival(request)
        return request, wave

    @functools.wraps(end_step)
    def after_step(core: Any, *args: Any, **kwargs: Any) -> None:
        end_step(core, *args, **kwargs)
        if watcher := getattr(core.scheduler, "poolkv_watcher", None):
            watcher.resets.after_step(core.scheduler)
            # Only a subclass has a loop of its own. This one stops with its caller's last request.
            if type(core) is EngineCore and not core.scheduler.has_unfinished_requests():
                watcher.check_for_saves()

    @functools.wraps(reset)
    def reset_between_transfers(
        core: Any, reset_running_requests: bool = False, reset_connector: bool = False
    ) -> Any:
        if not (watcher := getattr(core.scheduler, "poolkv_watcher", None)):
            return reset(core, reset_running_requests, reset_connector)
        asked = watcher.resets.of(reset_running_requests, reset_connector)
        if isinstance(core, EngineCoreProc):  # Only that has a loop, and can answer late.
            return watcher.resets.ask(asked, core.scheduler)
        is_done = reset(core, reset_running_requests, reset_connector)
        return is_done and (not asked.clears_pool or watcher.resets.clear())

    @functools.wraps(reset_all)
    def reset_all_but_the_pool(core: Any, *args: Any, **kwargs: Any) -> None:
        with ExitStack() as stack:
            if watcher := getattr(core.scheduler, "poolkv_watcher", None):
                watcher.resets.is_vllms_own = True
                stack.callback(setattr, watcher.resets, "is_vllms_own", False)
            reset_all(core, *args, **kwargs)

    @functools.wraps(meet_engines)
    def after_step_of_all_engines(core: Any, is_busy: bool) -> Any:
        if watcher := getattr(core.scheduler, "poolkv_watcher", None):
            if (core.step_counter + 1) % core.dp_sync_interval == 0:
                watcher.check_with_other_engines(core.dp_group)
            is_busy |= not watcher.quarantine.is_empty()
        return meet_engines(core, is_busy)

    def load_model(wrapper: Any, *args: Any, **kwargs: Any) -> None:
        uses_poolkv = _uses_poolkv(wrapper.vllm_config)
        with ExitStack() as stack:
            if uses_poolkv:
                _log_as_vllm_does()
                batch_inputs_by_layout()
                stack.enter_context(watch_packing())
            if _uses_connector(wrapper.vllm_config):
                stack.enter_context(_of_connector("_refusals").checking_layers(wrapper.vllm_config))
            wrapper.worker.load_model(*args, **kwargs)
        if uses_poolkv:
            note_choices(wrapper.worker)

    def warm_up(wrapper: Any, *args: Any, **kwargs: Any) -> Any:
        if _uses_poolkv(wrapper.vllm_config):
            _take_first_step(wrapper.worker)
        return wrapper.worker.compile_or_warm_up_model(*args, **kwargs)

    EngineCore.__init__ = check_core
    Executor.__init__ = watch_executor
    Scheduler.__init__ = watch_scheduler
    EngineCore.preprocess_add_request = announce_request
    EngineCore.step = _reporting_failure(EngineCore.step)
    EngineCore.step_with_batch_queue = _reporting_failure(EngineCore.step_with_batch_queue)
    EngineCore.post_step = after_step
    EngineCore.reset_prefix_cache = reset_between_transfers
    EngineCore._reset_caches = reset_all_but_the_pool
    DPEngineCoreProc._has_global_unfinished_reqs = after_step_of_all_engines
    WorkerWrapperBase.load_model = load_model
    WorkerWrapperBase.compile_or_warm_up_model = warm_up


def _reporting_failure(step: Any) -> Any:
    """Its caller may go on, and the next step would hit the pages that this one left unwritten."""

    @functools.wraps(step)
    def step_or_report(core: Any, *args: Any, **kwargs: Any) -> Any:
        try:
            return step(core, *args, **kwargs)
        except (Exception, KeyboardInterrupt):
            if watcher := getattr(core.scheduler, "poolkv_watcher", None):
                watcher.on_failed_step()
            raise

    return step_or_report


def _log_as_vllm_does() -> None:
    """It sets up only its own loggers, and the modules that all engines share have another."""
    for handler in logging.getLogger("vllm").handlers:
        logging.getLogger("poolkv").addHandler(handler)


def _take_first_step(worker: Any) -> None:
    """It may convert a buffer, so it comes before the name. vLLM skips it only on the CPU."""
    if worker.device.type == "cpu" and not worker._should_warm_up_model():
        worker.execute_dummy_batch()


def _of_connector(module: str) -> Any:
    """Imported only where it is used, since it brings the whole connector with it."""
    return importlib.import_module(f"poolkv.integrations.vllm.connector.{module}")


def _uses_connector(config: Any) -> bool:
    return "poolkv.integrations.vllm_connector" in repr(config.kv_transfer_config)


def _uses_poolkv(config: Any) -> bool:
    """Through the connector or the tier, wherever in the configuration it is named."""
    return "poolkv.integrations.vllm" in repr(config.kv_transfer_config)
