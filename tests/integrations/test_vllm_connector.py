"""The newest vLLM's own scheduler drives the connector. Every step checks every block it uses."""

import itertools
import random
import threading
import time
from contextlib import ExitStack, closing, contextmanager
from unittest import mock

import pytest
from transformers import LlamaConfig
from transformers.models.llama.modeling_llama import LlamaRotaryEmbedding
from vllm.config import EngramConfig, MultiModalConfig
from vllm.multimodal.inputs import MultiModalFeatureSpec, PlaceholderRange
from vllm.v1.core.single_type_kv_cache_manager import RSWAManager
from vllm.v1.engine.core import EngineCore
from vllm.v1.request import RequestStatus

from engines import HASTY, PATIENT, documented_config, frozen
from late_device import LateDevice
from poolkv.integrations._cache import BlockCache
from poolkv.integrations.paged import Mover
from poolkv.integrations.vllm.connector import _worker
from poolkv.integrations.vllm.connector._refusals import check_config
from poolkv.integrations.vllm.weights.facts import worker_facts
from poolkv.integrations.vllm.weights.watcher import Watcher
from random_model import prompt, write_model
from vllm_engine import FULL, SPEC, Engine, windowed
from vllm_worker import Worker

CHUNK = 64
TOKENS = prompt("any", 5 * CHUNK + 7)
LAYERS = {
    "full": (FULL, FULL),
    "long window": (windowed(100), FULL) * 2,
    "short window": (windowed(20), FULL),
    "only windows": (windowed(100),) * 2,
}


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    return write_model(tmp_path_factory.mktemp("model"))


@pytest.fixture
def start(cluster, model, key):
    def start_engine(owner, model=model, settings=PATIENT, transfer=(), wrap=dict, **options):
        settings = {"namespace": key, "chunk_tokens": CHUNK, **settings}
        config = documented_config("vllm", cluster.owners[owner].socket, **settings)
        return stack.enter_context(closing(Engine(wrap(config | dict(transfer)), model, **options)))

    with ExitStack() as stack:
        yield start_engine


@contextmanager
def held_up(call):
    """The store's `call` does not begin until the end. Gives whether one is waiting."""
    real, waiting, may_go = getattr(BlockCache, call), threading.Event(), threading.Event()

    def late(*arguments):
        waiting.set()
        may_go.wait()
        return real(*arguments)

    with mock.patch.object(BlockCache, call, late):
        try:
            yield waiting.is_set
        finally:
            may_go.set()


@pytest.mark.parametrize("layers", LAYERS.values(), ids=LAYERS)
@pytest.mark.parametrize("ranks", [1, 2])
def test_another_engine_hits_at_each_chunk(start, layers, ranks):
    assert start(0, layers=layers, ranks=ranks).run(TOKENS) == 0
    second = start(3, layers=layers, ranks=ranks, pages=200)
    # Each goes on from vLLM's own hit, in the middle of a chunk.
    for chunks in (1, 2, 5):
        assert second.run(TOKENS[: chunks * CHUNK + 20]) == chunks * CHUNK


def test_the_last_token_is_always_computed(start):
    start(0).run(TOKENS[: 2 * CHUNK])
    assert start(3).run(TOKENS[: 2 * CHUNK]) == CHUNK
    assert start(3).run(TOKENS) == 2 * CHUNK


@pytest.mark.parametrize("layout", ["LBNHC", "BLHNC"])
def test_other_layouts(start, layout):
    start(0, layout=layout).run(TOKENS)
    assert start(3, layout=layout).run(TOKENS) == 5 * CHUNK


def test_staging_makes_and_reads_the_same_values(start):
    """The path for a GPU, on a stand-in whose every operation is late."""
    layers = LAYERS["long window"]
    with mock.patch.object(_worker, "Mover", lambda *arguments: Mover(*arguments, LateDevice())):
        saver, loader = start(0, layers=layers), start(3, layers=layers)
    saver.run(TOKENS)
    assert loader.run(TOKENS[:90]) == CHUNK
    assert loader.run(TOKENS) == start(3, layers=layers).run(TOKENS) == 5 * CHUNK


