"""Two vLLM servers on two owners, beside one without poolkv."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import pytest
from vllm_keys import keys_of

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
    flags = [*lora, "--worker-extension-cls", "vllm_prefixes.Prefixes"]
    first, second = (flags + on_poolkv(cluster.owners[i], **PATIENT) for i in (0, 3))
    with serving(write_model(folder / "model"), lora, first, second) as servers:
        yield Fleet(*servers)


def test_a_server_on_another_owner_has_the_prefix_and_gives_the_same_tokens(fleet):
    tokens = prompt("shared", 1100)
    assert fleet.save_on_first(tokens).cached_tokens == 0
    fleet.check_second_hits(tokens, 1024)


def test_one_wrong_block_would_be_noticed(fleet, store):
    tokens = prompt("damaged", 1100)
    fleet.save_on_first(tokens)
    keys = keys_of(fleet.first, tokens, store)
    store.put(keys[1], read(store, keys[2]), timeout=PATIENCE)
    answer = fleet.second.complete(tokens)
    assert answer.cached_tokens == 1024
    assert answer.tokens != fleet.plain.complete(tokens).tokens


def test_a_block_that_fails_to_load_is_recomputed(fleet, store):
    tokens = prompt("truncated", 1100)
    fleet.save_on_first(tokens)
    store.put(keys_of(fleet.first, tokens, store)[2], b"found, but too short", timeout=PATIENCE)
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


def test_each_prompt_that_is_handed_over_hits_at_once(fleet):
    for number in range(12):
        tokens = prompt(("handed over", number), 300)
        answer = fleet.first.complete(tokens, 1, kv_transfer_params={"do_remote_decode": True})
        answer.check_against(fleet.check_second_hits(tokens, 256, max_tokens=1))


def test_vllms_metrics_count_hits_bytes_and_waits(fleet):
    def totals():
        return [
            fleet.first.metric("poolkv_requests_total", 'outcome="not_saved"'),
            fleet.second.metric("poolkv_requests_total", 'outcome="hit"'),
            fleet.second.metric("poolkv_wait_seconds_count", 'what="lookup"'),
            fleet.second.metric("poolkv_wait_seconds_count", 'what="load"'),
            fleet.first.metric("poolkv_bytes_total", 'direction="save"'),
            fleet.second.metric("poolkv_bytes_total", 'direction="load"'),
        ]

    fleet.first.finish_saves_and_forget()
    before, tokens = totals(), prompt("counted", 600)
    fleet.save_on_first(tokens)
    fleet.check_second_hits(tokens, 512)
    *counts, saved, loaded = (now - then for now, then in zip(totals(), before, strict=True))
    assert counts == [1, 1, 1, 1]
    assert saved == loaded > 0
    assert fleet.second.metric("poolkv_owner_connected") == 1
