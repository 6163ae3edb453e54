"""Real `vllm serve` processes, on the CPU."""

from __future__ import annotations

import json
import logging
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass
from http.client import HTTPException
from pathlib import Path

import psutil

from engines import documented_config, documented_json
from harness import MIB, PATIENCE, Node, free_port, wait_until

# Seconds. Only a failing test waits this long.
START_PATIENCE = 900
REQUEST_PATIENCE = 240

PROGRAMS = Path(sys.executable).parent
VLLM = (PROGRAMS / "vllm",)
FORKING = (sys.executable, "-m", "vllm_forking")
ENVIRONMENT = {
    "HF_HUB_OFFLINE": "1",
    "TORCH_COMPILE_DISABLE": "1",
    "VLLM_CPU_OMP_THREADS_BIND": "nobind",
    "VLLM_ENABLE_V1_MULTIPROCESSING": "0",  # A single rank then shares the scheduler's process.
    "VLLM_NO_USAGE_STATS": "1",
    "VLLM_SERVER_DEV_MODE": "1",  # For resetting the cache and reloading weights.
    "VLLM_ALLOW_RUNTIME_LORA_UPDATING": "1",
    "PYTHONPATH": f"{Path(__file__).parent}:{os.getenv('PYTHONPATH', '')}".rstrip(":"),
    "VLLM_HOST_IP": "127.0.0.1",
    "GLOO_SOCKET_IFNAME": "lo",
    "LMCACHE_MP_TRANSFER_MODE": "engine_driven",
}
RECORDING = ["--worker-extension-cls", "vllm_saved.Saved"]  # For `take_saved`.

# Of a log-probability. Rounding moves one by much less, and a wrong block by much more.
TOLERANCE = 0.002


@dataclass(frozen=True)
class Answer:
    tokens: list[int]
    logprobs: list[float]
    margin: float  # By which the closest of those tokens beat the next best.
    cached_tokens: int

    def check_against(self, reference: Answer) -> None:
        assert reference.margin > TOLERANCE, "rounding could decide this prompt: choose another"
        assert self.tokens == reference.tokens
        assert all(
            abs(ours - theirs) < TOLERANCE
            for ours, theirs in zip(self.logprobs, reference.logprobs, strict=True)
        ), (self.logprobs, reference.logprobs)


