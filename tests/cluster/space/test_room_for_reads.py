"""Reads that need more room than their host's pool has go on in rounds, and leave none out."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from harness import BIN, KIB, MIB, PATIENCE, metric, put_eventually, read, wait_until, worker
from hosts import masters_at
from known_bugs import known_bug, promise
from reboots import Start
from released import RELEASED_BIN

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
        holder.restart(holder.argv_with("--machine", "o0"))  # One machine has no limit for pins.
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


# It fills its budget with views. Then its copy meets a page that it may not write to, and the
# handler of that fault waits for ever.
COPIES_BESIDE_VIEWS = """
    import ctypes, mmap, os, poolkv, signal, sys, threading, time

    def report():
        while not memory[0]:
            time.sleep(0.01)
        print("it copies")

    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])  # No thread helps, for those block it.
    count, libc, memory = int(sys.argv[2]), ctypes.CDLL(None), mmap.mmap(-1, 30 << 20)
    store, size = poolkv.connect(sys.argv[1], timeout=60), len(memory) // count
    views = [store.get(f"viewed {number}", timeout=60) for number in range(32)]
    buffers = [memoryview(memory)[number * size :][:size] for number in range(count)]
    trap = ctypes.addressof(ctypes.c_char.from_buffer(memory)) + size - mmap.PAGESIZE
    assert libc.mprotect(ctypes.c_void_p(trap), mmap.PAGESIZE, mmap.PROT_READ) == 0
    libc.signal(signal.SIGSEGV, libc.pause)
    threading.Thread(target=report, daemon=True).start()
    store.get_many_into([f"copied {number}" for number in range(count)], buffers, timeout=600)
"""


@pytest.mark.parametrize(
    ("values", "programs"),
    [(30, BIN), (1, BIN), (1, RELEASED_BIN)],
)
def test_a_client_that_copies_beside_its_views_leaves_others_half_of_the_pool(
    start_cluster, values, programs
):
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=96, programs=programs)
    store = cluster.connect(0)
    viewed, copied, half = (
        [f"{name} {number}" for number in range(count)]
        for name, count in [("viewed", 32), ("copied", values), ("other", 48)]
    )

    def errors_of_pinning(keys):
        blocks = [b"x" * (30 * MIB // values if key in copied else MIB) for key in keys]
        errors = store.put_many(keys, blocks, pin=True, timeout=PATIENCE)
        return [str(error) for error in errors if error]

    wait_until(lambda: not errors_of_pinning(viewed + copied), "all are saved")
    with worker(COPIES_BESIDE_VIEWS, cluster.owners[0].socket, str(values)) as copier:
        assert copier.stdout.readline() == "it copies\n"
        wait_until(lambda: not any(store.delete_many(copied, timeout=PATIENCE)), "they are deleted")
        assert not any("is full" in error for error in errors_of_pinning(half))
        assert copier.poll() is None


@pytest.mark.parametrize("call", ["get_many_into", "restore_into"])
def test_copies_beside_full_views_bring_other_hosts_values(start_cluster, call):
    store, other = start_cluster(masters=1, owners=2, replicas=1, pool_mib=48).connect_to_all()
    viewed, keys = ([f"{name} {number}" for number in range(64)] for name in ("viewed", "copied"))
    for number, key in enumerate(keys):
        put_eventually(other if number % 5 else store, key, value_of(key))
        put_eventually(store, viewed[number], bytes(BLOCK))
    views = [store.get(key, timeout=PATIENCE) for key in viewed]
    assert sum(map(len, views)) == store.limits().budget_bytes
    buffers = [bytearray(BLOCK) for _ in keys]
    assert getattr(store, call)(keys, buffers, timeout=PATIENCE) == [BLOCK] * len(keys)
    assert buffers == list(map(value_of, keys))


@known_bug(130, by_a_race=True)
@pytest.mark.usefixtures("one_leader")
def test_nor_does_it_hold_more_than_its_budget_in_a_failover(start_cluster: Start) -> None:
    """A value that followers have found is in no index, until the next leader grants it."""
    links = "tls"  # So that no read is direct.
    cluster = start_cluster(owners=2, replicas=1, pool_mib=96, flags=("--shards", 2), links=links)
    here, there = cluster.connect_to_all()
    for number in range(32):
        put_eventually(here, f"viewed {number}", b"x" * MIB, pin=True)
    put_eventually(there, "copied 0", b"x" * 30 * MIB, pin=True)
    name = max(cluster.status()["masters"], key=lambda master: master["leads"])["name"]
    leader = next(master for master in cluster.masters if master.name == name)
    copy = "    store.get_many_into("
    script = COPIES_BESIDE_VIEWS.replace(copy, f"    os.kill({leader.pid}, signal.SIGSTOP)\n{copy}")

    with worker(script, cluster.owners[0].socket, "1") as copier:
        assert copier.stdout.readline() == "it copies\n"
        leader.kill()
        wait_until(lambda: not any(there.delete_many(["copied 0"])), "it is deleted")
        with promise():
            wait_until(
                lambda: not metric(cluster.owners[0], "passing_bytes"), "its room is free", 10
            )
