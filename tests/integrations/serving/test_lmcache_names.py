"""What names a chunk in LMCache, and what must not."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass
from types import SimpleNamespace
from unittest import mock

import pytest
from vllm.multimodal.inputs import MultiModalFeatureSpec, PlaceholderRange

from engines import PATIENT, documented_config, lmcache_server
from harness import wait_until
from poolkv.integrations.vllm_connector.lmcache import NamedLMCacheConnector
from random_model import prompt, write_model
from vllm_servers import ENVIRONMENT, Server, on_lmcache

pytestmark = pytest.mark.timeout(1800)


@dataclass
class Fleet:
    first: Server
    # These share an LMCache server on another owner.
    control: Server
    moved: Server  # Its model is in another folder.


@pytest.fixture(scope="module")
def fleet(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("names")
    model = write_model(folder / "model")
    copy = shutil.copytree(model, folder / "copy")
    with ExitStack() as stack:
        here, there = (
            stack.enter_context(lmcache_server(documented_config("lmcache", o.socket, **PATIENT)))
            for o in cluster.owners[:2]
        )
        with mock.patch.dict(ENVIRONMENT, VLLM_DISABLE_REQUEST_ID_RANDOMIZATION="1"):
            servers = [
                stack.enter_context(closing(Server(path, *on_lmcache(port))))
                for path, port in ((model, here), (model, there), (copy, there))
            ]
        for server in servers:
            server.wait_until_ready()
        yield Fleet(*servers)


def test_servers_share_through_lmcache_whatever_the_models_path(cluster, fleet):
    tokens = prompt("moved", 600)
    fleet.first.complete(tokens)
    wait_until(lambda: cluster.status()["values"] == 2, "the pool has the chunks")
    assert fleet.control.complete(tokens).cached_tokens == 512
    assert fleet.moved.complete(tokens).cached_tokens == 512


def test_two_requests_with_one_id_each_load_their_own_chunks(fleet):
    one, other = prompt("under an id", 600), prompt("under the same id", 600)
    fleet.control.complete(one)
    computed = fleet.control.complete(other)
    fleet.control.finish_saves_and_forget()
    generated = fleet.control.metric("generation_tokens_total")
    with ThreadPoolExecutor(1) as clients:
        running = clients.submit(fleet.control.complete, one, 1000, request_id="chosen")
        wait_until(lambda: fleet.control.metric("generation_tokens_total") > generated, "it runs")
        fleet.control.call("/pause?mode=keep&clear_cache=false", {})
        try:
            answer = fleet.moved.complete(other, request_id="chosen")
        finally:
            fleet.control.call("/resume", {})
        assert running.result().cached_tokens == 512
    answer.check_against(computed)
    assert answer.cached_tokens == 512


def test_the_text_within_a_videos_range_is_in_the_salt():
    """LMCache writes the video's name over it."""
    connector = mock.Mock(_format="pages")

    def salt_of(*tokens):
        video = MultiModalFeatureSpec(None, "video", "frames", PlaceholderRange(1, 3))
        request = SimpleNamespace(mm_features=[video], prompt_token_ids=[*tokens])
        request.prompt_embeds = request.cache_salt = None
        return NamedLMCacheConnector._salt_of(connector, request)

    assert salt_of(1, 9, 6, 9, 2) != salt_of(1, 9, 12, 9, 2)
    assert salt_of(1, 9, 6, 9, 2) == salt_of(3, 9, 6, 9, 4)
