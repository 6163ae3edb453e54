"""The newest vLLM's KV events for the pool. serving/test_routers.py has a real server's."""

from collections.abc import Iterator
from contextlib import closing

import pytest
from test_vllm_connector import CHUNK, TOKENS, model, start  # noqa: F401
from vllm.config import KVEventsConfig
from vllm_rank import PAGE_TOKENS
from vllm_subscriber import POOL, Subscriber

from harness import wait_until
from vllm_engine import FULL, windowed

# ruff: noqa: F811

PAGES = 5 * CHUNK // PAGE_TOKENS


@pytest.fixture
def router() -> Iterator[Subscriber]:
    with closing(Subscriber()) as subscriber:
        yield subscriber


@pytest.fixture
def start_heard(router, start, request):
    def start_engine(**options):
        engine = start(0, kv_events_config=KVEventsConfig(**router.config), **options)
        request.addfinalizer(engine.scheduler.kv_event_publisher.shutdown)
        router.wait_until_it_hears(lambda: forget_and_step(engine))
        return engine

    return start_engine


def forget_and_step(engine) -> None:
    assert engine.scheduler.reset_prefix_cache()
    engine.run(TOKENS[:2])


@pytest.mark.parametrize(("layers", "groups"), [((FULL, FULL), 1), ((windowed(400), FULL), 2)])
def test_the_pools_blocks_are_described_as_vllm_describes_its_own(
    router, start_heard, layers, groups
):
    start_heard(layers=layers, ranks=2).run(TOKENS, cache_salt="a tenant")
    wait_until(lambda: len(router.blocks_in("GPU")) == groups * PAGES, "vLLM has told of its own")
    wait_until(lambda: router.blocks_in(POOL) == router.blocks_in("GPU"), "both are alike")


def test_blocks_count_only_while_the_engine_has_their_weights(router, start_heard):
    engine = start_heard()
    engine.run(TOKENS)
    for change, pages in ((0, PAGES), (1, 0), (-1, PAGES)):
        engine.executor.add_to_weights(change)
        engine.run(TOKENS[:2])
        wait_until(lambda: len(router.blocks_in(POOL)) == pages, f"{pages} pages are there")  # noqa: B023


def test_after_a_clear_the_pools_blocks_are_announced_again_and_none_is_removed(
    router, start_heard
):
    engine = start_heard()
    engine.run(TOKENS)
    wait_until(lambda: len(router.blocks_in(POOL)) == PAGES, "the pool's blocks are announced")
    router.clears = 0
    forget_and_step(engine)
    wait_until(
        lambda: len(router.blocks_in(POOL)) == PAGES and router.clears, "they are announced again"
    )
    assert router.unknown_removals[POOL] == 0
