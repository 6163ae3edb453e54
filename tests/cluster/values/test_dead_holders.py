"""Bug 165: a block whose holders are all dead is not promised, and can be saved again."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

import poolkv
from harness import PATIENCE, metric, put_eventually, read, wait_until
from reboots import Start, boot


@pytest.mark.parametrize("ending", ["they return", "it is saved again"])
def test_only_exact_calls_count_a_block_that_has_no_live_holder(start_cluster, ending):
    cluster = start_cluster(masters=1, owners=4, pool_mib=16)
    writer = cluster.connect(0)
    put_eventually(writer, "head", b"block")
    names = writer.where("head").owners
    cache, owner = (each for each in cluster.owners if each.name not in names)

    def silent() -> set[str]:
        return {each["name"] for each in cluster.status()["owners"] if each["state"] == "silent"}

    with cache.connect() as cached, owner.connect() as store:
        assert read(cached, "head") == b"block"
        with ExitStack() as pauses:
            for holder in set(cluster.owners) - {cache, owner}:
                pauses.enter_context(holder.paused())
            wait_until(lambda: silent() == set(names), "the holders are silent")
            wait_until(lambda: store.match(["head"], exact=False) == 0, "it is a miss")
            assert store.contains_many(["head"], exact=False) == [False]
            stops = metric(owner, "unsettled_stops_total")
            assert store.restore(["head"], PATIENCE) == []
            assert store.restore_into(["head"], [bytearray(5)], PATIENCE) == []
            assert list(store.restore_stream(["head"], PATIENCE)) == []
            assert metric(owner, "unsettled_stops_total") == stops + 3

            assert store.match(["head"]) == 1
            assert store.contains_many(["head"]) == [True]
            assert cached.match(["head"], exact=False) == 1
            assert list(map(bytes, cached.restore(["head"]))) == [b"block"]
            if ending == "it is saved again":
                assert store.save(["head"], [b"block"], PATIENCE) == [None]
                assert set(store.where("head").owners) == {cache.name, owner.name}
            else:
                with cache.paused(), pytest.raises(poolkv.Retry):
                    store.get("head", timeout=0.1)
        wait_until(lambda: store.match(["head"], exact=False) == 1, "it is a hit")
        assert read(store, "head") == b"block"


def test_a_get_waits_for_a_holder_that_restarts_slowly(start_cluster: Start) -> None:
    """Bug 1270."""
    cluster = start_cluster(masters=1, owners=2, replicas=1, pool_mib=16)
    writer = cluster.connect(0)
    put_eventually(writer, "key", b"value")
    holder, reader = sorted(cluster.owners, key=lambda o: o.name not in writer.where("key").owners)
    wait_until(lambda: metric(holder, "pool_kept"), "the pool is kept")
    holder.stop_for_restart()

    with reader.connect() as store, ThreadPoolExecutor() as threads:
        found = threads.submit(read, store, "key")
        time.sleep(4)  # Twice as long as a get bears with a holder that is present, and fails.
        boot([holder])
        assert found.result() == b"value"
