"""Only a request to reset the external cache clears an engine's namespace."""

from unittest import mock

import pytest
from test_vllm_connector import CHUNK, TOKENS, held_up, model, start  # noqa: F401
from test_vllm_resets import server_around
from vllm.v1.engine.core import EngineCore, EngineCoreProc

import poolkv
from engines import PATIENT
from harness import PATIENCE

# ruff: noqa: F811


def core_around(engine, kind: type = EngineCore):
    core = kind.__new__(kind)
    core.scheduler = engine.scheduler
    core.reset_mm_cache = core.reset_encoder_cache = mock.Mock()
    return core


@pytest.mark.parametrize("kind", [EngineCore, EngineCoreProc])
def test_the_reset_of_a_pause_or_a_sleep_leaves_the_pool(start, kind: type) -> None:
    engine = start(0)
    engine.run(TOKENS)
    core_around(engine, kind)._reset_caches()
    assert core_around(engine, kind).reset_prefix_cache() is True
    assert engine.run(TOKENS) == 5 * CHUNK


@pytest.mark.parametrize(
    ("namespace", "left"),
    [("", 5 * CHUNK), ("ours", 0), ("é" * 300, 0)],
    ids=["default", "plain", "odd"],
)
def test_a_request_clears_its_own_namespace_but_never_the_default(
    start, namespace: str, left: int
) -> None:
    settings = PATIENT | {"namespace": namespace}
    engine = start(0, settings=settings)
    assert engine.run(TOKENS) == start(0).run(TOKENS) == 0
    assert core_around(engine).reset_prefix_cache(reset_connector=True) is True
    assert start(3, settings=settings).run(TOKENS) == left
    assert start(3).run(TOKENS) == 5 * CHUNK


def test_requests_go_on_during_a_clear_and_load_nothing(start) -> None:
    engine = start(0)
    engine.run(TOKENS)
    with held_up("clear"):
        answer = server_around(engine).reset_prefix_cache(reset_connector=True)
        assert engine.run(TOKENS) == 0
        assert not answer.done()
    assert answer.result(2 * PATIENCE)
    assert start(3).run(TOKENS) == 0


def test_a_clear_that_fails_is_no_success(start) -> None:
    server = server_around(start(0))
    with mock.patch.object(poolkv.Client, "clear", side_effect=poolkv.Refused("no quorum")):
        answer = server.reset_prefix_cache(reset_connector=True)
        assert (answer and answer.result(PATIENCE)) is False
