"""Servers with latent attention on two tensor-parallel ranks, which share each value."""

import sys

import pytest
from random_layers import write_latent

from engines import PATIENT
from harness import wait_until
from random_model import LAYERS, prompt
from vllm_servers import on_poolkv, serving

pytestmark = pytest.mark.timeout(1800)

PROGRAM = [sys.executable, "-m", "vllm_latent"]
TOKEN_BYTES = LAYERS * (512 + 64) * 4


def test_each_chunk_is_saved_by_one_rank_and_serves_both(cluster, tmp_path):
    flags, tokens = ["--tensor-parallel-size", 2], prompt("latent", 1025)
    pooled = (flags + on_poolkv(cluster.owners[i], **PATIENT) for i in (0, 3))
    with serving(write_latent(tmp_path), flags, *pooled, program=PROGRAM) as (plain, first, second):
        assert first.complete(tokens).cached_tokens == 0
        first.finish_saves_and_forget()
        wait_until(lambda: first.metric("poolkv_save_bytes_total"), "the save is counted")
        # This build's prefill and decode disagree about a token, so the reference has a hit too.
        plain.complete(tokens)
        answer, reference = second.complete(tokens), plain.complete(tokens)
        assert answer.cached_tokens == reference.cached_tokens == 1024
        answer.check_against(reference)
        assert first.metric("poolkv_save_bytes_total") == 1024 * TOKEN_BYTES
