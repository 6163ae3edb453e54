"""Somebody without credentials takes a port of the fleet, and passes its calls on."""

import select
import socket
import threading
import zlib
from contextlib import contextmanager, suppress

import pytest

import poolkv
from harness import KIB, PATIENCE, free_port, read, wait_until

TLS_RECORD_TYPES = range(20, 24)


def host_and_port(address):
    host, port = address.split(":")
    return host, int(port)


def carry(caller, to, streams):
    with suppress(OSError), caller, socket.create_connection(host_and_port(to)) as called:
        seen = {caller: bytearray(), called: bytearray()}
        streams += seen.values()
        while True:
            sender = select.select([caller, called], [], [])[0][0]
            if not (piece := sender.recv(64 * KIB)):
                return
            seen[sender] += piece
            (called if sender is caller else caller).sendall(piece)


@contextmanager
def squatting(address, to):
    """Gives all that it has seen each way of each call. The calls outlast its hold on the port."""
    streams = []

    def accept():
        with suppress(OSError):
            while True:
                caller = port.accept()[0]
                threading.Thread(target=carry, args=(caller, to, streams), daemon=True).start()

    with socket.create_server(host_and_port(address)) as port:
        acceptor = threading.Thread(target=accept)
        acceptor.start()
        try:
            yield streams
        finally:
            port.shutdown(socket.SHUT_RDWR)
            acceptor.join()


def is_all_tls(stream):
    while len(stream) >= 5:
        if stream[0] not in TLS_RECORD_TYPES or stream[1] != 3:
            return False
        stream = stream[5 + int.from_bytes(stream[3:5], "big") :]
    return True


def test_at_a_dead_owners_port_it_sees_nothing_in_the_clear(start_cluster):
    cluster = start_cluster(masters=1, owners=2)
    writer, dead = cluster.owners
    store = cluster.connect(0)
    store.put("early", b"so that the two have met", timeout=PATIENCE)
    with cluster.masters[0].paused():  # Or the writer would soon be told to stop calling.
        dead.kill()
        with squatting(dead.address, to=writer.address) as streams, pytest.raises(poolkv.Refused):
            store.put("key", b"a secret prompt", timeout=2)
    assert streams
    assert all(is_all_tls(bytes(stream)) for stream in streams)


@pytest.mark.parametrize("cipher", ["aegis", "tls"])
def test_at_an_advertised_address_it_is_as_good_as_a_nat_and_sees_no_value(
    start_cluster, key, cipher
):
    cluster = start_cluster(masters=1, owners=2, links="plain")
    hidden, outside = cluster.owners[0], f"127.0.0.1:{free_port()}"
    value = b"a secret prompt " * 4 * KIB
    with squatting(outside, to=hidden.address) as streams:
        hidden.restart([*hidden.argv, "--advertise", outside, "--data-cipher", cipher])
        wait_until(hidden.is_ready, "it has joined")
        cluster.connect(0).put(key, value, timeout=PATIENCE)
        assert read(cluster.connect(1), key) == value
    seen = b"".join(streams)
    assert len(zlib.compress(seen)) > len(value)  # So its repetitions do not show either.
    assert b"secret" not in seen
    assert all(is_all_tls(bytes(stream)) for stream in streams) == (cipher == "tls")
    assert "transfer_indirect_links_total 0" not in hidden.fetch("/metrics")


def test_at_a_dead_masters_port_it_cannot_keep_owners_from_its_return(start_cluster):
    cluster = start_cluster(masters=3, owners=2)
    dead, live = cluster.masters[:2]
    dead.kill()
    with squatting(dead.address, to=live.address) as streams:
        wait_until(lambda: len(streams) >= 2 * 4, "each of the four others has called")
    dead.restart()
    for owner in cluster.owners:
        log = next(cluster.dir.rglob(f"{owner.name}.log"))
        wait_until(
            lambda log=log: log.read_text().count(f"linked to {dead.name} ") >= 2,
            f"{owner.name} has a link to it again",
        )
    assert all(is_all_tls(bytes(stream)) for stream in streams)


def test_an_owner_refuses_a_socket_that_anybody_could_take(start_cluster):
    cluster = start_cluster(masters=1, owners=2)
    shared = cluster.dir / "shared"
    shared.mkdir()
    shared.chmod(0o1777)
    owner = cluster.owners[0]
    owner.restart(owner.argv_with("--socket", shared / "o0.sock"))
    assert owner.exit_status() == 2
    assert f"another user can write to {shared}" in owner.log()
    assert not any(shared.iterdir())
