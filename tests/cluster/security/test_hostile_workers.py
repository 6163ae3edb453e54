"""A worker can neither block its owner nor take it beyond its memory (bugs 39 and 51 to 53)."""

import ctypes
import errno
import os
import platform
import random
import re
import socket
import struct
import subprocess
import sys
import textwrap
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import pytest
from raw_worker import MAILBOXES, MOST_KEYS, RawWorker

import poolkv
from harness import (
    MIB,
    PATIENCE,
    ROOT,
    complaint,
    metric,
    put_eventually,
    read,
    running,
    wait_until,
)
from known_bugs import known_bug, promise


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


def resident_mib(node):
    status = Path(f"/proc/{node.pid}/status").read_text()
    return sum(map(int, re.findall(r"^Rss(?:Anon|Shmem):\s+(\d+)", status, re.MULTILINE))) / 1024


def test_the_smallest_values_take_no_more_of_a_large_pool_than_its_owner_asks_for(start_cluster):
    """It measures a slot's cost in a small pool, and goes by the footprint in a large one."""
    small = start_cluster(masters=1, owners=1, replicas=1, pool_mib=256)
    owner, stores = small.owners[0], [small.connect(0) for _ in range(24)]
    before = resident_mib(owner)
    for batch in range(70):
        keys = [f"{batch}/{index}" for index in range(1000)]
        stores[0].put_many(keys, [b"value"] * len(keys), timeout=PATIENCE)
    values = metric(owner, "saved_bytes") / len(b"value")
    assert values > 40_000
    slot_bytes = (resident_mib(owner) - before) * MIB / values

    large = start_cluster(masters=1, owners=1, replicas=1, pool_mib=2100)
    put_eventually(large.connect(0), "key", b"value", pin=True)
    wait_until(lambda: metric(large.owners[0], "pinned_bytes") > 0, "it is counted")
    share_taken = slot_bytes / metric(large.owners[0], "pinned_bytes")

    owner.kill()
    huge_mib = 8_000_000
    said = complaint("poolkv-owner", *owner.argv_with("--pool", f"{huge_mib}MiB")[1:])
    share_asked = int(re.search(r"needs (\d+) MiB", said)[1]) / huge_mib - 1
    assert share_taken < share_asked < 1 / 16  # Which is what the chart allows.


def fill_mailboxes(worker):
    """With the longest replies, and none of the pool. False if it was hung up on."""
    with suppress(ConnectionError):
        for request in range(MAILBOXES):
            worker.reserve(request, [0xFFFFFFFF] * MOST_KEYS)
        return True
    return False


def test_the_mailboxes_of_many_connections_stay_within_an_owners_memory(start_cluster, connect_raw):
    cluster = start_cluster(masters=1, owners=2, pool_mib=16)
    owner, neighbour = cluster.owners[0], cluster.connect(0)
    before = resident_mib(owner)
    workers = [connect_raw(owner) for _ in range(12)]
    for worker in workers:
        worker.arrive()

    filled = [fill_mailboxes(worker) for worker in workers]

    assert filled[0]
    wait_until(lambda: workers[0].has_reply(MAILBOXES - 1), "the first has all its replies")
    assert resident_mib(owner) - before < 512
    put_eventually(neighbour, "key", b"value")
    assert read(cluster.connect(0), "key") == b"value"


def test_a_worker_that_has_left_cannot_keep_the_owners_pages(start_cluster, connect_raw):
    owner = start_cluster(masters=1, owners=2, pool_mib=16).owners[0]
    worker = connect_raw(owner)
    assert fill_mailboxes(worker)
    wait_until(lambda: worker.has_reply(MAILBOXES - 1), "it has all its replies")

    worker.socket.close()

    wait_until(lambda: os.fstat(worker.mailboxes).st_blocks == 0, "its mailboxes are freed", 20)


PUNCH_HOLES = """
    import ctypes, os, sys, threading, time
    from raw_worker import RawWorker

    worker, libc, long = RawWorker(sys.argv[1]), ctypes.CDLL(None), ctypes.c_long
    file = getattr(worker, sys.argv[2])
    size, start = long(os.fstat(file).st_size), long(0)
    for _ in range(30_000):  # A punch visits every mapping of the file, under the file's lock.
        libc.mmap(start, size, 1, 1, file, start)
    if file == worker.leases:
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
    may_begin = threading.Event()

    def punch():
        may_begin.wait()
        if file == worker.leases:  # It then waits for a core in the midst of each punch.
            os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        while True:
            libc.fallocate(file, 3, start, size)

    for _ in range(500):
        threading.Thread(target=punch).start()
    may_begin.set()
    time.sleep(0.5)
    if file == worker.mailboxes:
        worker.socket.close()
    print("begun")
    while file == worker.leases:
        pass
"""


