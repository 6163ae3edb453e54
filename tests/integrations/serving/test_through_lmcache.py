"""Each vLLM server has an LMCache server of its own, and only poolkv joins them."""

import json
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import pytest

from engines import PATIENT, documented_config, lmcache_server
from harness import Cluster, wait_until
from random_model import prompt, write_adapter, write_model
from vllm_servers import REQUEST_PATIENCE, Server, on_lmcache, serving

pytestmark = pytest.mark.timeout(1800)

CHUNK = 256
FLAGS = ["--enable-lora", "--worker-extension-cls", "vllm_edits.Edits"]
SLOWLY = ["--max-num-batched-tokens", 64, "--long-prefill-token-threshold", 16]


@dataclass
class Fleet:
    cluster: Cluster
    plain: Server
    first: Server
    second: Server
    values: int = 0  # That `check_miss` has put into the pool.

    def check(self, server, tokens, **options):
        """Gives its cached tokens, none of which are from vLLM's own cache."""
        for each in (server, self.plain):
            each.finish_saves_and_forget()
        answer = server.complete(tokens, **options)
        answer.check_against(self.plain.complete(tokens, **options))
        return answer.cached_tokens

    def check_miss(self, server, tokens, values_per_chunk=1, **options):
        """It computes the whole prompt, and its chunks then reach the pool.

        Only a count tells of that, so the tests that store without this must come last.
        """
        self.values += len(tokens) // CHUNK * values_per_chunk
        assert self.check(server, tokens, **options) == 0
        wait_until(lambda: self.cluster.status()["values"] == self.values, "they are in the pool")


@contextmanager
def started(model, plain_flags, first_flags, second_flags):
    with ExitStack() as stack:
        cluster = stack.enter_context(closing(Cluster(pool_mib=256)))
        here, there = (
            documented_config("lmcache", cluster.owners[i].socket, **PATIENT) for i in (0, 3)
        )
        one, other = (stack.enter_context(lmcache_server(each)) for each in (here, there))
        flags = [plain_flags, first_flags + on_lmcache(one), second_flags + on_lmcache(other)]
        yield Fleet(cluster, *stack.enter_context(serving(model, *flags)))


def reload(folder: Path, *servers):
    body = {"method": "reload_weights", "kwargs": {"weights_path": str(folder)}}
    for server in servers:
        server.call("/collective_rpc", body)


def publish(folder: Path, seed, *servers):
    body = {"lora_name": "tuned", "lora_path": str(write_adapter(folder, seed))}
    for server in servers:
        server.call("/v1/load_lora_adapter", body | {"load_inplace": True})


@contextmanager
def during_the_prompt(server, tokens, **options):
    """What the block does comes after the prompt's first chunk, and as a rule before its last."""
    with ThreadPoolExecutor(1) as clients:
        answer = clients.submit(server.complete, tokens, **options)
        wait_until(
            lambda: server.metric("kv_cache_usage_perc") > 0.02 or answer.done(),
            "it has computed a chunk",
            REQUEST_PATIENCE,
        )
        yield
        answer.result()
    server.finish_saves_and_forget()


@pytest.fixture(scope="module")
def versions(tmp_path_factory):
    folder = tmp_path_factory.mktemp("lmcache")
    return [write_model(folder / f"v{seed}", seed) for seed in (0, 1)]


@pytest.fixture(scope="class")
def one_rank(versions):
    with started(versions[0], FLAGS, FLAGS + SLOWLY, FLAGS) as fleet:
        yield fleet


@pytest.fixture
def fleet(one_rank, versions):
    yield one_rank
    reload(versions[0], one_rank.plain, one_rank.first, one_rank.second)


@pytest.fixture(scope="class")
def windows(tmp_path_factory):
    model = write_model(tmp_path_factory.mktemp("windows"), window=96)
    flags = ["--tensor-parallel-size", 2, "--block-size", 32, "--max-model-len", 1280]
    small = ["--num-gpu-blocks-override", 80, "--no-scheduler-reserve-full-isl"]
    with started(model, [], flags, flags + small) as fleet:
        yield fleet


def test_a_neighbor_with_other_pages_spoils_no_load(versions):
    """Both of the second host's servers have one model's path, and share an LMCache server."""
    with ExitStack() as stack:
        cluster = stack.enter_context(closing(Cluster(pool_mib=256)))
        here, there = (
            on_lmcache(stack.enter_context(lmcache_server(config)))
            for config in (
                documented_config("lmcache", cluster.owners[i].socket, **PATIENT) for i in (0, 3)
            )
        )
        first, second = stack.enter_context(serving(versions[0], here, there))
        stack.enter_context(serving(versions[0], [*there, "--dtype", "bfloat16"]))
        tokens = prompt("beside a neighbor", 600)

        reference = first.complete(tokens)
        wait_until(lambda: cluster.status()["values"] == 2, "its chunks are in the pool")

        answer = second.complete(tokens)
        answer.check_against(reference)
        assert answer.cached_tokens == 512


