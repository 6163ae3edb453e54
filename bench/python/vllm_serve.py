"""Times vLLM's servers on a pretrained model, with each cache in turn. See docs/using/vllm.md.

make bench-vllm
"""

import argparse
import asyncio
import itertools
import json
import os
import statistics
import subprocess
import tempfile
import threading
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit

from huggingface_hub import snapshot_download
from vllm_waits import (
    HANDOVERS,
    first_token_of_anothers_prompt,
    first_token_of_own_prompt,
    first_token_without_hits,
    handovers_that_hit,
    throughput_without_hits,
)

from engines import documented_config, lmcache_server
from harness import MIB, Cluster, accepts_connections, free_port, running, wait_until
from vllm_servers import ENVIRONMENT, PROGRAMS, Server, on_lmcache, on_poolkv, serving

MODEL = "distilbert/distilgpt2"
MODEL_FILES = ["*.json", "*.txt", "*.safetensors"]
FLAGS = ["--no-skip-tokenizer-init", "--kv-cache-memory-bytes", 256 * MIB]
PREFIXES = 12
PROMPTS_IN_OWN_CACHE = 6
PAGE_TOKENS = 128
SUFFIX_TOKENS = 64
OUTPUT_TOKENS = 8
CLIENTS_PER_SERVER = 2
COLUMNS = {
    "First token, median ms": "median_ttft_ms",
    "Mean": "mean_ttft_ms",
    "p99": "p99_ttft_ms",
    "Requests a second": "request_throughput",
    "Cached, %": "cached_percent",
    "Same answers, %": "same_percent",
    "Another server's prompt: first token, ms": "anothers_prompt_ms",
    "A plain server's own hit, ms": "own_prompt_ms",
    "No hits: first token, % of a plain server's": "no_hit_ttft_percent",
    "No hits: throughput, %": "no_hit_throughput_percent",
    f"Handovers that hit, of {HANDOVERS}": "handovers",
}

LMCACHES_OWN_CONNECTOR = {
    "kv_connector": "LMCacheMPConnector",
    "kv_connector_module_path": "lmcache.integration.vllm.lmcache_mp_connector",
}


def no_cache(stack: ExitStack, servers: int) -> list[list]:
    return [[]] * servers


def poolkv(stack: ExitStack, servers: int) -> list[list]:
    cluster = stack.enter_context(closing(Cluster(owners=servers + 2, pool_mib=1024)))
    return [on_poolkv(owner) for owner in cluster.owners[:servers]]


def lmcache_on_redis(stack: ExitStack, servers: int) -> list[list]:
    port = free_port()
    flags = ["--bind", "127.0.0.1", "--port", port, "--save", ""]
    stack.enter_context(running("redis-server", *flags, stdout=subprocess.DEVNULL))
    wait_until(lambda: accepts_connections(port), "Redis listens")
    return through_lmcache(
        stack,
        [{"type": "resp", "host": "127.0.0.1", "port": port}] * servers,
        **LMCACHES_OWN_CONNECTOR,
    )


def lmcache_on_poolkv(stack: ExitStack, servers: int) -> list[list]:
    cluster = stack.enter_context(closing(Cluster(owners=servers + 2, pool_mib=1024)))
    owners = cluster.owners[:servers]
    return through_lmcache(stack, [documented_config("lmcache", each.socket) for each in owners])


def through_lmcache(stack: ExitStack, adapters: list[dict], **connector: str) -> list[list]:
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    return [
        on_lmcache(stack.enter_context(lmcache_server(each, **quiet)), **connector)
        for each in adapters
    ]


CACHES = {
    "vLLM's own alone": no_cache,
    "poolkv": poolkv,
    "LMCache on Redis": lmcache_on_redis,
    "LMCache on poolkv": lmcache_on_poolkv,
}


@contextmanager
def balancer(servers: list[Server]) -> Iterator[int]:
    """Gives each connection to the next server, and knows nothing of prefixes. Gives its port."""
    ports = itertools.cycle(urlsplit(server.url).port for server in servers)

    async def pump(source, sink):
        with closing(sink), suppress(ConnectionError):
            while data := await source.read(1 << 16):
                sink.write(data)

    async def connect(from_client, to_client):
        from_server, to_server = await asyncio.open_connection("127.0.0.1", next(ports))
        await asyncio.gather(pump(from_client, to_server), pump(from_server, to_client))

    with asyncio.Runner() as runner:
        listener = runner.run(asyncio.start_server(connect, "127.0.0.1", 0))
        loop = runner.get_loop()
        thread = threading.Thread(target=loop.run_forever)
        thread.start()
        try:
            yield listener.sockets[0].getsockname()[1]
        finally:
            loop.call_soon_threadsafe(loop.stop)
            thread.join()
            listener.close()


