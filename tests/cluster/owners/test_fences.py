"""Bug 10: once a fence is told, no get reads the fenced owner's pool."""

from contextlib import suppress

import pytest

import poolkv
from harness import BIN, put_eventually, read, running, wait_until

KEYS = [f"key {number}" for number in range(100)]  # Of most shards.


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(pool_mib=32)


@pytest.fixture
def store(cluster):
    """Its host has every key, so its gets need no owner."""
    store = cluster.connect(0)
    for key in KEYS:
        put_eventually(store, key, b"value")
        assert read(store, key) == b"value"
    return store


def hits(store):
    found = []
    for key in KEYS:
        with suppress(poolkv.Retry), store.get(key, timeout=0):
            found.append(key)
    return found


def has_fence(events):
    return any(each["event"] == "fence" for each in events())


def test_a_pool_serves_nothing_once_remove_has_returned(cluster, store):
    owner = cluster.owners[0]
    wait_until(lambda: hits(store), "it has local hits")
    with owner.paused():
        cluster.tool("remove", owner.name)
        assert not hits(store)
    owner.kill()


def test_a_pool_serves_nothing_once_its_removal_is_told(cluster, store):
    owner = cluster.owners[0]
    removal = (BIN / "poolkv", "remove", owner.name, "--dir", cluster.dir)
    with cluster.following_events() as events:
        wait_until(lambda: hits(store), "it has local hits")
        with owner.paused(), running(*removal):
            wait_until(lambda: has_fence(events), "the fence is told")
            assert not hits(store)
    owner.kill()


def test_a_pool_serves_nothing_once_the_status_has_it_as_removed(cluster, store):
    owner = cluster.owners[0]
    wait_until(lambda: hits(store), "it has local hits")
    with owner.paused(), running(BIN / "poolkv", "remove", owner.name, "--dir", cluster.dir):
        wait_until(lambda: cluster.status()["owners"][0]["state"] == "removed", "it is removed")
        assert not hits(store)
    owner.kill()


def test_a_pool_serves_nothing_once_its_succession_is_told(cluster, store):
    owner = cluster.owners[0]
    successor = owner.argv_with("--socket", cluster.dir / "successor.sock")
    for flag in ("--listen", "--http"):
        successor[successor.index(flag) + 1] = "127.0.0.1:0"
    with cluster.following_events() as events:
        wait_until(lambda: hits(store), "it has local hits")
        with owner.paused(), running(*successor):
            wait_until(lambda: has_fence(events), "the fence is told")
            assert not hits(store)
    owner.kill()
