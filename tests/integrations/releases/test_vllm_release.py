"""Whole servers of the vLLM that is first on the path: two on two owners, and one without."""

import json
from urllib.error import HTTPError

import pytest
import vllm
from judged import outside_vllms_keys
from serving.test_sharing import *  # noqa: F403

from poolkv.integrations._judged import unjudged
from poolkv.integrations._parts import installed_parts, parts_by_release
from random_model import prompt, write_adapter, write_model


def test_its_parts_are_recorded():
    assert installed_parts("vllm") == parts_by_release("vllm")[vllm.__version__.partition("+")[0]]


def test_all_that_it_takes_is_classed():
    assert set(unjudged("vllm", outside_vllms_keys())) <= {"sd_worker_cls"}  # That is in the keys.


def test_no_step_is_told_of_a_common_prefix(fleet):
    """vLLM 0.31 finds one by counting a page's references, to which a save adds."""
    fleet.first.call("/collective_rpc", {"method": "watch_prefixes"})
    fleet.save_on_first(prompt("common", 600))
    longest = fleet.first.call("/collective_rpc", {"method": "longest_common_prefix"})
    assert json.loads(longest)["results"] == ["0"]


def test_an_adapter_that_is_replaced_or_mistyped_gives_no_old_block(fleet, tmp_path):
    def publish(folder, *servers):
        body = {"lora_name": "replaced", "lora_path": str(folder), "load_inplace": True}
        for server in servers:
            server.call("/v1/load_lora_adapter", body)

    tokens = prompt("replaced", 600)
    for seed in (2, 3):
        publish(write_adapter(tmp_path / "adapter", seed), fleet.plain, fleet.first, fleet.second)
        fleet.plain.forget()
        assert fleet.save_on_first(tokens, model="replaced").cached_tokens == 0
        fleet.check_second_hits(tokens, 512, model="replaced")
        with pytest.raises(HTTPError):
            publish(tmp_path / "mistyped", fleet.first)


@pytest.mark.parametrize(("seed", "is_paused"), [(1, False), (2, True)])
def test_after_an_update_a_server_shares_with_its_new_peers_alone(fleet, tmp_path, seed, is_paused):
    """These come last, and leave the three servers with equal weights."""

    def update(server):
        if is_paused:
            server.call("/pause?mode=keep&clear_cache=true", {})
        server.call("/collective_rpc", {"method": "reload_weights", "kwargs": weights})
        if is_paused:
            server.call("/resume", {})

    weights = {"weights_path": str(write_model(tmp_path, seed))}
    tokens = prompt(("updated", seed), 1100)
    fleet.first.complete(tokens[:600])  # It stays in vLLM's own cache.
    update(fleet.first)
    assert fleet.save_on_first(tokens).cached_tokens == 0
    fleet.check_second_hits(tokens, 512)
    for server in (fleet.plain, fleet.second):
        update(server)
    fleet.plain.forget()
    fleet.check_second_hits(tokens, 1024)
