"""Kinds of models, under the newest vLLM's scheduler. Every step checks every block it uses."""

from unittest import mock

import pytest
from test_vllm_connector import (  # noqa: F401
    CHUNK,
    TOKENS,
    crowd,
    failing_loads,
    held_up,
    keys_of_each,
    model,
    start,
)
from vllm.v1.core.sched.interface import PauseState
from vllm.v1.request import RequestStatus

from engines import PATIENT
from poolkv.integrations._cache import BlockCache
from random_model import prompt, write_model
from vllm_engine import FULL, GUESSES, LATENT, PAGE_TOKENS, recurrent, windowed

# ruff: noqa: F811

ALL = 5 * CHUNK
BY_PAGES = PATIENT | {"chunk_tokens": None}
HYBRIDS = {
    "states at the ends of steps": (recurrent(), FULL) * 2,
    "states from within steps": (
        recurrent(num_prefill_checkpoint_blocks=1, prefill_checkpoint_alignment=1),
        FULL,
    )
    * 2,
    "states and windows": (recurrent(), FULL, windowed(40), recurrent()),
}
SPECULATING_HYBRID = (recurrent(num_speculative_blocks=GUESSES), FULL) * 2
EVERY_STATE = {"settings": BY_PAGES, "prefix_cache_retention_interval": None}


@pytest.fixture
def saved_keys():
    with keys_of_each("save") as keys:
        yield keys


@pytest.mark.parametrize(
    "layers",
    [(FULL,) * 4, (windowed(100), FULL) * 2, (FULL, FULL, windowed(20), windowed(20))],
    ids=["full", "windows in each stage", "a stage with only windows"],
)
def test_a_pipeline_of_two_stages_with_two_ranks_each(start, layers):
    shape = {"layers": layers, "stages": 2, "ranks": 2}
    assert start(0, **shape).run(TOKENS) == 0
    assert start(3, **shape).run(TOKENS, max_tokens=5) == ALL
    assert start(3, layers=layers, ranks=4).run(TOKENS) == 0
    with failing_loads(lambda index, name: name.endswith(b"/3")):
        assert start(3, **shape).run(TOKENS) == 0


@pytest.mark.parametrize("stages", [1, 2])
def test_latent_attention_is_saved_once_for_all_ranks_of_a_stage(start, saved_keys, stages):
    shape = {"layers": (LATENT,) * 2, "stages": stages, "ranks": 4}
    start(0, **shape).run(TOKENS)
    assert len(saved_keys) == len(set(saved_keys)) == 5 * stages
    assert start(3, **shape).run(TOKENS) == ALL


def test_latent_attention_beside_heads_that_are_divided_is_saved_for_each_rank(start, saved_keys):
    shape = {"layers": (LATENT, FULL), "ranks": 2}
    start(0, **shape).run(TOKENS)
    assert len(saved_keys) == 5 * 2
    assert start(3, **shape).run(TOKENS) == ALL


@pytest.mark.parametrize("overlap_steps", [False, True])
def test_a_drafts_pages_are_loaded_with_the_models(start, model, overlap_steps):
    first = start(0, draft=model, overlap_steps=overlap_steps)
    request = first.add(TOKENS[:200], max_tokens=130)
    first.drain()
    assert start(3, draft=model).run([*request.all_token_ids, 1], max_tokens=20) == ALL


def test_a_drafts_chunk_depends_on_the_token_after_it(start, model):
    start(0, draft=model).run(TOKENS)
    assert start(3, draft=model).run([*TOKENS[:ALL], TOKENS[ALL] + 1, 1]) == ALL - CHUNK


def test_a_drafts_weights_are_part_of_the_name_and_its_path_is_not(start, tmp_path):
    start(0, draft=write_model(tmp_path / "a", seed=1)).run(TOKENS)
    assert start(3).run(TOKENS) == 0
    assert start(3, draft=write_model(tmp_path / "a", seed=2)).run(TOKENS) == 0
    assert start(3, draft=write_model(tmp_path / "b", seed=1)).run(TOKENS) == ALL


@pytest.mark.parametrize("layers", [*HYBRIDS.values(), (recurrent(),)], ids=[*HYBRIDS, "only"])
def test_the_next_turn_goes_on_from_the_state_at_the_end_of_a_prompt(start, layers):
    shape = {"layers": layers, "settings": BY_PAGES, "ranks": 2}
    assert start(0, **shape).run(TOKENS[:200], max_tokens=30) == 0
    assert start(3, **shape).run(TOKENS, max_tokens=30) == 192
    assert start(0, **shape).run(TOKENS) == ALL
    with failing_loads(lambda index, name: index == 0 and name.endswith(b"/1")):
        assert start(3, **shape).run(TOKENS) == 0


