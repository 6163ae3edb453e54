"""A worker can neither block its owner nor take it beyond its memory (bugs 39 and 51 to 53)."""

import random
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from raw_worker import MOST_KEYS, RawWorker

from harness import put_eventually, read, wait_until


@pytest.fixture
def connect_raw():
    with ExitStack() as stack:
        yield lambda owner: stack.enter_context(closing(RawWorker(owner.socket)))


def cpu_ticks(node):
    return sum(map(int, Path(f"/proc/{node.pid}/stat").read_text().split()[13:15]))


def test_digests_that_collide_cost_an_owner_no_more_than_others(start_cluster, connect_raw):
    cluster = start_cluster(masters=1, owners=2, pool_mib=64)
    owner, neighbour = cluster.owners[0], cluster.connect(0)
    put_eventually(neighbour, "key", b"value", pin=True)
    draw = random.Random(51).getrandbits

    def ticks_for(digest):
        workers = [connect_raw(owner) for _ in range(48)]
        before = cpu_ticks(owner)
        # All the lookups are then pending at once.
        with cluster.masters[0].paused():
            for worker in workers:
                worker.read(0, [digest() for _ in range(MOST_KEYS)])
            connect_raw(owner)
        wait_until(lambda: all(worker.has_reply(0) for worker in workers), "all are answered")
        return cpu_ticks(owner) - before

    usual = ticks_for(lambda: (draw(64), draw(64)))
    assert ticks_for(lambda: (draw(64), 0)) < 10 * usual + 100  # It was hundreds of times as much.
    wait_until(owner.is_ready, "the owner serves")
    assert read(neighbour, "key") == b"value"
