"""Whole servers of the SGLang that is first on the path: two on two owners, and one without."""

from dataclasses import dataclass

import pytest
import sglang
from sglang_servers import on_poolkv, serving

from engines import PATIENT
from harness import wait_until
from poolkv.integrations._parts import installed_parts, parts_by_release
from poolkv.integrations.qualify.comparison import distance
from poolkv.integrations.qualify.servers import Sglang
from random_model import prompt, write_model

pytestmark = pytest.mark.timeout(1800)

TOLERANCE = 0.002
LENGTH, CACHED = 600, 576


@dataclass
class Fleet:
    plain: Sglang
    first: Sglang
    second: Sglang
    model: object

    def check_second(self, tokens, cached_tokens):
        answer = self.second.answer(tokens)
        assert answer.cached_tokens == cached_tokens
        assert distance(answer, self.plain.answer(tokens)) < TOLERANCE


@pytest.fixture(scope="module")
def fleet(cluster, tmp_path_factory):
    model = write_model(tmp_path_factory.mktemp("model"))
    first, second = (on_poolkv(cluster.owners[i], namespace="sglang", **PATIENT) for i in (0, 3))
    with serving(model, [], first, second) as servers:
        yield Fleet(*servers, model)


def flush(server):
    wait_until(lambda: server.accepts("/flush_cache", {}), "no backup is under way")


def test_its_parts_are_recorded():
    assert installed_parts("sglang") == parts_by_release("sglang")[sglang.__version__]


def test_a_server_on_another_owner_has_the_prefix_and_gives_the_same_tokens(fleet):
    tokens = prompt("shared", LENGTH)
    assert fleet.first.answer_and_save(tokens).cached_tokens == 0
    fleet.check_second(tokens, CACHED)


def test_a_salt_has_pages_of_its_own(fleet):
    tokens = prompt("salted", LENGTH)
    body = {"input_ids": tokens, "sampling_params": {"max_new_tokens": 1}, "cache_salt": "a tenant"}
    fleet.first.call("/generate", body)
    flush(fleet.first)
    fleet.check_second(tokens, 0)


def test_servers_share_by_the_weights_that_they_have_now(fleet, tmp_path):
    def load(model):
        flush(fleet.first)
        fleet.first.call("/update_weights_from_disk", {"model_path": str(model)})

    before, during = prompt("before", LENGTH), prompt("during", LENGTH)
    fleet.first.answer_and_save(before)
    load(write_model(tmp_path, seed=1))
    assert fleet.first.answer_and_save(before).cached_tokens == 0
    assert distance(fleet.first.answer_and_save(during), fleet.plain.answer(during)) > TOLERANCE
    assert fleet.first.answer_and_save(during).cached_tokens == CACHED
    fleet.check_second(during, 0)
    load(fleet.model)
    assert fleet.first.answer_and_save(before).cached_tokens == CACHED


def test_a_paused_server_can_be_flushed_and_has_saved(fleet):
    tokens = prompt("paused", LENGTH)
    fleet.first.answer(tokens)
    fleet.first.call("/pause_generation", {"mode": "retract"})
    flush(fleet.first)
    fleet.first.call("/continue_generation", {})
    fleet.check_second(tokens, CACHED)


def test_a_server_clears_its_namespace(fleet):
    tokens = prompt("cleared", LENGTH)
    fleet.first.answer_and_save(tokens)
    fleet.first.call("/hicache/storage-backend/clear", {})
    fleet.check_second(tokens, 0)
