from contextlib import ExitStack, closing

import pytest

from harness import Cluster
from hosts import Hosts
from network import private_network


@pytest.fixture
def one_leader(monkeypatch) -> None:
    """Of the masters that start meanwhile, one leads all shards."""
    monkeypatch.setenv("POOLKV_SPREAD_FROM", "32")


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
    with closing(Cluster()) as shared:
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