@pytest.mark.parametrize(
    "difference",
    [
        {"ranks": 2},
        {"layout": "LBNHC"},
        {"backend": "FLASHINFER"},
        {"layers": (windowed(400),) * 2},
        {"dtype": "float16"},
        {"hf_overrides": {"rms_norm_eps": 0.5}},
        {"settings": PATIENT | {"namespace": "another"}},
        {"settings": PATIENT | {"chunk_tokens": 2 * CHUNK}},
    ],
    ids=lambda difference: next(iter(difference)),
)
def test_engines_whose_bytes_differ_share_nothing(start, difference):
    start(0).run(TOKENS)
    assert start(3, **difference).run(TOKENS) == 0
    assert start(3, **difference).run(TOKENS) > 0


def test_engines_share_whether_or_not_their_cache_is_extensible(start):
    """Bug 912. On CUDA it is by default, and --kv-cache-memory-bytes turns that off."""

    def start_with(owner, is_extensible):
        def watch(executor):
            executor.vllm_config.cache_config.enable_extensible_kv_cache = is_extensible
            return Watcher(executor)

        with mock.patch("vllm_engine.Watcher", watch):
            return start(owner)

    start_with(0, True).run(TOKENS)
    assert start_with(3, False).run(TOKENS) == 5 * CHUNK


def test_vllms_variables_part_engines_unless_they_only_say_where_things_are(start, monkeypatch):
    start(0).run(TOKENS)
    for name in ("VLLM_NIXL_SIDE_CHANNEL_PORT", "VLLM_DP_RANK_LOCAL", "VLLM_CPU_OMP_THREADS_BIND"):
        monkeypatch.setenv(name, "0")
    for name in ("VLLM_LOOPBACK_IP", "VLLM_PROCESS_NAME_PREFIX", "MOONCAKE_PREFERRED_SEGMENT"):
        monkeypatch.setenv(name, "10.0.0.7")
    assert start(3).run(TOKENS) == 5 * CHUNK
    monkeypatch.setenv("VLLM_MOE_ROUTING_SIMULATION_STRATEGY", "uniform_random")
    assert start(3).run(TOKENS) == 0


def test_engines_whose_layers_chose_otherwise_share_nothing(start):
    start(0).run(TOKENS)
    with mock.patch("vllm_worker.Worker.layer_settings", {"use_long_rope": True}):
        assert start(3).run(TOKENS) == 0


def test_an_engine_that_found_its_model_compiled_shares_with_one_that_compiled_it(start):
    def after_warming_up(**notes):
        def watch(executor):
            vars(executor.workers[0].model).update(notes)
            return Watcher(executor)

        with mock.patch("vllm_engine.Watcher", watch):
            return start(0)

    after_warming_up(compiled=True, was_aot_compile_fn_loaded_from_disk=False).run(TOKENS)
    second = after_warming_up(compiled=False, was_aot_compile_fn_loaded_from_disk=True)
    assert second.run(TOKENS) == 5 * CHUNK


def test_divided_experts_are_refused_in_the_callers_process(start):
    """Such engines never meet to check their weights, so saves would hold their pages for ever."""
    config = start(0).executor.vllm_config
    config.parallel_config.data_parallel_size = 2
    with (
        mock.patch.object(type(config.model_config), "is_moe", True),
        pytest.raises(ValueError, match="VLLM_ENABLE_V1_MULTIPROCESSING"),
    ):
        EngineCore(config, None, False)


def test_a_hit_ends_before_another_image(start):
    def with_image(owner, identifier):
        engine = start(owner)
        image = MultiModalFeatureSpec(None, "image", identifier, PlaceholderRange(150, 40))
        # The stand-in has no encoder to schedule.
        with mock.patch("vllm.v1.request.Request.has_encoder_inputs", False):
            return engine.run(TOKENS, mm_features=[image])

    assert [with_image(0, "cat"), with_image(3, "dog"), with_image(3, "cat")] == [0, 128, 320]


