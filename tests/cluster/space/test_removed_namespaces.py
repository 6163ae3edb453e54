"""Bugs 415 and 420: a name that comes back after `poolkv namespace remove`."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import poolkv
from harness import PATIENCE, Cluster, read, wait_until

# An owner takes seconds to walk over so many.
KEYS = [f"key {number}" for number in range(20_000)]
SAMPLE = KEYS[::20]
UNTIL_OWNERS_HEAR = 1.5  # Seconds. Nothing shows when they have.


def test_a_name_that_comes_back_under_another_number_finds_no_removed_value(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=256)
    cluster.tool("namespace", "set", "earlier", "--quota", "1GiB")
    neighbour = cluster.connect(0, "neighbour")
    neighbour.put("key", b"value", timeout=PATIENCE)
    with cluster.connect(0, "model") as store:
        for first in range(0, len(KEYS), 1000):
            assert not any(store.put_many(KEYS[first:][:1000], [b"old"] * 1000, timeout=PATIENCE))
    cluster.tool("namespace", "remove", "earlier")
    time.sleep(UNTIL_OWNERS_HEAR)
    cluster.tool("namespace", "remove", "model")
    time.sleep(UNTIL_OWNERS_HEAR)

    with cluster.connect(0, "model") as newcomer:
        assert {read(newcomer, key) for key in SAMPLE} == {None}
        assert not any(newcomer.put_many(SAMPLE, [b"new"] * len(SAMPLE), timeout=PATIENCE))
        assert {read(newcomer, key) for key in SAMPLE} == {b"new"}
    assert read(neighbour, "key") == b"value"


def test_a_put_just_after_a_removal_is_saved(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(owners=2)
    for number in range(30):
        with cluster.connect(0, "model") as store:
            assert read(store, "key") is None
            assert not any(store.put_many(["key"], [b"%d" % number], timeout=PATIENCE))
            assert read(store, "key") == b"%d" % number
        cluster.tool("namespace", "remove", "model")


def test_a_put_says_why_its_namespace_cannot_come_back(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(masters=1, owners=2, replicas=1, flags=("--shards", 4))
    store = cluster.connect(0, "model")

    def is_made(name: object) -> bool:
        with suppress(poolkv.InvalidArgument):
            poolkv.connect(cluster.owners[1].socket, PATIENCE, namespace=str(name)).close()
            return True
        return False

    def says_why() -> bool:
        (error,) = store.put_many(["key"], [b"value"])
        assert error is not None
        return isinstance(error, poolkv.Refused) and "1024 namespaces" in str(error)

    with ThreadPoolExecutor(32) as pool:
        assert all(pool.map(is_made, range(1022)))
        with cluster.owners[0].paused():
            removal = pool.submit(cluster.tool, "namespace", "remove", "model")
            wait_until(lambda: is_made("another"), "another name has its place")
        removal.result()
    wait_until(says_why, "a put says why")
