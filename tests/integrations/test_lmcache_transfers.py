"""A transfer keeps its pages until LMCache's server has ended. Here that is a bare listener."""

import socket
from contextlib import closing
from types import SimpleNamespace
from unittest import mock

import pytest

from harness import PATIENCE, free_port, wait_until
from poolkv.integrations.lmcache._transfers import Transfers

GRPCS_GREETING = bytes.fromhex("000000040000000000")  # HTTP/2's empty SETTINGS.


@pytest.fixture
def watched():
    """The listener, the connection that it has accepted, and a worker with a store under way."""
    port = free_port()
    adapter = SimpleNamespace(
        _reregister_kv_caches_callback=None,
        _server_url=f"tcp://127.0.0.1:{port}",
        _mq_timeout=0.3,
        store_futures={"unanswered": mock.Mock(query=lambda: False)},
        retrieve_futures={},
    )
    with socket.create_server(("127.0.0.1", port)) as server, closing(Transfers(adapter)) as worker:
        server.settimeout(PATIENCE)
        with server.accept()[0] as connection:
            yield server, connection, worker


@pytest.mark.parametrize("last_words", [b"", GRPCS_GREETING], ids=["a proxy", "gRPC"])
def test_a_server_that_drops_a_connection_is_not_taken_for_dead(watched, last_words):
    _, connection, transfers = watched
    connection.sendall(last_words)
    connection.close()
    assert not transfers.wait()


def test_the_pages_are_given_back_once_it_has_ended(watched):
    server, connection, transfers = watched
    server.close()
    connection.close()
    wait_until(transfers.wait, "the store is given up")
