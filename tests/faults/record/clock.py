"""One timeline for recorders on several machines.

A call is stamped with the earliest that the time can be and a return with the latest, so an error
between clocks can hide a violation but never invent one.
"""

import socket
import struct
import threading
import time

MAX_DRIFT = 500e-6
PROBE = struct.Struct("!qq")


class LocalClock:
    def earliest(self) -> int:
        return time.monotonic_ns()

    latest = earliest


class RemoteClock:
    """Bounds on the clock of the machine that runs `serve`."""

    def __init__(self, address: str):
        host, port = address.rsplit(":", 1)
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.connect((host, int(port)))
        self._socket.settimeout(0.5)
        self._best: tuple[int, int, int] | None = None  # sent, the reference's time, received
        while self._best is None:
            self._probe()
        threading.Thread(target=self._follow, daemon=True).start()

    def earliest(self) -> int:
        _, reference, received = self._best
        return reference + int((time.monotonic_ns() - received) * (1 - MAX_DRIFT))

    def latest(self) -> int:
        sent, reference, _ = self._best
        return reference + int((time.monotonic_ns() - sent) * (1 + MAX_DRIFT))

    def _follow(self):
        while True:
            self._probe()

    def _probe(self):
        time.sleep(0.1)
        try:
            self._socket.send(PROBE.pack(time.monotonic_ns(), 0))
            sent, reference = PROBE.unpack(self._socket.recv(PROBE.size))
        except OSError:
            return  # Cut off: the bounds widen until a probe gets through.
        received = time.monotonic_ns()
        if self._best is None or received - sent < self.latest() - self.earliest():
            self._best = sent, reference, received


def serve(port: int):
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(("", port))
    while True:
        probe, peer = server.recvfrom(PROBE.size)
        server.sendto(PROBE.pack(PROBE.unpack(probe)[0], time.monotonic_ns()), peer)
