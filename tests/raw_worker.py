"""A worker without the client library, which can send whatever it likes."""

import os
import socket
import struct
import time
from collections.abc import Sequence

from harness import PATIENCE

FORMAT = 13
MAILBOXES = 4096
MOST_KEYS = 1024


class RawWorker:
    """Speaks src/protocol/worker.h, and reads no reply."""

    def __init__(self, path: str) -> None:
        self.socket = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self.socket.settimeout(PATIENCE)
        self.socket.connect(path)
        handshake = self.socket.recv(32768)
        if length := struct.unpack_from("<I", handshake, 4)[0]:
            self.socket.close()
            raise ConnectionRefusedError(handshake[8 : 8 + length].decode())
        self.files = socket.recv_fds(self.socket, 1, 128)[1]
        self.index, self.leases, self.mailboxes = self.files[:3]
        self.socket.send(struct.pack("<Q", 0xFFFF_FFFF_0000_FFFF | FORMAT << 16))

    def close(self) -> None:
        self.socket.close()
        for file in self.files:
            os.close(file)

    def arrive(self) -> None:
        """From now on the owner keeps it for as long as this process lives."""
        os.pwrite(self.leases, struct.pack("<I", 1), 8)

    def read(self, request: int, digests: Sequence[tuple[int, int]]) -> None:
        keys = b"".join(struct.pack("<QQ", high, low) for high, low in digests)
        self._send(0, request, struct.pack("<BQI", 0, 1 << 40, len(digests)) + keys + b"\1\0\0\0")

    def reserve(self, request: int, sizes: Sequence[int]) -> None:
        unless_saved = struct.pack("<Iqqq", 0, 0, 0, 0)
        body = struct.pack(f"<I{len(sizes)}I?", len(sizes), *sizes, False) + unless_saved
        self._send(1, request, body)

    def has_reply(self, request: int) -> bool:
        mailbox_bytes = os.fstat(self.mailboxes).st_size // MAILBOXES
        return any(os.pread(self.mailboxes, 4, request % MAILBOXES * mailbox_bytes))

    def _send(self, kind: int, request: int, body: bytes) -> None:
        deadline = time.clock_gettime_ns(time.CLOCK_BOOTTIME) + 3600 * 10**9
        self.socket.send(struct.pack("<BQq", kind, request, deadline) + body)
