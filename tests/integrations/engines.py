"""The tests use the configuration that the documents tell people to paste."""

import json
import re
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from unittest import mock

import poolkv
from harness import PATIENCE, ROOT, Node, accepts_connections, free_port, running, wait_until
from poolkv.integrations import _cache, _rest

LMCACHE = [sys.executable, "-m", "lmcache.cli.main"]


def documented_json(engine: str) -> list[dict]:
    """Of each command on the engine's page."""
    page = (ROOT / "docs/using" / f"{engine}.md").read_text()
    return [*map(json.loads, re.findall(r"'(\{.*?\})'", page, re.DOTALL))]


def documented_config(engine: str, socket: str, **settings: object) -> dict:
    """The JSON in the first command of the engine's page, with poolkv's settings replaced."""
    text = json.dumps(documented_json(engine)[0])
    replacement = json.dumps({"socket": socket, **settings})[1:-1]
    return json.loads(text.replace('"socket": "/run/poolkv/owner.sock"', replacement))


# For tests in which everything should hit, however busy the machine is.
PATIENT = {"lookup_timeout": 60, "timeout": 60}
# For tests in which the store is down.
HASTY = {"lookup_timeout": 0.2, "timeout": 0.2}


@contextmanager
def frozen(owner: Node) -> Iterator[None]:
    with owner.paused():
        time.sleep(1.1)  # Until its serving lease ends, workers rightly go on hitting its copies.
        yield


@contextmanager
def unanswered_loads() -> Iterator[None]:
    """As when the holders die after the lookup. The backend's rest then outlasts the test."""
    load, silent = _cache.BlockCache.load, mock.Mock()
    silent.restore_into.side_effect = poolkv.Retry("no holder answers")
    silent.contains_many = silent.get_many_into = lambda keys, *_, **__: (
        [poolkv.Retry("too late")] * len(keys)
    )

    def load_in_vain(cache, names, blocks, deadline):
        with mock.patch.object(deadline, "calls_of", return_value=silent):
            return load(cache, names, blocks, deadline)

    with (
        mock.patch.object(_cache.BlockCache, "load", load_in_vain),
        mock.patch.object(_rest, "_PAUSE_SECONDS", 3600),
    ):
        yield


@contextmanager
def lmcache_server(adapter: dict, *more_flags: object, **options) -> Iterator[int]:
    """Gives its port."""
    port, http_port = free_port(), free_port()
    flags = ["--port", port, "--http-host", "127.0.0.1", "--http-port", http_port]
    flags += ["--l1-size-gb", 0.25, "--eviction-policy", "LRU", "--disable-observability"]
    flags += ["--supported-transfer-mode", "auto", "--shm-name", ""]  # For an engine on the CPU.
    flags += more_flags
    with running(*LMCACHE, "server", *flags, "--l2-adapter", json.dumps(adapter), **options):
        wait_until(lambda: accepts_connections(http_port), "LMCache's server listens", 5 * PATIENCE)
        yield port
