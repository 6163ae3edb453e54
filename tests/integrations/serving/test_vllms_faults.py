"""Faults of vLLM 0.32 that poolkv must neither spread nor make fatal."""

import json
import os
from unittest import mock
from urllib.error import HTTPError

import pytest
from random_drafts import write_eagle
from vllm import EngineArgs
from vllm.config import KVTransferConfig

from engines import PATIENT
from poolkv.integrations.vllm.connector._refusals import check_config
from random_model import prompt, write_model
from vllm_servers import FORKING, on_poolkv, serving

pytestmark = pytest.mark.timeout(1800)


def test_a_call_that_fails_on_two_ranks_does_not_end_the_server(cluster, tmp_path):
    flags = ["--enable-lora", "--tensor-parallel-size", 2, *on_poolkv(cluster.owners[0], **PATIENT)]
    tokens = prompt("any", 600)
    with serving(write_model(tmp_path), flags, program=FORKING) as (server,):
        before = server.complete(tokens)
        adapter = {"lora_name": "tuned", "lora_path": str(tmp_path / "mistyped")}
        with pytest.raises(HTTPError, match="404"):
            server.call("/v1/load_lora_adapter", adapter)
        server.complete(tokens).check_against(before)


@pytest.fixture
def config(cluster, tmp_path):
    transfer = KVTransferConfig(**json.loads(on_poolkv(cluster.owners[0])[1]))
    model = str(write_model(tmp_path))
    flags = EngineArgs(model, skip_tokenizer_init=True, kv_transfer_config=transfer)
    with mock.patch.dict(os.environ):  # vLLM sets some for its workers.
        accepted = flags.create_engine_config()
    check_config(accepted)
    return accepted


def test_a_server_that_would_end_at_a_hit_without_routed_experts_is_refused(config):
    config.aux_output_config.enable_return_routed_experts = True  # The flag needs Triton.
    with pytest.raises(ValueError, match="--enable-return-routed-experts"):
        check_config(config)


def test_cascade_attention_is_refused(config):
    config.model_config.disable_cascade_attn = False  # A CPU ignores the flag.
    with pytest.raises(ValueError, match="--no-disable-cascade-attn"):
        check_config(config)


def test_pages_for_which_the_draft_was_skipped_are_not_saved(cluster, tmp_path):
    draft = {"method": "eagle", "model": str(write_eagle(tmp_path / "draft"))}
    draft |= {"num_speculative_tokens": 2, "max_model_len": 600}
    pooled = on_poolkv(cluster.owners[0], chunk_tokens=128, **PATIENT)
    flags, tokens = ["--speculative-config", json.dumps(draft), *pooled], prompt("long", 1100)
    with serving(write_model(tmp_path / "model"), flags, program=FORKING) as (server,):
        server.complete(tokens, 1)
        server.complete(tokens[:590], 1)  # The draft runs for this one, after a hit on such pages.
        server.finish_saves_and_forget()
        assert 0 < server.complete(tokens, 1).cached_tokens <= 384, "only the first step had it"
