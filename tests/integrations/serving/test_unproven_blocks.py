"""A server computes blocks that may be wrong. One that saw none of that must answer rightly."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass

import pytest
from vllm_neighbor import beside_neighbor, lost, prefilled_by_other_weights

from engines import PATIENT, documented_config
from harness import wait_until
from random_model import prompt, write_adapter, write_model, write_tokenizer
from vllm_servers import REQUEST_PATIENCE, Server, on_poolkv, serving

pytestmark = pytest.mark.timeout(1800)

# With an adapter on the head, the CPU's kernels cannot score a prompt in a batch of two.
FLAGS = ["--no-skip-tokenizer-init", "--enable-lora", "--lora-target-modules", "qkv_proj"]
FLAGS += ["--worker-extension-cls", "vllm_edits.Edits"]
SLOWLY = ["--max-num-batched-tokens", 64, "--long-prefill-token-threshold", 16]


@dataclass
class Fleet:
    plain: Server
    first: Server  # Beside another connector.
    victim: Server

    def check_victim(self, tokens, **options):
        """Gives its cached tokens."""
        self.first.finish_saves_and_forget()
        answer = self.victim.complete(tokens, **options)
        answer.check_against(self.plain.complete(tokens, **options))
        return answer.cached_tokens


def inside_multi_connector(owner, **more):
    transfer = beside_neighbor(documented_config("vllm", owner.socket, **PATIENT))
    return ["--kv-transfer-config", json.dumps(transfer | more)]


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    return write_tokenizer(write_model(tmp_path_factory.mktemp("unproven")))


@pytest.fixture(scope="module")
def fleet(cluster, model):
    first = FLAGS + SLOWLY + inside_multi_connector(cluster.owners[0])
    with serving(model, FLAGS, first, FLAGS + on_poolkv(cluster.owners[3], **PATIENT)) as servers:
        yield Fleet(*servers)


def test_what_a_server_beside_another_connector_computes_is_shared(fleet):
    tokens = prompt("its own", 600)
    fleet.first.complete(tokens)
    assert fleet.check_victim(tokens) == 512


def test_pages_that_another_connector_failed_to_fill_are_not_saved(fleet):
    fleet.first.complete(prompt("secret", 1100), cache_salt="another tenant")
    fleet.first.finish_saves_and_forget()
    tokens = prompt("a failed load", 1100)
    fleet.first.complete(tokens, kv_transfer_params=lost(512))
    assert "Recovered from KV load failure" in fleet.first.log()
    fleet.check_victim(tokens)


def test_what_a_prefill_server_with_other_weights_sends_does_not_spread(fleet):
    tokens = prompt("during an update", 1100)
    fleet.first.complete(tokens[:600], kv_transfer_params=prefilled_by_other_weights(512))
    assert fleet.first.complete(tokens).cached_tokens == 512, "they are in vLLM's own cache"
    assert fleet.check_victim(tokens) == 0


def test_a_multi_connector_whose_failed_loads_would_fail_requests_is_refused(cluster, model):
    flags = inside_multi_connector(cluster.owners[0], kv_load_failure_policy="fail")
    with closing(Server(model, *flags)) as server:
        with pytest.raises(AssertionError, match="the server ended"):
            server.wait_until_ready()
        assert '"recompute" at the top of --kv-transfer-config' in server.log()


@pytest.mark.parametrize("running", ["model", "tuned"])
def test_a_request_that_scores_its_prompt_changes_no_others_adapter(fleet, tmp_path, running):
    def publish(folder, *servers):
        body = {"lora_name": "tuned", "lora_path": str(write_adapter(tmp_path / folder, seed=1))}
        for server in servers:
            server.call("/v1/load_lora_adapter", body | {"load_inplace": True})

    publish("kept", fleet.plain, fleet.victim)
    publish("served", fleet.first)
    tokens = prompt(f"beside a score {running}", 1900)
    scoring = {"model": "tuned", "prompt": prompt("short", 8), "max_tokens": 1}
    with ThreadPoolExecutor(1) as clients:
        long = clients.submit(fleet.first.complete, tokens, model=running)
        wait_until(lambda: fleet.first.metric("num_requests_running") or long.done(), "it runs")
        write_adapter(tmp_path / "served", seed=2)
        fleet.first.call("/v1/completions", scoring | {"prompt_logprobs": 1})
        long.result()
    fleet.check_victim(tokens, model=running)


def test_nothing_is_saved_after_a_write_that_comes_with_no_call(fleet):
    tokens, weight = prompt("a direct write", 600), "layers.0.input_layernorm.weight"
    fleet.first.call("/collective_rpc", {"method": "negate_before_next_step", "args": [weight]})
    try:
        fleet.first.complete(tokens, 1)
        assert fleet.check_victim(tokens) == 0
        assert "the weights changed unannounced" in fleet.first.log()
    finally:
        fleet.first.call("/collective_rpc", {"method": "negate_one_column", "args": [weight]})


def test_running_requests_can_be_reset_while_they_load_and_save(fleet):
    server, has_ended = fleet.victim, threading.Event()
    prompts = [prompt(f"during resets {index}", 1100) for index in range(3)]
    references = [fleet.plain.complete(each) for each in prompts]

    def ask(tokens, reference):
        for salt in map(str, range(1 << 30)):
            for _ in ("saves", "loads"):
                server.complete(tokens, cache_salt=salt).check_against(reference)
            if has_ended.is_set():
                return

    def has_gone_on():
        return server.metric("prompt_tokens_total") > computed or any(c.done() for c in asking)

    with ThreadPoolExecutor(len(prompts)) as clients:
        asking = [clients.submit(ask, *each) for each in zip(prompts, references, strict=True)]
        try:
            for _ in range(12):
                computed = server.metric("prompt_tokens_total")
                wait_until(has_gone_on, "a prompt is computed", REQUEST_PATIENCE)
                reply = server.call("/reset_prefix_cache?reset_running_requests=true", {})
                assert json.loads(reply)["success"]
        finally:
            has_ended.set()
        for client in asking:
            client.result()
