"""Beside another connector, under the newest vLLM's scheduler. Steps check their blocks."""

from unittest import mock

import pytest
from test_vllm_connector import CHUNK, TOKENS, model, start  # noqa: F401
from test_vllm_updates import adapter, updated
from vllm_neighbor import REMOTE_TOKENS, beside_neighbor

from random_model import prompt, write_adapter, write_model

# ruff: noqa: F811

ALL = 5 * CHUNK
QUESTION = TOKENS[:150]


@pytest.fixture(autouse=True)
def lookups_are_back_at_once():
    """As for a request that has had to queue. Then it may save in its first step."""
    with mock.patch("concurrent.futures.Future.done", lambda future: future.exception() is None):
        yield


def prefill(engine, tokens=QUESTION, **options):
    """Gives what a proxy passes on to the decoder."""
    request = engine.add(tokens, transfer_params={"do_remote_decode": True}, **options)
    engine.drain()
    return engine.transfer_params[request.request_id]


def decode(engine, params, tokens=QUESTION, **options):
    """Gives the prompt of the next turn."""
    request = engine.add(tokens, 120, transfer_params=params, **options)
    engine.drain()
    assert engine.cached_tokens[request.request_id] == len(tokens) - 1
    return list(request.all_token_ids)


def test_it_loads_and_saves_inside_a_multi_connector(start):
    start(0, wrap=beside_neighbor).run(TOKENS)
    assert start(3).run(TOKENS) == start(3, wrap=beside_neighbor).run(TOKENS) == ALL


def test_the_policy_that_counts_is_the_multi_connectors(start):
    def wrap(transfer):
        return beside_neighbor(transfer) | {"kv_load_failure_policy": "fail"}

    with pytest.raises(ValueError, match="kv_load_failure_policy"):
        start(0, wrap=wrap)


def test_a_remote_prefill_is_left_to_the_other_connector(start):
    start(0).run(TOKENS[:100])
    engine, params = start(3, wrap=beside_neighbor), {"do_remote_prefill": True}
    assert engine.run(TOKENS, transfer_params=params, is_misled=True) == REMOTE_TOKENS


@pytest.mark.parametrize("overlap_steps", [False, True])
def test_what_another_connector_fails_to_load_is_not_saved(start, overlap_steps):
    engine = start(0, wrap=beside_neighbor, overlap_steps=overlap_steps)
    engine.run(TOKENS, max_tokens=5, transfer_params={"do_remote_prefill": True}, is_misled=True)
    assert start(3).run(TOKENS) == ALL


@pytest.mark.parametrize("overlap_steps", [False, True])
def test_a_decoder_saves_its_reply_if_the_prefiller_is_like_it(start, overlap_steps):
    prefiller, decoder = (start(0, wrap=beside_neighbor, overlap_steps=overlap_steps) for _ in "ab")
    assert start(3).run(decode(decoder, prefill(prefiller))) == 4 * CHUNK


def test_a_decoder_saves_nothing_from_a_prefiller_with_other_weights(start, tmp_path):
    prefiller = start(0, write_model(tmp_path, seed=2), wrap=beside_neighbor)
    turn = decode(start(0, wrap=beside_neighbor), prefill(prefiller), is_misled=True)
    assert start(3).run(turn) == 0


def test_a_decoder_saves_nothing_that_was_prefilled_before_an_update(start):
    prefiller, decoder = (start(0, wrap=beside_neighbor) for _ in "ab")
    params = prefill(prefiller)
    turn = decode(updated(decoder), params, is_misled=True)
    assert updated(start(3)).run(turn) == 0
    turn = decode(decoder, prefill(updated(prefiller), TOKENS[1:151]), TOKENS[1:151])
    assert updated(start(3)).run(turn) == 4 * CHUNK


def test_old_pages_that_another_connector_brings_back_after_an_update_are_not_saved(start):
    engine = start(0, wrap=beside_neighbor)
    params = prefill(engine)
    del params["poolkv_voucher"]  # As from a connector that offloads this engine's pages.
    turn = decode(updated(engine), params, is_misled=True)
    assert updated(start(3)).run(turn) == 0


def test_a_decoder_saves_nothing_that_was_prefilled_with_another_adapter(start, tmp_path):
    theirs, ours = (adapter(write_adapter(tmp_path / str(seed), seed)) for seed in (1, 2))
    prefiller, decoder = (start(0, wrap=beside_neighbor, enable_lora=True) for _ in "ab")
    turn = decode(decoder, prefill(prefiller, **theirs), is_misled=True, **ours)
    assert start(3, enable_lora=True).run(turn, **ours) == 0


def test_a_voucher_does_not_count_if_a_third_connector_may_have_loaded(start):
    prefiller = start(0, wrap=beside_neighbor)
    decoder = start(0, wrap=lambda transfer: beside_neighbor(beside_neighbor(transfer)))
    assert start(3).run(decode(decoder, prefill(prefiller))) == 2 * CHUNK


def test_a_decoder_saves_nothing_if_the_prefiller_had_other_tokens(start):
    prefiller, decoder = (start(0, wrap=beside_neighbor) for _ in "ab")
    turn = decode(decoder, prefill(prefiller, [*QUESTION[:-1], 7]), is_misled=True)
    assert start(3).run(turn) == 2 * CHUNK


@pytest.mark.parametrize("length", [5, 150], ids=["part of a page", "many pages"])
@pytest.mark.parametrize("most_marks", [1 << 10, 0])
def test_nothing_is_saved_that_goes_on_from_foreign_pages(start, tmp_path, length, most_marks):
    prefiller = start(0, write_model(tmp_path, seed=2), wrap=beside_neighbor)
    decoder, tokens = start(0, wrap=beside_neighbor), TOKENS[:length]
    with mock.patch("poolkv.integrations.vllm_connector._foreign._MAX_MARKS", most_marks):
        turn = decode(decoder, prefill(prefiller, tokens), tokens, is_misled=True)
        turn += prompt("next", 100)
        # With no room for its marks, the connector has vLLM forget those pages.
        params = prefill(decoder, turn, is_misled=bool(most_marks))
    decode(start(0, wrap=beside_neighbor), params, turn, is_misled=bool(most_marks))
    assert start(3).run(turn) == (0 if most_marks else len(turn) // CHUNK * CHUNK)
    decoder.run(prompt("apart", 100))
    assert start(3).run(prompt("apart", 100)) == CHUNK


def test_a_prefix_is_saved_again_once_its_foreign_pages_are_gone(start, tmp_path):
    prefiller = start(0, write_model(tmp_path, seed=2), wrap=beside_neighbor)
    decoder = start(0, wrap=beside_neighbor)
    decode(decoder, prefill(prefiller), is_misled=True)
    assert decoder.scheduler.reset_prefix_cache()
    decoder.run(QUESTION)
    decoder.run(TOKENS)
    assert start(3).run(TOKENS) == ALL
