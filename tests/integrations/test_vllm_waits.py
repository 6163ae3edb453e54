"""What a request waits for, counted in steps, and what the metrics say of it."""

import threading
from collections import defaultdict
from concurrent.futures import wait
from unittest import mock

import numpy as np
import pytest
from test_vllm_connector import (  # noqa: F401
    CHUNK,
    TOKENS,
    failing_loads,
    held_up,
    model,
    start,
)
from vllm.distributed.kv_transfer.kv_connector.v1.multi_connector import MultiConnector
from vllm.v1.outputs import LogprobsLists, ModelRunnerOutput
from vllm.v1.worker.gpu import kv_connector as runner_side

import poolkv
from engines import HASTY, PATIENT, frozen
from harness import wait_until
from poolkv.integrations import _cache
from poolkv.integrations._cache import BlockCache, Deadline
from poolkv.integrations.vllm.connector import _lookups
from poolkv.integrations.vllm.connector._metrics import Recorder
from random_model import prompt
from vllm_engine import FULL, recurrent, windowed

# ruff: noqa: F811

ALL = 5 * CHUNK
FOR_A_DECODER = {"do_remote_decode": True}
STATES = {"layers": (recurrent(), FULL), "settings": PATIENT | {"chunk_tokens": None}}


def answers_in(engine, steps=20):
    batches = [batch for _ in range(steps) for batch in step(engine).values()]
    return [each.request_id for batch in batches for each in batch.outputs if each.finished]


def step(engine):
    return engine.step() if engine.scheduler.has_requests() else {}


def await_answer(engine, request):
    wait_until(lambda: request.request_id in answers_in(engine, 1), "the request is answered")


@pytest.mark.parametrize(
    "shape",
    [{"ranks": 2}, {"overlap_steps": True}, {"pages": 24, "max_model_len": 336}, STATES],
    ids=["ranks", "overlapping steps", "a prompt that fills the cache", "states"],
)
def test_a_prefill_is_answered_only_once_a_decoder_can_load_it(start, shape):
    producer, decoder = start(0, **shape), start(3, **shape)
    with held_up("save") as is_waiting:
        request = producer.add(TOKENS, transfer_params=FOR_A_DECODER)
        while not (request.is_finished() and is_waiting()):
            assert not answers_in(producer)
        await_answer(producer, producer.add(prompt("other", 20)))
    await_answer(producer, request)
    assert decoder.run(TOKENS) == ALL
    producer.drain()


def test_a_prefill_waits_for_the_saves_that_another_request_began(start):
    engine = start(0)
    with held_up("save"):
        await_answer(engine, engine.add(TOKENS))
        request = engine.add(TOKENS, transfer_params=FOR_A_DECODER)
        while not request.is_finished():
            assert not answers_in(engine)
    await_answer(engine, request)
    assert start(3).run(TOKENS) == ALL


def test_a_prefill_from_vllms_own_cache_saves_what_the_pool_lacks(start):
    engine = start(0, settings=PATIENT | {"wait_for_saves": True})
    with mock.patch.object(BlockCache, "save", lambda _, names, *__: [False] * len(names)):
        await_answer(engine, engine.add(TOKENS))
    with held_up("match"):
        request = engine.add(TOKENS)
        assert not answers_in(engine)
    await_answer(engine, request)
    assert start(3).run(TOKENS) == ALL


def test_an_answer_that_was_held_keeps_its_log_probabilities_and_takes_no_others(start):
    engine, seen = start(0), defaultdict(list)
    execute = engine._execute

    def with_logprobs(plan):
        output = execute(plan)
        width = 3 if held.request_id in output.req_ids else 2
        table = np.array([[int(each)] * width for each in output.req_ids]).reshape(-1, width)
        output.logprobs = LogprobsLists(table, table, table[:, 0])
        return output

    def take_a_step():
        for batch in step(engine).values():
            for index, each in enumerate(batch.outputs):
                rows = batch.packed_logprobs.slice_request(index).logprobs
                seen[each.request_id] += rows[:, : 3 if each.request_id == "1" else 2].tolist()

    other = engine.add(prompt("other", 20), max_tokens=400)
    held = engine.add(TOKENS, transfer_params=FOR_A_DECODER)
    other.sampling_params.logprobs, held.sampling_params.logprobs = 1, 2
    held.poolkv_lookup.answer.result()
    with mock.patch.object(engine, "_execute", with_logprobs):
        wait_until(lambda: take_a_step() or "1" in seen, "it is answered")
    assert seen == {"0": [[0, 0]] * other.num_output_tokens, "1": [[1, 1, 1]]}


