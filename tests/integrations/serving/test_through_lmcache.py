"""Each vLLM server has an LMCache server of its own, and only poolkv joins them."""

import pytest

from engines import PATIENT, documented_config, lmcache_server
from harness import wait_until
from random_model import prompt, write_model
from vllm_servers import on_lmcache, serving

pytestmark = pytest.mark.timeout(1800)


def test_a_server_on_another_owner_has_the_prefix_and_gives_the_same_tokens(cluster, tmp_path):
    here, there = (
        documented_config("lmcache", cluster.owners[i].socket, **PATIENT) for i in (0, 3)
    )
    with (
        lmcache_server(here) as one,
        lmcache_server(there) as other,
        serving(write_model(tmp_path), [], on_lmcache(one), on_lmcache(other)) as servers,
    ):
        plain, first, second = servers
        tokens = prompt("shared", 1100)
        assert first.complete(tokens).cached_tokens == 0
        wait_until(lambda: cluster.status()["values"] == 4, "LMCache has stored its chunks")
        answer = second.complete(tokens)
        assert answer.cached_tokens == 1024
        answer.check_against(plain.complete(tokens))
