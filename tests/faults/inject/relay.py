"""A program that passes TCP streams on late, whole and in order, as a long queue would.

It acknowledges what it is sent, so unlike dropped packets it does not stop a sender. Its arguments
are the addresses that it stands in front of. Each line of its input is an order, in JSON:

    ["delay", FROM, TO, SECONDS]    a lower delay lets the backlog arrive at once
    ["release", FROM, TO, SHARE]    passes on that share of the backlog, cut at any byte
"""

import asyncio
import contextlib
import json
import sys
import time
from collections import defaultdict, deque

delays: dict[tuple[str, str], float] = defaultdict(float)
streams: dict[tuple[str, str], set["Stream"]] = defaultdict(set)


class Stream:
    """One direction of one connection. An empty chunk is its end."""

    def __init__(self, path: tuple[str, str], writer: asyncio.StreamWriter):
        self._path, self._writer = path, writer
        self._backlog: deque[tuple[float, bytes]] = deque()
        self._timer: asyncio.TimerHandle | None = None
        streams[path].add(self)

    async def carry(self, reader: asyncio.StreamReader):
        with contextlib.suppress(OSError):
            while chunk := await reader.read(1 << 20):
                self._backlog.append((time.monotonic(), chunk))
                self.pass_on()
        self._backlog.append((time.monotonic(), b""))
        self.pass_on()

    def pass_on(self):
        if self._timer:
            self._timer.cancel()
        due = []
        while self._backlog and self._wait() <= 0:
            due.append(self._backlog.popleft()[1])
        self._write(b"".join(due))
        if b"" in due:
            self._writer.close()
            streams[self._path].discard(self)
        if self._backlog:
            self._timer = asyncio.get_running_loop().call_later(self._wait(), self.pass_on)

    def release(self, share: float):
        left = int(share * sum(len(chunk) for _, chunk in self._backlog))
        while left:
            arrived, chunk = self._backlog.popleft()
            self._write(chunk[:left])
            if chunk[left:]:
                self._backlog.appendleft((arrived, chunk[left:]))
            left -= len(chunk[:left])

    def _wait(self) -> float:
        return self._backlog[0][0] + delays[self._path] - time.monotonic()

    def _write(self, data: bytes):
        if not self._writer.is_closing():
            self._writer.write(data)


async def stand_before(address: str):
    host, port = address.split(":")

    async def connect(reader: asyncio.StreamReader, writer: asyncio.StreamWriter):
        try:
            caller = writer.get_extra_info("peername")[0]
            far_reader, far_writer = await asyncio.open_connection(host, port)
        except OSError:
            writer.close()
            return
        there, back = Stream((caller, host), far_writer), Stream((host, caller), writer)
        await asyncio.gather(there.carry(reader), back.carry(far_reader))

    await asyncio.start_server(connect, "0.0.0.0", port)


async def main():
    for address in sys.argv[1:]:
        await stand_before(address)
    while line := await asyncio.to_thread(sys.stdin.readline):
        order, sender, receiver, amount = json.loads(line)
        if order == "delay":
            delays[sender, receiver] = amount
        for stream in list(streams[sender, receiver]):
            stream.pass_on() if order == "delay" else stream.release(amount)


if __name__ == "__main__":
    asyncio.run(main())
