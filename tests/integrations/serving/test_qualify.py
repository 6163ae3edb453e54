"""The command that qualifies a build, on builds of vLLM whose parts are not the tested ones."""

import os
import subprocess
import sys
from contextlib import closing
from unittest import mock

import pytest
from builds import edited_build

import vllm_servers
from engines import PATIENT
from harness import MIB, free_port
from random_model import prompt, write_model
from vllm_servers import ENVIRONMENT, Server, on_poolkv, serving

pytestmark = pytest.mark.timeout(1800)

SCHEDULER = "v1/core/sched/scheduler.py"
FLAGS = f"""
    --skip-tokenizer-init --enforce-eager --dtype float32 --kv-cache-memory-bytes {64 * MIB}
    --gpu-memory-utilization 0.01 --max-num-batched-tokens 384 --max-num-seqs 8 --disable-log-stats
"""
# A change of meaning under the same names: the count of tokens to load leaves out the first 256.
MISLEADING = """
_start = Scheduler.__init__

def _start_misleading(self, *args, **kwargs):
    _start(self, *args, **kwargs)
    if self.connector:
        tell = self.connector.update_state_after_alloc
        self.connector.update_state_after_alloc = lambda request, blocks, tokens: tell(
            request, blocks, max(0, tokens - 256)
        )

Scheduler.__init__ = _start_misleading
"""


@pytest.fixture
def records(tmp_path, monkeypatch):
    monkeypatch.setenv("POOLKV_QUALIFIED", str(tmp_path / "records"))
    return tmp_path / "records"


def running_on(folder, edit):
    path = f"{edited_build('vllm', folder, {SCHEDULER: edit})}:{ENVIRONMENT['PYTHONPATH']}"
    return mock.patch.dict(vllm_servers.ENVIRONMENT, PYTHONPATH=path)


def qualify(model, pooled):
    command = [sys.executable, "-m", "poolkv.integrations.qualify", "--port", str(free_port())]
    command += ["vllm", model, *FLAGS.split(), *pooled]
    environment = os.environ | ENVIRONMENT | {"VLLM_API_KEY": "of the deployment"}
    return subprocess.run(command, env=environment, text=True, capture_output=True)


def test_a_build_is_refused_until_it_is_qualified_and_then_hits(cluster, tmp_path, records):
    model, pooled = write_model(tmp_path / "model"), on_poolkv(cluster.owners[0], **PATIENT)
    with running_on(tmp_path, "# A vendor's patch."):
        with closing(Server(model, *pooled)) as server:
            with pytest.raises(AssertionError, match="the server ended"):
                server.wait_until_ready()
            assert f"differs from the tested 0.32.0 in {SCHEDULER}." in server.log()
            assert "-m poolkv.integrations.qualify vllm" in server.log()
        result = qualify(model, pooled)
        assert result.returncode == 0, result.stderr
        (record,) = records.iterdir()
        assert str(record) in result.stdout and "hit 4096 tokens" in record.read_text()
        with serving(model, pooled) as (server,):
            first = server.complete(prompt("qualified", 600))
            server.finish_saves_and_forget()
            second = server.complete(prompt("qualified", 600))
    assert second.cached_tokens == 512
    second.check_against(first)


def test_a_build_with_which_a_hit_gives_other_tokens_is_not_qualified(cluster, tmp_path, records):
    with running_on(tmp_path, MISLEADING):
        result = qualify(write_model(tmp_path / "model"), on_poolkv(cluster.owners[0], **PATIENT))
    assert result.returncode == 1
    assert "Not qualified: the server that hits gave" in result.stderr
    assert [*records.iterdir()] == []
