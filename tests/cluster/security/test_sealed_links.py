"""Sealed data links: what a relay that changes them achieves, and who is lent them."""

import os
import socket
import struct
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from typing import BinaryIO, NamedTuple

import pytest
from old_fleets import upgrade_by_a_stop

import poolkv
from direct_reads import RemoteReader
from harness import (
    KIB,
    MIB,
    PATIENCE,
    ROOT,
    Cluster,
    Node,
    free_port,
    metric,
    payload,
    pool_files,
    put_eventually,
    read,
    wait_until,
)
from reboots import Start
from released import RELEASE_0_3, with_client

CHUNK, TAG = 256 * KIB, 16


class Chunk(NamedTuple):
    header: bytes
    body: bytes

    def whole(self) -> bytes:
        return self.header + self.body


def flip_last_byte(chunk: Chunk) -> bytes:
    """All the bytes before it would open as they were."""
    wire = bytearray(chunk.whole())
    wire[-TAG - 1] ^= 1
    return bytes(wire)


# What is passed on in place of a value's two chunks.
Tampering = Callable[[Chunk, Chunk], bytes]
TAMPERINGS: dict[str, Tampering] = {
    "forged": lambda first, second: first.whole() + flip_last_byte(second),
    "replayed": lambda first, second: first.whole() + second.header + first.body,
    "replayed with its header": lambda first, _: first.whole() * 2,
    "reordered": lambda first, second: first.header + second.body + second.header + first.body,
    "reordered with their headers": lambda first, second: second.whole() + first.whole(),
    "cut": lambda first, second: first.whole()[:-1] + second.whole(),
}


def replies_of(source: BinaryIO) -> Iterator[bytes | Chunk]:
    """TLS's records at first, and then the frames of src/transfer/tcp/wire.h."""
    while (start := source.read(5)) and 20 <= start[0] <= 23 and start[1:3] == b"\3\3":
        yield start + source.read(int.from_bytes(start[3:], "big"))
    while len(header := start + source.read(12 - len(start))) == 12:
        header += source.read(int.from_bytes(header[8:], "little"))
        kind, size = struct.unpack_from("<II", header, 20)
        yield header if kind != 0 else Chunk(header, source.read(size + TAG))
        start = b""


class Relay:
    """Stands before an owner's port, and changes the pairs of whole chunks that leave it."""

    def __init__(self, owner: Node) -> None:
        self.tampering: Tampering | None = None
        self.changed_links: list[threading.Event] = []  # Each is set once its dialer has hung up.
        host, port = owner.address.split(":")
        self._owner = host, int(port)
        self.address = f"127.0.0.1:{(own_port := free_port())}"
        self._port = socket.create_server(("127.0.0.1", own_port))
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self) -> None:
        self._port.shutdown(socket.SHUT_RDWR)
        self._port.close()

    def _accept(self) -> None:
        with suppress(OSError):
            while True:
                dialer = self._port.accept()[0]
                threading.Thread(target=self._carry, args=(dialer,), daemon=True).start()

    def _carry(self, dialer: socket.socket) -> None:
        hung_up = threading.Event()
        with suppress(OSError), dialer, socket.create_connection(self._owner) as source:
            ends = source, dialer, hung_up
            threading.Thread(target=self._carry_replies, args=ends, daemon=True).start()
            with suppress(OSError):
                while requests := dialer.recv(64 * KIB):
                    source.sendall(requests)
            hung_up.set()
            source.shutdown(socket.SHUT_RDWR)

    def _carry_replies(
        self, source: socket.socket, dialer: socket.socket, hung_up: threading.Event
    ) -> None:
        first = None
        with suppress(OSError, struct.error), source.makefile("rb") as stream:
            for reply in replies_of(stream):
                if isinstance(reply, bytes):
                    dialer.sendall(reply)
                elif not (tampering := self.tampering) or len(reply.body) != CHUNK + TAG:
                    dialer.sendall(reply.whole())
                elif first is None:
                    first = reply
                else:
                    self.changed_links.append(hung_up)
                    dialer.sendall(tampering(first, reply))
                    first = None

    def await_hang_ups(self) -> None:
        assert self.changed_links
        assert all(link.wait(PATIENCE) for link in self.changed_links)


