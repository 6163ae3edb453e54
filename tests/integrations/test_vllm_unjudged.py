"""What a later build of vLLM adds is in the keys, until somebody has judged it.

A name that is taken off the list of harmless ones stands for such an addition.
"""

from contextlib import contextmanager
from unittest import mock

import pytest
from test_vllm_connector import TOKENS, model, start  # noqa: F401
from test_vllm_updates import ALL
from vllm import SamplingParams

from poolkv.integrations import _judged
from poolkv.integrations.vllm.weights import hashes

# ruff: noqa: F811


@contextmanager
def as_if_new(name):
    harmless = _judged._harmless("vllm")
    assert name in harmless
    hashes._unjudged_defaults.cache_clear()
    try:
        with mock.patch.object(_judged, "_harmless", lambda _: harmless - {name}):
            yield
    finally:
        hashes._unjudged_defaults.cache_clear()


def check_only_equals_share(run):
    assert [run(0, False), run(3, True), run(3, False), run(0, True)] == [0, 0, ALL, ALL]


def test_a_new_setting_of_the_scheduler(start):
    def run(owner, is_set):
        return start(owner, max_num_batched_tokens=200 if is_set else 100).run(TOKENS)

    assert [run(0, False), run(3, True)] == [0, ALL]
    with as_if_new("max_num_batched_tokens"):
        check_only_equals_share(run)


@pytest.mark.parametrize("name", ["VLLM_MAX_IMAGE_PIXELS", "SM_TIMING"], ids=["listed", "unlisted"])
def test_a_new_variable(start, monkeypatch, name):
    def run(owner, is_set):
        monkeypatch.setenv(name, "1" if is_set else "0")
        return start(owner).run(TOKENS)

    assert [run(0, False), run(3, True)] == [0, ALL]
    with as_if_new(name):
        check_only_equals_share(run)


def test_a_new_field_of_a_request(start):
    def run(owner, is_set):
        def sampling(**given):
            return SamplingParams(**given, spaces_between_special_tokens=not is_set)

        with mock.patch("vllm_engine.SamplingParams", sampling):
            return start(owner).run(TOKENS)

    assert [run(0, False), run(3, True)] == [0, ALL]
    with as_if_new("spaces_between_special_tokens"):
        assert [run(0, True), run(3, True), run(3, False)] == [0, ALL, ALL]