class Server:
    """It chooses its own port, since another process could take ours during its long start."""

    def __init__(
        self, model: Path, *flags: object, threads: int = 1, program: tuple = VLLM
    ) -> None:
        self._folder = Path(tempfile.mkdtemp(prefix="poolkv-vllm-"))
        command = [*program, "serve", model, "--served-model-name", "model"]
        command += ["--host", "127.0.0.1", "--port", 0, "--disable-uvicorn-access-log"]
        command += ["--skip-tokenizer-init", "--enforce-eager", "--enable-prompt-tokens-details"]
        command += ["--kv-cache-memory-bytes", 64 * MIB, "--gpu-memory-utilization", 0.01]
        # So that rounding, which varies with the batch, does not decide a token.
        command += ["--dtype", "float32"]
        command += ["--max-num-batched-tokens", 384, "--max-num-seqs", 8, *flags]
        own = {"OMP_NUM_THREADS": str(threads), "TMPDIR": str(self._folder)}
        # Data-parallel engines pick five ports long before they listen, when others may have them.
        own["VLLM_PORT"] = str(free_port(count=5))
        with (self._folder / "log").open("ab") as log:
            self._process = subprocess.Popen(
                list(map(str, command)),
                env=os.environ | ENVIRONMENT | own,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self.url = ""

    def log(self) -> str:
        return (self._folder / "log").read_text(errors="replace")

    def wait_until_ready(self) -> None:
        deadline = time.monotonic() + START_PATIENCE
        while not any(map(self._finds_api_at, self._ports())):
            assert self._process.poll() is None, "the server ended"
            assert time.monotonic() < deadline, "gave up waiting until the server is ready"
            time.sleep(0.5)

    def _ports(self) -> list[int]:
        with suppress(psutil.Error):  # It may be ending as we look.
            sockets = psutil.Process(self._process.pid).net_connections("tcp")
            return [each.laddr.port for each in sockets if each.status == psutil.CONN_LISTEN]
        return []

    def _finds_api_at(self, port: int) -> bool:
        """With data parallelism it has other ports too, which never answer."""
        self.url = f"http://127.0.0.1:{port}"
        return self.is_healthy(timeout=2)

    def is_healthy(self, timeout: float = REQUEST_PATIENCE) -> bool:
        with suppress(OSError, HTTPException):
            urllib.request.urlopen(self.url + "/health", timeout=timeout).close()
            return True
        return False

    def call(self, path: str, body: dict | None = None, engine: int | None = None) -> str:
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(
            self.url + path, data, {"Content-Type": "application/json"}
        )
        if engine is not None:
            request.add_header("X-data-parallel-rank", str(engine))
        with urllib.request.urlopen(request, timeout=REQUEST_PATIENCE) as response:
            return response.read().decode()

    def complete(
        self, prompt: list[int], max_tokens: int = 8, engine: int | None = None, **options: object
    ) -> Answer:
        body = {"model": "model", "prompt": prompt, "max_tokens": max_tokens, "temperature": 0}
        body |= {"ignore_eos": True, "logprobs": 2, "return_token_ids": True}
        body |= {"return_tokens_as_token_ids": True}
        reply = json.loads(self.call("/v1/completions", body | options, engine))
        choice = reply["choices"][0]
        assert len(choice["token_ids"]) == max_tokens
        best_two = [sorted(top.values())[-2:] for top in choice["logprobs"]["top_logprobs"]]
        return Answer(
            choice["token_ids"],
            choice["logprobs"]["token_logprobs"],
            min(best - second for second, best in best_two),
            (reply["usage"]["prompt_tokens_details"] or {}).get("cached_tokens", 0),
        )

    def forget(self) -> None:
        """A reset waits for the saves, but not for transfers that have stalled."""
        wait_until(
            lambda: json.loads(self.call("/reset_prefix_cache", {}))["success"],
            "no request holds a page",
        )

    def finish_saves_and_forget(self) -> None:
        self.forget()
        wait_until(lambda: self.metric("kv_cache_usage_perc") == 0, "the server holds no page")

    def take_saved(self) -> list[tuple[bytes, int]]:
        """The key and the size of each value that a rank has saved since the last call."""
        ranks = json.loads(self.call("/collective_rpc", {"method": "take_saved"}))["results"]
        return [(bytes.fromhex(key), size) for rank in ranks for key, size in json.loads(rank)]

    def metric(self, name: str, label: str = "") -> float:
        sample = re.compile(rf"^vllm:{name}{{.*{label}.*}} (\S+)$", re.MULTILINE)
        return sum(map(float, sample.findall(self.call("/metrics"))))

    def close(self) -> None:
        """Asks first, since a server that is killed leaves its shared memory behind."""
        shared = set()
        with suppress(psutil.Error):
            for process in psutil.Process(self._process.pid).children(recursive=True):
                shared.update(each.path for each in process.memory_maps())
        self._process.terminate()
        with suppress(subprocess.TimeoutExpired):
            self._process.wait(PATIENCE)
        with suppress(ProcessLookupError):
            os.killpg(self._process.pid, signal.SIGKILL)
        self._process.wait()
        for path in shared:
            if path.startswith("/dev/shm/vllm_dist_"):  # Its ranks leave these in any case.
                Path(path).unlink(missing_ok=True)
        # pytest shows this only for a test that failed.
        logging.info("vllm serve:\n%s", self.log()[-30000:])
        shutil.rmtree(self._folder)


def on_lmcache(port: int, **changes: str) -> list[str]:
    config = documented_json("lmcache")[1] | changes
    address = {"lmcache.mp.host": "tcp://127.0.0.1", "lmcache.mp.port": port}
    config["kv_connector_extra_config"] |= address
    return ["--kv-transfer-config", json.dumps(config)]


def on_poolkv(owner: Node, **settings: object) -> list[str]:
    return ["--kv-transfer-config", json.dumps(documented_config("vllm", owner.socket, **settings))]


@contextmanager
def serving(model: Path, *flags_of_each: list, **options) -> Iterator[list[Server]]:
    """Starts the servers side by side."""
    with ExitStack() as stack:
        servers = [
            stack.enter_context(closing(Server(model, *flags, **options)))
            for flags in flags_of_each
        ]
        for server in servers:
            server.wait_until_ready()
        yield servers
