"""An owner slides pinned blocks over their own bytes, and no reader may ever see that.

For a longer run, set POOLKV_SLIDING_ROUNDS.
"""

import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import poolkv
from harness import KIB, MIB, PATIENCE, metric, payload, put_eventually

ROUNDS = int(os.environ.get("POOLKV_SLIDING_ROUNDS", "60"))
BYTES = payload("sliding", 8 * MIB)


def by_get(store, key, _size):
    if (view := store.get(key)) is not None:
        with view:
            yield view


def by_stream(store, key, _size):
    with store.restore_stream([key]) as stream:
        for view in stream:
            with view:
                yield view


def by_copy(store, key, size):
    buffer = bytearray(size)
    if store.restore_into([key], [buffer]):
        yield buffer


class Readers:
    def __init__(self):
        self.pins = []
        self.stop = threading.Event()

    def check(self, store, way):
        """Leaves each pin idle often enough to slide. Returns how many it has checked."""
        checked = 0
        while not self.stop.wait(random.uniform(0, 0.001)):
            key, value = random.choice(self.pins)
            with suppress(poolkv.Retry), closing(way(store, key, len(value))) as blocks:
                for block in blocks:
                    # This compares in place, where == would need a copy.
                    is_right = len(block) == len(value) and value.startswith(block)
                    assert is_right, f"{way.__name__} gave wrong bytes for {key}"
                    checked += 1
        return checked


def scatter_pins(store, number):
    """Every gap is smaller than a pin, so none can be moved, and the first slide overlaps."""
    chance = random.Random(number)

    def pin(key, least_kib):
        start = chance.randrange(MIB)
        value = BYTES[start : start + least_kib * KIB + chance.randrange(300 * KIB)]
        put_eventually(store, key, value, pin=True)
        return key, value

    gaps, pins = [], []
    for index in range(6):
        gaps.append(pin(f"{number}/gap {index}", 1700))
        pins.append(pin(f"{number}/pin {index}", 2900))
    assert not any(store.delete_many(dict(gaps), timeout=PATIENCE))
    return pins


def test_no_reader_sees_a_block_slide(start_cluster):
    cluster = start_cluster(owners=2, pool_mib=32)
    writer = cluster.connect(0)
    readers = Readers()
    readers.pins = scatter_pins(writer, 0)
    with ThreadPoolExecutor(6) as threads:
        checks = [
            threads.submit(readers.check, cluster.connect(owner), way)
            for owner in range(2)
            for way in (by_get, by_stream, by_copy)
        ]
        try:
            for number in range(1, ROUNDS + 1):
                put_eventually(writer, "large", BYTES[: 7 * MIB], pin=True)
                assert not any(writer.delete_many(["large", *dict(readers.pins)], timeout=PATIENCE))
                readers.pins = scatter_pins(writer, number)
        finally:
            readers.stop.set()

    assert all(check.result() > 0 for check in checks)
    for owner in cluster.owners:
        assert metric(owner, "moved_bytes_total") > ROUNDS * 2 * MIB, "too little has slid"
        assert metric(owner, "damaged_copies_total") == 0
