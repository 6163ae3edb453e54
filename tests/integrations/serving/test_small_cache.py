"""A real server whose prompts need more of its pages than saves may hold."""

from pathlib import Path

import pytest

from engines import PATIENT
from harness import Cluster
from random_model import prompt, write_model
from vllm_servers import on_poolkv, serving

pytestmark = pytest.mark.timeout(1800)


def test_a_prompt_that_fills_the_cache_in_one_step_is_saved_whole(
    cluster: Cluster, tmp_path: Path
) -> None:
    flags = on_poolkv(cluster.owners[0], chunk_tokens=128, **PATIENT)
    flags += ["--num-gpu-blocks-override", "18", "--max-num-batched-tokens", "2048"]
    tokens = prompt("long", 1800)
    with serving(write_model(tmp_path), flags) as (server,):
        reference = server.complete(tokens, 1)
        server.call("/pause?clear_cache=true", {})  # It waits for the saves.
        server.call("/resume", {})
        answer = server.complete(tokens, 1)
        assert answer.cached_tokens == 1792
        answer.check_against(reference)
        assert "vllm:poolkv_dropped_saves_total" in server.call("/metrics")
        assert server.metric("poolkv_dropped_saves_total") == 0
