"""Two equal servers share, though their model brings its own code."""

import os
import subprocess
import sys

import pytest

from engines import PATIENT
from random_model import write_model
from vllm_servers import ENVIRONMENT, on_poolkv

pytestmark = pytest.mark.timeout(1800)

CODE = """
import torch
from transformers import LlamaForCausalLM, LlamaModel
class OwnModel(LlamaModel):
    pass
class OwnForCausalLM(LlamaForCausalLM):
    pass
"""
CLASSES = {"AutoModel": "own.OwnModel", "AutoModelForCausalLM": "own.OwnForCausalLM"}


ENGINE = """
import json, sys
from vllm import LLM, SamplingParams
from random_model import prompt
llm = LLM(
    sys.argv[1], kv_transfer_config=json.loads(sys.argv[2]), trust_remote_code=True,
    skip_tokenizer_init=True, enforce_eager=True, dtype="float32",
    kv_cache_memory_bytes=64 << 20, gpu_memory_utilization=0.01,
)
(answer,) = llm.generate({"prompt_token_ids": prompt(0, 600)}, SamplingParams(max_tokens=1))
llm.reset_prefix_cache()  # Waits for the saves.
print(f"cached={answer.num_cached_tokens};")
"""


def test_an_engine_with_remote_code_finds_its_equals_blocks(cluster, tmp_path):
    """Transformers copies the code to a cache, which is new in each pod."""
    model = write_model(tmp_path / "model", architectures=["OwnForCausalLM"], auto_map=CLASSES)
    (model / "own.py").write_text(CODE)
    config = on_poolkv(cluster.owners[0], **PATIENT)[1]

    def run(modules):
        variables = os.environ | ENVIRONMENT | {"HF_MODULES_CACHE": str(tmp_path / modules)}
        command = [sys.executable, "-c", ENGINE, model, config]
        return subprocess.check_output(command, env=variables, text=True)

    assert "cached=0;" in run("first")
    assert "cached=512;" in run("second")
