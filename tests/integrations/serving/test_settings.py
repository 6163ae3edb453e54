"""Servers whose settings differ, or whose settings or tensors change after the layers are built."""

from contextlib import closing

import pytest
import torch
import transformers
from judged import outside_vllms_keys

from engines import PATIENT
from harness import MIB
from poolkv.integrations._judged import unjudged
from random_model import prompt, write_model
from vllm_servers import Server, on_poolkv, serving

pytestmark = pytest.mark.timeout(1800)

FITTED = 1920


def test_all_that_this_vllm_takes_is_classed():
    assert unjudged("vllm", outside_vllms_keys()) == []


def test_a_length_that_was_fitted_after_longrope_chose_its_factors(cluster, tmp_path):
    rope = {"rope_type": "longrope", "rope_theta": 1e4, "original_max_position_embeddings": 2048}
    rope |= {"short_factor": [1.0] * 32, "long_factor": [*map(float, range(1, 33))], "factor": 8.0}
    model = write_model(tmp_path, rope_parameters=rope, max_position_embeddings=16384)
    pooled = on_poolkv(cluster.owners[0], **PATIENT)
    fitted, given = (
        ["--max-model-len", length, "--kv-cache-memory-bytes", 8 * MIB]
        for length in ("auto", FITTED)
    )
    tokens = prompt("longrope", 1100)
    with serving(model, given, fitted + pooled, given + pooled) as (plain, first, victim):
        assert f'"max_model_len":{FITTED}' in first.call("/v1/models")
        reference = plain.complete(tokens)
        assert first.complete(tokens).tokens != reference.tokens
        first.finish_saves_and_forget()
        for cached_tokens in (0, 1024):  # The second time it finds its own.
            answer = victim.complete(tokens)
            victim.finish_saves_and_forget()
            answer.check_against(reference)
            assert answer.cached_tokens == cached_tokens


def test_a_table_that_the_first_step_converts_does_not_change_the_name(cluster, tmp_path):
    """gpt-oss builds its rotary table in float32, and this server has no warm-up of vLLM's."""
    sizes = {"vocab_size": 1024, "hidden_size": 256, "intermediate_size": 256}
    layers = {"num_hidden_layers": 2, "num_attention_heads": 4, "num_key_value_heads": 2}
    config = transformers.GptOssConfig(
        num_local_experts=2, num_experts_per_tok=2, **sizes, **layers
    )
    torch.manual_seed(0)
    transformers.GptOssForCausalLM(config).save_pretrained(tmp_path)
    flags = ["--dtype", "bfloat16", "--max-model-len", 1024]
    tokens = prompt("first", 600)
    with serving(tmp_path, flags + on_poolkv(cluster.owners[0], **PATIENT)) as (server,):
        server.complete(tokens)
        server.finish_saves_and_forget()
        assert server.complete(tokens).cached_tokens == 512
        assert server.log().count("poolkv names these weights") == 1


def test_settings_that_are_not_in_the_key_change_no_bit(cluster, tmp_path, monkeypatch):
    model, tokens = write_model(tmp_path), prompt("harmless", 600)
    flags = ["--max-model-len", 1024, "--trust-remote-code", "--use-fp64-gumbel"]
    with closing(Server(model, *on_poolkv(cluster.owners[0], **PATIENT))) as first:
        monkeypatch.setenv("PYTHONHASHSEED", "1")
        monkeypatch.setenv("VLLM_DISABLE_LOG_LOGO", "1")
        with serving(model, flags + on_poolkv(cluster.owners[3], **PATIENT)) as (second,):
            first.wait_until_ready()
            assert first.complete(tokens) == second.complete(tokens, cache_salt="its own")
            own_hit = first.complete(tokens)
            first.finish_saves_and_forget()
            assert own_hit.cached_tokens == 512 and second.complete(tokens) == own_hit
