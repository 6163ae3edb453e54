"""Servers that speculate with a draft, and servers whose model is cut into a pipeline's stages."""

import json

import pytest

from engines import PATIENT
from random_model import prompt, write_eagle, write_eagle3, write_model, write_predictor
from vllm_servers import on_poolkv, serving

pytestmark = pytest.mark.timeout(1800)

TOKENS = prompt("any", 1200)


def speculating(**config):
    return ["--speculative-config", json.dumps({"num_speculative_tokens": 2, **config})]


def check_second_hits(plain, first, second):
    reference = plain.complete(TOKENS, 16)
    assert first.complete(TOKENS[:1160]).cached_tokens == 0
    first.finish_saves_and_forget()
    answer = second.complete(TOKENS, 16)
    assert answer.cached_tokens == 1024
    answer.check_against(reference)


@pytest.mark.parametrize("method", ["eagle", "eagle3", "mtp"])
def test_a_server_with_a_draft_has_the_prefix_and_gives_the_same_tokens(cluster, tmp_path, method):
    write_draft = {"eagle": write_eagle, "eagle3": write_eagle3}.get(method)
    model = (write_model if write_draft else write_predictor)(tmp_path / "model")

    def flags(owner):
        draft = {"model": str(write_draft(tmp_path / str(owner)))} if write_draft else {}
        return speculating(method=method, **draft) + on_poolkv(cluster.owners[owner], **PATIENT)

    with serving(model, [], flags(0), flags(3)) as (plain, first, second):
        check_second_hits(plain, first, second)
        assert second.metric("spec_decode_num_drafts_total")
        # The draft's pages depend on the tokens after them.
        second.finish_saves_and_forget()
        assert second.complete(TOKENS[:1024] + prompt("other", 200)).cached_tokens == 768


def test_a_draft_that_is_the_model_itself_is_still_always_right_after_a_hit(cluster, tmp_path):
    """A draft's pages cannot change a token, so only its guesses show whether they were loaded."""
    model = write_model(tmp_path)
    flags = speculating(method="draft_model", model=str(model))
    pooled = (flags + on_poolkv(cluster.owners[i], **PATIENT) for i in (0, 3))
    with serving(model, [], *pooled) as (plain, first, second):
        check_second_hits(plain, first, second)
        guesses = second.metric("spec_decode_num_draft_tokens_total")
        assert second.metric("spec_decode_num_accepted_tokens_total") == guesses > 0


def test_a_pipeline_has_the_prefix_and_gives_the_same_tokens(cluster, tmp_path):
    flags = ["--pipeline-parallel-size", 2, "--worker-extension-cls", "vllm_edits.Edits"]
    pipelines = (flags + on_poolkv(cluster.owners[i], **PATIENT) for i in (0, 3))
    with serving(write_model(tmp_path, window=300), [], *pipelines) as servers:
        for server in servers[1:]:
            server.call("/collective_rpc", {"method": "warm_up"})
        check_second_hits(*servers)
