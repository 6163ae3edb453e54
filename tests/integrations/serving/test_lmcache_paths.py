"""One model in two folders, behind LMCache."""

import shutil
from contextlib import ExitStack, closing

import pytest

from engines import PATIENT, documented_config, lmcache_server
from harness import wait_until
from random_model import prompt, write_model
from vllm_servers import Server, on_lmcache

pytestmark = pytest.mark.timeout(1800)


def test_servers_share_through_lmcache_whatever_the_models_path(cluster, tmp_path):
    model = write_model(tmp_path / "model")
    copy = shutil.copytree(model, tmp_path / "copy")
    with ExitStack() as stack:
        here, there = (
            stack.enter_context(lmcache_server(documented_config("lmcache", o.socket, **PATIENT)))
            for o in cluster.owners[:2]
        )
        servers = first, control, moved = [
            stack.enter_context(closing(Server(folder, *on_lmcache(port))))
            for folder, port in ((model, here), (model, there), (copy, there))
        ]
        for server in servers:
            server.wait_until_ready()
        tokens = prompt("moved", 600)
        first.complete(tokens)
        wait_until(lambda: cluster.status()["values"] == 2, "the pool has the chunks")
        assert control.complete(tokens).cached_tokens == 512
        assert moved.complete(tokens).cached_tokens == 512