def bench(model: Path, servers: list[Server], prompts: int, prefix_tokens: int, seed: int) -> dict:
    def cached_tokens() -> float:
        return sum(server.metric("prompt_tokens_cached_total") for server in servers)

    before = cached_tokens()
    with tempfile.TemporaryDirectory() as folder, balancer(servers) as port:
        command = [PROGRAMS / "vllm", "bench", "serve", "--port", port, "--seed", seed]
        command += ["--model", model, "--served-model-name", "model"]
        command += ["--dataset-name", "prefix_repetition", "--num-prompts", prompts]
        command += ["--prefix-repetition-num-prefixes", PREFIXES]
        command += ["--prefix-repetition-prefix-len", prefix_tokens]
        command += ["--prefix-repetition-suffix-len", SUFFIX_TOKENS]
        command += ["--prefix-repetition-output-len", OUTPUT_TOKENS]
        command += ["--max-concurrency", CLIENTS_PER_SERVER * len(servers)]
        command += ["--ignore-eos", "--temperature", 0, "--save-result", "--save-detailed"]
        command += ["--result-dir", folder, "--result-filename", "result.json"]
        done = subprocess.run(
            list(map(str, command)), env=os.environ | ENVIRONMENT, capture_output=True, text=True
        )
        assert done.returncode == 0, done.stderr
        result = json.loads(Path(folder, "result.json").read_text())
    assert result["failed"] == 0, result["errors"]
    result["cached_percent"] = 100 * (cached_tokens() - before) / result["total_input_tokens"]
    return result


def waits(first: Server, second: Server, plain: Server, prefix_tokens: int) -> dict[str, float]:
    length = prefix_tokens + SUFFIX_TOKENS
    return {
        "anothers_prompt_ms": 1e3 * first_token_of_anothers_prompt(first, second, length),
        "own_prompt_ms": 1e3 * first_token_of_own_prompt(plain, length),
        "no_hit_ttft_percent": 100 * first_token_without_hits(first, plain),
        "no_hit_throughput_percent": 100 * throughput_without_hits(first, plain),
        "handovers": handovers_that_hit(first, second),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default=MODEL, help="its name on Hugging Face")
    parser.add_argument("--dtype", default="float32", help="few processors are quick in bfloat16")
    parser.add_argument("--prefix-tokens", type=int, default=768)
    parser.add_argument("--servers", type=int, default=2)
    parser.add_argument("--threads", type=int, default=2, help="of each server")
    parser.add_argument("--prompts", type=int, default=72)
    parser.add_argument("--runs", type=int, default=3, help="each has prefixes of its own")
    parser.add_argument(
        "--caches",
        nargs="+",
        choices=CACHES,
        default=CACHES,
        help="answers are compared with the first's",
    )
    options = parser.parse_args()
    if options.servers < 2:
        parser.error("--servers must be at least 2")
    del ENVIRONMENT["VLLM_ENABLE_V1_MULTIPROCESSING"]  # Only tests need to save a process.
    model = Path(snapshot_download(options.model, allow_patterns=MODEL_FILES))
    pages = PROMPTS_IN_OWN_CACHE * (options.prefix_tokens + SUFFIX_TOKENS) // PAGE_TOKENS
    common = [*FLAGS, "--block-size", PAGE_TOKENS, "--num-gpu-blocks-override", pages]
    common += ["--dtype", options.dtype]

    print("| Cache |", " | ".join(COLUMNS), "|")
    print("|---" * (1 + len(COLUMNS)) + "|", flush=True)
    references = {}
    with serving(model, common, threads=options.threads) as (plain,):
        for name in options.caches:
            with ExitStack() as stack:
                flags = [common + each for each in CACHES[name](stack, options.servers)]
                servers = stack.enter_context(serving(model, *flags, threads=options.threads))
                for server in [*servers, plain]:
                    server.complete([0] * options.prefix_tokens)
                for seed in range(options.runs):
                    run = bench(model, servers, options.prompts, options.prefix_tokens, seed)
                    run |= waits(*servers[:2], plain, options.prefix_tokens)
                    texts = run["generated_texts"]
                    pairs = zip(texts, references.setdefault(seed, texts), strict=True)
                    run["same_percent"] = 100 * statistics.mean(a == b for a, b in pairs)
                    cells = [f"{run[field]:.1f}" for field in COLUMNS.values()]
                    print(f"| {name} |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
