"""Kinds of models, under the newest vLLM's scheduler. Every step checks every block it uses."""

from unittest import mock

import pytest
import torch
from test_vllm_connector import (  # noqa: F401
    CHUNK,
    LAYERS,
    TOKENS,
    crowd,
    failing_loads,
    held_up,
    model,
    start,
)
from vllm.config import KVTransferConfig
from vllm.model_executor.model_loader import DummyModelLoader, base_loader
from vllm.v1.core.sched.interface import PauseState
from vllm.v1.core.single_type_kv_cache_manager import RSWAManager
from vllm.v1.executor.uniproc_executor import UniProcExecutor
from vllm.v1.request import RequestStatus
from vllm.v1.worker.worker_base import WorkerWrapperBase

from engines import PATIENT, documented_json
from poolkv.integrations._cache import BlockCache
from poolkv.integrations.vllm.connector import _shards
from poolkv.integrations.vllm.connector._refusals import check_config
from random_model import prompt, write_model
from vllm_engine import FULL, GUESSES, LATENT, PAGE_TOKENS, SPEC, local, recurrent, windowed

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
def saved():
    """The key, the bytes and the saver of each value."""
    real, values = BlockCache.save, []

    def save(cache, names, blocks, deadline):
        for name, block in zip(names, blocks, strict=True):
            values.append((name, sum(piece.nbytes for piece in block), cache))
        return real(cache, names, blocks, deadline)

    with mock.patch.object(BlockCache, "save", save):
        yield values


@pytest.mark.parametrize("period", [48, 2 * CHUNK, 160])
def test_local_attention_goes_on_after_each_chunk(start, period):
    layers = (local(period), FULL)
    start(0, layers=layers).run(TOKENS)
    engine = start(3, layers=layers)
    for chunks in range(1, 6):
        assert engine.run(TOKENS[: chunks * CHUNK + 5]) == chunks * CHUNK
        assert engine.scheduler.reset_prefix_cache()


