"""What the machines and their links can do without poolkv."""

import contextlib
import hashlib
import socket
import struct
import threading
import time
from collections.abc import Callable

Address = tuple[str, int]

PINGS_PER_SECOND = 40
CHUNK = 1 << 20


def in_background(work: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


def hashed_mb_per_core_second() -> float:
    """Tells slower machines from faster ones."""
    began = time.thread_time()
    hashlib.blake2b(bytes(64 * CHUNK))
    return 64 * CHUNK / 1e6 / (time.thread_time() - began)


class Probes:
    """Echoes datagrams, and sends zeros to whoever connects. Asks the same of other machines."""

    def __init__(self, address: Address, clock: Callable[[], float]) -> None:
        self.round_trips: list[tuple[float, float]] = []  # When each began, and how long it took.
        self._clock = clock
        self._datagrams = socket.socket(type=socket.SOCK_DGRAM)
        self._datagrams.bind(address)
        in_background(self._hear)
        in_background(self._send_zeros, socket.create_server(address))

    def ping_in_turn(self, peers: list[Address]) -> None:
        while True:
            for peer in peers:
                with contextlib.suppress(OSError):
                    self._datagrams.sendto(struct.pack("?d", False, self._clock()), peer)
                time.sleep(1 / PINGS_PER_SECOND)

    def bytes_per_second(self, peer: Address, seconds: float) -> float:
        received, buffer = 0, bytearray(CHUNK)
        with contextlib.suppress(OSError), socket.create_connection(peer, seconds) as link:
            end = self._clock() + seconds
            while self._clock() < end:
                received += link.recv_into(buffer)
        return received / seconds

    def _hear(self) -> None:
        while True:
            datagram, sender = self._datagrams.recvfrom(64)
            with contextlib.suppress(OSError, struct.error):
                is_echo, sent = struct.unpack("?d", datagram)
                if is_echo:
                    self.round_trips.append((sent, self._clock() - sent))
                else:
                    self._datagrams.sendto(struct.pack("?d", True, sent), sender)

    @staticmethod
    def _send_zeros(listener: socket.socket) -> None:
        zeros = bytes(CHUNK)
        while True:
            with contextlib.suppress(OSError), listener.accept()[0] as link:
                while True:
                    link.sendall(zeros)