class TestOneRank:
    def test_a_server_on_another_owner_has_the_prefix_and_gives_the_same_tokens(self, fleet):
        tokens = prompt("shared", 1100)
        fleet.check_miss(fleet.first, tokens)
        assert fleet.check(fleet.second, tokens) == 1024
        fleet.check_miss(fleet.second, tokens, cache_salt="another tenant")

    def test_chunks_are_shared_by_an_adapters_matrices(self, fleet, tmp_path):
        tokens = prompt("adapter", 600)
        for seed in (1, 2):  # The second replaces the first, whose chunks LMCache still has.
            publish(tmp_path / "here", seed, fleet.first, fleet.plain)
            fleet.check_miss(fleet.first, tokens, model="tuned")
            publish(tmp_path / "there", seed, fleet.second)
            assert fleet.check(fleet.second, tokens, model="tuned") == 512
        fleet.check_miss(fleet.second, tokens)

    def test_after_a_reload_a_server_shares_with_its_new_peers_alone(self, fleet, versions):
        old, new = prompt("before a reload", 600), prompt("after a reload", 600)
        fleet.check_miss(fleet.first, old)
        reload(versions[1], fleet.first, fleet.plain)
        fleet.check_miss(fleet.first, old)
        fleet.check_miss(fleet.first, new)
        reload(versions[0], fleet.plain)
        fleet.check_miss(fleet.second, new)
        reload(versions[1], fleet.second, fleet.plain)
        assert fleet.check(fleet.second, old) == 512

    def test_a_pause_empties_the_cache_while_requests_load(self, fleet):
        server, prompts = fleet.second, [prompt(f"load {index}", 600) for index in range(6)]
        for tokens in prompts:
            fleet.check_miss(server, tokens)
        references = [fleet.plain.complete(tokens) for tokens in prompts]
        for _ in range(10):
            server.finish_saves_and_forget()
            with ThreadPoolExecutor(len(prompts)) as clients:
                answers = [clients.submit(server.complete, tokens) for tokens in prompts]
                for _ in range(4):
                    try:
                        server.call("/pause?mode=keep&clear_cache=true", {})
                    finally:
                        server.call("/resume", {})
                    wait(answers, timeout=0.01)
            for answer, reference in zip(answers, references, strict=True):
                answer.result().check_against(reference)

    def test_a_reload_under_a_running_request_spoils_no_chunk(self, fleet, versions):
        tokens = prompt("during a reload", 1900)
        with during_the_prompt(fleet.first, tokens):
            reload(versions[1], fleet.first)
        for version in versions:
            reload(version, fleet.plain, fleet.first, fleet.second)
            fleet.check(fleet.first, tokens)
            fleet.check(fleet.second, tokens)

    def test_an_adapter_replaced_under_a_running_request_spoils_no_chunk(self, fleet, tmp_path):
        tokens = prompt("during a replacement", 1900)
        publish(tmp_path, 1, fleet.first)
        with during_the_prompt(fleet.first, tokens, model="tuned"):
            publish(tmp_path, 2, fleet.first)
            fleet.first.complete(prompt("short", 8), model="tuned")
        for seed in (1, 2):
            publish(tmp_path, seed, fleet.plain, fleet.first, fleet.second)
            fleet.check(fleet.first, tokens, model="tuned")
            fleet.check(fleet.second, tokens, model="tuned")

    def test_nothing_is_stored_after_a_write_that_comes_with_no_call(self, fleet):
        tokens, weight = prompt("a direct write", 300), "layers.0.input_layernorm.weight"
        server = fleet.second  # It computes this prompt in one step.
        server.call("/collective_rpc", {"method": "negate_before_next_step", "args": [weight]})
        server.complete(tokens, 1)
        server.finish_saves_and_forget()
        server.call("/collective_rpc", {"method": "negate_one_column", "args": [weight]})
        assert fleet.check(server, tokens) == 0
        assert "the weights changed unannounced" in server.log()

    def test_a_pause_empties_the_cache_while_stores_wait(self, fleet):
        tokens = prompt("during a pause", 1900)
        with during_the_prompt(fleet.first, tokens):
            fleet.first.call("/pause?mode=keep&clear_cache=true", {})
            fleet.first.call("/resume", {})
        fleet.check(fleet.first, tokens)
        fleet.check(fleet.second, tokens)


class TestTwoRanksWithSlidingWindows:
    def test_a_server_on_another_owner_has_each_prefix(self, windows):
        tokens = prompt("windows", 1100)
        windows.check_miss(windows.first, tokens, values_per_chunk=4)  # By rank and group.
        for shared in (1100, 600, 300):
            cached_tokens = windows.check(windows.second, tokens[:shared] + prompt("suffix", 20))
            assert cached_tokens == shared // CHUNK * CHUNK

    def test_what_a_server_stores_while_it_preempts_is_right(self, windows):
        prompts = [prompt(f"crowd {index}", 280) for index in range(8)]
        references = [windows.plain.complete(each, 32) for each in prompts]
        salts = []

        def send_all(server):
            ask = partial(server.complete, max_tokens=32, cache_salt=salts[-1])
            with ThreadPoolExecutor(len(prompts)) as clients:
                answers = [*clients.map(ask, prompts)]
            for answer, reference in zip(answers, references, strict=True):
                answer.check_against(reference)
            return sum(answer.cached_tokens for answer in answers)

        def has_preempted():
            salts.append(str(len(salts)))
            send_all(windows.second)
            return windows.second.metric("num_preemptions_total")

        wait_until(has_preempted, "the small server preempts", REQUEST_PATIENCE)
        windows.second.finish_saves_and_forget()
        assert send_all(windows.second) > 0
        send_all(windows.first)


def test_stores_that_no_check_would_precede_are_refused(versions):
    flag, text = on_lmcache(port=1)
    transfer = json.loads(text)
    transfer["kv_connector_extra_config"]["lmcache.mp.lazy_offload"] = True
    with closing(Server(versions[0], flag, json.dumps(transfer))) as server:
        with pytest.raises(AssertionError, match="the server ended"):
            server.wait_until_ready()
        assert "lazy_offload stores chunks without a check of the weights" in server.log()
