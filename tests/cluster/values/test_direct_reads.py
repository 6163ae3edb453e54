"""Reads that take cold values straight from their holders, on links that the owner lends."""

import re
import signal
import zlib
from collections.abc import Iterator
from contextlib import closing

import pytest

from direct_reads import RemoteReader
from harness import KIB, MIB, PATIENCE, Cluster, metric, spoil, wait_until, worker

BLOCKS = [64 * KIB] * 4


@pytest.fixture(scope="module", params=["sealed", "plain"])
def cluster(request: pytest.FixtureRequest) -> Iterator[Cluster]:
    with closing(Cluster(links=request.param)) as shared:
        yield shared


@pytest.fixture
def reader(cluster, store, elsewhere):
    reader = RemoteReader(store, cluster.owners[3], elsewhere)
    reader.open_links(BLOCKS)
    return reader


def is_local(reader: RemoteReader, key: str) -> bool:
    with reader.store.get(key, timeout=PATIENCE) as view:
        return view.was_local


def test_a_direct_restore_takes_no_room(reader):
    # A holder that is kept from its core sends the read through the pool.
    def leaves_no_copy() -> bool:
        values = reader.save_elsewhere([0, 1, 5 * MIB + 1, 4096, MIB])
        assert reader.restore(values) == values
        return not any(is_local(reader, key) for key in values)

    wait_until(leaves_no_copy, "a restore goes past the pool")


def test_a_restore_after_a_match_asks_no_master(reader):
    def asks_none() -> bool:
        values = reader.save_elsewhere(BLOCKS)
        assert reader.store.match(values, timeout=PATIENCE) == len(values)
        frames = metric(reader.owner, "master_call_frames_total")
        assert reader.restore(values) == values
        return metric(reader.owner, "master_call_frames_total") == frames

    wait_until(asks_none, "a restore goes by its hints alone")


def test_a_restore_sees_what_was_written_after_its_match(reader):
    values = reader.save_elsewhere(BLOCKS)
    kept, overwritten, deleted, _ = values
    assert reader.store.match(values, timeout=PATIENCE) == len(values)
    reader.writer.put(overwritten, b"later", timeout=PATIENCE)
    reader.writer.delete(deleted, timeout=PATIENCE)

    assert reader.restore(values) == {kept: values[kept], overwritten: b"later"}


def test_a_hot_block_becomes_a_local_hit(reader):
    def turns_hot() -> bool:
        values, before = reader.save_elsewhere(BLOCKS[:1]), reader.counts()
        assert reader.restore(values) == reader.restore(values) == values
        return (reader.counts() - before)["hot"] > 0 and is_local(reader, *values)

    wait_until(turns_hot, "a second restore brings the block into the pool")


def test_a_bad_copy_is_gone_around_and_reported(cluster, reader):
    owners = {owner.name: owner for owner in cluster.owners}

    def meets_one() -> bool:
        values, before = reader.save_elsewhere(BLOCKS), corrupt_reads(reader)
        for place, key in enumerate(values):
            holder = owners[reader.writer.where(key, timeout=PATIENCE).owners[place % 2]]
            with holder.connect() as store:
                spoil(holder, store, key)
        assert reader.restore(values) == values
        return corrupt_reads(reader) > before

    wait_until(meets_one, "a restore meets a bad copy")


def corrupt_reads(reader: RemoteReader) -> float:
    return metric(reader.owner, re.escape('pulls_total{result="corrupt"}'))


def test_a_worker_without_descriptors_restores_through_the_pool(reader):
    values = reader.save_elsewhere(BLOCKS)
    script = """
        import poolkv, resource, sys, zlib
        store = poolkv.connect(sys.argv[1], timeout=60)
        buffers = [bytearray(65536) for _ in sys.argv[2:]]
        resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3))
        store.restore_into(sys.argv[2:], buffers, timeout=60)
        print(zlib.crc32(b"".join(buffers)))
    """
    with worker(script, reader.owner.socket, *values) as process:
        assert int(process.stdout.readline()) == zlib.crc32(b"".join(values.values()))


def test_a_stopped_worker_costs_only_its_links(reader):
    """Its request is on its way when it stops, so the bytes wait for it in its links."""
    script = """
        import poolkv, signal, sys
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
        store = poolkv.connect(sys.argv[1], timeout=60)
        def stop(*_):
            print(flush=True)
            signal.sigwait([signal.SIGUSR1])
        stop()
        signal.signal(signal.SIGALRM, stop)
        signal.setitimer(signal.ITIMER_REAL, 0.05)
        print(*store.restore_into(sys.argv[2:], [bytearray(65536)], timeout=60))
    """

    def is_lent_a_link() -> bool:
        values, before = reader.save_elsewhere(BLOCKS[:1]), reader.counts()
        with worker(script, reader.owner.socket, *values) as process:
            process.stdout.readline()
            with reader.owner.paused():
                process.send_signal(signal.SIGUSR1)
                process.stdout.readline()
            reader.store.where(*values, timeout=PATIENCE)  # It is answered after the worker.
            if not (reader.counts() - before)["looked_up"]:
                return False

            assert reader.restore(values) == values
            reader.writer.put(*values, b"later", timeout=PATIENCE)
            wait_until(lambda: (reader.counts() - before)["cut_off"], "the link is cut off")
            process.send_signal(signal.SIGUSR1)
            assert process.stdout.readline() == "5\n", "it believed a loan that had ended"
        return True

    wait_until(is_lent_a_link, "a worker stops with a link")
