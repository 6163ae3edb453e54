"""Starts, asks and ends an engine's server, in this Python and on this host alone."""

from __future__ import annotations

import json
import os
import re
import secrets
import signal
import socket
import subprocess
import sys
import tempfile
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from itertools import pairwise
from typing import Any, ClassVar, Self

from poolkv.integrations.qualify.comparison import Answer, NotQualified, Prompt

_HOST = "127.0.0.1"
_NO_USAGE_REPORTS = {"DO_NOT_TRACK": "1", "VLLM_NO_USAGE_STATS": "1"}
_ANSWER_TOKENS = 8
_LOG_BYTES_SHOWN = 6000
_START_SECONDS = 3600  # A large model may be downloaded and compiled first.
_REQUEST_SECONDS = 300
_STOP_SECONDS = 30
_POLL_SECONDS = 0.5


class Server(ABC):
    """It runs within a `with`. A failure there comes with the end of its log."""

    command: ClassVar[tuple[str, ...]]
    backend: ClassVar[str]
    flag: ClassVar[str]
    """It names the backend. Without the pool, all flags that begin as `_pool_flags` does go."""
    _pool_flags: ClassVar[str]

    def __init__(self, arguments: list[str], environment: dict[str, str], port: int | None) -> None:
        self._arguments = arguments
        self._environment = environment | _NO_USAGE_REPORTS
        self._port = port or 0

    @classmethod
    def without_pool(cls, arguments: list[str]) -> list[str]:
        kept, is_value = [], False
        for each in arguments:
            is_flag = each.replace("_", "-").startswith(cls._pool_flags)
            if not (is_flag or is_value):
                kept.append(each)
            is_value = is_flag and "=" not in each
        return kept

    @classmethod
    def uses_pool(cls, arguments: list[str]) -> bool:
        return cls.backend in str(arguments) and cls.backend not in str(cls.without_pool(arguments))

    def __enter__(self) -> Self:
        # This fails if the port is taken, or we would ask another server.
        with socket.create_server((_HOST, self._port)) as listener:
            self._port = listener.getsockname()[1]
        address = ["--host", _HOST, "--port", str(self._port)]
        self._log = tempfile.TemporaryFile()
        self._process = subprocess.Popen(
            [sys.executable, "-m", *self.command, *self._arguments, *address],
            env=self._environment,
            stdin=subprocess.DEVNULL,
            stdout=self._log,
            stderr=self._log,
            start_new_session=True,
        )
        try:
            self._wait_until(lambda: self.accepts("/health"), "start", _START_SECONDS)
        except BaseException as error:
            self.__exit__(None, error, None)
            raise
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        self._log.seek(0, os.SEEK_END)
        end = self._log.tell()  # Its farewell would hide what went wrong.
        self._process.terminate()
        with suppress(subprocess.TimeoutExpired):
            self._process.wait(_STOP_SECONDS)
        with suppress(ProcessLookupError):
            os.killpg(self._process.pid, signal.SIGKILL)
        self._process.wait()
        with self._log as log:
            if isinstance(error, NotQualified):
                tail = os.pread(log.fileno(), end, 0)[-_LOG_BYTES_SHOWN:].decode(errors="replace")
                print(f"The end of the server's log:\n{tail}", file=sys.stderr)

    @abstractmethod
    def answer(self, prompt: Prompt) -> Answer:
        """Greedily."""

    @abstractmethod
    def answer_and_save(self, prompt: Prompt) -> Answer:
        """Returns once the prompt's blocks are in the pool."""

    @abstractmethod
    def check_loads(self, count: int) -> None:
        """That so many requests were given what they had found in the pool."""

    def call(self, path: str, body: dict[str, Any] | None = None) -> str:
        method, data = ("GET", None) if body is None else ("POST", json.dumps(body))
        headers = {"Content-Type": "application/json"}
        if key := self._key_for(path):
            headers["Authorization"] = f"Bearer {key}"
        try:
            with closing(HTTPConnection(_HOST, self._port, _REQUEST_SECONDS)) as connection:
                connection.request(method, path, data, headers)
                response = connection.getresponse()
                text = response.read().decode()
        except (OSError, HTTPException) as error:
            raise NotQualified(f"the server did not answer {path}: {error}") from error
        if response.status != 200:
            raise NotQualified(f"the server answered {path} with {response.status}: {text}")
        return text

    def accepts(self, path: str, body: dict[str, Any] | None = None) -> bool:
        with suppress(NotQualified):
            self.call(path, body)
            return True
        return False

    @abstractmethod
    def _key_for(self, path: str) -> str | None: ...

    def _value_of(self, flag: str) -> str | None:
        for word, following in pairwise([*self._arguments, ""]):
            name, is_joined, value = word.partition("=")
            if name == flag:
                return value if is_joined else following
        return None

    def _wait_until(self, condition: Callable[[], bool], what: str, seconds: float) -> None:
        deadline = time.monotonic() + seconds
        while not condition():
            if self._process.poll() is not None:
                raise NotQualified(f"the server ended before it could {what}")
            if time.monotonic() > deadline:
                raise NotQualified(f"the server did not {what} within {seconds} s")
            time.sleep(_POLL_SECONDS)


