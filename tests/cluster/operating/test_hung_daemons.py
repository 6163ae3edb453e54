"""A daemon whose main thread hangs does not call itself healthy (bug 52)."""

import ctypes
import os
from contextlib import contextmanager
from urllib.error import HTTPError

import pytest

from harness import wait_until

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