@pytest.mark.hogs_cores
@pytest.mark.parametrize("file", ["mailboxes", pytest.param("leases", marks=known_bug(150))])
def test_a_worker_that_punches_holes_does_not_block_its_owner(start_cluster, file):
    cluster = start_cluster(masters=1, owners=2, pool_mib=16)
    store = cluster.connect(0)
    put_eventually(store, "key", b"value")

    def is_answered():
        try:
            return store.where("key", timeout=1) is not None
        except poolkv.Retry:
            return False

    command = [sys.executable, "-u", "-c", textwrap.dedent(PUNCH_HOLES), cluster.owners[0].socket]
    with running(*command, file, cwd=ROOT / "tests", stdout=subprocess.PIPE) as hostile:
        assert hostile.stdout.readline() == "begun\n"
        with promise():
            for _ in range(20 if file == "mailboxes" else 600):
                assert is_answered()
                time.sleep(0.1)


SO_PASSRIGHTS = 83


def restart_without_so_passrights(owner):
    """As on a kernel before 6.16. On a later one the bug cannot show without this."""
    setsockopt = {"x86_64": 54, "aarch64": 208}[platform.machine()]
    load, skip_unless, give = 0x20, 0x15, 0x06
    checks = [(0, setsockopt), (24, socket.SOL_SOCKET), (32, SO_PASSRIGHTS)]
    program = []
    for number, (field, value) in enumerate(checks):
        program += [(load, 0, 0, field), (skip_unless, 0, 5 - 2 * number, value)]
    program += [(give, 0, 0, 0x50000 | errno.ENOPROTOOPT), (give, 0, 0, 0x7FFF0000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *line) for line in program))
    header = ctypes.create_string_buffer(struct.pack("HP", len(program), ctypes.addressof(code)))

    def restart():
        no_new_privileges, seccomp, by_filter = 38, 22, 2
        prctl = ctypes.CDLL(None).prctl
        assert prctl(no_new_privileges, 1, 0, 0, 0) == 0
        assert prctl(seccomp, by_filter, header, 0, 0) == 0
        owner.restart()

    with ThreadPoolExecutor() as thread:  # The filter binds only it, and what it starts.
        thread.submit(restart).result()
    wait_until(owner.is_ready, "the owner is back")


def lingering_socket(deaf):
    """Its last close blocks for as long as `deaf` is open."""
    stuffed = socket.create_connection(deaf.getsockname())
    stuffed.setblocking(False)
    with suppress(BlockingIOError):
        while stuffed.send(bytes(65536)):
            pass
    stuffed.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 3600))
    return stuffed


ABANDON_NOTHING = struct.pack("<BI", 3, 0)


@pytest.mark.parametrize(
    ("before", "message"),
    [([], ABANDON_NOTHING), ([], b""), ([b"garbage"], ABANDON_NOTHING)],
    ids=["in a request", "in an empty message", "behind garbage"],
)
def test_a_file_that_does_not_close_blocks_no_owner(start_cluster, connect_raw, before, message):
    cluster = start_cluster(masters=1, owners=2, pool_mib=16)
    owner = cluster.owners[0]
    restart_without_so_passrights(owner)
    neighbour, worker = cluster.connect(0), connect_raw(owner)
    put_eventually(neighbour, "key", b"before")

    with socket.create_server(("127.0.0.1", 0)) as deaf:
        # The owner is stopped, so that its close is the last. A refusal of the file fails the test.
        with owner.paused(), lingering_socket(deaf) as stuffed:
            for earlier in before:
                worker.socket.send(earlier)
            socket.send_fds(worker.socket, [message], [stuffed.fileno()])

        for value in (b"after", b"and again"):
            put_eventually(neighbour, "key", value)
        assert read(cluster.connect(0), "key") == b"and again"
        with suppress(ConnectionResetError):
            assert worker.socket.recv(1) == b"", "the owner hangs up"
