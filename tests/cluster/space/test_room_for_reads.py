"""Reads that need more room than their host's pool has go on in rounds, and leave none out."""

import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from harness import KIB, MIB, PATIENCE, metric, put_eventually, read, wait_until, worker
from hosts import masters_at
from known_bugs import known_bug, promise

POOL_MIB = 64
BLOCK = 256 * KIB


def blocks_in(share_of_pool: float) -> int:
    return int(share_of_pool * POOL_MIB * MIB) // BLOCK


def value_of(key: str) -> bytes:
    return key.encode().ljust(16) * (BLOCK // 16)


class Fleet:
    """The keys are saved on another owner than the reader, whose pool has only that many pins."""

    def __init__(self, hosts, keys: list[str], pinned_share: float = 0) -> None:
        masters = masters_at("m0", "m1", "m2")  # So that lookups are answered out of order.
        self._masters = hosts.found(masters, "--replicas", 1)
        self.reader = hosts.start_owner(0, masters, pool_mib=POOL_MIB)
        hosts.await_health(masters, "o0")
        store = hosts.connect(self.reader)
        for index in range(blocks_in(pinned_share)):
            put_eventually(store, f"pin {index}", bytes(BLOCK), pin=True)
        holder = hosts.start_owner(1, masters, pool_mib=8 * POOL_MIB)
        hosts.await_health(masters, "o1")
        writer = hosts.connect(holder)
        for key in keys:
            put_eventually(writer, key, value_of(key), pin=True)
        assert read(store, keys[0])

    def _hitches(self) -> tuple[float, ...]:
        metrics = "".join(master.fetch("/metrics") for master in self._masters)
        refused = re.findall(r"^\w+refused_reads\w* (\S+)", metrics, re.MULTILINE)
        pulls = (f'pulls_total{{result="{result}"}}' for result in ("unreachable", "declined"))
        return *map(float, refused), *(metric(self.reader, name) for name in pulls)

    def undisturbed(self, action):
        """Repeats it if a busy machine has had a lookup or a pull fail, which may end a prefix."""
        outcomes = []

        def has_no_hitch() -> bool:
            before = self._hitches()
            outcomes.append(action())
            return self._hitches() == before

        wait_until(has_no_hitch, "no lookup and no pull fails")
        return outcomes[-1]


def by_a_stream(store, keys: list[str]) -> list[bytes]:
    blocks = []
    for view in store.restore_stream(keys, timeout=PATIENCE):
        with view:
            blocks.append(bytes(view))
    return blocks


def by_copies(store, keys: list[str]) -> list[bytearray]:
    buffers = [bytearray(BLOCK) for _ in keys]
    return buffers[: len(store.restore_into(keys, buffers, timeout=PATIENCE))]


def by_a_batch(store, keys: list[str]) -> list[bytearray]:
    buffers = [bytearray(BLOCK) for _ in keys]
    sizes = store.get_many_into(keys, buffers, timeout=PATIENCE)
    return [buffer for buffer, size in zip(buffers, sizes, strict=True) if size == BLOCK]


def count_right(way, store, keys: list[str]) -> int:
    blocks = way(store, keys)
    return sum(block == value_of(key) for block, key in zip(blocks, keys, strict=False))


@pytest.mark.parametrize(("chain_share", "pinned_share"), [(1.5, 0), (1, 0.4), (0.3, 0.75)])
def test_a_chain_larger_than_the_room_comes_whole_every_time(hosts, chain_share, pinned_share):
    keys = [f"block {index}" for index in range(blocks_in(chain_share))]
    fleet = Fleet(hosts, keys, pinned_share)
    store = hosts.connect(fleet.reader)
    for way in 2 * (by_a_stream, by_copies, by_a_batch):
        assert fleet.undisturbed(partial(count_right, way, store, keys)) == len(keys), way


@pytest.mark.parametrize("way", [by_a_batch, by_copies, by_a_stream])
def test_concurrent_reads_do_not_wait_for_each_others_room(hosts, way):
    batches = [[f"{worker}/{index}" for index in range(blocks_in(0.2))] for worker in range(20)]
    fleet = Fleet(hosts, [key for keys in batches for key in keys])
    stores = [hosts.connect(fleet.reader) for _ in batches]

    def read_all_at_once() -> list[int]:
        with ThreadPoolExecutor(len(batches)) as threads, fleet.reader.paused():
            counts = threads.map(partial(count_right, way), stores, batches)
            time.sleep(0.3)  # So that the owner finds most requests waiting.
        return list(counts)

    for _ in range(3):
        assert fleet.undisturbed(read_all_at_once) == [len(keys) for keys in batches]


@pytest.mark.parametrize(
    "pool_mib, size, footprint", [(1025, 4, 8 * KIB), (16, 4, 4 * KIB), (32, 4 * KIB + 1, 8 * KIB)]
)
def test_views_of_small_values_hold_only_a_third_of_a_pool(
    start_cluster, pool_mib, size, footprint
):
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=pool_mib)
    store, third = cluster.connect(0), pool_mib * MIB // 3 // footprint
    keys = [f"{number}" for number in range(third + 1000)]
    values = [bytes(size)] * len(keys)
    wait_until(lambda: not any(store.save(keys, values, timeout=PATIENCE)), "all are saved")
    buffers = [bytearray(size) for _ in keys]
    wait_until(
        lambda: len(store.restore_into(keys, buffers, timeout=PATIENCE)) == len(keys),
        "a copy goes beyond the budget",
    )

    views = store.restore(keys, timeout=PATIENCE)

    assert len(views) == third


