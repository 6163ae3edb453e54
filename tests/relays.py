"""A relay in front of one daemon, which can make what that sends late or slow."""

import asyncio
import threading
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

from faults.inject.relay import Stream, delays


def _host(address: str) -> str:
    return address.partition(":")[0]


class Relay:
    def __init__(self, front: str, back: str) -> None:
        self.front, self._back = front, back
        self._sent: Counter[str] = Counter()
        self.bytes_per_second = float("inf")  # On each connection.

    def delay(self, caller: str, seconds: float) -> None:
        delays[self._back, _host(caller)] = seconds

    def sent_to(self, caller: str) -> int:
        return self._sent[_host(caller)]

    async def connect(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        caller = writer.get_extra_info("peername")[0]
        with ExitStack() as writers, suppress(OSError, asyncio.CancelledError):
            writers.callback(writer.close)
            far_reader, far_writer = await asyncio.open_connection(*self._back.split(":"))
            writers.callback(far_writer.close)
            paced = asyncio.StreamReader()
            await asyncio.gather(
                Stream((caller, self._back), far_writer).carry(reader),
                self._pace(far_reader, paced, caller),
                Stream((self._back, caller), writer).carry(paced),
            )

    async def _pace(self, source: asyncio.StreamReader, into: asyncio.StreamReader, caller: str):
        while chunk := await source.read(1 << 14):
            into.feed_data(chunk)
            self._sent[caller] += len(chunk)
            await asyncio.sleep(len(chunk) / self.bytes_per_second)
        into.feed_eof()


@contextmanager
def relaying(front: str, back: str) -> Iterator[Relay]:
    relay, over = Relay(front, back), threading.Event()

    async def serve() -> None:
        server = await asyncio.start_server(relay.connect, *front.split(":"))
        await asyncio.to_thread(over.wait)
        server.close()

    thread = threading.Thread(target=asyncio.run, args=[serve()])
    thread.start()
    try:
        yield relay
    finally:
        over.set()
        thread.join()
        delays.clear()
