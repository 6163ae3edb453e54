"""LMCache's server stalls before a store."""

import json
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import psutil
import pytest

from engines import PATIENT, documented_config, lmcache_server
from harness import wait_until
from random_model import prompt, write_model
from vllm_servers import REQUEST_PATIENCE, on_lmcache, serving

pytestmark = pytest.mark.timeout(1800)

TOKENS = prompt("stalled", 600)
FEW_PAGES = ["--block-size", 32, "--max-model-len", 1280, "--num-gpu-blocks-override", 80]


def child_with_argument(argument: str) -> psutil.Process:
    """Not by `process_iter`, which skips a process whose id it remembers as another's."""
    (child,) = (each for each in psutil.Process().children() if argument in each.cmdline())
    return child


@pytest.fixture
def stalled(cluster, tmp_path, request):
    """vLLM, LMCache's stopped server, and the answer whose chunks that has yet to copy.

    It copies them by itself, as it does on a GPU.
    """
    with ExitStack() as stack:
        adapter = documented_config("lmcache", cluster.owners[0].socket, **PATIENT)
        port = stack.enter_context(lmcache_server(adapter))
        lmcache = child_with_argument(str(port))
        flag, text = on_lmcache(port)
        transfer = json.loads(text)
        transfer["kv_connector_extra_config"] |= {
            "lmcache.mp.mp_transfer_mode": "lmcache_driven",
            "lmcache.mp.heartbeat_interval": 5,
        }
        flags = [*FEW_PAGES, flag, json.dumps(transfer), *getattr(request, "param", ())]
        (server,) = stack.enter_context(serving(write_model(tmp_path), flags))
        lmcache.suspend()
        stack.callback(lmcache.kill)
        # A worker's heartbeat begins with its first store, so it does send that one.
        answer = server.complete(TOKENS)
        wait_until(
            lambda: server.log().count("entering degraded mode") >= 2,
            "both the scheduler and the worker miss LMCache's server",
            REQUEST_PATIENCE,
        )
        yield server, lmcache, answer


def test_pages_are_not_reused_while_it_may_still_copy_them(cluster, stalled):
    server, lmcache, computed = stalled
    server.forget()  # Neither this nor a pause waits for it.
    server.call("/pause?clear_cache=true", {})
    server.call("/resume", {})
    for index in range(4):
        server.complete(prompt(f"other {index}", 1100), 1)
    lmcache.resume()
    wait_until(lambda: cluster.status()["values"], "it has stored a chunk", REQUEST_PATIENCE)

    def loads_them():
        server.finish_saves_and_forget()
        answer = server.complete(TOKENS)
        answer.check_against(computed)
        return answer.cached_tokens

    wait_until(loads_them, "the chunks are loaded", REQUEST_PATIENCE)


@pytest.fixture
def clients(stalled):
    with ThreadPoolExecutor(16) as threads:
        yield threads
        stalled[1].resume()  # So that all their requests end.


with_40_pages = pytest.mark.parametrize(
    "stalled", [["--max-model-len", 1024, "--num-gpu-blocks-override", 40]], indirect=True
)


@with_40_pages
def test_running_requests_are_preempted_beside_a_given_up_store(stalled, clients):
    """Each grows from 4 pages to 8, and 23 are free beside the store's."""
    server = stalled[0]
    calls = [clients.submit(server.complete, prompt(index, 120), 120) for index in range(6)]
    for call in calls:
        call.result(REQUEST_PATIENCE)


@with_40_pages
def test_a_request_that_does_not_fit_beside_it_holds_up_no_other(stalled, clients):
    server = stalled[0]
    clients.submit(server.complete, prompt("large", 900), 1)
    wait_until(lambda: server.metric("num_requests_waiting"), "it waits", REQUEST_PATIENCE)
    server.complete(prompt("small", 20))


def test_a_clear_fails_and_they_are_free_again_once_it_has_died(stalled):
    server, lmcache, computed = stalled
    cleared = server.call("/reset_prefix_cache?reset_external=true", {})
    assert not json.loads(cleared)["success"]
    lmcache.kill()
    wait_until(lambda: server.metric("kv_cache_usage_perc") == 0, "no page is held")
    server.finish_saves_and_forget()
    server.complete(TOKENS).check_against(computed)


def test_a_store_that_gets_no_room_in_its_shared_memory_in_time_is_only_missed(cluster, tmp_path):
    memory = Path("/dev/shm", f"lmcache_l1_pool_{uuid.uuid4().hex}")
    shared = ["--shm-name", memory.name, "--no-l1-use-lazy", "--l1-size-gb", 0.03]
    with ExitStack() as stack:
        stack.callback(memory.unlink, missing_ok=True)
        adapter = documented_config("lmcache", cluster.owners[0].socket, **PATIENT)
        port = stack.enter_context(lmcache_server(adapter, *shared))
        lmcache = child_with_argument(str(port))
        flag, text = on_lmcache(port)
        transfer = json.loads(text)
        transfer["kv_connector_extra_config"]["lmcache.mp.heartbeat_interval"] = 5
        flags = [
            *FEW_PAGES,
            flag,
            json.dumps(transfer),
            "--worker-extension-cls",
            "vllm_edits.Edits",
        ]
        (server,) = stack.enter_context(serving(write_model(tmp_path), flags))
        server.call("/collective_rpc", {"method": "shorten_timeout_of_lmcache_transfers"})
        lmcache.suspend()
        stack.callback(lmcache.kill)

        computed = server.complete(TOKENS)
        wait_until(
            lambda: "LMCache has missed a store" in server.log(), "it times out", REQUEST_PATIENCE
        )
        wait_until(lambda: server.metric("kv_cache_usage_perc") == 0, "no page is held")
        server.finish_saves_and_forget()
        server.complete(TOKENS).check_against(computed)