def test_layers_too_large_for_one_value_are_cut_into_several(start, saved):
    page_bytes = SPEC.page_size_bytes
    with mock.patch.object(_shards, "MAX_SHARD_BYTES", 2 * page_bytes):
        first, second = (start(owner, layers=(FULL,) * 5) for owner in (0, 3))
    first.run(TOKENS)
    assert {size * PAGE_TOKENS // CHUNK for _, size, _ in saved} == {page_bytes, 2 * page_bytes}
    assert second.run(TOKENS) == ALL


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
    with failing_loads(lambda index, name: name.endswith(b"/1.0/1")):
        assert start(3, **shape).run(TOKENS) == 0


@pytest.mark.parametrize("stages", [1, 2])
@pytest.mark.parametrize("ranks", [1, 2, 4])
def test_a_latent_cache_takes_the_same_bytes_on_any_number_of_ranks(start, saved, stages, ranks):
    shape = {"layers": (LATENT,) * 2, "stages": stages, "ranks": ranks}
    shape["settings"] = PATIENT | {"chunk_tokens": PAGE_TOKENS}
    engine, prompts = start(0, **shape), [prompt(each, ALL + 1) for each in range(4)]
    for tokens in prompts:
        engine.run(tokens)
    pages = 2 * len(prompts) * ALL // PAGE_TOKENS
    assert sum(size for _, size, _ in saved) == pages * LATENT.spec.page_size_bytes
    assert len({saver for _, _, saver in saved}) == stages * ranks
    assert start(3, **shape).run(prompts[0]) == ALL


def test_latent_layers_are_saved_once_beside_heads_that_are_divided(start, saved):
    shape = {"layers": (LATENT, FULL), "ranks": 2}
    start(0, **shape).run(TOKENS)
    page_bytes = LATENT.spec.page_size_bytes + 2 * SPEC.page_size_bytes
    assert sum(size for _, size, _ in saved) == ALL // PAGE_TOKENS * page_bytes
    assert start(3, **shape).run(TOKENS) == ALL


def test_ranks_on_devices_of_two_kinds_each_save_a_latent_cache(start, saved):
    with mock.patch.object(_shards, "device_facts", side_effect=["one", "another"] * 2):
        first, second = (start(owner, layers=(LATENT,), ranks=2) for owner in (0, 3))
    first.run(TOKENS)
    assert len({name for name, _, _ in saved}) == 2 * ALL // CHUNK
    assert second.run(TOKENS) == ALL


@pytest.mark.parametrize("overlap_steps", [False, True])
def test_a_drafts_pages_are_loaded_with_the_models(start, model, overlap_steps):
    first = start(0, draft=model, overlap_steps=overlap_steps)
    request = first.add(TOKENS[:200], max_tokens=130)
    first.drain()
    assert start(3, draft=model).run([*request.all_token_ids, 1], max_tokens=20) == ALL


def test_a_drafts_chunk_depends_on_the_token_after_it(start, model):
    start(0, draft=model).run(TOKENS)
    assert start(3, draft=model).run([*TOKENS[:ALL], TOKENS[ALL] + 1, 1]) == ALL - CHUNK


def test_a_drafts_chunk_depends_on_that_token_where_vllms_hashes_leave_it_out(start, model):
    """As those of vLLM 0.33 do in any server with a connector."""

    def run(owner, tokens):
        def change(config):
            config.num_hash_lookahead_tokens = 0

        return start(owner, draft=model, change=change).run(tokens)

    tokens = prompt("ahead", ALL + 2 * PAGE_TOKENS)
    run(0, tokens)
    assert run(3, [*tokens[:ALL], tokens[ALL] + 1, *tokens[ALL + 1 :]]) == ALL - CHUNK
    assert run(3, tokens) == ALL


def test_a_drafts_weights_are_part_of_the_name_and_its_path_is_not(start, tmp_path):
    start(0, draft=write_model(tmp_path / "a", seed=1)).run(TOKENS)
    assert start(3).run(TOKENS) == 0
    assert start(3, draft=write_model(tmp_path / "a", seed=2)).run(TOKENS) == 0
    assert start(3, draft=write_model(tmp_path / "b", seed=1)).run(TOKENS) == ALL


@pytest.mark.parametrize(
    ("setting", "cached_tokens"),
    [({"kv_cache_dtype": "fp8_e5m2"}, 0), ({"draft_sample_method": "probabilistic"}, ALL)],
)
def test_a_drafts_settings_part_engines_unless_they_change_no_page(
    start, model, setting, cached_tokens
):
    """Bug 198. Pages of either kind of 8-bit number have the same type."""

    def run(owner, **settings):
        def change(config):
            vars(config.speculative_config).update({"kv_cache_dtype": "fp8_e4m3"} | settings)

        return start(owner, draft=model, change=change).run(TOKENS)

    assert (run(0), run(3, **setting)) == (0, cached_tokens)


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


@pytest.mark.parametrize("overlap_steps", [False, True])
def test_the_next_turn_goes_on_from_the_last_state_of_the_reply(start, overlap_steps):
    shape = {"layers": (recurrent(), FULL), "settings": BY_PAGES, "overlap_steps": overlap_steps}
    engine = start(0, **shape)
    request = engine.add(TOKENS[:100], max_tokens=100)
    engine.drain()
    turn = [*request.all_token_ids, *prompt("next turn", 30)]
    assert start(3, transfer={"kv_role": "kv_consumer"}, **shape).run(turn) == 192
    assert engine.run(turn) == 192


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
    "local": {"layers": (local(96), FULL), "pages": 68},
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
    with pytest.raises(ValueError, match=f"poolkv cannot serve.*{reason}"):
        start(0, **options | {"draft": options.get("draft") and model})


def test_a_configuration_is_refused_before_any_worker_starts(start):
    config = start(0).executor.vllm_config
    config.cache_config.use_replayssm = True
    with (
        mock.patch.object(UniProcExecutor, "_init_executor", side_effect=AssertionError),
        pytest.raises(ValueError, match="--use-replayssm"),
    ):
        UniProcExecutor(config)


@pytest.mark.parametrize("name", ["timeout", "threads", "chunk_tokens", "wait_for_saves", "sokcet"])
def test_a_bad_setting_is_refused_before_any_worker_starts(start, name):
    config = start(0).executor.vllm_config
    alone = documented_json("vllm")[0] | {"kv_connector_extra_config": {name: 0}}
    multi = {"kv_connector": "MultiConnector", "kv_connector_module_path": None}
    for transfer in (alone, alone | multi | {"kv_connector_extra_config": {"connectors": [alone]}}):
        config.kv_transfer_config = KVTransferConfig(**transfer)
        with (
            mock.patch.object(UniProcExecutor, "_init_executor", side_effect=AssertionError),
            pytest.raises((ValueError, TypeError), match=name),
        ):
            UniProcExecutor(config)


@pytest.mark.parametrize(
    ("cache", "layout", "rotation", "reason"),
    [
        (RSWAManager.layer_config(SPEC, rswa_window=64), "LBHNC", "default", "RSWAManager"),
        (FULL, "LHBNC", "default", "not one run of bytes"),
        (FULL, "LBHNC", "dynamic", "--max-model-len 64"),
    ],
)
def test_a_model_is_refused_before_the_weights_load(
    start, monkeypatch, cache, layout, rotation, reason
):
    config, built = start(0).executor.vllm_config, torch.nn.Module()
    vars(built).update(rope_type=rotation, max_seq_len_cached=64, original_max_seq_len=64)
    layer = mock.Mock(get_kv_cache_config=lambda _: cache)
    config.compilation_config.static_forward_context["odd"] = layer
    monkeypatch.setenv("VLLM_KV_CACHE_LAYOUT", layout)
    loader = DummyModelLoader(config.load_config)
    worker = mock.Mock(load_model=lambda: loader.load_model(config, config.model_config))
    with (
        mock.patch.object(base_loader, "initialize_model", return_value=built),
        mock.patch.object(loader, "load_weights", side_effect=AssertionError),
        pytest.raises(ValueError, match=reason),
    ):
        WorkerWrapperBase.load_model(mock.Mock(vllm_config=config, worker=worker))


@pytest.mark.parametrize(("stages", "reason"), [(2, "a pipeline needs"), (1, "not with eagle")])
def test_pipelines_and_drafts_are_refused_through_lmcache(start, model, stages, reason):
    config = start(0, stages=stages, draft=model).executor.vllm_config
    config.kv_transfer_config = KVTransferConfig(**documented_json("lmcache")[1])
    with pytest.raises(ValueError, match=reason):
        check_config(config)


@pytest.mark.parametrize("beyond_a_chunk", [7, 40])
@pytest.mark.parametrize("kind", [*LAYERS, *HYBRIDS])
def test_a_decoder_finds_a_prefill_that_only_vllms_own_cache_had(start, kind, beyond_a_chunk):
    shape = {"layers": (LAYERS | HYBRIDS)[kind]}
    shape["settings"] = BY_PAGES if kind in HYBRIDS else PATIENT
    prefill, tokens = start(0, **shape), prompt("any", ALL + beyond_a_chunk)
    prefill.run(tokens)
    whole = start(3, **shape).run(tokens)
    assert whole >= ALL and prefill.scheduler.poolkv_watcher.resets.clear_pool()
    prefill.run(tokens, transfer_params={"do_remote_decode": True})
    assert start(3, **shape).run(tokens) == whole
    assert prefill.run(tokens, transfer_params={"do_remote_decode": True}) >= whole


@pytest.mark.parametrize("kind", LAYERS)
def test_a_decoder_finds_a_cached_prefill_of_whole_chunks(start, kind):
    """It computes the last token, so it needs the window before the last chunk."""
    shape = {"layers": LAYERS[kind], "settings": PATIENT}
    prefill, tokens = start(0, **shape), prompt("any", ALL)
    prefill.run(tokens)
    whole = start(3, **shape).run(tokens)
    assert whole > 0 and prefill.scheduler.poolkv_watcher.resets.clear_pool()
    prefill.run(tokens, transfer_params={"do_remote_decode": True})
    assert start(3, **shape).run(tokens) == whole
