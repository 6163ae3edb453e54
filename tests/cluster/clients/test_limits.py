"""A client keeps to its room, its calls in flight and its time."""

import select
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from subprocess import PIPE

import pytest

import poolkv
from harness import KIB, MIB, PATIENCE, Node, metric, put_eventually, running, wait_until
from known_bugs import known_bug, promise
from released import with_client


def restart_with_its_pool(owner: Node) -> None:
    wait_until(lambda: metric(owner, "pool_kept"), "the pool is kept")
    owner.stop_for_restart()
    owner.restart()
    wait_until(owner.is_ready, "it is back")


def test_a_restart_gives_a_client_no_second_budget(start_cluster):
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=48)
    store = cluster.connect(0)
    keys = [f"block {number}" for number in range(16)]
    assert not any(store.put_many(keys, [bytes(MIB)] * 16, timeout=PATIENCE))
    views = [store.get(key, timeout=PATIENCE) for key in keys]
    assert None not in views
    restart_with_its_pool(cluster.owners[0])
    put_eventually(store, "more", bytes(MIB))

    with pytest.raises(poolkv.Retry):
        store.get("more", timeout=1)
    views.pop().release()
    assert bytes(store.get("more", timeout=PATIENCE)) == bytes(MIB)


def test_after_a_restart_a_slot_in_place_holds_only_its_own_room(start_cluster):
    cluster = start_cluster(masters=1, owners=1, replicas=1)
    store, (owner,) = cluster.connect(0), cluster.owners
    with store.reserve("in place", MIB, timeout=PATIENCE, in_place=True):
        copied = store.reserve("copied", 4 * MIB, timeout=PATIENCE)
        restart_with_its_pool(owner)
        copied.abort()
        wait_until(lambda: metric(owner, "passing_bytes") == MIB, "only its room is held")
    wait_until(lambda: metric(owner, "passing_bytes") == 0, "that is free too")


def test_a_restart_gives_no_second_budget_for_slots(start_cluster):
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=48)
    store = cluster.connect(0)
    slots = [store.reserve(f"{n}", 4 * MIB, timeout=PATIENCE, in_place=True) for n in range(4)]
    for _ in range(2):
        restart_with_its_pool(cluster.owners[0])
        with pytest.raises(poolkv.Refused, match="budget"):
            store.reserve("more", MIB, timeout=PATIENCE)
    slots.pop().abort()
    put_eventually(store, "more", bytes(4 * MIB))


def test_one_long_batch_is_not_hung_up_on(start_cluster):
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=1024, flags=("--shards", 64))
    store, *_idle = (cluster.connect(0) for _ in range(130))
    slot = store.reserve("open", 100, timeout=PATIENCE)
    keys = [b"%d" % number for number in range(70_000)]
    store.put_many(keys, keys, timeout=PATIENCE)
    slot.commit(timeout=PATIENCE)
    assert store.contains_many(["open"], timeout=PATIENCE) == [True]


@pytest.mark.parametrize("threads", [1, 200])
def test_calls_beyond_the_owners_memory_are_not_hung_up_on(start_cluster, threads):
    """A call that has timed out keeps its mailbox until the owner answers."""
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=1024)
    store, *_idle = (cluster.connect(0) for _ in range(130))
    slot = store.reserve("open", 100, timeout=PATIENCE)

    def get(number: int) -> None:
        with suppress(poolkv.Retry):
            store.get(f"absent {number}", timeout=0.005 * threads)

    with cluster.owners[0].paused(), ThreadPoolExecutor(threads) as pool:
        list(pool.map(get, range(200)))
    assert store.get("absent", timeout=PATIENCE) is None
    slot.commit(timeout=PATIENCE)


MANY_CALLS = """
import poolkv, sys
store = poolkv.connect(sys.argv[1], timeout=60)
slot = store.reserve("open", 100, timeout=60)
input("attached\\n")
for number in range(200):
    store.get_many([f"absent {key}" for key in range(200 if number == 100 else 1)], timeout=0.005)
input("asked\\n")
assert store.get("absent", timeout=60) is None
slot.commit(timeout=60)
"""


def test_nor_are_those_of_an_older_client(start_cluster):
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=1024)
    _idle = [cluster.connect(0) for _ in range(129)]
    command = sys.executable, "-c", MANY_CALLS, cluster.owners[0].socket
    with running(*command, stdin=PIPE, stdout=PIPE, env=with_client("0.4")) as older:
        assert older.stdout.readline() == "attached\n"
        with cluster.owners[0].paused():
            print(file=older.stdin, flush=True)
            assert older.stdout.readline() == "asked\n"
        print(file=older.stdin, flush=True)
        assert older.wait(PATIENCE) == 0


