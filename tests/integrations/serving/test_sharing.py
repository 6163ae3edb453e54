"""vLLM servers on two owners, beside one without poolkv."""

import os
import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from unittest import mock

import pytest
from vllm.utils.hashing import sha256
from vllm.v1.core import kv_cache_utils

from engines import PATIENT
from harness import PATIENCE, read, wait_until
from random_model import prompt, write_adapter, write_model
from vllm_servers import Server, on_poolkv, serving

pytestmark = pytest.mark.timeout(1800)


@dataclass
class Fleet:
    plain: Server
    first: Server
    second: Server
    unlike: Server  # In all that decides no byte.

    def check_second_hits(self, tokens, cached_tokens, **options):
        answer = self.second.complete(tokens, **options)
        assert answer.cached_tokens == cached_tokens
        answer.check_against(self.plain.complete(tokens, **options))
        return answer

    def save_on_first(self, tokens, **options):
        answer = self.first.complete(tokens, **options)
        self.first.finish_saves_and_forget()
        return answer


@pytest.fixture(scope="module")
def fleet(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("sharing")
    lora = ["--enable-lora", "--lora-modules", f"tuned={write_adapter(folder / 'tuned', seed=1)}"]
    first, second = (lora + on_poolkv(cluster.owners[i], **PATIENT) for i in (0, 3))
    unlike = [*second, "--max-model-len", 1536, "--data-parallel-size", 2, "--api-server-count", 1]
    model = write_model(folder / "model")
    with mock.patch.dict(os.environ, PYTHONHASHSEED="7"):
        seeded = Server(model, *unlike)
    with closing(seeded), serving(model, lora, first, second) as servers:
        seeded.wait_until_ready()
        yield Fleet(*servers, seeded)


def keys_of(server, tokens):
    """Of each chunk, which is two of vLLM's blocks."""
    prefix = re.search(r"poolkv's keys begin with (\S+)", server.log())[1].encode()
    kv_cache_utils.init_none_hash(sha256)
    hashes = [None]
    for end in range(128, len(tokens) + 1, 128):
        hashes.append(kv_cache_utils.hash_block_tokens(sha256, hashes[-1], tokens[end - 128 : end]))
    return [b"\0%b/%b/0/0" % (prefix, each) for each in hashes[2::2]]


def test_a_server_on_another_owner_has_the_prefix_and_gives_the_same_tokens(fleet):
    tokens = prompt("shared", 1100)
    assert fleet.save_on_first(tokens).cached_tokens == 0
    fleet.check_second_hits(tokens, 1024)


def test_hits_misses_bytes_and_waits_are_among_vllms_metrics(fleet, store):
    def growth_of(server):
        def read_all():
            names = ["hit_tokens", "missed_tokens", "load_bytes", "save_bytes"]
            names = [f"{each}_total" for each in (*names, "load_failed_values")]
            names += [f"{each}_seconds_count" for each in ("lookup", "load")]
            return [server.metric(f"poolkv_{name}") for name in names]

        server.finish_saves_and_forget()
        before = read_all()
        return lambda: [now - then for now, then in zip(read_all(), before, strict=True)]

    tokens, first, second = prompt("counted", 1100), growth_of(fleet.first), growth_of(fleet.second)
    fleet.save_on_first(tokens)
    keys = keys_of(fleet.first, tokens)
    size = len(read(store, keys[0]))
    wait_until(lambda: first() == [0, 1024, 0, 4 * size, 0, 1, 0], "the saves are counted")
    store.put(keys[3], b"found, but too short", timeout=PATIENCE)
    fleet.check_second_hits(tokens, 1024)
    assert second() == [1024, 0, 3 * size, 0, 1, 1, 1]
    assert fleet.first.metric("poolkv_save_seconds_sum") > 0
    wait_until(lambda: "poolkv_hit_tokens=" in fleet.second.log(), "the log has them too")


@pytest.mark.parametrize("engine", [0, 1])
def test_the_longest_context_a_hash_seed_and_data_parallelism_part_no_servers(fleet, engine):
    tokens = prompt(f"engine {engine}", 1100)
    fleet.save_on_first(tokens[:600])
    answer = fleet.unlike.complete(tokens, engine=engine)
    assert answer.cached_tokens == 512
    answer.check_against(fleet.plain.complete(tokens))
    fleet.unlike.call("/pause?mode=wait&clear_cache=true", {})  # It waits for the saves.
    fleet.unlike.call("/resume", {})
    fleet.check_second_hits(tokens, 1024)


def test_requests_that_arrive_together_load_their_prefix_once(fleet):
    tokens = prompt("together", 1100)
    fleet.save_on_first(tokens)
    loaded = fleet.second.metric("external_prefix_cache_hits_total")
    body = {"model": "model", "prompt": tokens, "n": 8, "max_tokens": 4}
    fleet.second.call("/v1/completions", body)
    assert fleet.second.metric("external_prefix_cache_hits_total") == loaded + 1024


def test_one_wrong_block_would_be_noticed(fleet, store):
    tokens = prompt("damaged", 1100)
    fleet.save_on_first(tokens)
    keys = keys_of(fleet.first, tokens)
    store.put(keys[1], read(store, keys[2]), timeout=PATIENCE)
    answer = fleet.second.complete(tokens)
    assert answer.cached_tokens == 1024
    assert answer.tokens != fleet.plain.complete(tokens).tokens


def test_a_block_that_fails_to_load_is_recomputed(fleet, store):
    tokens = prompt("truncated", 1100)
    fleet.save_on_first(tokens)
    store.put(keys_of(fleet.first, tokens)[2], b"found, but too short", timeout=PATIENCE)
    fleet.check_second_hits(tokens, 1024)  # vLLM reports what the lookup found.


def test_a_hit_goes_on_from_the_middle_of_a_chunk_that_vllm_has(fleet):
    tokens = prompt("partly local", 1100)
    fleet.save_on_first(tokens)
    fleet.check_second_hits(tokens[:400], 256)
    fleet.check_second_hits(tokens, 1024)


def test_the_next_turn_hits_what_was_generated(fleet):
    question = prompt("conversation", 500)
    reply = fleet.save_on_first(question, max_tokens=20).tokens
    fleet.check_second_hits(question + reply + prompt("next turn", 30), 512)


@pytest.mark.parametrize("option", [{"cache_salt": "a tenant"}, {"model": "tuned"}], ids=str)
def test_salts_and_adapters_have_blocks_of_their_own(fleet, option):
    tokens = prompt(option, 600)
    assert fleet.save_on_first(tokens).cached_tokens == 0
    assert fleet.save_on_first(tokens, **option).cached_tokens == 0
    fleet.check_second_hits(tokens, 512, **option)
    fleet.check_second_hits(tokens, 512)


def test_a_request_with_no_adapter_gets_none_from_its_batch(fleet):
    tokens, body = prompt("beside an adapter", 600), {"model": "tuned", "prompt": [1, 2, 3]}
    with ThreadPoolExecutor(1) as clients:
        generated = fleet.first.metric("generation_tokens_total")
        body |= {"max_tokens": 400, "ignore_eos": True}
        other = clients.submit(fleet.first.call, "/v1/completions", body)
        wait_until(lambda: fleet.first.metric("generation_tokens_total") > generated, "it runs")
        fleet.first.complete(tokens)
        other.result()
    fleet.first.finish_saves_and_forget()
    fleet.check_second_hits(tokens, 512)
