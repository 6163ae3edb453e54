"""An engine in its caller's process, as trainers use it. It takes no step after `generate`."""

import json
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path
from unittest import mock

import pytest
from vllm import LLM, SamplingParams
from vllm.config import KVTransferConfig
from vllm.distributed.kv_transfer import get_kv_transfer_group
from vllm.platforms import current_platform

from random_model import prompt

SAMPLING = SamplingParams(max_tokens=1, temperature=0, detokenize=False)


def start(model: str, transfer: str, **options: object) -> LLM:
    # The CPU build does this by a search of all modules, which fails once LMCache's are among them.
    current_platform.register_triton_kernel_overrides()
    with mock.patch.object(type(current_platform), "register_triton_kernel_overrides"):
        return LLM(
            model,
            enforce_eager=True,
            dtype="float32",
            gpu_memory_utilization=0.01,
            kv_cache_memory_bytes=64 << 20,
            kv_transfer_config=KVTransferConfig(**json.loads(transfer)),
            **{"skip_tokenizer_init": True, **options},
        )


def generate(engine: LLM, seed: str) -> tuple[int, list[int]]:
    (reply,) = engine.generate({"prompt_token_ids": prompt(seed, 600)}, SAMPLING)
    return reply.num_cached_tokens, reply.outputs[0].token_ids


def reset_and_sleep(model: str, transfer: str) -> None:
    engine = start(model, transfer)
    _, tokens = generate(engine, "before a reset")
    watcher = engine.llm_engine.engine_core.engine_core.scheduler.poolkv_watcher
    assert watcher.quarantine.is_empty(), "its saves wait for a step that may never come"
    assert engine.reset_prefix_cache()
    assert generate(engine, "before a reset") == (512, tokens)
    _, tokens = generate(engine, "before a sleep")
    engine.sleep()
    engine.wake_up()
    assert generate(engine, "before a sleep") == (512, tokens)


def start_with_a_held_load(model: str, transfer: str) -> tuple[LLM, object, list[int]]:
    engine = start(model, transfer, worker_extension_cls="vllm_held_loads.HeldLoads")
    _, tokens = generate(engine, "in a process")
    assert engine.reset_prefix_cache()
    engine.collective_rpc("hold_next_load")
    engine.llm_engine.add_request(
        "held", {"prompt_token_ids": prompt("in a process", 600)}, SAMPLING
    )
    while engine.collective_rpc("holds_a_load") == [False]:
        assert not engine.llm_engine.step(), "it has loaded nothing"
    (worker,) = engine.collective_rpc(lambda each: each)
    return engine, worker, tokens


def reset_and_sleep_in_a_stall(model: str, transfer: str) -> None:
    engine, worker, tokens = start_with_a_held_load(model, transfer)
    assert engine.reset_prefix_cache(reset_running_requests=True)
    while not (replies := engine.llm_engine.step()):
        pass
    assert replies[0].outputs[0].token_ids == tokens
    with (
        mock.patch.object(get_kv_transfer_group().worker_adapter, "_mq_timeout", 0.1),
        pytest.raises(RuntimeError, match="may yet copy pages"),
    ):
        engine.sleep()
    worker.finish_load()
    engine.sleep()
    engine.wake_up()
    assert generate(engine, "in a process") == (512, tokens)


def reset_during_a_load(model: str, transfer: str) -> None:
    """Of LMCache's, which ends only once the reset waits for it."""
    engine, worker, tokens = start_with_a_held_load(model, transfer)
    clock = mock.Mock(wraps=time, sleep=lambda _: worker.finish_load())
    with mock.patch("poolkv.integrations.lmcache._transfers.time", clock):
        assert engine.reset_prefix_cache(reset_running_requests=True)
    assert not worker.holds_a_load(), "its pages were given back while it could still write to them"
    while not (replies := engine.llm_engine.step()):
        pass
    assert replies[0].outputs[0].token_ids == tokens
    _abort_a_request_for_statistics(engine)