class Vllm(Server):
    command = ("vllm.entrypoints.cli.main", "serve")
    backend = "PoolKVConnector"
    flag = _pool_flags = "--kv-transfer-config"

    def __init__(self, arguments: list[str], environment: dict[str, str], port: int | None) -> None:
        """With the counts that it must show, and a key that replaces one from any other place."""
        self._key = secrets.token_hex()
        kept = (each for each in arguments if each.replace("_", "-") != "--disable-log-stats")
        added = ["--enable-prompt-tokens-details", "--api-key", self._key]
        super().__init__([*kept, *added], environment, port)

    def answer(self, prompt: Prompt, **more: object) -> Answer:
        body = {"prompt": prompt, "max_tokens": _ANSWER_TOKENS, "temperature": 0, "logprobs": 0}
        body |= {"ignore_eos": True, "return_token_ids": True, "return_tokens_as_token_ids": True}
        reply = json.loads(self.call("/v1/completions", body | more))
        choice, details = reply["choices"][0], reply["usage"]["prompt_tokens_details"] or {}
        logprobs = choice["logprobs"]["token_logprobs"]
        return Answer(choice["token_ids"], logprobs, details.get("cached_tokens", 0))

    def answer_and_save(self, prompt: Prompt) -> Answer:
        return self.answer(prompt, kv_transfer_params={"do_remote_decode": True})

    def check_loads(self, count: int) -> None:
        """vLLM reports as cached what a lookup found, even if it then had to compute it."""
        hits = re.compile(r'^vllm:poolkv_requests_total{.*outcome="hit".*} (\S+)$', re.MULTILINE)
        if sum(map(float, hits.findall(self.call("/metrics")))) < count:
            raise NotQualified("the server found blocks, and failed to load them")

    def _key_for(self, path: str) -> str | None:
        return self._key


class Sglang(Server):
    command = ("sglang.launch_server",)
    backend = "PoolKVStorage"
    flag = "--hicache-storage-backend-extra-config"
    _pool_flags = "--hicache-storage-backend"

    def answer(self, prompt: Prompt) -> Answer:
        sampling = {"temperature": 0, "max_new_tokens": _ANSWER_TOKENS, "ignore_eos": True}
        body = {"input_ids": prompt, "sampling_params": sampling, "return_logprob": True}
        details = json.loads(self.call("/generate", body))["meta_info"]
        logprobs, tokens, _texts = zip(*details["output_token_logprobs"], strict=True)
        return Answer([*tokens], [*logprobs], details["cached_tokens"])

    def answer_and_save(self, prompt: Prompt) -> Answer:
        answer = self.answer(prompt)
        # SGLang refuses a flush while it has a backup under way.
        self._wait_until(lambda: self.accepts("/flush_cache", {}), "save", _REQUEST_SECONDS)
        return answer

    def check_loads(self, count: int) -> None:
        """SGLang reports as cached only what it has loaded."""

    def _key_for(self, path: str) -> str | None:
        of_admin = None if path == "/generate" else self._value_of("--admin-api-key")
        return of_admin or self._value_of("--api-key")


SERVERS: dict[str, type[Server]] = {"sglang": Sglang, "vllm": Vllm}
