"""A daemon whose main thread hangs does not call itself healthy (bug 52)."""

import ctypes
import os
import time
from contextlib import contextmanager
from urllib.error import HTTPError

import pytest

from harness import Cluster, metric, put_eventually, wait_until
from known_bugs import known_bug, promise
from reboots import Start, contents

SEIZE, INTERRUPT, DETACH = 0x4206, 0x4207, 17
ANY_CHILD = 0x40000000


@contextmanager
def main_thread_stopped(node):
    """A signal would stop its other threads too."""
    ptrace = ctypes.CDLL(None).ptrace
    if ptrace(SEIZE, node.pid, None, None) != 0:
        pytest.skip("this user may not trace a daemon")
    try:
        assert ptrace(INTERRUPT, node.pid, None, None) == 0
        os.waitpid(node.pid, ANY_CHILD)
        yield
    finally:
        ptrace(DETACH, node.pid, None, None)


def health_of(node) -> int:
    try:
        node.fetch("/healthz")
    except HTTPError as error:
        with error:
            return error.code
    return 200


def test_healthz_fails_while_the_main_thread_hangs(start_cluster):
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=16)
    master, owner = cluster.masters[0], cluster.owners[0]

    with main_thread_stopped(master), main_thread_stopped(owner):
        wait_until(lambda: health_of(master) == health_of(owner) == 503, "both admit it")

    wait_until(lambda: health_of(master) == health_of(owner) == 200, "both are well again")


@pytest.fixture
def watched(start_cluster: Start) -> Cluster:
    flags = ("--shards", 2)
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=16, flags=flags)
    (master,), (owner,) = cluster.masters, cluster.owners
    master.restart([*master.argv, "--hang-timeout", "3s"])
    owner.restart()
    with owner.connect() as store:
        put_eventually(store, "key", b"value")
    wait_until(lambda: metric(owner, "pool_kept"), "the pool is kept")
    return cluster


def test_a_master_that_hangs_ends_for_its_supervisor_to_restart_it(watched: Cluster) -> None:
    (node,) = watched.masters
    with main_thread_stopped(node):
        assert node.exit_status() == 1
    node.restart()
    assert contents(watched.owners[0], ["key"]) == {"key": b"value"}


def test_a_pause_is_no_hang(watched: Cluster) -> None:
    with watched.masters[0].paused(), watched.owners[0].paused():
        time.sleep(6)
    assert contents(watched.owners[0], ["key"]) == {"key": b"value"}
    assert watched.masters[0].is_running()


@known_bug("K23")
def test_an_owner_that_hangs_beside_its_keeper_ends(watched: Cluster) -> None:
    (owner,) = watched.owners
    with main_thread_stopped(owner), promise():
        wait_until(lambda: not owner.is_running(), "it has ended, as a master would have", 70)
    assert owner.exit_status() == 1
