"""The pool's mappings, as a program that registers them with a device hears of them."""

import numpy as np
import pytest

import poolkv
from harness import PATIENCE


def address_of(memory):
    return np.frombuffer(memory, np.uint8).ctypes.data


def test_a_segment_is_there_from_the_start_until_the_client_and_its_last_view_have_gone(
    cluster, store, key
):
    store.put(key, b"value")
    with store.watch_mappings() as watch:
        added = watch.next(timeout=0)
        assert added.is_added and added.size == cluster.pool_bytes
        view = store.get(key)
        assert 0 <= address_of(view) - added.views_address < added.size
        with store.reserve(key, 10) as slot:
            assert 0 <= address_of(slot) - added.slots_address < added.size
        store.close()
        with pytest.raises(poolkv.Retry):
            watch.next(timeout=0.01)
        view.release()
        assert [(each.is_added, each.views_address) for each in watch] == [
            (False, added.views_address)
        ]


def test_a_restart_of_the_owner_replaces_the_segments(start_cluster):
    cluster = start_cluster()
    watch = cluster.connect(0).watch_mappings()
    assert next(watch).is_added
    cluster.owners[0].restart()
    assert [watch.next(PATIENCE).is_added for _ in range(2)] == [False, True]
    watch.close()
    assert list(watch) == []