@pytest.mark.parametrize(("name", "most"), [("H2OVLChatModel", 1), ("DeepseekVLV2ForCausalLM", 2)])
def test_a_model_with_two_tilings_of_an_image_is_refused_where_they_have_one_name(
    start, name, most
):
    config = start(0).executor.vllm_config
    config.model_config._architecture = name

    def check(version, **limits):
        config.model_config.multimodal_config = MultiModalConfig(limit_per_prompt=limits)
        with mock.patch("vllm.__version_tuple__", version):
            check_config(config)

    for limits in ({}, {"image": most + 1}):
        with pytest.raises(ValueError, match=f"--limit-mm-per-prompt.image {most}"):
            check((0, 32, 0), **limits)
    check((0, 32, 0), image=most)
    check((0, 36, 0))


def test_a_model_that_shrinks_an_image_to_fit_beside_others_may_have_only_one(start):
    config = start(0).executor.vllm_config
    config.model_config.hf_config.vision_config = mock.Mock(args={"min_num_patches": 4})

    config.model_config.multimodal_config = MultiModalConfig()
    with pytest.raises(ValueError, match=r"--limit-mm-per-prompt\.image 1"):
        check_config(config)
    config.model_config.multimodal_config = MultiModalConfig(limit_per_prompt={"image": 1})
    check_config(config)


def test_images_whose_tokens_see_each_other_are_refused_where_a_step_may_split_them(start):
    config = start(0).executor.vllm_config
    config.model_config.multimodal_config = MultiModalConfig()
    config.model_config.model_arch_config.is_mm_prefix_lm = True

    def check(device, version, is_kept_whole):
        config.device_config.device_type = device
        config.scheduler_config.disable_chunked_mm_input = is_kept_whole
        with mock.patch("vllm.__version_tuple__", version):
            check_config(config)

    for version, is_kept_whole in (((0, 32, 0), True), ((0, 36, 0), False)):
        with pytest.raises(ValueError, match="may split them"):
            check("cuda", version, is_kept_whole)
        check("cpu", version, is_kept_whole)
    check("cuda", (0, 36, 0), True)


@pytest.mark.parametrize("kind", ["dynamic", "longrope", "two scales"])
def test_a_model_that_rotates_by_the_longest_request_is_refused(start, kind):
    rope = {"rope_type": "dynamic", "rope_theta": 1e4, "factor": 4.0}
    if kind != "dynamic":
        rope |= {"rope_type": "longrope", "original_max_position_embeddings": 512}
        rope |= {"short_factor": [1.0] * 64, "long_factor": [2.0] * 64}
    worker = Worker(start(0).executor.vllm_config, rank=0, weights=0)
    config = LlamaConfig(max_position_embeddings=512, rope_parameters=rope)
    worker.model.rotation = LlamaRotaryEmbedding(config)
    if kind == "two scales":  # PhiMoE chooses between them even after vLLM has fixed its kind.
        config.rope_parameters |= {"short_mscale": 1.0, "long_mscale": 1.2}
        worker.model.rotation.rope_type = "default"

    worker.vllm_config.model_config.max_model_len = 513
    with pytest.raises(ValueError, match="--max-model-len 512"):
        worker_facts(worker, of_scheduler={})
    worker.vllm_config.model_config.max_model_len = 512
    worker_facts(worker, of_scheduler={})


def test_a_role_may_only_load_or_only_save(start):
    start(0, transfer={"kv_role": "kv_consumer"}).run(TOKENS)
    assert start(0).run(TOKENS) == 0
    assert start(3, transfer={"kv_role": "kv_producer"}).run(TOKENS) == 0
    assert start(3, transfer={"kv_role": "kv_consumer"}).run(TOKENS) == 5 * CHUNK


