"""Real servers whose weights are not what their paths say, or change as they run."""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path

import pytest

from engines import PATIENT
from harness import wait_until
from random_model import prompt, write_adapter, write_model, write_shard
from vllm_servers import START_PATIENCE, Server, on_poolkv

pytestmark = pytest.mark.timeout(1800)

HITS = "external_prefix_cache_hits_total"
FLAGS = ["--enable-lora", "--max-num-seqs", 2, "--worker-extension-cls", "vllm_edits.Edits"]


@dataclass
class Fleet:
    versions: list[Path]
    plain: Server  # Without poolkv.
    flipped: Server  # Its path came to mean version 1 after it had loaded version 0.
    by_loader: list[Server]  # One for each version, on one folder that holds both.

    def load(self, version, *servers):
        kwargs = {"weights_path": str(self.versions[version])}
        for server in servers:
            server.call("/collective_rpc", {"method": "reload_weights", "kwargs": kwargs})

    def check(self, server, tokens, cached_tokens, **options):
        answer = server.complete(tokens, **options)
        server.finish_saves_and_forget()
        self.plain.finish_saves_and_forget()
        answer.check_against(self.plain.complete(tokens, **options))
        assert answer.cached_tokens == cached_tokens


@pytest.fixture(scope="module")
def started(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("weights")
    versions = [write_model(folder / f"v{seed}", seed) for seed in (0, 1)]
    current, both = folder / "current", folder / "both"
    current.symlink_to(versions[0])
    with ExitStack() as stack:

        def start(model, *flags):
            return stack.enter_context(closing(Server(model, *FLAGS, *flags)))

        def start_by_loader(version):
            pattern = write_shard(versions[version], both)
            loader = ["--load-format", "sharded_state", "--model-loader-extra-config"]
            loader.append(json.dumps({"pattern": pattern}))
            return start(both, *loader, *on_poolkv(cluster.owners[3], **PATIENT))

        flipped = start(current, *on_poolkv(cluster.owners[0], **PATIENT))
        fleet = Fleet(versions, start(versions[0]), flipped, [*map(start_by_loader, (0, 1))])
        wait_until(lambda: "Loading weights took" in flipped.log(), "it has loaded", START_PATIENCE)
        current.unlink()
        current.symlink_to(versions[1])
        for server in (fleet.plain, flipped, *fleet.by_loader):
            server.wait_until_ready()
        yield fleet


@pytest.fixture
def fleet(started):
    yield started
    started.load(0, started.plain, started.flipped)


def test_servers_share_by_the_weights_that_they_loaded(fleet):
    tokens = prompt("at the start", 600)
    fleet.check(fleet.flipped, tokens, 0)
    fleet.check(fleet.by_loader[0], tokens, 512)
    fleet.load(1, fleet.plain)
    fleet.check(fleet.by_loader[1], tokens, 0)


@pytest.mark.parametrize("reset", [True, False])
def test_after_a_reload_a_server_shares_with_its_new_peers_alone(fleet, reset):
    tokens = prompt(f"reload {reset}", 1100)
    fleet.flipped.complete(tokens[:600])
    fleet.load(1, fleet.flipped, fleet.plain)
    if reset:
        fleet.flipped.finish_saves_and_forget()
    fleet.check(fleet.flipped, tokens, 0)
    fleet.check(fleet.by_loader[1], tokens, 1024)
    fleet.load(0, fleet.plain)
    fleet.check(fleet.by_loader[0], tokens, 512)


@pytest.mark.parametrize("tensor", ["layers.0.input_layernorm.weight", "cos_sin_cache"])
def test_a_write_in_place_is_noticed(fleet, tensor):
    tokens = prompt(tensor, 600)
    fleet.check(fleet.by_loader[0], tokens, 0)
    for cached_tokens in (0, 512):  # The second undoes the first.
        for server in (fleet.flipped, fleet.plain):
            server.call("/collective_rpc", {"method": "negate_one_column", "args": [tensor]})
        fleet.check(fleet.flipped, tokens, cached_tokens)


def test_an_adapter_that_is_replaced_under_its_name_shares_by_its_weights(fleet, tmp_path):
    def publish(seed, folder, *servers):
        body = {"lora_name": "tuned", "lora_path": str(write_adapter(tmp_path / folder, seed))}
        for server in servers:
            server.call("/v1/load_lora_adapter", body | {"load_inplace": True})

    tokens, first, second = prompt("adapter", 600), fleet.flipped, fleet.by_loader[0]
    for seed in (1, 2):
        publish(seed, "here", first, fleet.plain)
        fleet.check(first, tokens, 0, model="tuned")
        publish(seed, "there", second)
        fleet.check(second, tokens, 512, model="tuned")


def test_an_update_during_a_pause_that_keeps_requests(fleet):
    server, prompts = fleet.flipped, [prompt(f"kept {index}", 600) for index in range(6)]
    for tokens in prompts:
        fleet.by_loader[0].complete(tokens, 1)
    fleet.by_loader[0].finish_saves_and_forget()
    body = {"model": "model", "prompt": prompts, "max_tokens": 150, "ignore_eos": True}
    hits = server.metric(HITS)
    with ThreadPoolExecutor(1) as clients:
        answer = clients.submit(server.call, "/v1/completions", body)
        wait_until(lambda: server.metric(HITS) > hits + 2 * 512, "more load than can run")
        server.call("/pause?mode=keep&clear_cache=true", {})
        fleet.load(1, server, fleet.plain)
        server.call("/resume", {})
        assert len(json.loads(answer.result())["choices"]) == len(prompts)
    server.finish_saves_and_forget()
    for tokens in prompts:
        fleet.by_loader[1].complete(tokens).check_against(fleet.plain.complete(tokens))
    fleet.check(server, prompt("after the pause", 600), 0)
    fleet.check(fleet.by_loader[1], prompt("after the pause", 600), 512)
