"""Requests of which vLLM's own hashes would be untrue, through the connector and the tier."""

from unittest import mock

import pytest
import torch
from test_vllm_connector import TOKENS, model  # noqa: F401
from test_vllm_priority import start  # noqa: F401
from vllm.multimodal.inputs import MultiModalFeatureSpec, PlaceholderRange
from vllm.v1.request import RequestStatus

# ruff: noqa: F811

ALL = 320


@pytest.fixture(autouse=True)
def with_no_encoder():
    with mock.patch("vllm.v1.request.Request.has_encoder_inputs", False):
        yield


def clip(*identifiers):
    place = PlaceholderRange(130, 180)
    return [MultiModalFeatureSpec(None, "", each, place) for each in identifiers]


def test_a_video_with_its_sound_shares_no_page(start):
    engine = start(0)
    assert engine.run(TOKENS, mm_features=clip("cat", "purr"), is_misled=True) == 0
    for other in (("cat", "hiss"), ("dog", "purr"), ("cat", "purr")):
        assert start(3).run(TOKENS, mm_features=clip(*other)) == 0
        assert engine.run(TOKENS, mm_features=clip(*other)) == 0


def test_inputs_that_only_touch_are_shared(start):
    inputs = [
        MultiModalFeatureSpec(None, "", str(at), PlaceholderRange(at, 40)) for at in (90, 130)
    ]
    start(0).run(TOKENS, mm_features=inputs)
    assert start(3).run(TOKENS, mm_features=inputs) == ALL


def test_no_other_request_finds_the_pages_of_a_streaming_session(start):
    engine = start(0)
    session = engine.add(TOKENS, resumable=True, is_misled=True)
    engine.step_until(lambda: session.num_output_tokens > 0, "its first turn is over")
    engine.scheduler.finish_requests(session.request_id, RequestStatus.FINISHED_ABORTED)
    engine.drain()

    assert engine.run(TOKENS) == 0
    assert start(3).run(TOKENS) == ALL


@pytest.mark.parametrize("delta", [-7, 7.0])
def test_a_request_whose_positions_are_shifted_shares_no_page(start, delta):
    shifted = {"mrope_position_delta": delta}
    engine = start(0)
    assert engine.run(TOKENS, transfer_params=shifted) == 0
    assert start(3).run(TOKENS[:100]) == 0
    assert engine.run(TOKENS) == 96
    assert start(3).run(TOKENS, transfer_params=shifted) == 0


@pytest.mark.parametrize(("delta", "inputs"), [(0, []), (-7, clip("cat"))])
def test_a_delta_that_shifts_nothing_costs_no_hit(start, delta, inputs):
    start(0).run(TOKENS, mm_features=inputs, transfer_params={"mrope_position_delta": delta})
    assert start(3).run(TOKENS, mm_features=inputs) == ALL


def with_embeddings(positions, dtype=torch.float16, length=None):
    tokens = [0] * 6 + TOKENS[6:length]
    rows = torch.zeros(len(tokens), 4, dtype=torch.float16)
    rows[5] = 1
    mask = positions and [position not in positions for position in range(len(tokens))]
    return {"prompt": tokens, "prompt_embeds": rows.view(dtype), "prompt_is_token_ids": mask}


@pytest.mark.parametrize(
    "other",
    [with_embeddings([0, 5]), with_embeddings(None), with_embeddings([5], torch.bfloat16)],
    ids=["zeros in place of token 0", "in place of all tokens", "the same bytes in another type"],
)
def test_prompts_that_use_the_same_embeddings_differently_share_no_page(start, other):
    start(0).run(**with_embeddings([5]))
    assert start(3).run(**other) == 0
    assert start(3).run(**with_embeddings([5], length=100)) == 96


def test_an_argument_that_a_model_may_read_is_in_the_hashes(start):
    start(0).run(TOKENS, extra_args={"segments": [9, 40], "mode": 1})
    engine = start(3)
    for other in ({}, {"segments": [9, 41], "mode": 1}, {"segments": torch.zeros(2)}):
        assert engine.run(TOKENS[:100], extra_args=other) == 0
    assert engine.run(TOKENS, extra_args={"mode": 1, "segments": [9, 40]}) == ALL


def test_a_client_cannot_give_the_salt_that_stands_for_anothers_arguments(start):
    first = start(0)
    request = first.add(TOKENS, extra_args={"mode": 1})
    first.drain()
    assert start(3).run(TOKENS, cache_salt=request.cache_salt) == 0