@pytest.mark.parametrize("layers", LAYERS.values(), ids=LAYERS)
def test_pages_are_not_reused_while_their_save_is_late(start, layers):
    engine = start(0, layers=layers, pages=120)
    with held_up("save"):
        for tokens in (TOKENS, *(prompt(other, 300) for other in range(12))):
            request = engine.add(tokens)
            engine.step_until(request.is_finished, "the request ends without its save")
    engine.drain()
    assert start(3, layers=layers).run(TOKENS) == 5 * CHUNK


@pytest.mark.parametrize("call", ["match", "load"])
def test_other_requests_go_on_while_the_store_is_late(start, call):
    start(0).run(TOKENS)
    engine = start(3, pages=40)
    with held_up(call) as is_waiting:
        late = engine.add(TOKENS)
        engine.step_until(is_waiting, "the call is made")
        other = engine.add(prompt("short", 20), max_tokens=5)
        engine.step_until(other.is_finished, "the other request ends")
        assert not late.is_finished()
    engine.drain()
    assert engine.cached_tokens[late.request_id] == 5 * CHUNK


def test_an_aborted_requests_load_overwrites_no_other(start):
    start(0).run(TOKENS)
    engine = start(3, pages=40)
    with held_up("load") as is_waiting:
        aborted = engine.add(TOKENS)
        engine.step_until(is_waiting, "the load begins")
        engine.scheduler.finish_requests(aborted.request_id, RequestStatus.FINISHED_ABORTED)
        other = engine.add(prompt("other", 200), max_tokens=100)
        engine.step_until(lambda: other.num_output_tokens, "the other request has its pages")
    engine.drain()


@contextmanager
def failing_loads(fails):
    real = BlockCache.load

    def load(cache, names, blocks, deadline):
        loaded = real(cache, names, blocks, deadline)
        for index, (name, block) in enumerate(zip(names, blocks, strict=True)):
            if fails(index, name):
                block[0][:] = bytes(block[0].nbytes)
                loaded[index] = False
        return loaded

    with mock.patch.object(BlockCache, "load", load):
        yield


def slow_saves():
    real = BlockCache.save

    def save(*arguments):
        time.sleep(random.uniform(0, 0.03))
        return real(*arguments)

    return mock.patch.object(BlockCache, "save", save)


@pytest.mark.parametrize(("layers", "kept"), [("full", 3), ("long window", 0), ("only windows", 0)])
def test_what_one_rank_fails_to_load_is_recomputed(start, layers, kept):
    shape = {"layers": LAYERS[layers], "ranks": 2}
    start(0, **shape).run(TOKENS)
    failing = 3 if layers == "full" else 1
    with failing_loads(lambda index, name: index == failing and name.endswith(b"/1")):
        assert start(3, **shape).run(TOKENS) == kept * CHUNK
    with failing_loads(lambda index, name: True):
        assert start(3, **shape).run(TOKENS) == 0


@pytest.mark.parametrize("layers", LAYERS.values(), ids=LAYERS)
def test_what_is_lost_between_its_lookup_and_its_load_is_saved_again(start, layers):
    real = BlockCache.load

    def lose_the_last(cache, names, blocks, deadline):
        assert cache.delete(names[-1:], deadline) == [True]
        return real(cache, names, blocks, deadline)

    start(0, layers=layers).run(TOKENS)
    with mock.patch.object(BlockCache, "load", lose_the_last):
        assert start(3, layers=layers).run(TOKENS) < 5 * CHUNK
    assert start(3, layers=layers).run(TOKENS) == 5 * CHUNK


