"""Servers whose experts are divided between two data-parallel engines."""

from contextlib import suppress
from http.client import HTTPException
from urllib.error import URLError

import pytest
from test_sharing import keys_of

from engines import PATIENT
from harness import PATIENCE, wait_until
from random_model import prompt, write_mixture
from vllm_servers import REQUEST_PATIENCE, on_poolkv, serving

pytestmark = pytest.mark.timeout(1800)

FLAGS = ["--data-parallel-size", 2, "--api-server-count", 1, "--dtype", "bfloat16"]
FLAGS += ["--worker-extension-cls", "vllm_edits.Edits"]
UPDATE = "/collective_rpc", {"method": "negate_experts_of_second_engine"}
# An engine may stop in an idle step, so its server may end at any point of a request, or before it.
HAS_STOPPED = URLError, ConnectionError, HTTPException


def test_a_name_covers_the_experts_of_all_engines(cluster, store, tmp_path):
    flags = (FLAGS + on_poolkv(cluster.owners[i], **PATIENT) for i in (0, 3))
    tokens = prompt("experts", 600)

    def run(server, engine, update=False):
        server.call("/pause?mode=wait&clear_cache=false", {})
        if update:
            server.call(*UPDATE)
        server.call("/resume", {})
        answer = server.complete(tokens, engine=engine)
        server.call("/pause?mode=wait&clear_cache=true", {})  # It waits for the saves.
        server.call("/resume", {})
        return answer.cached_tokens, answer.tokens

    with serving(write_mixture(tmp_path), *flags) as (first, second):
        cached_tokens, old = run(first, 0)
        assert cached_tokens == 0
        assert run(second, 1) == (512, old)
        cached_tokens, new = run(first, 0, update=True)
        assert cached_tokens == 0 and new != old
        assert run(second, 0) == (512, old)
        assert run(second, 0, update=True) == (512, new)

        first.call(*UPDATE)
        with pytest.raises(HAS_STOPPED):
            first.complete(prompt("with no pause", 600), engine=0)
        assert "the weights changed outside a pause" in first.log()
        assert second.complete(prompt("with no pause", 600)).cached_tokens == 0

        # After a write with no call, the first engine's own weights still pass every check.
        assert run(second, 0, update=True) == (512, old)
        assert store.match(keys_of(second, tokens, store), PATIENCE) == 2
        second.call("/collective_rpc", {"method": "negate_experts_of_second_engine_in_next_step"})
        with suppress(*HAS_STOPPED):
            second.complete(prompt("with no call", 600), 1, engine=0)
        wait_until(lambda: "outside a pause" in second.log(), "an engine stops", REQUEST_PATIENCE)
        assert store.match(keys_of(second, prompt("with no call", 600), store), PATIENCE) == 0