def loads_of(rank):
    return rank.connector._worker._loads.values()


@pytest.mark.parametrize("call", ["match", "load"])
def test_no_step_waits_for_the_store_even_for_a_lone_request(start, call):
    start(0).run(TOKENS)
    engine, real = start(3), threading.Condition.wait

    def wait_unless_in_a_step(condition, timeout=None):
        assert threading.current_thread() is not threading.main_thread()
        return real(condition, timeout)

    with held_up(call) as is_waiting:
        request = engine.add(TOKENS)
        engine.step_until(is_waiting, "it has asked the store")
        with mock.patch.object(threading.Condition, "wait", wait_unless_in_a_step):
            assert not answers_in(engine)
    await_answer(engine, request)
    assert engine.cached_tokens[request.request_id] == ALL


def test_a_request_ends_while_anothers_lookup_is_held_up(start):
    engine = start(3)
    request = engine.add(TOKENS, max_tokens=50)
    engine.step_until(lambda: request.num_output_tokens > 0, "it runs")
    with held_up("match") as is_waiting:
        engine.add(prompt("other", len(TOKENS)))
        await_answer(engine, request)
        engine.step_until(is_waiting, "the other has asked the store")


def test_a_hit_waits_for_one_step_and_a_miss_for_none(start):
    """If the store is quicker than a step."""
    start(0).run(TOKENS)
    engine = start(3)
    hit, miss = engine.add(TOKENS), engine.add(prompt("new", 80))
    wait([hit.poolkv_lookup.answer, miss.poolkv_lookup.answer])
    with mock.patch.object(engine.ranks[0], "compute", lambda *_: wait(loads_of(engine.ranks[0]))):
        assert answers_in(engine, 1) == [miss.request_id]
    assert answers_in(engine, 1) == [hit.request_id]
    assert engine.cached_tokens[hit.request_id] == ALL


def test_vllms_polling_reports_a_load_that_ends_while_the_device_computes(start):
    start(0).run(TOKENS)
    engine = start(3)
    (rank,), request = engine.ranks, engine.add(TOKENS)
    with (
        mock.patch.object(runner_side, "get_kv_transfer_group", lambda: rank.connector),
        mock.patch.object(rank.connector, "register_kv_caches"),
    ):
        runner = runner_side.ActiveKVConnector(engine.executor.vllm_config, None, {}, None)
    request.poolkv_lookup.answer.result()
    plan = engine.scheduler.schedule()
    with held_up("load"):
        runner.pre_forward(plan)
        output = ModelRunnerOutput([], [], kv_connector_output=runner.post_forward(set()))
        take_results = runner.transfer_results_taker()
    wait(loads_of(rank))
    take_results(output)
    engine.scheduler.update_from_output(plan, output)
    assert answers_in(engine, 1) == [request.request_id]


def test_a_request_that_has_queued_is_looked_up_again(start):
    engine = start(3)
    request = engine.add(TOKENS)
    assert request.poolkv_lookup.answer.result().hit == 0
    start(0).run(TOKENS)
    with mock.patch.object(_lookups, "_FRESH_SECONDS", 0):
        engine.drain()
    assert engine.cached_tokens[request.request_id] == ALL


def test_a_lookup_from_before_an_update_does_not_say_what_to_save_after_it(start):
    start(0).run(TOKENS)
    first, second = start(0, transfer={"kv_role": "kv_producer"}), start(3)
    first.add(TOKENS).poolkv_lookup.answer.result()
    for engine in (first, second):
        engine.executor.add_to_weights(1)
    with mock.patch.object(_lookups, "_FRESH_SECONDS", 3600):
        first.drain()
    assert second.run(TOKENS) == ALL


