"""A call that nobody waits for any more ends at the owner too, even if it has no timeout."""

import asyncio
from contextlib import suppress

import pytest

import poolkv
from harness import MIB, PATIENCE, metric, put_eventually, wait_until, worker

MAILBOXES = 4096
SHARDS = 48


@pytest.fixture
def links():
    return "sealed"


@pytest.fixture
def halted(start_cluster, links):
    """A cluster that has lost some shards, with keys of the others, and one key of those."""
    flags = ("--shard-replicas", 1, "--accept-loss-by-a-minority")
    cluster = start_cluster(owners=2, replicas=1, pool_mib=64, flags=flags, links=links)
    store = cluster.connect(0)
    victim = next(one for one in cluster.status()["masters"] if not one["leads_root"])
    next(master for master in cluster.masters if master.name == victim["name"]).kill()
    lost = []

    def has_settled() -> bool:
        lost[:] = cluster.status()["owners"][0]["unleased_shards"]
        return len(lost) == victim["replicas"]

    def is_lost(key: str) -> bool:
        return 1 + (int(store.digest(key)[:8], 16) * SHARDS >> 32) in lost

    wait_until(has_settled, "only the other masters' shards are served")
    keys = [f"key {index}" for index in range(100)]
    return cluster, [key for key in keys if not is_lost(key)], next(filter(is_lost, keys))


async def cancel_once(condition, *calls) -> None:
    tasks = [asyncio.ensure_future(call) for call in calls]
    await asyncio.to_thread(wait_until, condition, "the owner works on the calls")
    for task in tasks:
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task


def interrupt_once(condition, call: poolkv.Pending) -> None:
    wait_until(condition, "the owner works on the call")
    call.interrupt()


def is_holding(owner, size: int):
    return lambda: metric(owner, "passing_bytes") == size


@pytest.mark.parametrize(
    ("into_buffers", "links"),
    [(False, "sealed"), (True, "sealed"), (True, "plain"), (True, "tls")],
    ids=["views", "directly", "directly in the clear", "through the pool"],
)
def test_a_cancelled_read_lets_go_of_its_blocks(halted, into_buffers):
    cluster, keys, stopped = halted
    owner, writer, batch = cluster.owners[0], cluster.connect(1), keys[:8]
    for key in batch:
        put_eventually(writer, key, b"x" * MIB)
    buffers = [bytearray(MIB) for _ in range(len(batch) + 1)]

    def has_fetched_them() -> bool:
        if into_buffers:
            return all(buffer == b"x" * MIB for buffer in buffers[:-1])
        return metric(owner, "cached_bytes") == len(batch) * MIB

    with cluster.connect(0).queue(polled=into_buffers) as queue:
        asked = [*batch, stopped]
        if into_buffers:
            interrupt_once(has_fetched_them, queue.get_many_into(asked, buffers, None))
        else:
            asyncio.run(cancel_once(has_fetched_them, queue.get_many(asked, None)))
    assert not any(writer.delete_many(batch, timeout=PATIENCE))
    for each in cluster.owners:
        wait_until(is_holding(each, 0), "the deleted blocks are freed")


@pytest.mark.parametrize("links", ["sealed", "plain"])
def test_a_key_that_waits_holds_up_no_second_try_for_another(halted):
    """Bug 226. The holder declines the first try, since its hint is stale."""
    cluster, keys, stopped = halted
    reader, writer, key = cluster.connect(0), cluster.connect(1), keys[0]
    put_eventually(writer, key, b"old")
    assert reader.match([key], timeout=PATIENCE) == 1
    put_eventually(writer, key, b"new")
    buffers = [bytearray(3), bytearray(3)]

    with reader.queue(polled=True) as queue:
        call = queue.get_many_into([key, stopped], buffers, None)
        interrupt_once(lambda: buffers[0] == b"new", call)


def test_a_cancelled_put_gives_its_room_back(halted):
    cluster, _, stopped = halted
    owner = cluster.owners[0]

    async def put_and_cancel(queue) -> None:
        await cancel_once(is_holding(owner, MIB), queue.put(stopped, bytes(MIB), timeout=None))

    with cluster.connect(0).queue() as queue:
        asyncio.run(put_and_cancel(queue))
    wait_until(is_holding(owner, 0), "the put is given up")


def test_a_dead_workers_put_gives_its_room_back(halted):
    cluster, _, stopped = halted
    owner = cluster.owners[0]
    script = """
        import sys, poolkv
        poolkv.connect(sys.argv[1], timeout=60).put(sys.argv[2], bytes(2**20), timeout=None)
    """
    with worker(script, owner.socket, stopped):
        wait_until(is_holding(owner, MIB), "the put has its room")
    wait_until(is_holding(owner, 0), "the put is given up")


def test_cancelled_calls_do_not_use_up_a_clients_mailboxes(halted):
    cluster, keys, stopped = halted
    store = cluster.connect(0)

    async def give_up(call) -> None:
        with suppress(TimeoutError, poolkv.Error):
            await asyncio.wait_for(call, 0.1)

    async def give_up_on_many(queue) -> None:
        for _ in range(MAILBOXES // 200 + 5):
            calls = [call(stopped, timeout=None) for call in 100 * [queue.get, queue.delete]]
            await asyncio.gather(*map(give_up, calls))

    with store.queue(max_threads=200) as queue:
        asyncio.run(give_up_on_many(queue))
    assert store.where(keys[0], timeout=PATIENCE) is None
