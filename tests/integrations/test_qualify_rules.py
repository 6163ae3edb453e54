"""What the command that qualifies a build takes for a pass, and what it says to bad input."""

import math
import os
import socket
import subprocess
import sys
import zlib
from dataclasses import replace

import pytest

from poolkv.integrations.qualify.comparison import Answer, NotQualified, Reference, new_prompts
from poolkv.integrations.qualify.servers import Sglang, Vllm

PROMPTS = new_prompts(2, 300)
POOLED = ["--kv-transfer-config", '{"kv_connector": "PoolKVConnector"}']


def answer(prompt):
    return Answer([zlib.crc32(repr(prompt).encode()), 7], [-1.0, -2.0], 0)


def hits(**changes):
    first, last = (replace(answer(each), cached_tokens=256) for each in PROMPTS)
    return [first, replace(last, **changes)]


def test_rounding_passes():
    Reference(answer, PROMPTS).check_hits(hits(logprobs=[-1.001, -2.0]))


@pytest.mark.parametrize(
    ("changes", "reason"),
    [
        ({"tokens": [1, 7]}, "the server that hits gave"),
        ({"logprobs": [-1.0, -2.01]}, "the server that hits gave"),
        ({"logprobs": [-1.0, math.nan]}, "the server that hits gave"),
        ({"cached_tokens": 0}, "did not hit"),
    ],
)
def test_one_other_answer_or_one_miss_fails(changes, reason):
    with pytest.raises(NotQualified, match=reason):
        Reference(answer, PROMPTS).check_hits(hits(**changes))


def test_a_hit_on_what_nobody_saved_fails():
    with pytest.raises(NotQualified, match="no server had saved"):
        Reference(answer, PROMPTS).check_first_answers(hits())


def test_a_model_that_would_hide_a_wrong_block_qualifies_nothing():
    with pytest.raises(NotQualified, match="could pass unseen"):
        Reference(lambda _: answer([]), PROMPTS)


def test_the_server_without_the_pool_keeps_all_other_arguments():
    assert Vllm.without_pool(["m", *POOLED, "-tp", "2"]) == ["m", "-tp", "2"]
    dotted = ["--kv_transfer_config.kv_connector=PoolKVConnector", "m"]
    assert Vllm.without_pool(dotted) == ["m"]
    storage = ["--hicache-storage-backend", "dynamic", Sglang.flag, "{}", "--hicache-size", "1"]
    assert Sglang.without_pool(storage) == ["--hicache-size", "1"]


def run(*arguments, records):
    command = [sys.executable, "-m", "poolkv.integrations.qualify", *map(str, arguments)]
    variables = os.environ | {"POOLKV_QUALIFIED": str(records), "HF_HUB_OFFLINE": "1"}
    return subprocess.run(command, env=variables, text=True, capture_output=True)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["vllm", "model"], "must name poolkv's PoolKVConnector in --kv-transfer-config"),
        (["sglang", *POOLED], "must name poolkv's PoolKVStorage"),
        (["lmcache"], "invalid choice"),
        (["--tokens", 5, "vllm", "model", *POOLED], "at least 256"),
    ],
)
def test_bad_arguments_are_named(tmp_path, arguments, message):
    result = run(*arguments, records=tmp_path)
    assert result.returncode == 2 and message in result.stderr


def test_a_port_that_is_taken_qualifies_nothing(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        result = run("--port", taken.getsockname()[1], "vllm", "m", *POOLED, records=tmp_path)
    assert result.returncode == 1 and "Not qualified" in result.stderr
    assert "in use" in result.stderr and [*tmp_path.iterdir()] == []


def test_a_server_that_does_not_start_shows_its_log_and_qualifies_nothing(tmp_path):
    result = run("vllm", tmp_path / "model", "--mistyped", *POOLED, records=tmp_path)
    assert result.returncode == 1 and "ended before it could start" in result.stderr
    assert "The end of the server's log" in result.stderr and [*tmp_path.iterdir()] == []
