"""Servers whose kernels take quantized weights into memory of their own."""

from contextlib import closing

import pytest

from engines import PATIENT
from random_model import prompt, write_int8
from vllm_servers import Server, on_poolkv, serving

pytestmark = pytest.mark.timeout(1800)


def test_a_server_that_reloads_in_its_sleep_saves_right_blocks(cluster, tmp_path):
    old, new = (write_int8(tmp_path / str(seed), seed) for seed in (0, 1))
    flags = ["--dtype", "bfloat16", *on_poolkv(cluster.owners[0], **PATIENT)]
    tokens = prompt("int8", 600)
    with closing(Server(old, *flags)) as updated, serving(new, flags) as (peer,):
        updated.wait_until_ready()
        reference = peer.complete(tokens, cache_salt="its own")
        assert updated.complete(tokens).tokens != reference.tokens
        updated.call("/sleep?level=2", {})
        updated.call("/wake_up?tags=weights", {})
        reload = {"method": "reload_weights", "kwargs": {"weights_path": str(new)}}
        updated.call("/collective_rpc", reload)
        updated.call("/wake_up", {})
        # With no log-probabilities, which the server would refuse to send if they were NaN.
        updated.call("/v1/completions", {"model": "model", "prompt": tokens, "max_tokens": 1})
        updated.finish_saves_and_forget()
        answer = peer.complete(tokens)
        assert (answer.cached_tokens, answer.tokens) == (512, reference.tokens)
