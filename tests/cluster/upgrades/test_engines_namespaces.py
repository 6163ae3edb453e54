"""An engine whose `namespace` the fleet cannot give it goes on as those of release 0.1 do."""

from collections.abc import Callable
from itertools import chain, repeat
from unittest import mock

import pytest

import poolkv
from harness import BIN, PATIENCE, Cluster, metric, read, wait_until
from poolkv.integrations import _cache
from poolkv.integrations._cache import BlockCache, Deadline
from released import RELEASED_BIN, use_programs


@pytest.fixture
def asking_at_each_call(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_cache, "_MOVE_EVERY_SECONDS", 0)


def save(cache: BlockCache, name: str) -> None:
    block = [memoryview(b"block")]
    wait_until(lambda: all(cache.save([name], [block], Deadline(PATIENCE))), "it is saved")


def test_it_moves_into_its_namespace_once_the_upgrade_is_finished(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(masters=1, owners=1, replicas=1, programs=RELEASED_BIN)
    for node in cluster.masters + cluster.owners:
        use_programs(node, BIN)
        node.restart()
        cluster.tool("wait", node.name)
    socket = cluster.owners[0].socket
    cache = BlockCache(socket, "model", timeout=PATIENCE)
    save(cache, "early")
    assert cache.clear() is None
    assert read(cluster.connect(0), "model\0early") == b"block"

    cluster.tool("upgrade", "finish")
    wait_until(lambda: metric(cluster.owners[0], "fleet_format") == 12, "the owner has heard")
    save(cache, "late")
    with poolkv.connect(socket, PATIENCE, namespace="model") as store:
        assert read(store, "model\0late") == b"block"
        wait_until(cache.clear, "it is cleared")
        assert read(store, "model\0late") is None
    assert read(cluster.connect(0), "model\0early") == b"block"


@pytest.mark.usefixtures("asking_at_each_call")
def test_it_starts_in_a_fleet_with_too_many_namespaces_and_joins_a_process_that_got_one(
    cluster: Cluster, store: poolkv.Client
) -> None:
    socket, name = cluster.owners[0].socket, "one too many"
    full = poolkv.InvalidArgument("full")
    with mock.patch.object(poolkv, "connect", side_effect=chain([full, store], repeat(full))):
        rank = BlockCache(socket, name)
        save(rank, "early")
    assert read(store, f"{name}\0early") == b"block"

    scheduler = cluster.connect(0, name)
    save(rank, "late")
    assert read(scheduler, f"{name}\0late") == b"block"
