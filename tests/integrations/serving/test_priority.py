"""An engine preempts a request whose step it has planned. Only its caller can time that."""

import json
import os
import subprocess
import sys

import pytest

from engines import PATIENT, documented_config, lmcache_server
from random_model import prompt, write_model
from vllm_servers import ENVIRONMENT, on_lmcache, on_poolkv, serving

pytestmark = pytest.mark.timeout(1800)

FLAGS = ["--block-size", 32, "--max-model-len", 1120]


@pytest.fixture(params=["connector", "lmcache"])
def sharing(request, cluster, key):
    """The flags of servers that share their blocks."""
    if request.param == "connector":
        yield on_poolkv(cluster.owners[0], namespace=key, **PATIENT)
        return
    adapter = documented_config("lmcache", cluster.owners[0].socket, namespace=key, **PATIENT)
    with lmcache_server(adapter) as port:
        yield on_lmcache(port)


def test_pages_that_were_planned_and_never_computed_give_no_wrong_tokens(sharing, tmp_path):
    model, reply, seed = write_model(tmp_path / "model"), tmp_path / "reply", "preempted"
    command = [sys.executable, "-m", "vllm_in_process", "preempt_a_planned_request", model]
    subprocess.run([*command, sharing[1], seed, reply], env=os.environ | ENVIRONMENT, check=True)
    with serving(model, FLAGS, FLAGS + sharing) as (plain, other):
        reference, answer = (each.complete(prompt(seed, 1100)) for each in (plain, other))
    answer.check_against(reference)
    assert json.loads(reply.read_text()) == reference.tokens
    assert answer.cached_tokens >= 768, "the chunk with those pages was never shared"
