"""Only blocks that are known to be right are saved. The newest vLLM's scheduler runs here."""

from unittest import mock

import pytest
from test_vllm_connector import CHUNK, TOKENS, failing_loads, model, start  # noqa: F401
from test_vllm_updates import ALL, adapter, updated
from vllm.v1.request import RequestStatus
from vllm_neighbor import beside_neighbor, lost, prefilled_by_other_weights

from poolkv.integrations.vllm.weights import watcher
from random_model import prompt, write_adapter

# ruff: noqa: F811

either_way = pytest.mark.parametrize("overlap_steps", [False, True])


@pytest.fixture(autouse=True)
def at_the_worst_times(monkeypatch):
    """Lookups are back for a request's first step, and a check comes only when it must."""
    monkeypatch.setattr(watcher, "_MIN_AUDIT_SECONDS", float("inf"))
    monkeypatch.setattr(watcher, "_SAVING_AUDIT_SHARE", 1e-9, raising=False)
    monkeypatch.setattr(watcher, "_IDLE_AFTER_SECONDS", 0)
    found = "poolkv.integrations.vllm.connector._scheduler._Progress.found"
    monkeypatch.setattr(found, lambda progress, *_: progress.lookup and progress.lookup.result())


def test_it_loads_and_saves_beside_another_connector(start):
    start(0, wrap=beside_neighbor).run(TOKENS[:200])
    assert start(3, wrap=beside_neighbor).run(TOKENS) == 3 * CHUNK
    assert start(0).run(TOKENS) == ALL


@either_way
def test_what_another_connector_fails_to_load_is_not_saved(start, overlap_steps):
    engine = start(0, wrap=beside_neighbor, overlap_steps=overlap_steps)
    engine.run(TOKENS, 5, transfer_params=lost(3 * CHUNK), is_misled=True)
    assert start(3).run(TOKENS) in (0, ALL)  # vLLM may have computed it all afresh.


@either_way
@pytest.mark.parametrize("length", [5, 150], ids=["part of a page", "many pages"])
def test_nothing_is_saved_that_goes_on_from_another_connectors_pages(start, overlap_steps, length):
    engine = start(0, wrap=beside_neighbor, overlap_steps=overlap_steps)
    engine.run(TOKENS[:200], transfer_params=prefilled_by_other_weights(length), is_misled=True)
    assert engine.run(TOKENS, is_misled=True) == 192, "they are in vLLM's own cache"
    assert start(3).run(TOKENS) == 0


def test_nothing_is_saved_of_a_load_of_ours_that_follows_foreign_pages(start):
    engine = start(0, wrap=beside_neighbor)
    engine.run(TOKENS[:40], transfer_params=prefilled_by_other_weights(32), is_misled=True)
    start(3).run(TOKENS[:150])
    assert engine.run(TOKENS, is_misled=True) == 2 * CHUNK
    assert start(3).run(TOKENS) == 2 * CHUNK


def test_a_page_is_foreign_only_until_it_is_used_again(start):
    engine = start(0, wrap=beside_neighbor, pages=50)
    engine.run(TOKENS, transfer_params=prefilled_by_other_weights(300), is_misled=True)
    for other in range(3):
        engine.run(prompt(other, 300))
    assert engine.run(TOKENS[:150]) == 0
    assert engine.run(TOKENS) == 144
    assert start(3).run(TOKENS) == ALL


def test_old_pages_that_another_connector_brings_back_after_an_update_are_not_saved(start):
    engine = start(0, wrap=beside_neighbor)
    engine.run(TOKENS[:100])
    updated(engine).run(TOKENS, transfer_params=prefilled_by_other_weights(96), is_misled=True)
    assert updated(start(3)).run(TOKENS[:200]) == 0
    assert engine.scheduler.reset_prefix_cache(reset_connector=True)
    assert engine.run(TOKENS) == 3 * CHUNK


def test_the_failure_policy_that_counts_is_the_multi_connectors(start):
    with pytest.raises(ValueError, match=r"kv_load_failure_policy.*at the top"):
        start(0, wrap=lambda ours: beside_neighbor(ours) | {"kv_load_failure_policy": "fail"})
    start(0).run(TOKENS)
    engine = start(3, transfer={"kv_load_failure_policy": "fail"}, wrap=beside_neighbor)
    with failing_loads(lambda index, name: True):
        assert engine.run(TOKENS) == 0


