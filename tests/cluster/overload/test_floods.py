"""However much its workers ask at once, an owner works it off and goes on serving."""

import sys
import textwrap
from contextlib import ExitStack
from subprocess import PIPE

import pytest

from harness import PATIENCE, metric, put_eventually, read, running, wait_until

WORKERS = 24
THREADS = 48

FLOOD = """
    import itertools, sys, threading, poolkv
    from concurrent.futures import ThreadPoolExecutor

    socket, name, call, threads = *sys.argv[1:4], int(sys.argv[4])
    store = poolkv.connect(socket, timeout=60)

    def await_the_start():
        print("ready")
        sys.stdin.read()

    together = threading.Barrier(threads, await_the_start)

    def make_call(thread):
        keys = [f"{name}/{thread}/{index}" for index in range(1024)]
        together.wait()
        if call == "save":
            store.save(keys, [b"value"] * len(keys), timeout=None)
            return
        while keys:  # Masters that are short of cores may turn some away.
            keys = [*itertools.compress(keys, store.get_many(keys, timeout=None))]

    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(make_call, range(threads)))
"""


def flood(stack: ExitStack, owner, call: str) -> list:
    python = sys.executable, "-u", "-c", textwrap.dedent(FLOOD)
    commands = [(*python, owner.socket, index, call, THREADS) for index in range(WORKERS)]
    workers = [stack.enter_context(running(*one, stdin=PIPE, stdout=PIPE)) for one in commands]
    assert all(worker.stdout.readline() == "ready\n" for worker in workers)
    for worker in workers:
        worker.stdin.close()
    return workers


@pytest.fixture
def fleet(start_cluster):
    cluster = start_cluster(owners=2, pool_mib=256)
    put_eventually(cluster.connect(0), "key", b"value", pin=True)
    return cluster


def test_a_flood_of_reads_is_answered(fleet):
    with ExitStack() as stack:
        readers = flood(stack, fleet.owners[0], "get_many")
        wait_until(lambda: all(one.poll() is not None for one in readers), "all are answered")
        assert [one.returncode for one in readers] == [0] * WORKERS
    assert read(fleet.connect(0), "key") == b"value"


def test_a_flood_of_saves_is_worked_on_and_ends_with_its_workers(fleet):
    owner = fleet.owners[0]

    def decided() -> float:
        return sum(metric(owner, f'puts_total{{result="{it}"}}') for it in ("saved", "refused"))

    with ExitStack() as stack:
        flood(stack, owner, "save")
        wait_until(lambda: decided() > 30_000, "the owner has got on with the saves")
    wait_until(lambda: metric(owner, "passing_bytes") == 0, "nothing is left of them")
    put_eventually(fleet.connect(0), "later", b"value")
    assert read(fleet.connect(0), "key") == b"value"


def test_the_keys_that_a_timeout_leaves_over_cost_no_exception_each(fleet):
    store, keys = fleet.connect(0), [str(index) for index in range(200_000)]
    assert store.contains_many(keys[:1], timeout=PATIENCE) == [False]
    with fleet.owners[0].paused():
        errors = store.get_many(keys, timeout=0.1)
    assert len(errors) == len(keys)
    assert all("timeout" in str(error) for error in errors)
    assert len(set(map(id, errors))) == 1
