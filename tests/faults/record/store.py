"""The public client, with every call written down before it is made and after it returns."""

import contextlib
import copy
import hashlib
import itertools
import random
import time
from collections.abc import Callable

import poolkv
from faults.record.buffers import Buffers
from faults.record.log import Log

NOISE = random.Random(0).randbytes(9 << 20)
PAGE = 4096
CRC32C_POLYNOMIAL = 0x82F63B78
PLACEMENT_SHARE = 0.05  # Of the acknowledged writes, whose holders are then written down.
PLACEMENT_TIMEOUT = 0.05
ERRORS = {poolkv.Retry: "retry", poolkv.Refused: "refused", poolkv.OutcomeUnknown: "unknown"}


def fresh_value(size: int) -> bytes:
    """Differs all along its length from any other, so that a torn value matches none."""
    start = random.randrange(len(NOISE) - size)
    return (random.randbytes(16) + NOISE[start : start + size])[:size]


def colliding_value(size: int) -> bytes:
    """All of one size have the same CRC32C, since each page begins with bytes and their own."""
    head = random.randbytes(16)
    crc = 0
    for bit in (byte >> shift & 1 for byte in head for shift in range(8)):
        crc = crc >> 1 ^ (CRC32C_POLYNOMIAL if crc & 1 != bit else 0)
    head += crc.to_bytes(4, "little")
    return b"".join(head + NOISE[at + len(head) : at + PAGE] for at in range(0, size, PAGE))


def name_of(data) -> str:
    with memoryview(data) as view:
        return f"{hashlib.sha1(view).hexdigest()[:20]}:{view.nbytes}"


def outcome(result, nothing: str) -> str:
    """A word, or the name of the bytes. An error that no promise allows is raised."""
    if result is None:
        return nothing
    if isinstance(result, Exception):
        if type(result) not in ERRORS:
            raise result
        return ERRORS[type(result)]
    return name_of(result)


def reading(result) -> str:
    return outcome(result, "absent")


def presence(result) -> str:
    return "present" if result is True else reading(result or None)


def mere_presence(result) -> str:
    """Of a lookup that is not exact, whose "not there" claims nothing."""
    return "retry" if result is False else presence(result)


def connect(socket: str, **options: str) -> poolkv.Client:
    """A worker may start while its owner is down."""
    deadline = time.monotonic() + 600
    while True:
        try:
            return poolkv.connect(socket, **options)
        except poolkv.Error:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


