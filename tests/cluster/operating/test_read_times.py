"""A read that is held up in one place is blamed on that place. Only lower bounds are asserted."""

import re
import time
from contextlib import ExitStack

from harness import MIB, payload, read, wait_until

HOLD = 0.2


def phases(owner, figure="sum"):
    pattern = rf'poolkv_owner_read_phase_seconds_{figure}{{phase="(\w+)"}} (\S+)'
    return {phase: float(value) for phase, value in re.findall(pattern, owner.fetch("/metrics"))}


def hold_up(store, key, *nodes):
    """Gets the key while the nodes are stopped for a while."""
    with store.queue() as queue:
        with ExitStack() as stack:
            for node in nodes:
                stack.enter_context(node.paused())
            pending = queue.get(key, timeout=60)
            time.sleep(2 * HOLD)
        wait_until(lambda: queue.drain() or pending.done(), "the get has ended")


def test_each_hold_up_shows_in_its_own_phase(start_cluster):
    cluster = start_cluster(owners=3, replicas=1)
    reader, store = cluster.owners[0], cluster.connect(0)
    writer = cluster.connect(1)
    keys = [f"block/{index}" for index in range(16)]
    assert writer.save(keys, [payload(key, MIB) for key in keys]) == [None] * len(keys)
    remote = [key for key in keys if reader.name not in writer.where(key).owners]
    assert set(phases(reader).values()) == {0}

    hold_up(store, "missing", reader)
    assert phases(reader)["queueing"] > HOLD

    before = phases(reader)
    hold_up(store, remote[0], *cluster.owners[1:])
    now = phases(reader)
    assert now["connecting"] + now["transfer"] - before["transfer"] > HOLD

    # The first is in this pool by now. A call counts only if it asks the owner for something.
    assert store.get_many_into([remote[0], "missing"], [bytearray(MIB), bytearray(1)])[0] == MIB
    assert phases(reader)["copy"] > 0

    before = phases(reader)
    assert store.restore_into(remote[1:2], [bytearray(MIB)]) == [MIB]
    assert phases(reader)["transfer"] > before["transfer"]

    before = phases(reader)
    hold_up(store, "missing", *cluster.masters)
    assert phases(reader)["lookup"] - before["lookup"] > HOLD


def test_local_hits_are_not_counted_and_a_closed_client_still_is(cluster, key):
    owner = cluster.owners[1]
    before = phases(owner, "count")["lookup"]
    with cluster.connect(1) as store:
        store.put(key, b"value")
        wait_until(lambda: store.get(key).was_local, "the value is here")
        assert read(store, "missing") is None
        counted = phases(owner, "count")["lookup"]
        assert counted > before
        for _ in range(100):
            assert read(store, key) == b"value"
    wait_until(lambda: "poolkv_owner_workers 0" in owner.fetch("/metrics"), "the worker has left")
    assert counted <= phases(owner, "count")["lookup"] < counted + 100


def test_the_first_read_from_each_owner_finds_its_link_ready(start_cluster):
    cluster = start_cluster(owners=4, replicas=1)
    reader = cluster.owners[0]

    def figure(name):
        return float(re.search(rf"(?m)^poolkv_transfer_{name} (\S+)", reader.fetch("/metrics"))[1])

    # To and from each peer: two lanes for reads, one for probes, and one for questions.
    wait_until(lambda: figure("connections") == 3 * 2 * 4, "the links are warm")
    opened = figure("connections_opened_total")
    for index in (1, 2, 3):
        cluster.connect(index).put(f"key/{index}", b"value")
        assert read(cluster.connect(0), f"key/{index}") == b"value"
    assert phases(reader)["transfer"] > 0
    assert figure("connections_opened_total") == opened