def behind_a_relay(cluster: Cluster) -> Relay:
    """For the first owner."""
    hidden = cluster.owners[0]
    relay = Relay(hidden)
    hidden.restart([*hidden.argv, "--advertise", relay.address])
    wait_until(hidden.is_ready, "it has joined")
    return relay


def reads_directly(reader: RemoteReader, sizes: list[int]) -> bool:
    """Whether a link is lent for some of these new values. They must all come, by whatever way.

    It is no restore, which may stop short if a lookup is slow, as after an owner's restart.
    """
    values, before = reader.save_elsewhere(sizes), reader.counts()
    buffers = [bytearray(size) for size in sizes]
    assert reader.store.get_many_into(values, buffers, timeout=PATIENCE) == sizes
    assert buffers == list(values.values())
    assert not any(reader.writer.delete_many(values, timeout=PATIENCE))
    return bool((reader.counts() - before).keys() & {"looked_up", "hinted"})


def await_loans(reader: RemoteReader) -> None:
    wait_until(lambda: reads_directly(reader, [2 * CHUNK]), "a link is lent")


def is_in_pool(owner: Node, secret: bytes) -> bool:
    files = pool_files(owner)
    assert files
    return any(secret in file.read_bytes() for file in files)


@pytest.mark.parametrize("how", TAMPERINGS)
def test_a_changed_chunk_ends_the_link_and_reaches_no_worker(
    start_cluster: Start, how: str
) -> None:
    cluster = start_cluster(masters=1, owners=2, replicas=1, pool_mib=32)
    with closing(behind_a_relay(cluster)) as relay:
        reader = RemoteReader(cluster.connect(0), cluster.owners[1], cluster.connect(1))

        # A holder that is kept from its core sends the read through the pool instead.
        def a_worker_has_refused_it() -> bool:
            await_loans(reader)
            [(key, value)] = reader.save_elsewhere([2 * CHUNK]).items()
            buffer, before = bytearray(len(value)), reader.counts()
            relay.tampering = TAMPERINGS[how]
            [outcome] = reader.store.get_many_into([key], [buffer], timeout=2)
            assert isinstance(outcome, poolkv.Retry)
            assert buffer in (bytes(len(value)), value[:CHUNK] + bytes(CHUNK))
            assert not is_in_pool(reader.owner, value[CHUNK : CHUNK + 16])
            relay.await_hang_ups()
            relay.tampering = None
            assert read(reader.store, key) == value
            return (reader.counts() - before)["broken"] > 0

        wait_until(a_worker_has_refused_it, "it has come on a lent link")


@pytest.mark.parametrize("how", TAMPERINGS)
def test_nor_does_it_reach_a_pool_or_count_as_a_copy(start_cluster: Start, how: str) -> None:
    cluster = start_cluster(masters=1, owners=2, pool_mib=32)
    value, receiver = os.urandom(2 * CHUNK), cluster.owners[1]
    with closing(behind_a_relay(cluster)) as relay:
        writer = cluster.connect(0)
        put_eventually(writer, "short", b"so the two have met")
        relay.tampering = TAMPERINGS[how]
        with pytest.raises(poolkv.Refused):
            writer.put("key", value, timeout=2)

        relay.await_hang_ups()
        assert metric(receiver, "protocol_errors_total", "transfer") > 0
        assert not is_in_pool(receiver, value[CHUNK : CHUNK + 16])
        relay.tampering = None
        put_eventually(writer, "key", value)
        assert is_in_pool(receiver, value[CHUNK : CHUNK + 16])