@pytest.mark.parametrize("layers", HYBRIDS.values(), ids=HYBRIDS)
def test_a_state_is_saved_where_two_prompts_have_parted_on_any_engines(start, layers):
    def ask(question):
        engine = start(question % 2 * 3, layers=layers, settings=BY_PAGES)
        return engine.run(TOKENS[:150] + prompt(question, 60))

    assert [ask(question) for question in range(3)] == [0, 0, 150 // PAGE_TOKENS * PAGE_TOKENS]


def test_a_prompt_of_whole_pages_goes_on_from_a_state_before_its_last_token(start):
    shape = {"layers": HYBRIDS["states at the ends of steps"], "settings": BY_PAGES}
    start(0, **shape).run(TOKENS[:ALL])
    start(0, **shape).run(TOKENS)
    assert start(3, **shape).run(TOKENS[:ALL]) == ALL - PAGE_TOKENS


def test_a_state_from_the_middle_of_a_page_is_not_saved(start):
    """The last step goes from 316 tokens to 327, and leaves the first in the page for 320."""
    layers = HYBRIDS["states from within steps"]
    shape = {"layers": layers, "settings": BY_PAGES, "prefix_match_unit": 4}
    start(0, max_num_batched_tokens=12, **shape).run(TOKENS)
    assert start(3, **shape).run(TOKENS) == 0


def test_an_offered_state_is_not_saved_once_its_page_has_gone_to_another_request(start):
    shape = {"layers": (recurrent(), FULL), "settings": BY_PAGES}
    engine = start(0, **shape)
    tables = engine.scheduler.kv_cache_manager
    real, taken = tables.take_boundary_state_offloads, []

    def offer_other_pages():
        offers = real()
        for states in offers.values():
            for index, (group, _, tokens) in enumerate(states):
                taken.extend(tables.block_pool.get_new_blocks(1))
                states[index] = group, taken[-1].block_id, tokens
        tables.block_pool.free_blocks(page for page in taken if page.ref_cnt)
        return offers

    with mock.patch.object(tables, "take_boundary_state_offloads", offer_other_pages):
        engine.run(TOKENS)
    assert taken
    assert start(3, **shape).run(TOKENS) == 0


@pytest.mark.parametrize(("speculates", "cached_tokens"), [(False, 176), (True, 96)])
def test_states_within_a_reply_are_saved_unless_it_was_speculated(
    start, model, speculates, cached_tokens
):
    layers = SPECULATING_HYBRID if speculates else (recurrent(), FULL)
    shape = EVERY_STATE | {"layers": layers, "draft": speculates and model}
    engine = start(0, **shape)
    request = engine.add(TOKENS[:100], max_tokens=100)
    engine.drain()
    assert start(3, **shape).run(request.all_token_ids[:185]) == cached_tokens


def test_an_abort_during_a_failing_load_leaves_no_state_in_vllms_cache(start):
    """vLLM caches a state beyond the prompt as it frees a request, whether or not it arrived."""
    shape = {"layers": (recurrent(), FULL), "settings": BY_PAGES}
    first, engine = start(0, **shape), start(3, **shape)
    request = engine.add(TOKENS[:100], max_tokens=100)
    engine.step_until(lambda: request.num_output_tokens >= 70, "it is well into its reply")
    engine.pause()
    turn = list(request.all_token_ids)
    first.run(turn)
    first.run(turn[:100])
    assert engine.scheduler.reset_prefix_cache(reset_running_requests=True)
    engine.scheduler.set_pause_state(PauseState.UNPAUSED)
    with failing_loads(lambda index, name: True):
        with held_up("load") as is_waiting:
            engine.step_until(is_waiting, "the preempted request loads")
            engine.scheduler.finish_requests(request.request_id, RequestStatus.FINISHED_ABORTED)
        engine.drain()
    # Another request computes the attention's pages, and no state at that place.
    with mock.patch.object(BlockCache, "match", return_value=0):
        engine.run(turn + prompt("one", 40))
        engine.run(turn + prompt("two", 40))


CROWDS = {
    "pipeline": {"layers": (windowed(100), FULL, FULL, FULL), "stages": 2, "pages": 140},
    "latent": {"layers": (LATENT,), "ranks": 2, "pages": 34},
    "draft": {"draft": True, "pages": 36},
    "draft and windows": {
        "draft": True,
        "layers": (windowed(100), FULL, windowed(100)),
        "pages": 70,
    },
    **{name: {"layers": layers, "pages": 70} for name, layers in HYBRIDS.items()},
    **{
        f"{name}, and hits within pages": {"layers": layers, "prefix_match_unit": 4, "pages": 70}
        for name, layers in list(HYBRIDS.items())[:2]
    },
    "every state": {
        "layers": HYBRIDS["states at the ends of steps"],
        "prefix_cache_retention_interval": None,
        "pages": 50,
    },
    "all at once": {
        "layers": SPECULATING_HYBRID,
        "prefix_cache_retention_interval": None,
        "draft": True,
        "stages": 2,
        "pages": 90,
    },
}


@pytest.mark.parametrize("shape", CROWDS.values(), ids=CROWDS)
@pytest.mark.parametrize("overlap_steps", [False, True])
def test_crowded_engines_with_aborts_and_failing_loads(start, model, shape, overlap_steps):
    shape = shape | {"draft": shape.get("draft") and model, "overlap_steps": overlap_steps}
    crowd(start, settings=BY_PAGES, **shape)


@pytest.mark.parametrize(
    ("options", "reason"),
    [
        ({"layers": (recurrent(), FULL)}, "chunk_tokens must be 16"),
        (
            {"draft": True, "change": lambda c: setattr(c.speculative_config, "method", "dflash")},
            "not with dflash",
        ),
    ],
)
def test_what_it_cannot_handle_is_refused_with_the_reason(start, model, options, reason):
    with pytest.raises(ValueError, match=f"PoolKVConnector cannot serve.*{reason}"):
        start(0, **options | {"draft": options.get("draft") and model})
