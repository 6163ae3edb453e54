"""A relay before an owner's port, which may change what its links carry after their handshakes."""

import socket
import threading
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field

from harness import KIB, Node, free_port, wait_until


@dataclass(eq=False)
class Link:
    dialer: socket.socket
    listener: socket.socket
    has_ended: threading.Event = field(default_factory=threading.Event)

    def cut(self) -> None:
        self.has_ended.set()
        for end in (self.dialer, self.listener):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


# Gives what is passed on in place of some bytes. It may take its time.
Change = Callable[[Link, bytes], bytes]


def unchanged(_: Link, data: bytes) -> bytes:
    return data


def _next_tls_record(source: socket.socket) -> bytes:
    start = source.recv(5, socket.MSG_PEEK | socket.MSG_WAITALL)
    if len(start) < 5 or not 20 <= start[0] <= 23 or start[1:3] not in (b"\3\1", b"\3\3"):
        return b""
    return source.recv(5 + int.from_bytes(start[3:], "big"), socket.MSG_WAITALL)


class ByteRelay:
    """It restarts the owner, which then advertises it."""

    def __init__(self, owner: Node) -> None:
        self.change_requests: Change = unchanged
        self.change_replies: Change = unchanged
        self.links: list[Link] = []
        host, port = owner.address.split(":")
        self._owner = host, int(port)
        self._port = socket.create_server(("127.0.0.1", own_port := free_port()))
        threading.Thread(target=self._accept, daemon=True).start()
        owner.argv += ["--advertise", f"127.0.0.1:{own_port}"]
        owner.restart()
        wait_until(owner.is_ready, "it has joined")

    def cut_all(self) -> None:
        for link in list(self.links):
            link.cut()

    def close(self) -> None:
        self._port.shutdown(socket.SHUT_RDWR)
        self._port.close()
        self.cut_all()

    def _accept(self) -> None:
        with suppress(OSError):
            while True:
                dialer = self._port.accept()[0]
                threading.Thread(target=self._serve, args=(dialer,), daemon=True).start()

    def _serve(self, dialer: socket.socket) -> None:
        with suppress(OSError), dialer, socket.create_connection(self._owner) as listener:
            self.links.append(link := Link(dialer, listener))
            replies = threading.Thread(target=self._carry, args=(link, False), daemon=True)
            replies.start()
            self._carry(link, True)
            replies.join()

    def _carry(self, link: Link, are_requests: bool) -> None:
        ends = link.dialer, link.listener
        source, target = ends if are_requests else ends[::-1]
        with suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while record := _next_tls_record(source):
                target.sendall(record)
            while data := source.recv(512 * KIB):
                change = self.change_requests if are_requests else self.change_replies
                target.sendall(change(link, data))
        link.cut()