def test_a_request_that_scores_its_prompt_waits_for_its_adapter_to_be_named(start, tmp_path):
    old, served = (write_adapter(tmp_path / each, seed=1) for each in "ab")
    engine = start(0, enable_lora=True, long_prefill_token_threshold=40)
    engine.add(TOKENS, **adapter(served))
    engine.step_until(lambda: engine.cached_tokens, "its first tokens are computed")
    replaced = adapter(write_adapter(served, seed=2), load_inplace=True)
    scoring = engine.add(TOKENS[:9], prompt_logprobs=1, **replaced)
    engine.step()
    assert scoring.status == RequestStatus.WAITING
    engine.drain()
    assert scoring.num_output_tokens == 1
    assert start(3, enable_lora=True).run(TOKENS, **adapter(old)) == 2 * CHUNK


@either_way
@pytest.mark.parametrize("rank", [0, 1])
def test_nothing_is_saved_after_a_write_that_comes_with_no_call(start, overlap_steps, rank):
    engine = start(0, ranks=2, overlap_steps=overlap_steps)
    engine.run(TOKENS[:100])
    engine.executor.workers[rank].model.weight.numpy()[...] += 1  # Nothing counts this.
    engine.run(TOKENS, is_misled=True)
    assert start(3, ranks=2).run(TOKENS) == CHUNK


@pytest.mark.parametrize("is_evicted", [False, True])
def test_nothing_is_saved_after_a_write_to_an_adapter(start, tmp_path, is_evicted):
    tuned, other = (write_adapter(tmp_path / str(seed), seed) for seed in (1, 2))
    engine = start(0, enable_lora=True, max_loras=2)
    engine.run(TOKENS[:100], **adapter(tuned))
    engine.executor.workers[0].slots.add_(1)
    if is_evicted:
        engine.add(prompt("keeps it busy", 9), 50)
    request = engine.add(TOKENS, is_misled=True, **adapter(tuned))
    engine.step_until(request.is_finished, "it ends")
    for number in (2, 3) if is_evicted else ():
        engine.add(TOKENS[:9], **adapter(other, number))
    engine.drain()
    assert start(3, enable_lora=True, max_loras=2).run(TOKENS, **adapter(tuned)) == CHUNK


def test_a_call_during_a_step_does_not_hide_a_write_to_its_adapter(start, tmp_path):
    tuned = adapter(write_adapter(tmp_path, seed=1))
    engine = start(0, enable_lora=True, overlap_steps=True)
    engine.run(TOKENS[:9], **tuned)
    engine.executor.workers[0].slots.add_(1)
    request = engine.add(TOKENS, **tuned)
    engine.step_until(lambda: request.request_id in engine.cached_tokens, "its step is under way")
    engine.executor.collective_rpc(lambda worker: None)
    engine.drain()
    assert start(3, enable_lora=True).run(TOKENS, **tuned) == 0


def test_a_request_that_ran_on_a_written_adapter_saves_nothing_after_its_reload(start, tmp_path):
    folder = write_adapter(tmp_path, seed=1)
    engine = start(0, enable_lora=True, long_prefill_token_threshold=40)
    engine.run(TOKENS[:9], **adapter(folder))
    engine.executor.workers[0].slots.add_(1)
    request = engine.add(TOKENS, **adapter(folder))
    engine.step()  # It takes a slot, and runs from the next step.
    engine.add(TOKENS[:9], **adapter(folder, load_inplace=True))
    engine.step()
    assert request.num_computed_tokens == 40
    engine.drain()
    assert start(3, enable_lora=True).run(TOKENS, **adapter(folder)) == 0


@pytest.mark.parametrize("meanwhile", ["nothing", "a failed reset", "an abort"])
def test_blocks_of_a_written_adapter_are_not_extended_after_a_reload(start, tmp_path, meanwhile):
    folder = write_adapter(tmp_path, seed=1)
    engine = start(0, enable_lora=True)
    engine.run(TOKENS[:9], **adapter(folder))
    engine.executor.workers[0].slots.add_(1)
    engine.run(TOKENS[:40], **adapter(folder))  # Too short to save, so it brings no check about.
    if meanwhile == "a failed reset":
        running = engine.add(TOKENS[:9], 5, **adapter(folder))
        engine.step_until(lambda: running.num_output_tokens, "it runs")
        assert not engine.scheduler.reset_prefix_cache()
    elif meanwhile == "an abort":
        aborted = engine.add(TOKENS[:9], **adapter(folder, 2))
        engine.step()  # It takes a slot, and its adapter has yet to be named.
        engine.scheduler.finish_requests(aborted.request_id, RequestStatus.FINISHED_ABORTED)
    engine.drain()
    engine.executor.add_lora(adapter(folder, load_inplace=True)["lora_request"])
    assert engine.run(TOKENS, **adapter(folder)) == 0
    assert start(3, enable_lora=True).run(TOKENS, **adapter(folder)) == ALL