class SlowStore:
    """Has everything. Each lookup takes it a second, by a clock of its own."""

    now = 0.0

    def monotonic(self):
        return self.now

    def tagged_keys(self, names, _tags, _timeout):
        return names

    def match(self, keys, timeout, exact):
        self.now += min(1, timeout)
        if timeout < 1:
            raise poolkv.Retry("too late")
        return len(keys)


def test_a_lookup_that_runs_out_of_time_keeps_what_it_found_and_costs_no_other(cluster):
    cache, store = BlockCache(cluster.owners[0].socket), SlowStore()
    with mock.patch.object(_cache, "time", store), mock.patch.object(cache, "_client", store):
        assert cache.match([b""] * (1 << 17), Deadline(2.5)) == 2 * _cache.LOOKUP_KEYS
        assert cache.match([b""] * 8, Deadline(2.5)) == 8


def test_a_long_lookup_goes_on_while_the_store_answers(start):
    engine, store = start(0, ranks=2, settings={"lookup_timeout": 1.5}), SlowStore()
    with (
        mock.patch.multiple(_cache, time=store, LOOKUP_KEYS=3),
        mock.patch.object(engine.scheduler.connector._cache, "_client", store),
    ):
        assert engine.add(TOKENS).poolkv_lookup.answer.result().hit == ALL // CHUNK


def test_a_hit_asks_only_for_its_window(start):
    shape = {"layers": (windowed(100), FULL)}
    start(0, **shape).run(TOKENS)
    real = BlockCache.contains
    with (
        mock.patch.object(_lookups, "LOOKUP_KEYS", 1),
        mock.patch.object(BlockCache, "contains", autospec=True, side_effect=real) as contains,
    ):
        assert start(3, **shape).run(TOKENS) == ALL
    assert sum(len(call.args[1]) for call in contains.mock_calls) == 2


@pytest.fixture
def noted():
    notes = defaultdict(list)
    with mock.patch.object(Recorder, "note", lambda _, name, amount: notes[name].append(amount)):
        yield notes


def outcome(noted, engine, tokens, **options):
    noted.clear()
    engine.run(tokens, **options)
    (series,) = (each for each in noted if each.startswith("requests/"))
    assert noted[series] == [1]
    return series.removeprefix("requests/")


def test_the_metrics_say_why_a_request_missed(start, noted):
    first = start(0)
    assert outcome(noted, first, TOKENS) == "not_saved"
    assert outcome(noted, first, TOKENS) == outcome(noted, first, [1, 2, 3]) == "not_needed"
    assert outcome(noted, first, TOKENS, transfer_params={"mrope_position_delta": 1}) == "private"
    assert outcome(noted, start(3), TOKENS) == "hit"
    assert outcome(noted, start(3, transfer={"kv_role": "kv_producer"}), TOKENS) == "not_loaded"
    with failing_loads(lambda index, name: index > 2):
        assert outcome(noted, start(3), TOKENS) == "load_failed"
    assert noted["failed_values/load"] == [2]
    start(0, **STATES).run(TOKENS)
    assert outcome(noted, start(3, **STATES), TOKENS[:200]) == "no_window_or_state"


def test_a_multi_connector_can_read_the_statistics():
    data = {"PoolKVConnector": {"bytes/load": [1, 2], "wait_seconds/load": [1, 2]}}
    summary = MultiConnector.build_kv_connector_stats(data).reduce()
    assert summary == {"PoolKVConnector": {"poolkv_bytes/load": 3, "poolkv_wait_seconds/load": 1.5}}


def test_a_prefill_is_answered_without_its_owner_and_the_metrics_say_so(start, cluster, noted):
    """Last, since it ends the owner."""
    engine = start(3, settings=HASTY | {"wait_for_saves": True})
    with frozen(cluster.owners[3]):
        await_answer(engine, engine.add(TOKENS))
    assert noted["requests/no_answer"] == noted["owner_connected"] == [1]
    assert sum(noted["failed_values/save"]) == ALL // CHUNK
    cluster.owners[3].kill()
    wait_until(lambda: engine.run([1]) or noted["owner_connected"][-1] == 0, "the loss is noted")