def _abort_a_request_for_statistics(engine: LLM) -> None:
    """Before LMCache has been asked about it."""
    sampling = SamplingParams(extra_args={"kv_transfer_params": {"cached_token_stats": True}})
    engine.llm_engine.add_request("aborted", {"prompt_token_ids": prompt("aborted", 20)}, sampling)
    engine.llm_engine.abort_request(["aborted"])
    assert not engine.llm_engine.engine_core.engine_core.scheduler.has_unfinished_requests()


def interrupt_a_load(model: str, transfer: str) -> None:
    """The step that orders it never reaches the worker."""
    engine = start(model, transfer)
    _, tokens = generate(engine, "interrupted")
    assert engine.reset_prefix_cache()
    steps, core = engine.llm_engine, engine.llm_engine.engine_core.engine_core
    steps.add_request("held", {"prompt_token_ids": prompt("interrupted", 600)}, SAMPLING)
    execute, connector = core.model_executor.execute_model, core.scheduler.connector
    provenance = getattr(connector, "_provenance", None) or connector._scheduler.provenance

    def interrupt(*args: object, **kwargs: object) -> object:
        if provenance.has_own_loads():
            raise KeyboardInterrupt
        return execute(*args, **kwargs)

    with (
        mock.patch.object(core.model_executor, "execute_model", interrupt),
        suppress(KeyboardInterrupt),
    ):
        while True:
            assert not steps.step(), "it has loaded nothing"
    (reply,) = (each for _ in range(20) for each in steps.step())
    assert reply.outputs[0].token_ids == tokens
    assert engine.reset_prefix_cache()
    assert generate(engine, "interrupted") == (512, tokens)
    _interrupt_a_saves_records(engine)


def _interrupt_a_saves_records(engine: LLM) -> None:
    """With a real signal, between taking the save's pages and noting that it has them."""
    pool = engine.llm_engine.engine_core.engine_core.scheduler.kv_cache_manager.block_pool
    touch = pool.touch

    def touch_and_interrupt(pages: list[object]) -> None:
        touch(pages)
        if pages:
            signal.raise_signal(signal.SIGINT)

    signal.signal(signal.SIGINT, signal.default_int_handler)  # A job in the background has none.
    with mock.patch.object(pool, "touch", touch_and_interrupt), pytest.raises(KeyboardInterrupt):
        generate(engine, "amid its records")
    while engine.llm_engine.has_unfinished_requests():
        engine.llm_engine.step()
    assert engine.reset_prefix_cache(), "some pages are held for good"


def preempt_a_planned_request(model: str, transfer: str, seed: str, reply_file: str) -> None:
    """Its third step takes the last free page, and then an urgent request needs one."""
    sizes = {"block_size": 32, "max_model_len": 1120, "num_gpu_blocks_override": 36}
    steps = {"max_num_batched_tokens": 384, "long_prefill_token_threshold": 352, "max_num_seqs": 8}
    engine = start(model, transfer, scheduling_policy="priority", **sizes, **steps).llm_engine
    scheduler = engine.engine_core.engine_core.scheduler

    def add(name: str, length: int, priority: int, **options: object) -> None:
        sampling = SamplingParams(max_tokens=8, temperature=0, ignore_eos=True, **options)
        tokens = {"prompt_token_ids": prompt(name, length)}
        engine.add_request(name, tokens, sampling, priority=priority)

    add(seed, 1100, priority=1)
    while not scheduler.running:
        engine.step()
    (preempted,) = scheduler.running
    add("urgent", 32, priority=0, skip_reading_prefix_cache=True)  # So it waits for no lookup.
    while engine.has_unfinished_requests():
        engine.step()
    assert preempted.num_preemptions == 1
    assert engine.reset_prefix_cache()  # It waits for the saves.
    Path(reply_file).write_text(json.dumps([*preempted.output_token_ids]))


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
