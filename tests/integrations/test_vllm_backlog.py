"""Saves that find no room among vLLM's pages, and what the metrics say of dropped ones."""

from unittest import mock

import pytest
from test_vllm_connector import CHUNK, TOKENS, held_up, model, start  # noqa: F401
from test_vllm_waits import ALL, STATES, noted  # noqa: F401

from poolkv.integrations._cache import BlockCache
from random_model import prompt

# ruff: noqa: F811

# TOKENS take 21 of these pages in one step, and saves may hold those of three chunks.
SMALL = {"pages": 24, "max_model_len": 336, "max_num_batched_tokens": 336}


def dropped(noted):
    prefix = "dropped_saves/"
    return {name.removeprefix(prefix): sum(each) for name, each in noted.items() if prefix in name}


def answer(engine, tokens):
    request = engine.add(tokens)
    engine.step_until(request.is_finished, "the request ends without its saves")


@pytest.mark.parametrize("shape", [{}, {"ranks": 2}, {"overlap_steps": True}], ids=str)
def test_a_request_that_ends_while_saves_have_no_room_is_saved_whole(start, noted, shape):
    engine = start(0, **SMALL, **shape)
    with held_up("save"):
        answer(engine, TOKENS)
    engine.drain()
    assert start(3, **SMALL, **shape).run(TOKENS) == ALL
    assert dropped(noted) == {}


def test_a_state_that_finds_no_room_is_saved_later(start, noted):
    engine = start(0, **STATES)
    with mock.patch.object(engine.scheduler.connector._scheduler.saves, "room", return_value=0):
        answer(engine, TOKENS)
    engine.drain()
    assert start(3, **STATES).run(TOKENS) == ALL
    assert dropped(noted) == {}


def test_a_request_takes_the_backlogs_pages_at_once_and_the_loss_is_counted(start, noted):
    engine, other = start(0, **SMALL), prompt("other", 2 * CHUNK + 40)
    with held_up("save"):
        answer(engine, TOKENS)
        answer(engine, other)  # It needs every page that no save holds.
    engine.drain()
    assert dropped(noted) == {"pages_reused": 2}
    reader = start(3, **SMALL)
    assert [reader.run(TOKENS), reader.run(other)] == [3 * CHUNK, 2 * CHUNK]


def test_the_backlog_is_discarded_when_the_weights_change(start, noted):
    engine = start(0, **SMALL)
    with mock.patch.object(engine.scheduler.connector._scheduler.saves, "room", return_value=0):
        answer(engine, TOKENS)
        engine.executor.add_to_weights(1)
        engine.run(TOKENS[:2])
    engine.drain()
    assert dropped(noted) == {"discarded": 5}
    assert start(3, **SMALL).run(TOKENS) == 0


def test_saves_that_an_overloaded_host_never_begins_are_counted_and_logged(start, noted):
    engine = start(0, ranks=2)
    with (
        mock.patch("poolkv.Client.save_wait", return_value=3600),
        mock.patch("poolkv.integrations.vllm.connector._metrics._log") as log,
        mock.patch.object(BlockCache, "save") as save,
    ):
        engine.run(TOKENS)
    save.assert_not_called()
    assert dropped(noted) == {"not_stored": 2 * 5}
    assert log.warning.call_args.args[1] == "not_stored"
