"""What engines and requests share under the newest vLLM's scheduler. Steps check their blocks."""

from unittest import mock

import pytest
import torch
from test_vllm_connector import CHUNK, LAYERS, TOKENS, held_up, keys_of_each, model, start  # noqa: F401
from test_vllm_models import BY_PAGES, HYBRIDS
from test_vllm_updates import adapter
from vllm.model_executor.layers.rotary_embedding import Phi3LongRoPEScaledRotaryEmbedding
from vllm.model_executor.models.deepseek_v2 import DeepseekV2ForCausalLM
from vllm.model_executor.models.llama import LlamaForCausalLM
from vllm.model_executor.models.llama4 import Llama4ForCausalLM
from vllm.multimodal.inputs import MultiModalFeatureSpec, PlaceholderRange
from vllm.v1.request import RequestStatus

import vllm_worker
from random_model import prompt, write_adapter

# ruff: noqa: F811

ALL = 5 * CHUNK


class Foreign(torch.nn.Module):
    pass


@pytest.mark.parametrize(
    ("kind", "cached_tokens"),
    [
        (LlamaForCausalLM, ALL),
        (DeepseekV2ForCausalLM, ALL),
        (Llama4ForCausalLM, 0),
        (Phi3LongRoPEScaledRotaryEmbedding, 0),
        (Foreign, 0),
    ],
)
def test_the_longest_context_counts_only_if_a_layer_may_read_it(start, kind, cached_tokens):
    real = vllm_worker._model_of

    def with_layer(weights):
        whole = real(weights)
        whole.layer = object.__new__(kind)
        torch.nn.Module.__init__(whole.layer)
        return whole

    with mock.patch.object(vllm_worker, "_model_of", with_layer):
        start(0, max_model_len=512).run(TOKENS)
        assert start(3, max_model_len=400).run(TOKENS) == cached_tokens


def test_engines_share_whatever_their_hash_seeds(start, monkeypatch, tmp_path):
    def run(seed, tokens, max_tokens=1, **options):
        monkeypatch.delenv("PYTHONHASHSEED", raising=False)
        if seed:
            monkeypatch.setenv("PYTHONHASHSEED", seed)
        engine = start(0, enable_lora=True)
        request = engine.add(tokens, max_tokens, **options)
        engine.drain()
        return engine.cached_tokens[request.request_id], list(request.all_token_ids)

    def image(identifier):
        place = PlaceholderRange(10, 40)
        return {"mm_features": [MultiModalFeatureSpec(None, "image", identifier, place)]}

    variants = [
        {},
        {"cache_salt": "a"},
        adapter(write_adapter(tmp_path, 1)),
        image("a"),
        image("b"),
    ]
    with mock.patch("vllm.v1.request.Request.has_encoder_inputs", False):
        for options in variants:
            cached_tokens, turn = run("1", TOKENS[:100], 40, **options)
            assert cached_tokens == 0
            assert run(None, turn, **options)[0] == run("2", turn, **options)[0] == 2 * CHUNK


@pytest.fixture
def loaded_keys():
    with keys_of_each("load") as keys:
        yield keys


SHAPES = {name: {"layers": layers} for name, layers in LAYERS.items()}
SHAPES |= {name: {"layers": layers, "settings": BY_PAGES} for name, layers in HYBRIDS.items()}


@pytest.mark.parametrize("shape", SHAPES.values(), ids=SHAPES)
def test_requests_that_arrive_together_load_their_prefix_once(start, loaded_keys, shape):
    start(0, **shape).run(TOKENS)
    engine = start(3, **shape)
    for question in range(8):
        engine.add(TOKENS[:ALL] + prompt(question, 40), max_tokens=5)
    engine.drain()
    assert list(engine.cached_tokens.values()) == [ALL] * 8
    assert len(loaded_keys) == len(set(loaded_keys))


def test_requests_wait_only_for_a_load_that_they_share(start, loaded_keys):
    prompts = [TOKENS[:140], TOKENS, TOKENS, TOKENS[:200] + prompt("branch", 100)]
    first, engine = start(0), start(3)
    for tokens in (*prompts, prompt("apart", 100)):
        first.run(tokens)
    with held_up("load") as is_waiting:
        requests = [engine.add(prompts[0])]
        engine.step_until(is_waiting, "the first load begins")
        requests += map(engine.add, (*prompts[1:], prompt("apart", 100)))
        is_loading = lambda each: each.status == RequestStatus.WAITING_FOR_REMOTE_KVS  # noqa: E731
        engine.step_until(lambda: is_loading(requests[-1]), "the last load begins")
        assert not any(map(is_loading, requests[1:-1]))
    engine.drain()
    chunks = [engine.cached_tokens[each.request_id] // CHUNK for each in requests]
    assert chunks == [2, 5, 5, 4, 1]
    assert len(loaded_keys) == 5 + 1 + 1


def test_requests_load_for_themselves_if_the_one_that_they_wait_for_is_aborted(start):
    start(0).run(TOKENS)
    engine = start(3)
    with held_up("load") as is_waiting:
        leader = engine.add(TOKENS)
        engine.step_until(is_waiting, "the load begins")
        others = [engine.add(TOKENS) for _ in range(3)]
        for _ in range(20):
            engine.step()
        engine.scheduler.finish_requests(leader.request_id, RequestStatus.FINISHED_ABORTED)
    engine.drain()
    assert [engine.cached_tokens[each.request_id] for each in others] == [ALL] * 3
