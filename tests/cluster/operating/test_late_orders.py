"""A request that a link has delayed does nothing once it is given up (bugs 500, 501 and 635)."""

import asyncio
import re
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

import poolkv
from harness import BIN, PATIENCE, put_eventually, read, running, wait_until
from hosts import masters_at

MASTERS = masters_at("a")
BEHIND_THE_RELAY = "127.0.1.99:7100"
NAME = "the-tenant"


class LateLink:
    """Relays all links to the master, and holds up the first that carries `pattern`."""

    def __init__(self) -> None:
        self.pattern = b""
        self.is_holding, self.is_released = threading.Event(), threading.Event()

    def release(self) -> None:
        self.is_released.set()
        time.sleep(1.5)

    async def connect(self, reader, writer) -> None:
        with suppress(OSError, asyncio.CancelledError):
            far_reader, far_writer = await asyncio.open_connection(*BEHIND_THE_RELAY.split(":"))
            await asyncio.gather(
                self._carry(reader, far_writer, may_hold=True), self._carry(far_reader, writer)
            )
        writer.close()

    async def _carry(self, reader, writer, may_hold=False) -> None:
        while chunk := await reader.read(1 << 16):
            if may_hold and self.pattern and re.search(self.pattern, chunk):
                self.pattern = b""
                self.is_holding.set()
                # A master closes a link that is silent for four seconds, and keeps a slow one.
                while not await asyncio.to_thread(self.is_released.wait, 2):
                    writer.write(chunk[:1])
                    chunk = chunk[1:]
            writer.write(chunk)
        writer.close()


@pytest.fixture
def link(hosts):
    link, over = LateLink(), threading.Event()

    async def serve() -> None:
        server = await asyncio.start_server(link.connect, *MASTERS["a"].split(":"))
        await asyncio.to_thread(over.wait)
        server.close()

    hosts.format("a", MASTERS, "--shards", 3, "--replicas", 1)
    hosts.start_master("a", MASTERS, at=BEHIND_THE_RELAY)
    thread = threading.Thread(target=asyncio.run, args=[serve()])
    thread.start()
    yield link
    over.set()
    thread.join()


def start_owner(hosts, host, *flags):
    owner = hosts.start_owner(host, MASTERS, *flags)
    hosts.await_health(MASTERS, owner.name)
    return owner


def order(hosts, *words) -> None:
    done = hosts.tool(MASTERS, *words)
    assert done.returncode == 0, done.stderr


def order_twice(hosts, link, *words) -> None:
    """The first run ends without an answer, and the second succeeds."""
    link.pattern = words[-1].encode()
    with running(BIN / "poolkv", *words, "--masters", MASTERS["a"]) as first:
        assert link.is_holding.wait(PATIENCE)
        first.send_signal(signal.SIGTERM)
        assert first.wait(PATIENCE) != 0
    order(hosts, *words)


def test_a_repeated_order_to_clear_ends_no_later_value(hosts, link):
    with start_owner(hosts, 0).connect(NAME) as store:
        order_twice(hosts, link, "namespace", "clear", NAME)
        put_eventually(store, "key", b"value", pin=True)
        link.release()
        assert read(store, "key") == b"value"


def test_a_repeated_removal_fences_no_later_owner(hosts, link):
    owner = start_owner(hosts, 0)
    owner.kill()
    order_twice(hosts, link, "remove", owner.name)
    owner.restart()
    hosts.await_health(MASTERS, owner.name)
    put_eventually(hosts.connect(owner), "key", b"value", pin=True)
    link.release()
    states = [each["state"] for each in hosts.status(MASTERS)["owners"]]
    owner.kill()
    assert states == ["live"]


def test_a_repeated_clear_ends_nothing_in_a_remade_namespace(hosts, link):
    near, far = start_owner(hosts, 0), start_owner(hosts, 1, "--cache-only")
    with near.connect(NAME) as store, far.connect(NAME) as slow:
        link.pattern = NAME.encode() + rb"[^\0]"  # The request that has a `cleared_after`.
        with pytest.raises(poolkv.OutcomeUnknown):
            slow.clear(timeout=1)
        assert link.is_holding.is_set()
        store.clear(timeout=PATIENCE)

    def is_removed():
        order(hosts, "namespace", "remove", NAME)
        return NAME not in hosts.tool(MASTERS, "namespace", "list").stdout

    wait_until(is_removed, "the namespace is gone")
    near.connect("another").close()
    with near.connect(NAME) as store:
        put_eventually(store, "key", b"value", pin=True)
        link.release()
        assert read(store, "key") == b"value"


def test_orders_that_overtake_each_other_all_succeed(hosts, link):
    start_owner(hosts, 0).connect(NAME).close()
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(lambda _: order(hosts, "namespace", "clear", NAME), range(16)))
