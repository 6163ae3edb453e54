"""An engine keeps its blocks in its `namespace`, or nowhere."""

from collections.abc import Callable
from pathlib import Path

import pytest

import poolkv
from harness import PATIENCE, Cluster, read, wait_until
from poolkv.integrations._cache import BlockCache, Deadline

MOST_NAMESPACES = 1024  # With the default one.


def test_an_engine_misses_until_the_fleet_has_room_for_its_namespace(
    start_cluster: Callable[..., Cluster], caplog: pytest.LogCaptureFixture
) -> None:
    cluster = start_cluster(masters=1, owners=1, replicas=1)
    socket, default = cluster.owners[0].socket, cluster.connect(0)
    for number in range(1, MOST_NAMESPACES):
        poolkv.connect(socket, PATIENCE, namespace=f"tenant {number}").close()
    default.put("model\0stray", b"block", timeout=PATIENCE)  # As an engine of 0.3 would leave it.

    cache = BlockCache(socket, "model", timeout=PATIENCE)

    def save() -> bool:
        return all(cache.save(["early"], [[memoryview(b"block")]], Deadline(PATIENCE)))

    assert cache.match(["stray"], Deadline(PATIENCE)) == 0
    assert not save()
    assert cache.clear() is False
    assert read(default, "model\0early") is None
    assert "cannot have its namespace 'model' yet: a fleet may have 1024" in caplog.text

    cluster.tool("namespace", "remove", "tenant 1")
    wait_until(save, "it has taken its namespace up")
    assert read(cluster.connect(0, "model"), "model\0early") == b"block"
    assert cache.clear()
    assert cache.contains(["early", "stray"], Deadline(PATIENCE)) == [False, False]


def test_a_socket_that_can_never_work_is_no_refusal_of_a_namespace(tmp_path: Path) -> None:
    with pytest.raises(poolkv.InvalidArgument):
        BlockCache(str(tmp_path / ("long" * 50)), "model")
