"""Hits and misses have the same unit, so that the hit ratio is the share of blocks found."""

import pytest

import poolkv
from harness import PATIENCE, Cluster, wait_until

BLOCKS, SAVED = 64, 16


@pytest.mark.parametrize("way", ["exact match", "inexact match", "restore alone"])
def test_each_block_behind_a_gap_counts_as_a_miss(cluster: Cluster, key: str, way: str) -> None:
    owner = cluster.owners[0]

    def misses_in_metrics() -> int:
        series = 'poolkv_owner_gets_total{result="miss"} '
        return int(owner.fetch("/metrics").partition(series)[2].split()[0])

    def counts() -> list[tuple[int, int]]:
        spaces = cluster.status()["namespaces"]
        return [(each["hits"], each["misses"]) for each in spaces if each["name"] == key]

    with poolkv.connect(owner.socket, PATIENCE, namespace=key) as store:
        keys = store.chain_keys([str(each) for each in range(BLOCKS)])
        assert store.save(keys[:SAVED], [b"block"] * SAVED, PATIENCE) == [None] * SAVED
        before = misses_in_metrics()
        if way != "restore alone":
            keys = keys[: store.match(keys, PATIENCE, exact=way == "exact match")]
        views = store.restore(keys, PATIENCE)
        assert len(views) == SAVED
        for view in views:
            view.release()
        wait_until(lambda: counts() == [(SAVED, BLOCKS - SAVED)], "the status has each block")
    assert misses_in_metrics() - before == BLOCKS - SAVED
