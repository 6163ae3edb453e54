"""Servers with latent attention, on two tensor-parallel ranks."""

import sys

import pytest
import torch
import transformers

from engines import PATIENT
from random_model import HIDDEN, LAYERS, VOCABULARY, prompt
from vllm_servers import on_poolkv, serving

pytestmark = pytest.mark.timeout(1800)

PROGRAM = (sys.executable, "-m", "vllm_latent")


def write_latent(folder):
    """The CPU's kernel takes only DeepSeek's own sizes. Every layer's MLP is dense."""
    config = transformers.DeepseekV2Config(
        vocab_size=VOCABULARY,
        hidden_size=HIDDEN,
        intermediate_size=2 * HIDDEN,
        num_hidden_layers=LAYERS,
        num_attention_heads=4,
        num_key_value_heads=4,
        max_position_embeddings=2048,
        initializer_range=0.08,
        kv_lora_rank=512,
        qk_rope_head_dim=64,
        q_lora_rank=None,
        first_k_dense_replace=LAYERS,
        n_routed_experts=2,
        num_experts_per_tok=2,
    )
    torch.manual_seed(0)
    transformers.AutoModelForCausalLM.from_config(config).save_pretrained(folder)
    return folder


def test_a_server_on_another_owner_has_the_prefix_and_gives_the_same_tokens(cluster, tmp_path):
    flags, tokens = ["--tensor-parallel-size", 2], prompt("latent", 1025)
    pooled = (flags + on_poolkv(cluster.owners[i], **PATIENT) for i in (0, 3))
    with serving(write_latent(tmp_path), flags, *pooled, program=PROGRAM) as (plain, first, second):
        assert first.complete(tokens).cached_tokens == 0
        first.finish_saves_and_forget()
        # This build's prefill and decode disagree about a token, so the reference has a hit too.
        plain.complete(tokens)
        answer, reference = second.complete(tokens), plain.complete(tokens)
        assert answer.cached_tokens == reference.cached_tokens == 1024
        answer.check_against(reference)
