"""A transfer keeps its pages until LMCache's server has ended. Here that is a bare listener."""

import math
import socket
from contextlib import closing
from types import SimpleNamespace
from unittest import mock

import pytest
from lmcache.v1.multiprocess.futures import MessagingFuture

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
        _heartbeat_interval=0.1,
        _mq_timeout=math.inf,
        req_client=mock.Mock(prepare_retrieve=MessagingFuture),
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


def test_a_step_gives_up_on_a_silent_server_and_sends_it_no_more(watched):
    adapter = watched[2]._adapter
    answered = adapter.req_client.prepare_retrieve()
    answered.set_result("chunks")
    assert answered.result(PATIENCE) == "chunks" and adapter._health_event.is_set()
    with pytest.raises(TimeoutError):
        adapter.req_client.prepare_retrieve().result(PATIENCE)
    assert not adapter._health_event.is_set()


def test_a_step_does_not_wait_out_its_patience_for_a_server_that_has_ended(watched):
    server, connection, transfers = watched
    transfers._adapter._heartbeat_interval = math.inf
    unanswered = transfers._adapter.req_client.prepare_retrieve()
    server.close()
    connection.close()
    assert not unanswered.wait()
