"""A worker's leases and its place end with its program, though `exec` lets its process live on."""

import os
import sys
from collections.abc import Callable
from subprocess import PIPE
from typing import Any

import pytest

from harness import MIB, PATIENCE, ROOT, Cluster, Node, metric, payload, read, running, wait_until
from released import RELEASE_0_4

Start = Callable[..., Cluster]

HOLDING = """
import os, sys, poolkv
store = poolkv.connect(sys.argv[1], timeout=60)
store.put("viewed", b"v" * (1 << 20), timeout=60)
view = store.get("viewed", timeout=60)
store.delete("viewed", timeout=60)
slot = store.reserve("never", 1 << 20, timeout=60)
"""
THEN_EXEC = """
print("holding", flush=True)
input()
os.execvp("cat", ["cat"])
"""
# It has all of its parent's files, and ends with the test.
WITH_A_CHILD = """
if os.fork() == 0:
    import select
    waiting = select.poll()
    waiting.register(0, select.POLLHUP)
    waiting.poll()
    os._exit(0)
"""


def run_worker(script: str, owner: Node, client: str = "newest") -> Any:
    command = sys.executable, "-c", script, owner.socket
    package = {"PYTHONPATH": str(RELEASE_0_4 / "python")} if client == "0.4" else {}
    return running(*command, stdin=PIPE, stdout=PIPE, cwd=ROOT / "tests", env=os.environ | package)


def restart(owner: Node) -> None:
    wait_until(lambda: metric(owner, "pool_kept"), "the pool is kept")
    owner.stop_for_restart()
    owner.restart()
    wait_until(owner.is_ready, "it is back")


@pytest.mark.parametrize("client", ["0.4", "newest"])
@pytest.mark.parametrize("case", ["plain", "with a child", "after a restart"])
def test_exec_ends_a_workers_views_and_slots(start_cluster: Start, case: str, client: str) -> None:
    owner = start_cluster(masters=1, owners=2).owners[0]
    script = HOLDING + WITH_A_CHILD * (case == "with a child") + THEN_EXEC
    with run_worker(script, owner, client) as worker:
        assert worker.stdout.readline() == "holding\n"
        if case == "after a restart":
            restart(owner)
        wait_until(lambda: metric(owner, "passing_bytes") >= MIB, "its view counts")
        print(file=worker.stdin, flush=True)
        wait_until(lambda: metric(owner, "passing_bytes") == 0, "all that it held is free", 15)
        assert worker.poll() is None


RELOADING = """
import os, sys, poolkv
laps = int(sys.argv[2]) if sys.argv[2:] else 0
store = poolkv.connect(sys.argv[1], timeout=60)
if laps < 400:
    os.execv(sys.executable, [*sys.orig_argv[:4], str(laps + 1)])
print("done", flush=True)
input()
"""


def test_a_worker_that_reloads_itself_often_keeps_one_place(start_cluster: Start) -> None:
    (owner,) = start_cluster(masters=1, owners=1, replicas=1).owners
    with run_worker(RELOADING, owner) as worker:
        assert worker.stdout.readline() == "done\n"
        wait_until(lambda: metric(owner, "workers") == 1, "only its last program counts")


CLOSING_ITS_FILES = """
if os.fork() == 0:
    os.execvp("true", ["true"])
os.wait()
for name in os.listdir("/proc/self/fd"):
    if int(name) > 2:
        os.dup2(os.open(os.devnull, os.O_RDONLY), int(name))
print("holding", flush=True)
input()
print(bytes(view) == b"v" * (1 << 20), flush=True)
"""


def test_a_view_outlasts_a_childs_exec_and_the_loss_of_all_files(start_cluster: Start) -> None:
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=64)
    (owner,) = cluster.owners
    with run_worker(HOLDING + CLOSING_ITS_FILES, owner) as worker:
        assert worker.stdout.readline() == "holding\n"
        wait_until(lambda: metric(owner, "oldest_lease_seconds") >= 2, "the owner has looked")
        store = cluster.connect(0)
        for number in range(128):
            store.put(f"filler {number}", bytes(MIB), timeout=PATIENCE)
        print(file=worker.stdin, flush=True)
        assert worker.stdout.readline() == "True\n"


# Its child stands for a device, which outlives the program that gave it the pages.
WITH_A_DEVICE = """
import pinning
from harness import address_of
in_place = store.reserve("nor this", 1 << 20, in_place=True, timeout=60)
with pinning.pinned(address_of(in_place), 1 << 20) as write:
    if os.fork():
        os.execvp("sleep", ["sleep", "600"])
    print("pinned", flush=True)
    if sys.stdin.readline():
        write(b"from a former program")
        print("written", flush=True)
    os._exit(0)
"""


def test_a_device_writes_into_no_other_value_after_exec(start_cluster: Start) -> None:
    cluster = start_cluster(masters=1, owners=2)
    owner, store = cluster.owners[0], cluster.connect(0)
    keys, value = [f"other {number}" for number in range(16)], payload("other", MIB)
    with run_worker(HOLDING + WITH_A_DEVICE, owner) as worker:
        assert worker.stdout.readline() == "pinned\n"
        wait_until(lambda: metric(owner, "passing_bytes") == MIB, "only that room is held")
        slots = store.reserve_many(keys, [MIB] * len(keys), timeout=PATIENCE, in_place=True)
        for slot in slots:
            slot.buffer[:] = value
        print(file=worker.stdin, flush=True)
        assert worker.stdout.readline() == "written\n"
        assert not any(store.commit_many(slots, timeout=PATIENCE))
        elsewhere = cluster.connect(1)
        assert [key for key in keys if read(elsewhere, key) != value] == []
        wait_until(lambda: metric(owner, "passing_bytes") == 0, "the quarantine is over")
        assert worker.poll() is None
