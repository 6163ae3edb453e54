"""LMCache's server stalls between a request's lookup and its load."""

import json
import select
import socket
import socketserver
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress

import pytest
from test_stalled_lmcache import child_with_argument

from engines import PATIENT, documented_config, lmcache_server
from harness import wait_until
from random_model import prompt, write_model
from vllm_servers import REQUEST_PATIENCE, on_lmcache, serving

pytestmark = pytest.mark.timeout(1800)

PAGES = ["--block-size", 32, "--max-model-len", 1280, "--num-gpu-blocks-override", 60]
MARK = "the-stalled-request"


class Relay(socketserver.ThreadingTCPServer):
    """Stops the server as a second connection names the request. The first is the scheduler's."""

    daemon_threads = True

    def __init__(self, port):
        super().__init__(("127.0.0.1", 0), None)
        self.port, self.lmcache, self.namers = port, child_with_argument(str(port)), set()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, client, _):
        with suppress(OSError), socket.create_connection(("127.0.0.1", self.port)) as server:
            while data := (source := select.select([client, server], [], [])[0][0]).recv(1 << 20):
                if MARK.encode() in data and client not in self.namers:
                    self.namers.add(client)
                    if len(self.namers) == 2:
                        self.lmcache.suspend()
                (server if source is client else client).sendall(data)


def test_requests_that_fit_are_served_after_a_load_was_given_up(cluster, tmp_path):
    with ExitStack() as stack:
        clients = stack.enter_context(ThreadPoolExecutor())
        adapter = documented_config("lmcache", cluster.owners[0].socket, **PATIENT)
        relay = stack.enter_context(Relay(stack.enter_context(lmcache_server(adapter))))
        stack.callback(relay.shutdown)
        flag, text = on_lmcache(relay.server_address[1])
        transfer = json.loads(text)
        transfer["kv_connector_extra_config"]["lmcache.mp.mp_transfer_mode"] = "lmcache_driven"
        flags = [*PAGES, flag, json.dumps(transfer)]
        (server,) = stack.enter_context(serving(write_model(tmp_path), flags))
        stack.callback(relay.lmcache.kill)
        tokens = prompt(1100, 1100)  # It does not fit twice.
        computed = server.complete(tokens)
        server.finish_saves_and_forget()

        stalled = clients.submit(server.complete, tokens, request_id=MARK)
        wait_until(lambda: len(relay.namers) == 2, "the load has begun")
        server.complete(prompt("while the load is awaited", 20))
        wait_until(lambda: "a load has stalled" in server.log(), "it is given up", REQUEST_PATIENCE)
        answered = wait([clients.submit(server.complete, prompt("afterwards", 20))], 45).done
        usage = server.metric("kv_cache_usage_perc")
        relay.lmcache.resume()
        stalled.result().check_against(computed)
        server.finish_saves_and_forget()
        assert answered, f"a request for one page waited, with {usage:.0%} of them in use"
