"""Servers with latent attention, on two tensor-parallel ranks."""

import sys

import pytest
from random_layers import write_latent

from engines import PATIENT
from random_model import LAYERS, prompt
from vllm_servers import RECORDING, on_poolkv, serving

pytestmark = pytest.mark.timeout(1800)

PROGRAM = (sys.executable, "-m", "vllm_latent")


def test_a_server_on_another_owner_has_the_prefix_and_gives_the_same_tokens(cluster, tmp_path):
    flags, tokens = ["--tensor-parallel-size", 2], prompt("latent", 1025)
    pooled = (flags + RECORDING + on_poolkv(cluster.owners[i], **PATIENT) for i in (0, 3))
    with serving(write_latent(tmp_path), flags, *pooled, program=PROGRAM) as (plain, first, second):
        assert first.complete(tokens).cached_tokens == 0
        first.finish_saves_and_forget()
        # In float32, for each layer and token: 512 latent numbers, and 64 for the position.
        assert sum(size for _, size in first.take_saved()) == 4 * LAYERS * 1024 * (512 + 64)
        # This build's prefill and decode disagree about a token, so the reference has a hit too.
        plain.complete(tokens)
        answer, reference = second.complete(tokens), plain.complete(tokens)
        assert answer.cached_tokens == reference.cached_tokens == 1024
        answer.check_against(reference)