PINS_WHAT_FITS = """
import poolkv, sys
from harness import MIB, payload
for number in range(60):
    with poolkv.connect(sys.argv[1 + number % 3], timeout=60) as store:
        value = payload(number, 2 * MIB)
        if not any(store.put_many([f"pin {number}"], [value], pin=True, timeout=1)):
            print(number)
"""


def fill_with_pins(start_cluster: Start) -> tuple[Cluster, dict[str, bytes]]:
    """Release 0.3 lets pins fill the pools, and they stay through the upgrade."""
    cluster = start_cluster(masters=1, owners=3, pool_mib=64, programs=RELEASE_0_3 / "bin")
    command = sys.executable, "-c", PINS_WHAT_FITS, *(owner.socket for owner in cluster.owners)
    pinned = subprocess.check_output(command, env=with_client("0.3"), cwd=ROOT / "tests")
    values = {f"pin {number}": payload(number, 2 * MIB) for number in map(int, pinned.split())}
    assert len(values) >= 45
    upgrade_by_a_stop(cluster)
    for node in (*cluster.masters, *cluster.owners):  # Not `wait`, which waits for free room.
        wait_until(node.is_ready, f"{node.name} is back")
    with cluster.owners[0].connect() as store:
        wait_until(
            lambda: store.match(list(values), timeout=PATIENCE, exact=False) == len(values),
            "the first owner has heard that the others are back",
        )
    return cluster, values


def test_a_host_that_is_full_of_pins_reads_remote_values(start_cluster: Start) -> None:
    """Bug 904."""
    cluster, values = fill_with_pins(start_cluster)
    for store in cluster.connect_to_all():
        buffers = [bytearray(2 * MIB) for _ in values]
        assert store.get_many_into(values, buffers, timeout=PATIENCE) == [2 * MIB] * len(values)
        assert buffers == list(values.values())


def test_a_host_that_is_full_of_pins_reads_a_hot_value(start_cluster: Start) -> None:
    """Bug 1112."""
    cluster, values = fill_with_pins(start_cluster)
    store, buffer = cluster.connect(0), bytearray(2 * MIB)
    key = next(key for key in values if "o0" not in store.where(key, timeout=PATIENCE).owners)
    sizes = [store.get_many_into([key], [buffer], timeout=PATIENCE)[0] for _ in range(20)]
    assert all(size == len(buffer) or "the pool is full" in str(size) for size in sizes)
    assert sizes == [len(buffer)] * 20


def test_a_host_that_is_full_of_pins_restores_a_hot_prefix(start_cluster: Start) -> None:
    cluster, values = fill_with_pins(start_cluster)
    store = cluster.connect(0)

    def finds_its_links() -> bool:
        """The owner has just started. Without a link to lend, a block needs room in the pool."""
        counter = 'indirect_reads_total{reason="no_link"}'
        before = metric(cluster.owners[0], counter)
        store.restore_into(list(values), [bytearray(2 * MIB) for _ in values], timeout=PATIENCE)
        return metric(cluster.owners[0], counter) == before

    wait_until(finds_its_links, "the owner has links to the other holders")
    for _ in range(5):
        buffers = [bytearray(2 * MIB) for _ in values]
        assert store.restore_into(list(values), buffers, timeout=PATIENCE) == [2 * MIB] * len(
            values
        )
        assert buffers == list(values.values())


def reads_without_a_loan(cluster: Cluster, writer: int, owner: int) -> bool:
    store = cluster.connect(owner)
    reader = RemoteReader(cluster.connect(writer), cluster.owners[owner], store)
    return not any(reads_directly(reader, [CHUNK, 3 * CHUNK + 1]) for _ in range(5))


def test_one_owner_that_asks_for_tls_keeps_its_links_in_it(start_cluster: Start) -> None:
    cluster = start_cluster(masters=1, owners=2, replicas=1)
    strict = cluster.owners[0]
    strict.restart([*strict.argv, "--data-cipher", "tls"])
    cluster.tool("wait", strict.name)
    assert reads_without_a_loan(cluster, 0, 1)
    assert reads_without_a_loan(cluster, 1, 0)
