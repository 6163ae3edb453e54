"""Whole SGLang servers, on the CPU."""

from __future__ import annotations

import json
import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from importlib.util import find_spec
from pathlib import Path

from engines import documented_config
from harness import Node, free_port
from poolkv.integrations.qualify.servers import Sglang

_FLAGS = """
    --device cpu --attention-backend torch_native --dtype float32
    --max-total-tokens 4096 --page-size 64 --disable-overlap-schedule --grammar-backend none
    --enable-hierarchical-cache --hicache-ratio 2 --hicache-mem-layout page_first_direct
    --hicache-io-backend direct --hicache-storage-prefetch-policy wait_complete --sleep-on-idle
    --admin-api-key for-tests
"""


def environment() -> dict[str, str]:
    return os.environ | {
        "GLOO_SOCKET_IFNAME": "lo",
        "HF_HUB_OFFLINE": "1",
        "PYTHONPATH": f"{Path(__file__).parent / 'sglang_on_cpu'}:{os.getenv('PYTHONPATH', '')}",
        "SGLANG_CPU_OMP_THREADS_BIND": str(min(os.sched_getaffinity(0))),
        "SGLANG_HOST_IP": "127.0.0.1",
        "SGLANG_USE_CPU_ENGINE": "1",
        "TORCH_COMPILE_DISABLE": "1",
        # SGLang compiles its hash there, and two releases would undo each other's work.
        "TORCH_EXTENSIONS_DIR": str(Path(find_spec("sglang").origin).parents[1] / "extensions"),
    }


def flags_for(model: Path) -> list[str]:
    return ["--model-path", str(model), *_FLAGS.split(), "--nccl-port", str(free_port())]


def on_poolkv(owner: Node, **settings: object) -> list[str]:
    config = json.dumps(documented_config("sglang", owner.socket, **settings))
    return ["--hicache-storage-backend", "dynamic", Sglang.flag, config]


@contextmanager
def serving(
    model: Path, *flags_of_each: list[str], has_tokenizer: bool = False
) -> Iterator[list[Sglang]]:
    """Starts the servers side by side."""
    tokens = ["--skip-server-warmup"] if has_tokenizer else ["--skip-tokenizer-init"]
    servers = [
        Sglang([*flags_for(model), *tokens, *each], environment(), free_port())
        for each in flags_of_each
    ]
    with ExitStack() as stack:
        with ThreadPoolExecutor() as threads:
            started = [*map(threads.submit, [stack.enter_context] * len(servers), servers)]
        yield [each.result() for each in started]
