"""Weights and adapters change under the newest vLLM's scheduler. Each step checks its blocks."""

import random
from unittest import mock

import pytest
from test_vllm_connector import CHUNK, LAYERS, TOKENS, held_up, model, start  # noqa: F401
from vllm.lora.request import LoRARequest
from vllm.multimodal.inputs import MultiModalFeatureSpec, PlaceholderRange
from vllm.v1.core.sched.interface import PauseState

from poolkv.integrations.vllm.weights import watcher
from random_model import prompt, write_adapter, write_model

# ruff: noqa: F811

ALL = 5 * CHUNK


@pytest.fixture(autouse=True)
def without_audits(monkeypatch):
    """Or one could cover for a change that should have been noticed at once."""
    monkeypatch.setattr(watcher, "_MIN_AUDIT_SECONDS", float("inf"))
    monkeypatch.setattr(watcher, "_SAVING_AUDIT_SHARE", 1e-9)


def updated(engine):
    engine.executor.add_to_weights(1)
    return engine


def adapter(folder, number=1, **options):
    return {"lora_request": LoRARequest(f"tuned {number}", number, str(folder), **options)}


def test_engines_share_by_their_weights_and_not_by_their_paths(start, tmp_path):
    start(0, write_model(tmp_path / "a", seed=1)).run(TOKENS)
    assert start(3, write_model(tmp_path / "a", seed=2)).run(TOKENS) == 0
    assert start(3, write_model(tmp_path / "b", seed=1)).run(TOKENS) == ALL


def test_an_update_of_one_rank_with_no_reset_moves_an_engine_to_its_new_peers(start):
    first, second = start(0, ranks=2), start(3, ranks=2)
    first.run(TOKENS[:200])
    assert updated(first).run(TOKENS) == 0
    assert second.run(TOKENS) == 3 * CHUNK
    assert updated(second).run(TOKENS) == ALL


@pytest.mark.parametrize("announce", ["reset", "audit"])
def test_a_write_that_comes_with_no_call_is_noticed(start, monkeypatch, announce):
    if announce == "audit":
        monkeypatch.setattr(watcher, "_MIN_AUDIT_SECONDS", 0)
        monkeypatch.setattr(watcher, "_AUDIT_SHARE", float("inf"))
    engine = start(0)
    engine.run(TOKENS)
    engine.executor.workers[0].model.weight.numpy()[...] += 1  # Nothing counts this.
    if announce == "reset":
        assert engine.scheduler.reset_prefix_cache()
    assert engine.run(TOKENS) == 0


@pytest.mark.parametrize("overlap_steps", [False, True])
def test_no_other_request_gets_the_blocks_of_one_that_spans_an_update(start, overlap_steps):
    engine = start(0, overlap_steps=overlap_steps)
    engine.add(TOKENS)
    engine.step_until(lambda: engine.cached_tokens, "its first tokens are computed")
    updated(engine).drain()
    # The first makes the start of the prefix anew, from which the second could reach the rest.
    assert engine.run(TOKENS[:150]) == 0
    assert engine.run(TOKENS) == 144
    # A step that was still under way at the update could not be checked.
    assert start(3).run(TOKENS[:100]) == (0 if overlap_steps else CHUNK)
    # The first chunk is there by now in either case, so a wrong second one would be found.
    assert start(3).run(TOKENS) == CHUNK
    assert updated(start(3)).run(TOKENS) == ALL


@pytest.mark.parametrize("has_ended", [False, True])
def test_a_load_for_the_old_weights_is_not_used(start, has_ended):
    start(0).run(TOKENS)
    engine = start(3)
    with held_up("load") as is_waiting:
        request = engine.add(TOKENS)
        engine.step_until(is_waiting, "the load begins")
        if not has_ended:
            updated(engine).step()
    if has_ended:
        engine.pause()
        updated(engine).scheduler.set_pause_state(PauseState.UNPAUSED)
    engine.drain()
    assert engine.cached_tokens[request.request_id] == 0


