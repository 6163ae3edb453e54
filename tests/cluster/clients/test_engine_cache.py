"""What the engines' backends share, through the one backend that imports no engine.

Its keys here name no weights, which only a benchmark may do.
"""

import select
import time
from collections.abc import Callable
from pathlib import Path
from unittest import mock

import poolkv
from harness import MIB, PATIENCE, Cluster, wait_until, worker
from poolkv.integrations import _cache
from poolkv.integrations.lmcache import PoolKVConnector


def flags_of(connector, job):
    assert select.select([connector.event_fd()], [], [], PATIENCE)[0]
    ((finished, _, _, flags),) = connector.drain_completions()
    assert finished == job
    return flags


def test_one_odd_block_does_not_make_its_batch_miss(cluster, chain):
    connector = PoolKVConnector(socket=cluster.owners[0].socket, timeout=PATIENCE, benchmark=True)
    keys = [*chain[:3], "a name that is too long for a key" * 40]
    chunks = [b"first", b"far too large", b"third", b"later"]
    assert all(flags_of(connector, connector.submit_batch_set(keys, map(memoryview, chunks))))

    targets = [memoryview(bytearray(5)) for _ in keys]
    assert flags_of(connector, connector.submit_batch_get(keys, targets)) == [1, 0, 1, 1]
    assert [targets[0], *targets[2:]] == [chunks[0], *chunks[2:]]

    unsaveable = [memoryview(bytes(65 * MIB)), memoryview(b"small")]
    assert flags_of(connector, connector.submit_batch_set(chain[4:6], unsaveable)) == [0, 1]
    connector.close()


def test_a_block_whose_holders_are_dead_misses_alone_and_is_saved_again(start_cluster):
    cluster = start_cluster(owners=5)
    keys, chunks = ["head", "tail"], [memoryview(b"first"), memoryview(b"later")]
    with cluster.connect(0) as store:
        store.save(["\0lmcache/head"], chunks[:1])
        holders = store.where("\0lmcache/head").owners
    for owner in cluster.owners:
        if owner.name in holders:
            owner.kill()
    survivor = next(owner for owner in cluster.owners if owner.name not in holders)
    connector = PoolKVConnector(
        socket=survivor.socket, timeout=PATIENCE, lookup_timeout=PATIENCE, benchmark=True
    )
    wait_until(
        lambda: flags_of(connector, connector.submit_batch_exists(keys)) == [0, 0], "it misses"
    )
    assert flags_of(connector, connector.submit_batch_set(keys[1:], chunks[1:])) == [1]

    targets = [memoryview(bytearray(5)) for _ in keys]
    assert flags_of(connector, connector.submit_batch_get(keys, targets)) == [0, 1]
    assert flags_of(connector, connector.submit_batch_set(keys, chunks)) == [1, 1]
    assert flags_of(connector, connector.submit_batch_get(keys, targets)) == [1, 1]
    assert targets == chunks
    connector.close()


def test_a_timeout_may_be_of_any_length(cluster, key):
    connector = PoolKVConnector(
        socket=cluster.owners[0].socket, timeout=10**400, lookup_timeout=10**400, benchmark=True
    )
    assert flags_of(connector, connector.submit_batch_set([key], [memoryview(b"chunk")])) == [1]
    assert flags_of(connector, connector.submit_batch_exists([key])) == [1]
    connector.close()


FORKING = """
    import os, select, sys
    from poolkv.integrations.lmcache import PoolKVConnector
    connector = PoolKVConnector(socket=sys.argv[1], timeout=60, benchmark=True)

    def save(key):
        connector.submit_batch_set([key], [memoryview(b"chunk")])
        select.select([connector.event_fd()], [], [], 20)
        print([flags for *_, flags in connector.drain_completions()], flush=True)

    save("before")
    if os.fork() == 0:
        save("child")
        os._exit(0)
    os.wait()
    save("after")
"""


def test_a_backend_goes_on_in_both_sides_of_a_fork(cluster):
    with worker(FORKING, cluster.owners[0].socket) as process:
        assert process.stdout.read().split() == ["[[True]]"] * 3


class LateStore:
    """Finds two keys in most of the time that it is given, by a clock of its own."""

    now = 0.0

    def monotonic(self) -> float:
        return self.now

    def match(self, keys: list[bytes], timeout: float, exact: bool) -> int:
        self.now += 0.9 * timeout
        if timeout < 1:
            raise poolkv.Retry("too late")
        return min(2, len(keys))


def test_a_match_that_was_cut_short_is_not_taken_for_a_miss(cluster: Cluster) -> None:
    cache, store = _cache.BlockCache(cluster.owners[0].socket), LateStore()
    with mock.patch.object(_cache, "time", store), mock.patch.object(cache, "_client", store):
        assert cache.match([b""] * 7, _cache.Patience(2)) == 7
        deadline = _cache.Deadline(2)
        assert cache.match([b""] * 7, deadline) == 2
        assert deadline.was_in_vain


class WatchedDeadline(_cache.Deadline):
    was_spent = False

    def calls_of(self, client: poolkv.Client) -> poolkv.Client:
        self.was_spent = True
        return client


def test_no_request_asks_an_owner_that_is_away_until_it_is_back(
    start_cluster: Callable[..., Cluster],
) -> None:
    (owner,) = start_cluster(masters=1, owners=1, replicas=1).owners
    cache = _cache.BlockCache(owner.socket)

    def saves() -> bool:
        return all(cache.save(["name"], [[memoryview(b"block")]], _cache.Deadline(PATIENCE)))

    def is_asked() -> bool:
        deadline = WatchedDeadline(0.2)
        assert cache.match(["other"], deadline) == 0
        return deadline.was_spent

    wait_until(saves, "it saves")
    owner.kill()
    wait_until(lambda: not is_asked(), "a lookup has failed")
    for _ in range(25):  # For more than two pauses between probes.
        time.sleep(0.1)
        assert not is_asked()
    owner.restart()
    wait_until(saves, "it saves again")


PROBING = """
    import sys, time
    from poolkv.integrations import _cache, _rest
    _rest._PAUSE_SECONDS = 0
    cache = _cache.BlockCache(sys.argv[1], timeout=0.001)
    time.sleep(0.1)
"""


def test_an_engine_exits_cleanly_while_it_probes(tmp_path: Path) -> None:
    with worker(PROBING, tmp_path / "no owner") as process:
        assert process.wait(PATIENCE) == 0