@pytest.mark.parametrize("fails", [False, True])
def test_loads_leave_the_pages_that_their_requests_will_need(start, fails):
    """vLLM alone would admit four loads of 7 pages, and none of them could go on with the rest."""
    layers, prompts = LAYERS["only windows"], [prompt(each, 420) for each in range(4)]
    first, engine = start(0, layers=layers), start(3, layers=layers, pages=34)
    for tokens in prompts:
        first.run(tokens[:330])
    with failing_loads(lambda index, name: fails):
        with held_up("load") as is_waiting:
            requests = [engine.add(tokens) for tokens in prompts]
            engine.step_until(is_waiting, "a load begins")
            for _ in range(20):
                time.sleep(0.01)
                engine.step()
        time.sleep(0.5)  # The worst case is that they end in one step.
        engine.drain()
    assert {engine.cached_tokens[each.request_id] for each in requests} == {0 if fails else 320}


@pytest.mark.parametrize("layers", LAYERS.values(), ids=LAYERS)
@pytest.mark.parametrize("overlap_steps", [False, True])
def test_crowded_engines_with_aborts_and_failing_loads(start, layers, overlap_steps):
    crowd(start, layers=layers, ranks=2, pages=34 * len(set(layers)), overlap_steps=overlap_steps)


def crowd(start, **shape):
    chance = random.Random(0)
    engines = [start(0, **shape), start(3, **shape)]
    requests = []
    with failing_loads(lambda index, name: random.random() < 0.03), slow_saves():
        for burst in itertools.count():
            if burst >= 6 and any(request.num_preemptions for request in requests):
                break
            engine = engines[burst % 2]
            for number in range(8):
                shared = prompt(chance.randrange(4), 400)[: chance.randrange(100, 400)]
                tokens = shared + prompt((burst, number), 9)
                requests.append(engine.add(tokens, max_tokens=chance.randrange(1, 100)))
            for _ in range(chance.randrange(1, 12)):
                engine.step()
            engine.scheduler.finish_requests(
                requests[-chance.randrange(1, 9)].request_id, RequestStatus.FINISHED_ABORTED
            )
            engine.drain()
    assert RequestStatus.FINISHED_ERROR not in {request.status for request in requests}


@pytest.mark.parametrize(
    ("options", "reason"),
    [
        ({"transfer": {"kv_load_failure_policy": "fail"}}, "kv_load_failure_policy"),
        ({"enable_prefix_caching": False}, "prefix caching is off"),
        (
            {"change": lambda c: setattr(c.cache_config, "prefix_caching_hash_algo", "xxhash")},
            "sha",
        ),
        (
            {"change": lambda c: setattr(c.parallel_config, "prefill_context_parallel_size", 2)},
            "context parallelism",
        ),
        ({"layout": "LHBNC"}, "not one run of bytes"),
        ({"settings": {"chunk_tokens": 24}}, "multiple of 16"),
        ({"settings": {"chunk_tokens": 64.0}}, "an integer"),
        ({"layers": [RSWAManager.layer_config(SPEC, rswa_window=64)]}, "RSWAManager"),
        ({"change": lambda c: setattr(c.parallel_config, "enable_elastic_ep", True)}, "elastic"),
        ({"change": lambda c: setattr(c, "engram_config", EngramConfig())}, "Engram's tables"),
    ],
)
def test_what_it_cannot_handle_is_refused_with_the_reason(start, options, reason):
    with pytest.raises(ValueError, match=f"poolkv cannot (serve|name).*{reason}"):
        start(0, **options)


@pytest.mark.parametrize("name", ["timeout", "lookup_timeout"])
@pytest.mark.parametrize("value", [None, "0.5", True, 0, -1, float("nan")])
def test_a_timeout_that_is_no_length_of_time_is_refused_at_the_start(start, name, value):
    with pytest.raises(ValueError, match=f"`{name}` must be a number of seconds"):
        start(0, settings={name: value})


def test_a_namespace_that_is_no_string_is_refused_at_the_start(start):
    with pytest.raises(ValueError, match="`namespace` must be a string, not None"):
        start(0, settings={"namespace": None})


def test_a_frozen_owner_costs_only_hits(start, cluster):
    """Last, since the owner may lose its lease."""
    start(0).run(TOKENS)
    engine = start(3, settings=HASTY)
    with frozen(cluster.owners[3]):
        assert engine.run(TOKENS) == 0
