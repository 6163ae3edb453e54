"""LMCache's server stays well, but a connection breaks under a load. Then vLLM falls silent."""

import json
import select
import socket
import socketserver
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import psutil
import pytest

from engines import PATIENT, documented_config, lmcache_server
from harness import wait_until
from known_bugs import known_bug, promise
from random_model import prompt, write_model
from vllm_servers import REQUEST_PATIENCE, on_lmcache, serving

pytestmark = pytest.mark.timeout(1800)

PAGES = ["--block-size", 32, "--max-model-len", 1280, "--num-gpu-blocks-override", 60]
MARK = "the-lost-load"
SILENCE = 40  # Seconds after which LMCache forgets a worker: four of its heartbeats.


class Link(socketserver.ThreadingTCPServer):
    """Breaks the second connection that names the request, once. The first is the scheduler's."""

    daemon_threads = True

    def __init__(self, port):
        super().__init__(("127.0.0.1", 0), None)
        self.port, self.namers = port, set()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, client, _):
        with suppress(OSError), socket.create_connection(("127.0.0.1", self.port)) as server:
            while data := (source := select.select([client, server], [], [])[0][0]).recv(1 << 20):
                if MARK.encode() in data and client not in self.namers:
                    self.namers.add(client)
                    if len(self.namers) == 2:
                        return
                (server if source is client else client).sendall(data)


SMALL, CONTROL, LARGE = prompt("small", 300), prompt("control", 1100), prompt(1100, 1100)


@pytest.fixture(scope="module")
def lmcache_log(tmp_path_factory):
    return tmp_path_factory.mktemp("lmcache") / "log"


@pytest.fixture(scope="module")
def server(cluster, tmp_path_factory, lmcache_log):
    """It has given up that load."""
    with ExitStack() as stack:
        adapter = documented_config("lmcache", cluster.owners[0].socket, **PATIENT)
        output = {"stdout": stack.enter_context(lmcache_log.open("w")), "stderr": subprocess.STDOUT}
        lmcache = lmcache_server(adapter, "--worker-reap-timeout-seconds", SILENCE, **output)
        link = stack.enter_context(Link(stack.enter_context(lmcache)))
        stack.callback(link.shutdown)
        flag, text = on_lmcache(link.server_address[1])
        transfer = json.loads(text)
        transfer["kv_connector_extra_config"]["lmcache.mp.mp_transfer_mode"] = "lmcache_driven"
        flags = [*PAGES, flag, json.dumps(transfer)]
        (server,) = stack.enter_context(
            serving(write_model(tmp_path_factory.mktemp("model")), flags)
        )
        for tokens in (SMALL, CONTROL, LARGE):
            server.complete(tokens)
            server.finish_saves_and_forget()
        server.complete(SMALL, request_id=MARK)
        assert "a load has stalled" in server.log()  # 8 of the 59 pages stay held.
        yield server


def test_a_request_that_waited_for_room_runs_after_its_load(server):
    assert server.complete(CONTROL).cached_tokens == 1024  # It had room at once.
    with ThreadPoolExecutor() as clients:
        busy = clients.submit(server.complete, prompt("busy", 700), 400)
        wait_until(lambda: server.metric("kv_cache_usage_perc") > 0.5, "too few pages are free")
        waiting = clients.submit(server.complete, LARGE)
        wait_until(lambda: server.metric("num_requests_waiting"), "the hit waits for room")
        busy.result(REQUEST_PATIENCE)
        assert waiting.result(REQUEST_PATIENCE).cached_tokens == 1024


@known_bug(610)
def test_the_pages_of_a_load_whose_connection_broke_come_back(server):
    server.forget()
    with promise():
        wait_until(lambda: server.metric("kv_cache_usage_perc") == 0, "no page is held", 3)


@known_bug(1647)
def test_a_worker_that_lmcache_has_forgotten_registers_again(server, lmcache_log):
    with ExitStack() as stack:
        for process in psutil.Process(server._process.pid).children(recursive=True):
            process.suspend()
            stack.callback(process.resume)
        wait_until(lambda: "Reaped" in lmcache_log.read_text(), "it is forgotten", 5 * SILENCE)

    def hits():
        server.forget()
        return server.complete(prompt("forgotten", 300)).cached_tokens

    hits()
    with promise():
        wait_until(hits, "a new prompt is stored and loaded", SILENCE / 2)