# It fills its budget with views, and stops itself in the midst of its copies, again and again.
COPIES_BESIDE_VIEWS = """
    import os, poolkv, signal, sys, threading, time

    def copy():
        buffers = [bytearray((30 << 20) // count) for _ in range(count)]
        while True:
            store.get_many_into([f"copied {number}" for number in range(count)], buffers)

    count = int(sys.argv[2])
    store = poolkv.connect(sys.argv[1], timeout=60)
    views = [store.get(f"viewed {number}", timeout=60) for number in range(32)]
    threading.Thread(target=copy).start()
    while True:
        time.sleep(0.05)
        os.kill(os.getpid(), signal.SIGSTOP)
"""


@pytest.mark.parametrize("values", [30, pytest.param(1, marks=known_bug(130))])
def test_a_client_that_copies_beside_its_views_leaves_others_half_of_the_pool(
    start_cluster, values
):
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=96)
    store = cluster.connect(0)
    viewed, copied, half = (
        [f"{name} {number}" for number in range(count)]
        for name, count in [("viewed", 32), ("copied", values), ("other", 48)]
    )

    def errors_of_pinning(keys):
        blocks = [bytes(30 * MIB // values if key in copied else MIB) for key in keys]
        errors = store.put_many(keys, blocks, pin=True, timeout=PATIENCE)
        return [str(error) for error in errors if error]

    def delete(keys):
        wait_until(lambda: not any(store.delete_many(keys, timeout=PATIENCE)), "they are deleted")

    def has_room_while_the_copier_stands_still():
        os.waitid(os.P_PID, copier.pid, os.WSTOPPED)
        delete(copied)
        if any("is full" in error for error in errors_of_pinning(half)):
            return False
        delete(half)
        wait_until(lambda: not errors_of_pinning(copied), "there is something to copy")
        copier.send_signal(signal.SIGCONT)
        return True

    wait_until(lambda: not errors_of_pinning(viewed + copied), "all are saved")
    with worker(COPIES_BESIDE_VIEWS, cluster.owners[0].socket, str(values)) as copier, promise():
        # One stop in several falls into a copy.
        for _ in range(40 if values > 1 else 1000):
            assert has_room_while_the_copier_stands_still()
