"""Bug 425: a request that has lost the pages of its load keeps no room, and no place in line."""

from unittest import mock

import pytest
from test_vllm_connector import CHUNK, held_up, model, start  # noqa: F401
from test_vllm_updates import updated
from vllm.v1.core.sched.interface import PauseState

from poolkv.integrations.vllm.connector._admission import LoadAdmission
from random_model import prompt

# ruff: noqa: F811

FIRST, URGENT = prompt("first", 7 * CHUNK + 1), prompt("urgent", 7 * CHUNK + 1)


def no_answer_for(engine, request):
    """As while its lookup is under way."""
    connector = engine.scheduler.connector
    ask = connector.get_num_new_matched_tokens

    def answer(each, tokens):
        return (None, False) if each is request else ask(each, tokens)

    return mock.patch.object(connector, "get_num_new_matched_tokens", answer)


@pytest.mark.parametrize("has_ended", [False, True])
def test_a_load_that_was_dropped_leaves_room_for_one_that_overtakes_it(start, has_ended):
    """Each takes over half of the pages."""
    start(0).run(FIRST)
    updated(start(0)).run(URGENT)
    engine = start(3, pages=40, scheduling_policy="priority")
    with held_up("load") as is_waiting:
        first = engine.add(FIRST, priority=1)
        engine.step_until(is_waiting, "the load begins")
        if not has_ended:
            updated(engine).step()
    engine.pause()
    if has_ended:
        updated(engine)
    engine.scheduler.set_pause_state(PauseState.UNPAUSED)
    # LMCache's connector has no admission of its own, and looks the first one up again.
    with no_answer_for(engine, first), mock.patch.object(LoadAdmission, "admit", return_value=True):
        urgent = engine.add(URGENT, priority=0)
        engine.step_until(urgent.is_finished, "the urgent one is served")
    assert engine.cached_tokens[urgent.request_id] == 7 * CHUNK
    engine.drain()