@pytest.mark.hogs_cores
def test_several_batches_with_one_tag_are_not_refused(start_cluster):
    cluster = start_cluster(masters=3, owners=1, replicas=1, pool_mib=512)
    stores = [cluster.connect(0) for _ in range(4)]
    put_eventually(stores[0], stores[0].tagged_keys(["first"], ["one tag"])[0], b"")

    def errors_of(client: int) -> set[str]:
        names = [f"{client}/{number}" for number in range(2048)]
        keys = stores[client].tagged_keys(names, ["one tag"] * len(names))
        return set(map(str, filter(None, stores[client].put_many(keys, keys, timeout=PATIENCE))))

    with ThreadPoolExecutor(len(stores)) as pool:
        assert list(pool.map(errors_of, range(len(stores)))) == [set()] * len(stores)


@pytest.mark.hogs_cores
def test_a_long_batch_with_one_tag_waits_for_its_shard(start_cluster):
    store = start_cluster(masters=3, owners=1, replicas=1, pool_mib=512).connect(0)
    names = [f"block {number}" for number in range(20_000)]
    keys = store.tagged_keys(names, ["one tag"] * len(names))
    put_eventually(store, keys[0], b"")
    assert {str(error) for error in store.put_many(keys, keys, timeout=PATIENCE) if error} == set()


@pytest.mark.parametrize("size", [4 * MIB, 8 * MIB])
def test_queued_gets_that_are_long_overdue_verify_nothing(start_cluster, size):
    flags = ["--owner-flags=--trust-memory no"]
    store = start_cluster(masters=1, owners=1, replicas=1, flags=flags).connect(0)
    put_eventually(store, "hot", bytes(size))
    with store.queue(1) as queue:
        calls = [queue.get("hot", timeout=0) for _ in range(10_000)]
        left = len(calls)
        while left:
            assert select.select([queue], [], [], PATIENCE)[0]
            left -= len(queue.drain())
    with pytest.raises(poolkv.Retry):
        [call.result() for call in calls]


def test_a_get_verifies_no_large_hit_after_its_timeout(start_cluster):
    flags = ["--owner-flags=--trust-memory no"]
    store = start_cluster(masters=1, owners=1, replicas=1, pool_mib=256, flags=flags).connect(0)
    put_eventually(store, "large", bytes(64 * MIB))
    store.get("large", timeout=PATIENCE).release()
    with pytest.raises(poolkv.Retry):
        store.get("large", timeout=0)


@known_bug("K34")
def test_a_long_batch_keeps_a_short_timeout(start_cluster):
    store = start_cluster(masters=1, owners=1, replicas=1).connect(0)
    keys = [b"%d" % number for number in range(1_000_000)]
    before = time.thread_time()  # Only its own work counts, and no wait for a core.
    store.get_many(keys, timeout=0.01)
    with promise():
        assert time.thread_time() - before < 0.02


@pytest.mark.parametrize("ahead", [0, 20], ids=["in its first window", "in a later one"])
def test_a_save_waits_for_no_twin_beyond_its_patience(start_cluster, ahead):
    """The twin is a save of a pin whose holders are paused, which awaits a repair."""
    cluster = start_cluster(masters=1, owners=4)
    stores = cluster.connect_to_all()
    block = bytes(256 * KIB)
    put_eventually(stores[0], "prompt", block, pin=True)
    holders = stores[0].where("prompt").owners
    here = next(n for n, owner in enumerate(cluster.owners) if owner.name not in holders)
    store, other, owner = stores[here], cluster.connect(here), cluster.owners[here]
    with ExitStack() as stack:
        for holder in cluster.owners:
            if holder.name in holders:
                stack.enter_context(holder.paused())
        wait_until(
            lambda: store.contains_many(["prompt"], exact=False) == [False], "it is of no use"
        )
        puts = metric(owner, "puts_begun_total")
        others_queue = stack.enter_context(other.queue())
        others_queue.save(["prompt"], [block], timeout=10 * PATIENCE)
        wait_until(lambda: metric(owner, "puts_begun_total") > puts, "the twin is under way")
        queue = stack.enter_context(store.queue())
        keys = [*map(str, range(ahead)), "prompt", "new"]
        queue.save(keys, [block] * len(keys), timeout=10 * PATIENCE, patience=1)
        wait_until(lambda: store.where("new"), "the new block is saved")
        assert not others_queue.drain()
