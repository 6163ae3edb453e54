"""One real server with a namespace, as a router and an operator see it."""

import itertools
import json
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass

import pytest
from vllm_keys import BLOCK_TOKENS, keys_of
from vllm_subscriber import POOL, Subscriber

import poolkv
from engines import PATIENT
from harness import MIB, PATIENCE, Cluster, read, wait_until
from random_model import prompt, write_model
from vllm_servers import Server, on_poolkv, serving

pytestmark = pytest.mark.timeout(1800)

NAMESPACE = "a model"


@dataclass
class Host:
    server: Server
    store: poolkv.Client
    router: Subscriber

    def wait_until_both_have(self, tokens: list[int], chunks: list[bool]) -> None:
        """The pool, and the router's picture of it."""
        keys = keys_of(self.server, tokens, self.store)
        blocks = [tokens[at * BLOCK_TOKENS :][:BLOCK_TOKENS] for at in range(2 * len(keys))]

        def agree() -> bool:
            heard = [each["tokens"] for each in self.router.blocks_in(POOL).values()]
            picture = [block in heard for block in blocks]
            return picture[::2] == picture[1::2] == self.store.contains_many(keys) == chunks

        wait_until(agree, f"the pool and the router both have {chunks}")


@pytest.fixture(scope="module")
def host(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Host]:
    """Of two owners, each holds every value."""
    model = write_model(tmp_path_factory.mktemp("model"))
    with closing(Cluster(1, 2, pool_mib=32)) as cluster, closing(Subscriber()) as router:
        flags = on_poolkv(cluster.owners[0], namespace=NAMESPACE, **PATIENT)
        flags += ["--kv-events-config", json.dumps(router.config)]
        with (
            serving(model, flags) as (server,),
            poolkv.connect(cluster.owners[0].socket, PATIENCE, namespace=NAMESPACE) as store,
        ):
            router.wait_until_it_hears(
                lambda: (server.finish_saves_and_forget(), server.complete([1]))
            )
            yield Host(server, store, router)


def test_a_subscribers_picture_follows_saves_loads_and_evictions(host: Host) -> None:
    tokens = prompt("shared", 1100)
    keys = keys_of(host.server, tokens, host.store)
    host.server.complete(tokens)
    host.wait_until_both_have(tokens, [True] * 4)
    wait_until(
        lambda: host.router.blocks_in(POOL) == host.router.blocks_in("GPU"), "both are alike"
    )

    host.router.clears = 0
    host.server.finish_saves_and_forget()
    assert host.server.complete(tokens).cached_tokens == 1024
    wait_until(lambda: host.router.blocks_in(POOL) and host.router.clears, "it has had to forget")
    host.wait_until_both_have(tokens, [True] * 4)
    assert host.router.unknown_removals[POOL] == 0

    # The server is idle from here on.
    host.store.delete(keys[2], PATIENCE)
    host.wait_until_both_have(tokens, [True, True, False, True])
    numbers = itertools.count()

    def are_evicted() -> bool:
        host.store.put_many([f"other {next(numbers)}" for _ in range(8)], [bytes(MIB // 2)] * 8)
        return host.store.contains_locally(keys) == [False] * 4 == host.store.contains_many(keys)

    wait_until(are_evicted, "other values have taken their room", 5 * PATIENCE)
    host.wait_until_both_have(tokens, [False] * 4)


def test_it_uses_no_old_block_after_a_clear_and_all_after_a_pause(host: Host) -> None:
    host.store.clear(PATIENCE)  # In full pools, each of these blocks could evict another.
    server, tokens = host.server, prompt("damaged", 1100)
    keys = keys_of(server, tokens, host.store)
    reference = server.complete(tokens)
    host.wait_until_both_have(tokens, [True] * 4)
    host.store.put(keys[1], read(host.store, keys[2]), timeout=PATIENCE)
    server.call("/pause?clear_cache=true", {})
    server.call("/resume", {})
    answer = server.complete(tokens)
    assert answer.cached_tokens == 1024
    assert answer.tokens != reference.tokens, "so an old block would be noticed"

    wait_until(
        lambda: json.loads(server.call("/reset_prefix_cache?reset_external=true", {}))["success"],
        "the pool is cleared",
    )
    assert True not in host.store.contains_many(keys, PATIENCE)
    host.wait_until_both_have(tokens, [False] * 4)
    answer = server.complete(tokens)
    assert answer.cached_tokens == 0
    answer.check_against(reference)
    host.wait_until_both_have(tokens, [True] * 4)