def test_a_pause_that_keeps_requests_can_clear_the_cache_during_a_load(start):
    start(0).run(TOKENS)
    engine = start(3)
    with held_up("load") as is_waiting:
        request = engine.add(TOKENS)
        engine.step_until(is_waiting, "the load begins")
    engine.pause()
    assert engine.scheduler.reset_prefix_cache(True, True)
    engine.scheduler.set_pause_state(PauseState.UNPAUSED)
    engine.drain()
    assert request.num_output_tokens == 1
    assert engine.run(TOKENS) == ALL


@pytest.mark.parametrize("state", ["in use", "unused", "freed since the last step"])
def test_an_image_that_the_old_weights_encoded_stays_out_of_the_pool(start, state):
    image = {"mm_features": [MultiModalFeatureSpec(None, "image", "cat", PlaceholderRange(9, 40))]}
    engine, name = start(0), "absent:cat"
    encoded = engine.scheduler.encoder_cache_manager
    if state == "in use":
        encoded.cached[name] = {"a running request"}
    elif state == "unused":
        encoded.cached[name] = set()
        encoded.freeable[name] = encoded.num_embeds_by_hash[name] = 40
    else:
        encoded.freed.append(name)
    with mock.patch("vllm.v1.request.Request.has_encoder_inputs", False):
        updated(engine).run(TOKENS, **image)
        assert updated(start(3)).run(TOKENS, **image) == 0


@pytest.mark.parametrize("name", ["video_preprocessor_config.json", "helper.py"])
def test_engines_whose_preprocessors_or_remote_code_differ_share_nothing(start, tmp_path, name):
    def cached_tokens(folder, text):
        model = write_model(tmp_path / folder, auto_map={"AutoProcessor": "remote.Processor"})
        (model / "remote.py").write_text("from .helper import Processor")
        (model / name).write_text(text)
        return start(0, model, trust_remote_code=True).run(TOKENS)

    assert cached_tokens("a", '{"fps": 1}') == cached_tokens("b", '{"fps": 2}') == 0
    assert cached_tokens("c", '{"fps": 1}') == ALL


def test_adapters_share_by_their_weights_and_not_by_their_names(start, tmp_path):
    here, there = (write_adapter(tmp_path / each, seed=1) for each in "ab")
    first, second = start(0, enable_lora=True), start(3, enable_lora=True)
    first.run(TOKENS, **adapter(here))
    assert second.run(TOKENS, **adapter(there, 2)) == ALL
    write_adapter(here, seed=2)
    assert first.run(TOKENS, **adapter(here)) == ALL, "it still has the old one in memory"
    assert first.run(TOKENS, **adapter(here, load_inplace=True)) == 0
    assert second.run(TOKENS, **adapter(here)) == ALL


def test_an_adapter_that_is_read_again_after_its_eviction_is_named_again(start, tmp_path):
    old, other = (write_adapter(tmp_path / str(seed), seed) for seed in (1, 2))
    engine = start(0, enable_lora=True)
    for folder, number in ((old, 1), (other, 2), (other, 3)):
        engine.run(TOKENS, **adapter(folder, number))
    assert engine.run(TOKENS, **adapter(write_adapter(old, seed=3))) == 0


def test_an_adapter_is_not_evicted_under_a_request_that_loads(start, tmp_path):
    old, served, other = (write_adapter(tmp_path / each, seed=1) for each in "abc")
    start(0, enable_lora=True, max_loras=2).run(TOKENS, **adapter(old))
    engine = start(3, enable_lora=True, max_loras=2)
    with held_up("load") as is_loading:
        request = engine.add(TOKENS, **adapter(served))
        engine.step_until(is_loading, "the load begins")
        write_adapter(served, seed=2)
        others = [engine.add(TOKENS[:9], **adapter(other, number)) for number in (2, 3, 4)]
        engine.step_until(lambda: all(each.is_finished() for each in others), "others have run")
    engine.drain()
    assert engine.cached_tokens[request.request_id] == ALL


