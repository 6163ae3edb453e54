"""LMCache's server restarts, and misses no heartbeat. Then it crashes before a load."""

import json
import signal
from contextlib import ExitStack

import pytest
from test_stalled_lmcache import child_with_argument

from engines import PATIENT, documented_config, lmcache_server
from harness import PATIENCE, accepts_connections, running, wait_until
from random_model import prompt, write_model
from vllm_servers import REQUEST_PATIENCE, on_lmcache, serving

pytestmark = pytest.mark.timeout(1800)

HEARTBEAT = 30  # A ping waits for as long, and so outlasts the restart.


@pytest.mark.parametrize("mode", ["lmcache_driven", "engine_driven"])
def test_vllm_uses_lmcache_again_after_a_quick_restart(start_cluster, tmp_path, mode):
    cluster = start_cluster()  # Its own, since all of its values are counted.
    with ExitStack() as stack:
        adapter = documented_config("lmcache", cluster.owners[0].socket, **PATIENT)
        port = stack.enter_context(lmcache_server(adapter))
        lmcache = child_with_argument(str(port))
        flag, text = on_lmcache(port)
        transfer = json.loads(text)
        transfer["kv_connector_extra_config"] |= {
            "lmcache.mp.mp_transfer_mode": mode,
            "lmcache.mp.heartbeat_interval": HEARTBEAT,
        }
        flags = [flag, json.dumps(transfer), "--worker-extension-cls", "vllm_edits.Edits"]
        (server,) = stack.enter_context(serving(write_model(tmp_path), flags))
        tokens = prompt("restarted", 600)
        computed = server.complete(tokens)
        server.finish_saves_and_forget()
        wait_until(lambda: cluster.status()["values"] == 2, "the pool has the chunks")

        command = lmcache.cmdline()
        lmcache.kill()
        wait_until(lambda: not accepts_connections(port), "it has ended")
        restarted = stack.enter_context(running(*command))
        wait_until(lambda: accepts_connections(port), "it is back", REQUEST_PATIENCE)
        wait_until(lambda: "Finished re-registering" in server.log(), "it is told", 5 * HEARTBEAT)

        def loads_them():
            server.finish_saves_and_forget()
            answer = server.complete(tokens)
            answer.check_against(computed)
            return answer.cached_tokens == 512

        wait_until(loads_them, "the chunks are loaded", REQUEST_PATIENCE)

        server.finish_saves_and_forget()
        crash = {"method": "kill_before_next_load", "args": [str(restarted.pid)]}
        server.call("/collective_rpc", crash)
        server.complete(tokens).check_against(computed)
        assert restarted.wait(PATIENCE) == -signal.SIGKILL
