"""Workers check every answer while relays spoil sealed links, and processes stop or die."""

import itertools
import random
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager

import numpy as np
import pytest
from mirrors import await_mirrors

import poolkv
from byte_relay import ByteRelay, Link, unchanged
from direct_reads import RemoteReader, direct_counts
from harness import (
    BIN,
    KIB,
    MIB,
    PATIENCE,
    Cluster,
    Node,
    metric,
    payload,
    process_paused,
    wait_until,
    worker,
)
from reboots import Start, roll
from released import RELEASED_BIN

MARK = b"a secret prompt "
SIZES = (17, 4 * KIB + 1, 64 * KIB, 256 * KIB, 256 * KIB + 1, 700 * KIB)
TIMEOUT = 2


def value_of(key: str, version: int) -> bytes:
    """It has no zero, so each byte of a buffer shows whether it was written."""
    start = b"%08d" % version + payload((key, version), 101).replace(b"\0", b"\1") + MARK
    size = SIZES[version % len(SIZES)]
    return (start * (size // len(start) + 1))[:size]


class Load:
    """Each key has one writer, whose versions rise. Each host has a writer and two readers."""

    def __init__(self, cluster: Cluster) -> None:
        self._owners = cluster.owners
        keys = [f"{owner.name}/{number}" for owner in self._owners for number in range(30)]
        self._begun = dict.fromkeys(keys, 0)
        self._acknowledged = dict.fromkeys(keys, 0)
        self._refused: set[tuple[str, int]] = set()
        self._seen: set[tuple[str, int]] = set()
        self._is_over = False
        self.counts = Counter(saved=0, read=0, failed=0)

    @contextmanager
    def running(self) -> Iterator[None]:
        jobs = list(itertools.product((self._write, self._read, self._read), self._owners))
        with ThreadPoolExecutor(len(jobs)) as threads:
            results = [threads.submit(self._repeat, *job) for job in jobs]
            try:
                yield
            finally:
                self._is_over = True
        for result in results:
            result.result()
        assert self._seen.isdisjoint(self._refused)

    def _repeat(self, call: Callable[[poolkv.Client, Node], None], owner: Node) -> None:
        with owner.connect() as store:
            while not self._is_over:
                call(store, owner)
                time.sleep(0.005)

    def _write(self, store: poolkv.Client, owner: Node) -> None:
        key = random.choice([key for key in self._begun if key.startswith(owner.name)])
        version = self._begun[key] = self._begun[key] + 1
        try:
            store.put(key, value_of(key, version), timeout=TIMEOUT)
            self._acknowledged[key] = version
            self.counts["saved"] += 1
        except poolkv.Refused:
            self._refused.add((key, version))
        except poolkv.OutcomeUnknown:
            pass

    def _read(self, store: poolkv.Client, _: Node) -> None:
        keys = random.sample(list(self._begun), 3)
        oldest = [self._acknowledged[key] for key in keys]
        buffers = [bytearray(max(SIZES)) for _ in keys]
        outcomes = store.get_many_into(keys, buffers, timeout=random.choice((0.002, TIMEOUT)))
        for key, least, buffer, outcome in zip(keys, oldest, buffers, outcomes, strict=True):
            if isinstance(outcome, int):
                version = int(buffer[:8])
                assert least <= version <= self._begun[key]
                assert buffer[:outcome] == value_of(key, version)
                self._seen.add((key, version))
                self.counts["read"] += 1
            elif outcome is None:
                assert least == 0, f"{key} is lost"
            else:
                assert isinstance(outcome, poolkv.Retry)
                assert self._has_only_true_bytes(key, buffer)
                self.counts["failed"] += 1

    def _has_only_true_bytes(self, key: str, buffer: bytearray) -> bool:
        unexplained = np.frombuffer(buffer, np.uint8).copy()
        for version in range(self._begun[key], 0, -1):
            value = np.frombuffer(value_of(key, version), np.uint8)
            unexplained[: len(value)][unexplained[: len(value)] == value] = 0
            if not unexplained.any():
                break
        return not unexplained.any()


class Spoiler:
    """Changes one in a hundred of the stretches that it is given."""

    def __init__(self) -> None:
        self._earlier: dict[Link, bytes] = {}
        self._anothers = bytes(64)
        self.counts: Counter[str] = Counter()
        self.has_seen_plaintext = False

    def __call__(self, link: Link, data: bytes) -> bytes:
        self.has_seen_plaintext |= MARK in data
        earlier, self._earlier[link] = self._earlier.get(link, data), data
        anothers, self._anothers = self._anothers, data
        if random.random() > 0.01:
            return data
        place = random.randrange(1, max(len(data), 2))
        head, tail = data[:place], data[place:]
        changes = {
            "forged": head[:-1] + bytes([head[-1] ^ 1]) + tail,
            "replayed": earlier + data,
            "another link's": anothers + data,
            "reordered": tail + head,
            "cut": head[:-1] + tail,
            "stalled": data,
            "ended": b"",
        }
        how = random.choice(list(changes))
        self.counts[how] += 1
        if how == "stalled":
            time.sleep(random.choice((0.01, 0.1, 1)))
        elif how == "ended":
            link.cut()
        return changes[how]

    def has_done_all(self) -> bool:
        return len(self.counts) == 7 and self.counts.total() >= 100


@pytest.mark.parametrize("direction", ["change_requests", "change_replies"])
def test_spoiled_links_give_no_wrong_answer(start_cluster: Start, direction: str) -> None:
    """Links for values, for notes and to mirrors alike."""
    cluster = start_cluster(masters=1, owners=3, flags=("--shards", 4))
    load, spoiler = Load(cluster), Spoiler()
    with ExitStack() as stack:
        relays = [stack.enter_context(closing(ByteRelay(owner))) for owner in cluster.owners]
        await_mirrors(cluster.status)
        with load.running():
            for relay in relays:
                setattr(relay, direction, spoiler)
            wait_until(
                lambda: spoiler.has_done_all() and load.counts["read"] > 2000,
                "much is spoiled, and much is read",
                3 * PATIENCE,
            )
            for relay in relays:
                setattr(relay, direction, unchanged)
        assert not spoiler.has_seen_plaintext
        for owner in cluster.owners:
            assert direct_counts(owner.fetch("/metrics"))["drained"] > 0
            assert metric(owner, 'pulls_total{result="corrupt"}') == 0, "a tag has let it pass"
        assert load.counts["failed"] > 0
        cluster.tool("wait")


def test_nor_do_they_in_an_upgrade_that_first_goes_back(start_cluster: Start) -> None:
    cluster = start_cluster(masters=1, owners=3, flags=("--shards", 4), programs=RELEASED_BIN)
    load, spoiler = Load(cluster), Spoiler()

    def await_more_calls() -> None:
        before = load.counts.copy()
        wait_until(lambda: load.counts - before >= Counter(saved=100, read=500), "calls go on")

    with ExitStack() as stack:
        for owner in cluster.owners:
            relay = stack.enter_context(closing(ByteRelay(owner)))
            relay.change_requests = relay.change_replies = spoiler
        cluster.tool("wait")
        with load.running():
            for programs in (BIN, RELEASED_BIN, BIN):
                await_more_calls()
                roll(cluster, programs)
            await_more_calls()
    assert spoiler.counts and not spoiler.has_seen_plaintext


RESTORES = """
    import numpy, poolkv, random, sys
    keys, size = sys.argv[3:], int(sys.argv[2])
    values = {key: numpy.frombuffer(random.Random(key).randbytes(size), "u1") for key in keys}
    store = poolkv.connect(sys.argv[1], timeout=60)
    print("ready")
    while True:
        buffers = [numpy.zeros(size, "u1") for _ in keys]
        outcomes = store.get_many_into(keys, buffers, timeout=5)
        for key, buffer, outcome in zip(keys, buffers, outcomes):
            is_true = buffer == values[key]
            if isinstance(outcome, poolkv.Error):
                assert (is_true | (buffer == 0)).all(), "bytes were left behind"
            else:
                assert outcome == size and is_true.all(), "the answer is wrong"
"""


@contextmanager
def paused(processes: Sequence[Node | subprocess.Popen[str]]) -> Iterator[None]:
    with ExitStack() as stack:
        for process in processes:
            stack.enter_context(process_paused(process.pid))
        yield


def pause(processes: Sequence[Node | subprocess.Popen[str]], seconds: float) -> None:
    with paused(processes):
        time.sleep(seconds)


def test_a_full_spool_outlasts_processes_that_stop_or_die_amid_loans(start_cluster: Start) -> None:
    """The readers' host has no room for the values, so they go on coming from the holder."""
    cluster = start_cluster(masters=1, owners=2, replicas=1, pool_mib=256, flags=("--shards", 2))
    holder, host = cluster.owners
    host.argv = host.argv_with("--pool", "16MiB")
    host.restart()
    cluster.tool("wait", host.name)
    reader = RemoteReader(cluster.connect(0), host, cluster.connect(1))
    values = reader.save_elsewhere([4 * MIB] * 24)

    def spool(name: str) -> float:
        return metric(holder, f"spool_{name}", "transfer")

    def await_loans() -> None:
        before = reader.counts()
        wait_until(lambda: (reader.counts() - before)["drained"] > 8, "links are lent")

    def interrupt_until(outcome: str, interrupt: Callable[[], None]) -> None:
        def has_met_a_loan() -> bool:
            await_loans()
            before = reader.counts()
            interrupt()
            return (reader.counts() - before)[outcome] > 0

        wait_until(has_met_a_loan, f"a loan has ended as {outcome}")

    with ExitStack() as stack:

        def start_worker() -> subprocess.Popen[str]:
            process = stack.enter_context(worker(RESTORES, host.socket, 4 * MIB, *values))
            assert process.stdout.readline() == "ready\n"
            return process

        def replace_a_worker() -> None:
            assert workers[0].poll() is None
            workers.pop(0).kill()
            workers.append(start_worker())

        workers = [start_worker() for _ in range(3)]
        wait_until(lambda: spool("bytes") == 64 * MIB, "the spool has all its memory")
        misses = spool("misses_total")
        wait_until(lambda: spool("misses_total") > misses, "it is full")
        interrupt_until("cut_off", replace_a_worker)
        interrupt_until("cut_off", lambda: pause(workers, 11))
        interrupt_until("silent", lambda: pause([holder], 1))

        def has_room_again() -> bool:
            misses, most = spool("misses_total"), dict(list(values.items())[:14])
            return reader.restore(most) == most and spool("misses_total") == misses

        with paused(workers):
            wait_until(has_room_again, "seven eighths of the spool are free")

        for owner in cluster.owners:
            await_loans()
            pause([owner], 1)
            await_loans()
            owner.crash()
            owner.restart()
            cluster.tool("wait", owner.name)
        await_loans()
        assert [process.poll() for process in workers] == [None] * 3
