import os
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager

import pytest

from harness import Cluster
from hosts import Hosts
from network import private_network

# A test's few owners stand for many, so every master leads. With 32, any runs on one leader.
os.environ.setdefault("POOLKV_SPREAD_FROM", "0")


@contextmanager
def default_leaders() -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        patch.delenv("POOLKV_SPREAD_FROM")
        yield


@pytest.fixture
def small_fleet() -> Iterator[None]:
    """Masters that start meanwhile have their default, and so one of them leads all shards."""
    with default_leaders():
        yield


@pytest.fixture
def start_cluster():
    """Starts clusters of the test's own, to fill or to break."""
    with ExitStack() as stack:
        yield lambda **shape: stack.enter_context(closing(Cluster(**shape)))


@pytest.fixture
def own_network():
    """Name it before any fixture that starts processes."""
    with private_network():
        yield


@pytest.fixture
def hosts(own_network):
    with closing(Hosts()) as started:
        yield started


@pytest.fixture(scope="module")
def cluster():
    """Shared by the tests of a file, which leave it healthy and far from full."""
    with default_leaders():
        shared = Cluster()
    with closing(shared):
        yield shared


@pytest.fixture
def store(cluster):
    with cluster.connect(0) as client:
        yield client


@pytest.fixture
def elsewhere(cluster):
    """A client of another owner than that of `store`."""
    with cluster.connect(3) as client:
        yield client


@pytest.fixture
def key(request):
    """A key that no other test uses."""
    return request.node.name


@pytest.fixture
def chain(key):
    return [f"{key}/{index}" for index in range(8)]
