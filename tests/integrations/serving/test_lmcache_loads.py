"""One of LMCache's loads is late or fails, on a model whose layers all have a sliding window."""

import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from engines import PATIENT, documented_config, lmcache_server
from harness import wait_until
from random_model import LAYERS, prompt, write_model
from vllm_servers import ENVIRONMENT, REQUEST_PATIENCE, on_lmcache, serving

pytestmark = pytest.mark.timeout(1800)

FLAGS = ["--block-size", 32, "--worker-extension-cls", "vllm_held_loads.HeldLoads"]


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    folder = tmp_path_factory.mktemp("loads")
    return write_model(folder, window=400, layer_types=["sliding_attention"] * LAYERS)


@pytest.fixture(scope="module")
def lmcache_port(cluster):
    with lmcache_server(documented_config("lmcache", cluster.owners[0].socket, **PATIENT)) as port:
        yield port


@pytest.fixture(scope="module")
def servers(model, lmcache_port):
    with serving(model, [], FLAGS + on_lmcache(lmcache_port)) as started:
        yield started


def in_worker(server, method):
    """vLLM turns a result into text."""
    return json.loads(server.call("/collective_rpc", {"method": method}))["results"][0]


def store(server, tokens):
    server.complete(tokens, 1)
    server.finish_saves_and_forget()


@contextmanager
def loading(server, tokens, then):
    """Gives the threads of clients, and the future of an answer whose load is under way."""
    in_worker(server, "hold_next_load")
    with ThreadPoolExecutor(2) as clients:
        answer = clients.submit(server.complete, tokens)
        wait_until(
            lambda: in_worker(server, "holds_a_load") == "True", "it loads", REQUEST_PATIENCE
        )
        try:
            yield clients, answer
        finally:
            in_worker(server, then)


def test_a_failed_load_is_recomputed_with_the_window_before_it(servers):
    (plain, server), tokens = servers, prompt("a failed load", 1100)
    store(server, tokens[:800])
    server.complete(tokens[:600], 1)  # The load that fails goes on from vLLM's own hit.
    with loading(server, tokens, then="fail_load") as (_, answer):
        pass
    server.finish_saves_and_forget()
    later, reference = server.complete(tokens), plain.complete(tokens)
    answer.result().check_against(reference)
    later.check_against(reference)
    assert later.cached_tokens == 1024


@pytest.mark.parametrize(("limit", "stored"), [(256, 256), (256.0, 256), ("256", 0), (-1, 0)])
def test_a_requests_limit_on_its_stores_ends_no_server(servers, limit, stored):
    server, tokens = servers[1], prompt(repr(limit), 600)
    server.complete(tokens, 1, kv_transfer_params={"lmcache.max_offload_tokens": limit})
    server.finish_saves_and_forget()
    assert server.complete(tokens, 1).cached_tokens == stored


def test_parameters_that_are_no_object_end_no_server(servers):
    server = servers[1]
    server.complete(prompt("a zero", 20), 1, vllm_xargs={"kv_transfer_params": 0})
    server.complete(prompt("after a zero", 20), 1)


def impatient(lmcache_port):
    flag, transfer = on_lmcache(lmcache_port)
    transfer = json.loads(transfer)
    transfer["kv_connector_extra_config"]["lmcache.mp.heartbeat_interval"] = 5
    return [*FLAGS, flag, json.dumps(transfer)]


def test_a_reset_does_not_wait_for_a_load_that_was_given_up(servers, model, lmcache_port):
    tokens, other = prompt("a load that is given up", 600), prompt("after its reset", 1200)
    few_pages = ["--max-model-len", 1280, "--num-gpu-blocks-override", 60]
    with serving(model, impatient(lmcache_port) + few_pages) as (server,):
        store(server, tokens)
        with loading(server, tokens, then="finish_load") as (_, answer):
            answer.result(REQUEST_PATIENCE)
            server.forget()
            server.call("/pause?clear_cache=true", {})
            server.call("/resume", {})
            server.complete(other, 1)
            assert server.metric("kv_cache_usage_perc") > 0
        server.complete(other).check_against(servers[0].complete(other))
        wait_until(lambda: server.metric("kv_cache_usage_perc") == 0, "no page is held")


def test_a_stalled_load_is_recomputed_in_other_pages(servers, model, lmcache_port):
    plain, tokens, other = servers[0], prompt("a stalled load", 600), prompt("beside it", 600)
    with serving(model, impatient(lmcache_port)) as (server,):
        store(server, tokens)
        with loading(server, tokens, then="finish_load") as (_, answer):
            answer.result(REQUEST_PATIENCE).check_against(plain.complete(tokens))
            server.complete(other, 1)
        server.complete(other).check_against(plain.complete(other))
        wait_until(lambda: server.metric("kv_cache_usage_perc") == 0, "no page is held")


def test_a_reset_of_running_requests_waits_for_a_load_while_others_are_served(servers):
    plain, server = servers
    tokens, other = prompt("during a reset", 600), prompt("meanwhile", 600)
    store(server, tokens)
    store(server, other)
    waits = server.log().count("a reset waits")
    with loading(server, tokens, then="finish_load") as (clients, answer):
        reset = clients.submit(server.call, "/reset_prefix_cache?reset_running_requests=true", {})
        wait_until(
            lambda: reset.done() or server.log().count("a reset waits") > waits,
            "the reset has arrived",
            REQUEST_PATIENCE,
        )
        meanwhile = server.complete(other)
        assert not reset.done(), reset.result()
    assert json.loads(reset.result())["success"]
    assert meanwhile.cached_tokens == 0, "a new load could put the reset off for ever"
    meanwhile.check_against(plain.complete(other))
    answer.result().check_against(plain.complete(tokens))


def test_running_requests_can_be_reset_during_a_load_in_the_callers_process(model, lmcache_port):
    command = [sys.executable, "-m", "vllm_in_process", "reset_during_a_load", model]
    subprocess.run(
        [*command, on_lmcache(lmcache_port)[1]], env=os.environ | ENVIRONMENT, check=True
    )


def test_only_a_sleep_waits_for_a_stalled_load_in_the_callers_process(model, lmcache_port):
    command = [sys.executable, "-m", "vllm_in_process", "reset_and_sleep_in_a_stall", model]
    subprocess.run(
        [*command, impatient(lmcache_port)[-1]], env=os.environ | ENVIRONMENT, check=True
    )


def test_a_request_goes_on_after_a_ctrl_c_has_cost_it_its_load(model, lmcache_port):
    command = [sys.executable, "-m", "vllm_in_process", "interrupt_a_load", model]
    subprocess.run(
        [*command, on_lmcache(lmcache_port)[1]], env=os.environ | ENVIRONMENT, check=True
    )
