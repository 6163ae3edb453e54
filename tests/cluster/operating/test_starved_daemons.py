"""Daemons that can start no thread or watch no socket, or whose log nobody reads."""

import http.client
import os
import resource
import shutil
import signal
import subprocess
import urllib.error
from contextlib import ExitStack, suppress

import pytest

from harness import BIN, MIB, PATIENCE, payload, put_eventually, read, running, wait_until
from network import needs_root


@pytest.fixture
def as_user():
    """Root has no limit on tasks. The capability only lets this user reach root's files."""
    if os.geteuid() != 0:
        needs_root("to be another user")
    user = 3_000_000 + os.getpid()
    kept = "--inh-caps=+dac_override", "--ambient-caps=+dac_override"
    return user, ["setpriv", f"--reuid={user}", *kept]


def test_running_daemons_outlast_a_want_of_threads(start_cluster, as_user):
    user, prefix = as_user
    flags = ("--no-keepers", "--no-tls", "--shards=4", "--owner-flags=--transfer-threads=32")
    cluster = start_cluster(masters=1, owners=3, flags=flags)
    (master,) = cluster.masters
    nodes = [master, *cluster.owners]
    for node in nodes:
        node.kill()
    for path in (cluster.dir, *cluster.dir.rglob("*")):
        shutil.chown(path, user)
    for node in nodes:
        node.restart([*prefix, *node.argv])
    for owner in cluster.owners:
        wait_until(owner.is_ready, "it serves")
    stores, value = cluster.connect_to_all(), payload("value", 4 * MIB)

    def limit_tasks(count: int) -> None:
        for node in nodes:
            limit = ["prlimit", f"--pid={node.pid}", f"--nproc={count}:"]
            subprocess.run([*prefix, *limit], check=True)

    def transfers_want_a_thread() -> bool:
        keys = [os.urandom(8) for _ in range(4)]
        stores[0].put_many(keys, [value] * len(keys), timeout=1)
        for store in stores:
            store.get_many_into(keys, [bytearray(len(value)) for _ in keys], timeout=1)
        return any("no thread can be started" in owner.log() for owner in cluster.owners)

    limit_tasks(1)
    with pytest.raises(urllib.error.HTTPError) as refusal:
        master.fetch("/status.json")
    assert b"cannot start a thread" in refusal.value.read()
    wait_until(transfers_want_a_thread, "a transfer wants a thread")
    limit_tasks(resource.getrlimit(resource.RLIMIT_NPROC)[0])
    put_eventually(stores[0], "key", value)
    assert all(read(store, "key") == value for store in stores)
    assert all(node.is_running() for node in nodes)


def test_a_daemon_that_lacks_threads_at_its_start_says_so(as_user, tmp_path):
    command = [*as_user[1], "prlimit", "--nproc=1", BIN / "poolkv-keeper", f"--socket={tmp_path}/s"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
    assert (done.returncode, "raise the limit on tasks" in done.stderr) == (1, True)


@pytest.mark.parametrize("tasks", [1, 2, 4, 6, 9])
def test_so_does_a_master_whichever_thread_it_lacks(start_cluster, as_user, tasks):
    user, prefix = as_user
    flags = ("--no-keepers", "--no-tls", "--shards=4")
    cluster = start_cluster(masters=1, owners=1, replicas=1, flags=flags)
    (master,) = cluster.masters
    master.kill()
    for path in (cluster.dir, *cluster.dir.rglob("*")):
        shutil.chown(path, user)
    command = [*prefix, "prlimit", f"--nproc={tasks}", *master.argv]
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
    assert (done.returncode, "raise the limit on tasks" in done.stderr) == (1, True), done.stderr


def test_running_daemons_serve_though_epoll_takes_no_more(start_cluster):
    cluster = start_cluster(masters=1, owners=2, flags=("--no-keepers", "--shards=4"))
    (master,), (owner, newcomer) = cluster.masters, cluster.owners
    full, value = cluster.dir / "full", payload("value", 4 * MIB)
    shim = [f"LD_PRELOAD={BIN.parent}/test-bin/epoll-shim.so", f"POOLKV_EPOLL_FULL={full}"]
    for node in (master, owner):
        node.restart(["env", *shim, "ASAN_OPTIONS=verify_asan_link_order=0", *node.argv])
    wait_until(owner.is_ready, "it serves")

    full.touch()
    newcomer.restart()
    wait_until(lambda: newcomer.is_ready() and owner.is_ready(), "both serve")
    stores = cluster.connect_to_all()
    for writer, store in enumerate(stores):
        put_eventually(store, f"from {writer}", value)
        assert read(stores[1 - writer], f"from {writer}") == value
    for node in (master, owner):
        wait_until(lambda node=node: "max_user_watches" in node.log(), "it says what to do")

    full.unlink()
    put_eventually(stores[0], "later", value)
    assert read(stores[1], "later") == value


def full_pipe() -> tuple[int, int]:
    reader, writer = os.pipe2(os.O_NONBLOCK)
    with suppress(BlockingIOError):
        while True:
            os.write(writer, b"\n" * 4096)
    os.set_blocking(writer, True)
    return reader, writer


def test_a_failing_owner_ends_though_its_log_is_stalled(start_cluster):
    (owner,) = start_cluster(masters=1, owners=1, replicas=1, flags=("--shards=4",)).owners
    owner.kill()
    reader, writer = full_pipe()
    with open(reader, "rb"), open(writer, "wb"), running(*owner.argv, stderr=writer) as process:
        wait_until(owner.is_ready, "it serves")
        process.send_signal(signal.SIGBUS)
        assert process.wait(PATIENCE) != 0


def test_daemons_serve_while_their_log_is_stalled(start_cluster):
    cluster = start_cluster(masters=1, owners=1, replicas=1, flags=("--shards=4",))
    (master,), (owner,) = cluster.masters, cluster.owners
    reader, writer = full_pipe()
    with ExitStack() as stack:
        log = stack.enter_context(open(reader, "rb"))
        stack.callback(os.close, writer)
        for node in (master, owner):
            node.kill()
            stack.enter_context(running(*node.argv, stderr=writer))
            wait_until(node.is_ready, f"{node.name} serves")
        put_eventually(cluster.connect(0), "key", b"value")
        said = bytearray()
        wait_until(lambda: said.extend(log.read() or b"") or b"joined" in said, "its lines come")


def test_a_master_outlasts_a_want_of_descriptors(start_cluster):
    (master,) = start_cluster(masters=1, owners=1, replicas=1, flags=("--shards=2",)).masters
    browser = http.client.HTTPConnection(master.http, timeout=PATIENCE)
    browser.connect()
    master.fetch("/healthz")  # So the earlier connection has been accepted too.
    limits = resource.prlimit(master.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(master.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    browser.request("GET", "/status.json")
    assert browser.getresponse().status == 503
    browser.close()
    resource.prlimit(master.pid, resource.RLIMIT_NOFILE, limits)
    wait_until(master.is_ready, "it goes on")