@pytest.mark.parametrize("reset_fails", [False, True])
def test_blocks_of_a_write_that_a_call_then_undoes_are_not_extended(start, reset_fails):
    engine = start(0)
    engine.run(TOKENS[:9])
    engine.executor.workers[0].model.weight.numpy()[...] += 1  # Nothing counts this.
    engine.run(TOKENS[:40])  # Too short to save, so it brings no check about.
    if reset_fails:
        running = engine.add(TOKENS[:9], 5)
        engine.step_until(lambda: running.num_output_tokens, "it runs")
        assert not engine.scheduler.reset_prefix_cache()
    engine.executor.add_to_weights(-1)
    assert engine.run(TOKENS) == 0
    assert start(3).run(TOKENS) == ALL


def written_during_each_step(engine, weight):
    execute = engine._execute

    def with_other_weights(plan):
        weight.add_(1)
        output = execute(plan)
        weight.sub_(1)
        return output

    return mock.patch.object(engine, "_execute", with_other_weights)


@pytest.mark.parametrize("rank", [0, 1])
def test_nothing_is_saved_after_an_undone_write_that_torch_has_counted(start, rank):
    engine = start(0, ranks=2)
    with written_during_each_step(engine, engine.executor.workers[rank].model.weight):
        engine.run(TOKENS)
    assert start(3, ranks=2).run(TOKENS[:100]) == 0
    assert engine.scheduler.reset_prefix_cache()  # Its check sees the last of those writes.
    assert engine.run(TOKENS) == CHUNK
    assert start(3, ranks=2).run(TOKENS) == ALL


def test_a_call_that_writes_the_same_weights_again_costs_no_block(start):
    engine = start(0, transfer={"kv_role": "kv_producer"})
    engine.run(TOKENS)
    engine.executor.collective_rpc(lambda worker: worker.model.weight.add_(0))
    assert engine.run(TOKENS) == ALL


def test_nothing_is_saved_after_a_write_that_is_undone_before_the_next_check(start):
    engine = start(0)
    with written_during_each_step(engine, engine.executor.workers[0].model.weight.data):
        engine.run(TOKENS)
    assert start(3).run(TOKENS) == 0


def test_no_block_is_saved_before_its_step_has_ended(start):
    engine = start(0, overlap_steps=True)
    with mock.patch("poolkv.integrations.vllm.connector._worker.WorkerSide.start_saves") as saves:
        engine.add(TOKENS[:90])
        engine.step()
        assert engine.cached_tokens
        engine.executor.collective_rpc(lambda worker: None)
    assert not saves.called
    engine.drain()
    assert start(3).run(TOKENS) == CHUNK


def test_nothing_is_saved_that_goes_on_from_an_interrupted_step(start):
    engine = start(0)
    engine.add(TOKENS, is_misled=True)
    with mock.patch.object(engine, "_execute", side_effect=MemoryError), pytest.raises(MemoryError):
        engine.step()
    engine.drain()
    assert start(3).run(TOKENS[:100]) == 0
    assert engine.run(TOKENS) == CHUNK
    assert start(3).run(TOKENS) == ALL


def test_a_reset_needs_no_step_after_the_last_request(start):
    engine = start(0)
    engine.step_until(engine.add(TOKENS).is_finished, "it ends")
    assert engine.scheduler.reset_prefix_cache()
    assert start(3).run(TOKENS) == ALL
    engine.drain()


@either_way
@pytest.mark.parametrize("loads_fail", [False, True])
@pytest.mark.parametrize("aborts", ["never", "before", "after"])
def test_running_requests_can_be_reset_after_any_step(start, overlap_steps, loads_fail, aborts):
    start(0).run(TOKENS)
    engine = start(3, overlap_steps=overlap_steps)

    def abort(request):
        engine.scheduler.finish_requests(request.request_id, RequestStatus.FINISHED_ABORTED)

    with failing_loads(lambda index, name: loads_fail):
        for steps in range(8):
            prompts = prompt(steps, 300), TOKENS, prompt(("last", steps), 100)
            requests = [engine.add(each, 3) for each in prompts]
            for _ in range(steps):
                engine.step()
            if aborts == "before":
                abort(requests.pop(1))
            assert engine.scheduler.reset_prefix_cache(reset_running_requests=True)
            if aborts == "after":
                abort(requests.pop(1))
            engine.drain()
            assert {each.num_output_tokens for each in requests} == {3}
            assert engine.scheduler.reset_prefix_cache()
    peer = start(0)
    for steps in range(8):
        peer.run(prompt(steps, 300))
