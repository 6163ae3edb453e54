"""What a router uses: locate, prefetch, and an owner that holds no saved copies."""

import asyncio
import re
import subprocess
import sys
from collections import Counter
from collections.abc import Callable
from contextlib import suppress

import pytest

import poolkv
from harness import BIN, PATIENCE, ROOT, Cluster, payload, read, wait_until
from released import RELEASED_BIN, use_programs

StartCluster = Callable[..., Cluster]


def put_all(store: poolkv.Client, keys: list[str], pin: bool = False) -> None:
    def are_saved() -> bool:
        values = [payload(key, 64) for key in left]
        errors = store.put_many(left, values, pin=pin, timeout=PATIENCE)
        left[:] = [key for key, error in zip(left, errors, strict=True) if error]
        return not left

    left = keys.copy()
    wait_until(are_saved, "all are saved")


def located(store: poolkv.Client, keys: list[str]) -> dict[str, int]:
    with suppress(poolkv.Retry):
        return store.locate(keys, PATIENCE)
    return {}


def holders(store: poolkv.Client, keys: list[str]) -> Counter[str]:
    return Counter(owner for key in keys for owner in store.where(key, PATIENCE).owners)


def test_locate_counts_each_owners_blocks_up_to_the_gap(
    store: poolkv.Client, elsewhere: poolkv.Client, chain: list[str]
) -> None:
    put_all(store, chain)
    long = [*chain[:5] * 1500, "never saved", *chain * 200]  # More than is under way at once.

    def agrees() -> bool:
        expected = {owner: 1500 * count for owner, count in holders(store, chain[:5]).items()}
        return located(elsewhere, long) == expected

    wait_until(agrees, "locate agrees with where")
    assert elsewhere.locate([]) == located(elsewhere, ["never saved", *chain]) == {}


@pytest.mark.parametrize("call", ["locate", "prefetch", "contains_locally"])
def test_a_bad_key_is_named(store: poolkv.Client, call: str) -> None:
    with pytest.raises(poolkv.InvalidArgument, match="1 to 1024 bytes"):
        getattr(store, call)(["good", ""])


def test_the_example_gets_more_local_hits_by_locate(cluster: Cluster) -> None:
    command = [sys.executable, ROOT / "examples" / "route_by_locate.py", cluster.dir]
    output = subprocess.check_output(command, text=True)
    shares = dict(re.findall(r"(at random|by locate): (\d+)% of hits were local", output))
    assert int(shares["by locate"]) > int(shares["at random"]) > 0


def test_a_cache_only_owner_gives_its_copies_up_takes_none_and_prefetches(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(masters=1, owners=3)
    owner, store = cluster.owners[0], cluster.connect(0)
    old, new, far = ([f"{name}/{index}" for index in range(8)] for name in ("old", "new", "far"))
    put_all(store, old, pin=True)
    assert owner.name in holders(store, old)

    owner.crash()  # Its keeper has the copies still.
    (config := cluster.dir / "router.toml").write_text("cache-only = true\n")
    owner.restart([*owner.argv, "--config", str(config)])
    cluster.tool("wait", owner.name)
    put_all(store, new)
    put_all(cluster.connect(1), far)
    assert holders(store, new + far) == {"o1": 16, "o2": 16}
    wait_until(lambda: located(store, old) == {"o1": 8, "o2": 8}, "its copies have moved")
    kinds = {each["name"]: each["cache_only"] for each in cluster.status()["owners"]}
    assert kinds == {"o0": True, "o1": False, "o2": False}
    assert "(cache only)" in cluster.tool("status")

    keys = [*far[:1] * 1024, *far[1:6], "never saved", *far[6:]]
    assert not any(store.contains_locally(keys, PATIENCE))
    with owner.paused():
        store.prefetch(far[:1], timeout=None)  # So it does not wait.

    async def has_brought_the_prefix() -> bool:
        with store.queue() as calls:
            await calls.prefetch(keys, PATIENCE)
            return await calls.contains_locally(far, PATIENCE) == [True] * 6 + [False] * 2

    wait_until(lambda: asyncio.run(has_brought_the_prefix()), "the prefix is here")
    assert [read(store, key) for key in far] == [payload(key, 64) for key in far]
    owner.terminate()


def test_a_router_needs_only_its_own_owner_to_be_upgraded(start_cluster: StartCluster) -> None:
    cluster = start_cluster(masters=1, owners=3, programs=RELEASED_BIN)
    owner, store = cluster.owners[0], cluster.connect(0)
    use_programs(owner, BIN)
    owner.restart([*owner.argv, "--cache-only"])
    cluster.tool("wait", owner.name)
    keys, writer = [f"key {index}" for index in range(16)], cluster.connect(1)
    for key in keys:
        put_all(writer, [key])
    wait_until(lambda: located(store, keys) == {"o1": 16, "o2": 16}, "the others hold all")
    wait_until(
        lambda: store.prefetch(keys, PATIENCE) or all(store.contains_locally(keys, PATIENCE)),
        "the prefix is here",
    )