def test_a_load_is_dropped_when_a_later_request_replaces_its_adapter(start, tmp_path):
    old, served = (write_adapter(tmp_path / each, seed=1) for each in "ab")
    start(0, enable_lora=True).run(TOKENS, **adapter(old))
    engine = start(3, enable_lora=True)
    with held_up("load") as is_loading:
        request = engine.add(TOKENS, **adapter(served))
        engine.step_until(is_loading, "the load begins")
        later = engine.add(TOKENS[:9], **adapter(write_adapter(served, 2), load_inplace=True))
        engine.step_until(later.is_finished, "the later one has run")
    engine.drain()
    assert engine.cached_tokens[request.request_id] == 0


def test_a_request_is_still_watched_after_a_sleep(start, tmp_path):
    old, served = (write_adapter(tmp_path / each, seed=1) for each in "ab")
    engine = start(0, enable_lora=True)
    engine.add(TOKENS, **adapter(served))
    engine.step_until(lambda: engine.cached_tokens, "its first tokens are computed")
    engine.shake_hands()
    engine.executor.add_lora(*adapter(write_adapter(served, 2), load_inplace=True).values())
    engine.drain()
    assert start(3, enable_lora=True).run(TOKENS, **adapter(old)) == CHUNK


@pytest.mark.parametrize("cached_tokens", [0, ALL], ids=["running", "loading"])
def test_an_adapter_is_replaced_under_a_request(start, tmp_path, cached_tokens):
    old, served = (write_adapter(tmp_path / each, seed=1) for each in "ab")
    engine, peer = start(0, enable_lora=True), start(3, enable_lora=True)
    peer.run(TOKENS[: cached_tokens + 1], **adapter(old))
    with held_up("load") as is_loading:
        request = engine.add(TOKENS, **adapter(served))
        engine.step_until(lambda: is_loading() or engine.cached_tokens, "it has pages")
        engine.executor.add_lora(*adapter(write_adapter(served, 2), load_inplace=True).values())
    engine.drain()
    assert engine.cached_tokens[request.request_id] == 0
    assert peer.run(TOKENS, **adapter(old)) == (cached_tokens or CHUNK)


@pytest.mark.parametrize("layers", LAYERS.values(), ids=LAYERS)
@pytest.mark.parametrize("overlap_steps", [False, True])
def test_crowded_engines_whose_weights_and_adapters_go_back_and_forth(
    start, tmp_path, layers, overlap_steps
):
    chance = random.Random(0)
    shape = {"layers": layers, "pages": 50 * len(set(layers)), "overlap_steps": overlap_steps}
    engines = [start(owner, enable_lora=True, max_loras=2, **shape) for owner in (0, 3)]
    steps, tuned = [1, 1], write_adapter(tmp_path, seed=0)
    for burst in range(16):
        index = burst % 2
        engine = engines[index]
        for _ in range(6):
            tokens = prompt(chance.randrange(3), 400)[: chance.randrange(100, 400)]
            engine.add(tokens, chance.randrange(1, 40), **chance.choice([{}, adapter(tuned)]))
            for _ in range(chance.randrange(6)):
                engine.step()
            if chance.random() < 0.2:
                engine.executor.add_to_weights(steps[index])
                steps[index] *= -1
            if chance.random() < 0.2:
                lora = adapter(write_adapter(tuned, chance.randrange(2)), load_inplace=True)
                engine.executor.add_lora(*lora.values())
        engine.drain()


@pytest.mark.parametrize("overlap_steps", [False, True])
def test_more_adapters_than_slots_whose_files_keep_changing(start, tmp_path, overlap_steps):
    chance = random.Random(0)
    shape = {"pages": 80, "overlap_steps": overlap_steps}
    engines = [start(owner, enable_lora=True, max_loras=2, **shape) for owner in (0, 3)]
    folders = {number: write_adapter(tmp_path / str(number), 0) for number in range(1, 5)}
    for engine in engines * 8:
        for _ in range(10):
            number, tokens = chance.choice([*folders]), TOKENS[: chance.randrange(100, 300)]
            lora = adapter(folders[number], number, load_inplace=chance.random() < 0.2)
            engine.add(tokens, chance.randrange(1, 20), **lora)
            for _ in range(chance.randrange(4)):
                engine.step()
                write_adapter(chance.choice([*folders.values()]), chance.randrange(3))
        engine.drain()