class RecordedStore:
    def __init__(self, socket: str, log: Log, timeout: float):
        self.socket = socket
        self.client = connect(socket)
        self.log = log
        self.timeout = timeout
        self.slot_options: dict[str, bool] = {}  # The last release's client takes none.
        self._numbers = itertools.count()

    def for_child(self, client: poolkv.Client) -> "RecordedStore":
        child = copy.copy(self)
        child.client, child.log = client, Log(self.log.record, "child", self.log.clock)
        return child

    def in_namespace(self, name: str) -> "RecordedStore":
        """The record does not name it, so its keys must be like no others."""
        other = copy.copy(self)
        other.client = connect(self.socket, namespace=name)
        return other

    def put(self, keys: list[str], values: list[bytes], **options) -> list[str]:
        def send():
            if len(keys) == 1:
                self.client.put(keys[0], values[0], timeout=self.timeout, **options)
                return [None]
            return self.client.put_many(keys, values, timeout=self.timeout, **options)

        return self._write("put", keys, send, values=[*map(name_of, values)], **options)

    def save(self, keys: list[str], values: list[bytes]) -> list[str]:
        def send():
            return self.client.save(keys, values, timeout=self.timeout)

        return self._write("put", keys, send, values=[*map(name_of, values)], if_absent=True)

    def put_in_place(self, key: str, value: bytes, pin: bool, commits) -> None:
        """Fills a slot, and commits it if `commits(slot)`, which may take its time, says so."""
        fields = {"values": [name_of(value)], "pin": pin}
        try:
            slot = self.client.reserve(key, len(value), timeout=self.timeout, **self.slot_options)
        except (poolkv.Refused, poolkv.Retry):
            return

        def send():
            slot.commit(pin=pin, timeout=self.timeout)
            return [None]

        with slot:
            slot.buffer[:] = value
            wanted = commits(slot)
            self.log.write("held", key=key, was=name_of(value), now=name_of(slot.buffer))
            if wanted:
                self._write("put", [key], send, **fields)

    def put_in_slots(self, keys: list[str], values: list[bytes], chance, **options) -> None:
        """Aborts some slots, and scribbles on others through an array that outlives the commit."""
        try:
            slots = self.client.reserve_many(
                keys, [*map(len, values)], timeout=self.timeout, **self.slot_options
            )
        except (poolkv.Refused, poolkv.Retry):
            return
        filled, arrays = [], []
        with contextlib.ExitStack() as stack:
            for key, value, slot in zip(keys, values, slots, strict=True):
                if isinstance(slot, poolkv.Refused | poolkv.Retry):
                    continue
                stack.enter_context(slot).buffer[:] = value
                if chance.random() < 0.1:
                    slot.abort()
                    continue
                filled.append((key, name_of(value), slot))
                if chance.random() < 0.2:
                    arrays.append(slot.buffer)
            if not filled:
                return
            keys, names, slots = map(list, zip(*filled, strict=True))

            def send():
                try:
                    return self.client.commit_many(slots, timeout=self.timeout, **options)
                finally:
                    for array in arrays:
                        array[:8] = b"too late"

            self._write("put", keys, send, values=names, **options)

    def gather(self, call: str, keys: list[str], values: list[bytes], buffers: Buffers, **options):
        """The buffers hold the values, and are reused the moment that the call has ended."""

        def send():
            try:
                make = getattr(self.client, call)
                return make(keys, buffers.pieces, timeout=self.timeout, **options)
            finally:
                buffers.scribble()

        fields = options or {"if_absent": True}
        self._write("put", keys, send, values=[*map(name_of, values)], **fields)

    def scatter(self, call: str, keys: list[str], buffers: Buffers, cramped: bool):
        """If they are `cramped`, a value may not fit, which shows only that there is one."""

        def result(index: int, size):
            if cramped and isinstance(size, poolkv.InvalidArgument):
                return True
            return buffers.value(index, size) if isinstance(size, int) else size

        def send():
            try:
                sizes = getattr(self.client, call)(keys, buffers.pieces, timeout=self.timeout)
                self.log.write("held", key="between buffers", was=False, now=buffers.is_overrun())
                return [*itertools.starmap(result, enumerate(sizes))]
            finally:
                buffers.scribble()

        return self._call("get", keys, send, lambda one: "present" if one is True else reading(one))

    def delete(self, keys: list[str]) -> list[str]:
        def send():
            if len(keys) == 1:
                self.client.delete(keys[0], timeout=self.timeout)
                return [None]
            return self.client.delete_many(keys, timeout=self.timeout)

        return self._write("delete", keys, send)

    def clear(self, keys: list[str]) -> list[str]:
        """Counts as a delete of each of these, which are all the keys of its namespace."""

        def send() -> list[None]:
            self.client.clear(timeout=self.timeout)
            return [None] * len(keys)

        return self._write("delete", keys, send)

    def note_removal(self, keys: list[str], remove: Callable[[], None]) -> None:
        """The operator's, of their whole namespace. It returns only once it has succeeded."""

        def send() -> list[None]:
            remove()
            return [None] * len(keys)

        self._write("delete", keys, send)

    def get(self, keys: list[str]) -> list[tuple[str, object]]:
        """The outcome for each key, and its view if it has one."""

        def send():
            if len(keys) == 1:
                return [self.client.get(keys[0], timeout=self.timeout)]
            return self.client.get_many(keys, timeout=self.timeout)

        return self._call("get", keys, send, reading)

    def restore(self, keys: list[str]) -> list[tuple[str, object]]:
        """A short prefix says nothing of the keys beyond it: they may only have been late."""

        def send():
            return self.client.restore(keys, timeout=self.timeout)

        return self._call("get", keys, send, reading)

    def copies(self, call: str, keys: list[str]) -> list[tuple[str, object]]:
        def send():
            return getattr(self.client, call)(keys, timeout=self.timeout)

        return self._call("get", keys, send, reading)

    def stream(self, keys: list[str], most: int) -> list[tuple[str, object]]:
        """Releases each block as it comes, and drops the stream after `most` of them."""

        def send():
            copies = []
            with contextlib.closing(
                self.client.restore_stream(keys, timeout=self.timeout)
            ) as views:
                for view in itertools.islice(views, most):
                    with view:
                        copies.append(bytes(view))
            return copies

        return self._call("get", keys, send, reading)

    def match(self, keys: list[str], exact: bool = True) -> None:
        def send():
            length = self.client.match(keys, timeout=self.timeout, exact=exact)
            return ([True] * length + [False])[: len(keys)]

        self._call("get", keys, send, presence if exact else mere_presence)

    def contains(self, keys: list[str], exact: bool = True) -> list[str]:
        def send():
            return self.client.contains_many(keys, timeout=self.timeout, exact=exact)

        results = self._call("get", keys, send, presence if exact else mere_presence)
        return [word for word, _ in results]

    def locate(self, keys: list[str]) -> None:
        """The prefix is at least as long as any owner's part of it."""

        def send():
            counts = self.client.locate(keys, timeout=self.timeout).values()
            assert all(0 < count <= len(keys) for count in counts), f"of {len(keys)}: {counts}"
            return [True] * max(counts, default=0)

        self._call("get", keys, send, presence)

    def contains_locally(self, keys: list[str]) -> None:
        def send():
            return self.client.contains_locally(keys, timeout=self.timeout)

        self._call("get", keys, send, mere_presence)

    def where(self, key: str) -> None:
        def send():
            return [self.client.where(key, timeout=self.timeout) is not None]

        self._call("get", [key], send, presence)

    def get_into(self, keys: list[str], room: int) -> None:
        buffers = [bytearray(room) for _ in keys]

        def send():
            sizes = self.client.get_many_into(keys, buffers, timeout=self.timeout)
            pairs = zip(sizes, buffers, strict=True)
            return [buffer[:size] if isinstance(size, int) else size for size, buffer in pairs]

        self._call("get", keys, send, reading)

    def restore_into(self, keys: list[str], room: int) -> list[tuple[str, memoryview]]:
        """Gives each whole buffer, as it was when the call returned."""
        buffers = [memoryview(bytearray(room)) for _ in keys]

        def send():
            sizes = self.client.restore_into(keys, buffers, timeout=self.timeout)
            return [buffer[:size] for size, buffer in zip(sizes, buffers, strict=False)]

        self._call("get", keys, send, reading)
        return [(name_of(buffer), buffer) for buffer in buffers]

    def release(self, key: str, name: str, view, copy: bool = False) -> None:
        with view:
            self.log.write("held", key=key, was=name, now=name_of(bytes(view) if copy else view))

    def note_placement(self, key: str, since: int) -> None:
        """For a write that began at `since`, and has just been acknowledged."""
        with contextlib.suppress(poolkv.Retry):
            if place := self.client.where(key, timeout=PLACEMENT_TIMEOUT):
                self.log.write("placed", key=key, since=since, size=place.size, owners=place.owners)

    def _write(self, op: str, keys: list[str], send, **fields) -> list[str]:
        since = self.log.clock.earliest()
        results = self._call(op, keys, send, lambda error: outcome(error, "ok"), **fields)
        saved = [key for key, (word, _) in zip(keys, results, strict=False) if word == "ok"]
        if op == "put" and saved and random.random() < PLACEMENT_SHARE:
            self.note_placement(random.choice(saved), since)
        return [word for word, _ in results]

    def _call(self, op: str, keys: list[str], send, describe, **fields):
        number, clock = next(self._numbers), self.log.clock
        called = clock.earliest()
        self.log.write("call", t=called, n=number, op=op, keys=keys, timeout=self.timeout, **fields)
        try:
            results = send()
        except poolkv.Error as error:
            results = [error.with_traceback(None)] * len(keys)
        returned = clock.latest()
        words = [describe(result) for result in results]
        why = next((str(result) for result in results if isinstance(result, Exception)), None)
        self.log.write("return", t=returned, n=number, results=words, why=why)
        return [
            (word, result if ":" in word else None)
            for word, result in zip(words, results, strict=True)
        ]
