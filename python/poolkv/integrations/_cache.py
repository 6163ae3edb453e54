"""The store as an engine wants it: a cache, in which whatever goes wrong is a miss."""

from __future__ import annotations

import hashlib
import json
import logging
import os
import re
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import islice
from typing import Any, TypeVar

import poolkv
from poolkv.integrations._fork import renew_after_fork
from poolkv.integrations._rest import Rest

T = TypeVar("T")
Name = str | bytes
Block = Sequence[memoryview]  # Its pieces, in the engine's own memory.

LOOKUP_KEYS = 4096
"""In one call, which then takes a small part of any sensible `lookup_timeout`."""

TAG_BYTES = 8

# Engines ask for one request at a time, and each would wait out its whole deadline. So a call that
# gets no answer makes these kinds rest. What failed to load must still be saved again.
_RESTING_AFTER = {
    "lookup": ("lookup", "load", "write"),
    "load": ("lookup", "load"),
    "write": ("lookup", "load", "write"),
}
_WARN_EVERY_SECONDS = 1.0
# No save begins that would stand in line for more than this share of its timeout.
_LINE_SHARE = 0.25
_PLAIN_NAMESPACE = re.compile("[ -~]{0,255}")
# Beyond the pause between probes, since each asks the masters again for a namespace.
_PAUSE_AFTER_REFUSAL_SECONDS = 4.0
_LEAST_CLEAR_SECONDS = 10.0  # It may have to outwait a failover and a failed owner's lease.
_FOREVER = 365 * 24 * 3600.0  # As for the client. An integer may be too large for any float.

_log = logging.getLogger("poolkv")


def fingerprint(facts: object) -> str:
    """A short name for all that decides what a block's bytes mean."""
    text = json.dumps(facts, sort_keys=True, default=str)
    return hashlib.sha256(text.encode()).hexdigest()[:32]


def _seconds(setting: str, value: object) -> float:
    if isinstance(value, bool) or not isinstance(value, int | float) or not value > 0:
        raise ValueError(f"poolkv's `{setting}` must be a number of seconds above 0, not {value!r}")
    return min(value, _FOREVER)


@dataclass
class CacheSettings:
    """Those that every engine's configuration takes: see docs/using/engines.md."""

    socket: str | None = None
    namespace: str = ""
    lookup_timeout: float = 0.5
    timeout: float = 2.0

    def __post_init__(self) -> None:
        if not isinstance(self.namespace, str):
            raise ValueError(f"poolkv's `namespace` must be a string, not {self.namespace!r}")
        self.lookup_timeout = _seconds("lookup_timeout", self.lookup_timeout)
        self.timeout = _seconds("timeout", self.timeout)


class Deadline:
    def __init__(self, seconds: float) -> None:
        self.was_in_vain = False
        """Whether a call got no answer, so that what it gave as a miss may be in the pool."""
        self._seconds = seconds
        self._end = time.monotonic() + seconds

    def left(self) -> float:
        return max(0.0, self._end - time.monotonic())

    def on_answer(self) -> None:
        """To a lookup, or to a part of one."""

    def calls_of(self, client: poolkv.Client) -> poolkv.Client:
        return client


class Patience(Deadline):
    """One that begins anew with each answer, for a caller that can wait while the store works."""

    def on_answer(self) -> None:
        self._end = time.monotonic() + self._seconds


class BlockCache:
    """Thread-safe. No method raises for the store's sake, or outlasts its deadline.

    The arguments are those of `CacheSettings`.
    """

    _LONGEST = 1024  # A key with more bytes is hashed.

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        settings = CacheSettings(*args, **kwargs)
        self.lookup_timeout = settings.lookup_timeout
        self.timeout = settings.timeout
        self.namespace = settings.namespace
        self._socket = settings.socket
        self._prefix = f"{self.namespace}\0".encode()
        is_plain = _PLAIN_NAMESPACE.fullmatch(self.namespace)
        self._name_in_pool = self.namespace if is_plain else fingerprint(self.namespace)
        self._client: poolkv.Client | None = None
        self._is_closed = False
        self._rest = Rest(self._probe)
        self._warned_at = -_WARN_EVERY_SECONDS
        renew_after_fork(self)
        try:
            self._connect(Deadline(self.timeout))
        except poolkv.InvalidArgument:
            raise  # The configuration is wrong, and time will not mend it.
        except poolkv.Error as error:
            self._warn(error)
            self._rest.begin(_RESTING_AFTER["lookup"], error)

    def is_connected(self) -> bool:
        """Never waits."""
        client = self._client
        try:
            return client is not None and client.limits(timeout=0) is not None
        except poolkv.Error:
            return False

    def match(self, names: Iterable[Name], deadline: Deadline) -> int:
        """The length of the saved prefix, up to a block that is being evicted or found too late."""

        def look_up(store: poolkv.Client) -> int:
            length, rest = 0, iter(names)
            keys = self._keys(store, islice(rest, LOOKUP_KEYS), deadline.left())
            while keys:
                allowed = deadline.left()
                try:
                    found = store.match(keys, allowed, exact=False)
                except poolkv.Retry as error:
                    if length == 0:
                        raise
                    self._warn(error)  # The store does answer, so other requests may still ask.
                    deadline.was_in_vain = True
                    break
                may_be_cut_short = found > 0 and deadline.left() <= allowed / 2
                deadline.on_answer()
                length += found
                if found < len(keys) and not may_be_cut_short:
                    break
                keys = keys[found:] or self._keys(store, islice(rest, LOOKUP_KEYS), deadline.left())
            return length

        return self._ask("lookup", look_up, deadline, 0)

    def contains(self, names: Sequence[Name], deadline: Deadline) -> list[bool]:
        def look_up(store: poolkv.Client) -> list[bool]:
            found = store.contains_many(
                self._keys(store, names, deadline.left()), deadline.left(), exact=False
            )
            if found and all(isinstance(each, poolkv.Error) for each in found):
                raise poolkv.Retry(found[0])
            deadline.on_answer()
            return [each is True for each in found]

        return self._ask("lookup", look_up, deadline, [False] * len(names))

    def contains_locally(self, names: Sequence[Name]) -> list[bool]:
        """Whether this host's pool has each. Never waits."""
        with suppress(poolkv.Error):
            if client := self._client:
                return client.contains_locally(self._keys(client, names, 0), timeout=0)
        return [False] * len(names)

    def load(
        self, names: Sequence[Name], blocks: Sequence[Block], deadline: Deadline
    ) -> list[bool]:
        """Whether each block was filled. A value of another size is a miss."""

        def read(store: poolkv.Client) -> list[bool]:
            keys = self._keys(store, names, deadline.left())
            sizes: dict[int, object] = {}
            failure = None
            try:
                sizes.update(enumerate(store.restore_into(keys, blocks, deadline.left())))
            except poolkv.Error as error:
                failure = error  # It may be only one value, which does not fit.
                self._warn(error)
            # Engines can use blocks beyond a gap: those of another layer group, say.
            if rest := keys[len(sizes) :]:
                # A get would wait for holders that have failed, and this lookup does not.
                found = store.contains_many(rest, deadline.left(), exact=False)
                if failure and all(isinstance(each, poolkv.Retry) for each in found):
                    raise failure
                live = [index for index, each in enumerate(found, len(sizes)) if each is True]
                targets = [keys[index] for index in live], [blocks[index] for index in live]
                sizes.update(zip(live, store.get_many_into(*targets, deadline.left()), strict=True))
            wanted = [sum(piece.nbytes for piece in block) for block in blocks]
            return [sizes.get(index) == full for index, full in enumerate(wanted)]

        return self._ask("load", read, deadline, [False] * len(names))

    def has_credit(self) -> bool:
        """Whether a save should begin. Ask before staging or queueing it. Never waits."""
        client = self._client
        try:
            wait = client.save_wait(timeout=0) if client else 0
        except poolkv.Error:
            return True  # The save itself finds the owner again, or fails.
        if is_behind := wait > self.timeout * _LINE_SHARE:
            self._warn(poolkv.Refused(f"overloaded: this host's saves are {wait:.1f} s behind"))
        return not is_behind

    def save(
        self, names: Sequence[Name], blocks: Sequence[Block], deadline: Deadline
    ) -> list[bool]:
        """It stands in line until its deadline, since a save that has begun is worth finishing."""

        def write(store: poolkv.Client) -> list[bool]:
            keys = self._keys(store, names, deadline.left())
            left = deadline.left()
            return self._succeeded(store.save(keys, blocks, left, patience=left))

        return self._ask("write", write, deadline, [False] * len(names))

    def delete(self, names: Sequence[Name], deadline: Deadline) -> list[bool]:
        def write(store: poolkv.Client) -> list[bool]:
            return self._succeeded(
                store.delete_many(self._keys(store, names, deadline.left()), deadline.left())
            )

        return self._ask("write", write, deadline, [False] * len(names))

    def clear(self) -> bool | None:
        """Whether the namespace's blocks are gone. None if they lie among everybody else's."""
        if not self.namespace:
            _log.warning("poolkv's blocks stay, since they are in the default namespace")
            return None
        deadline = Deadline(max(self.timeout, _LEAST_CLEAR_SECONDS))
        try:
            (self._client or self._connect(deadline)).clear(deadline.left())
        except poolkv.Error as error:
            _log.error("poolkv may not have been cleared: %s", error)
            return False
        return True

    def close(self) -> None:
        self._is_closed = True
        self._client = None

    def renew(self) -> None:
        self._rest = Rest(self._probe)
        self._client = None

    def _connect(self, deadline: Deadline) -> poolkv.Client:
        """Only ever in its own namespace, since a clear would miss blocks that lay in another."""
        try:
            client = poolkv.connect(self._socket, deadline.left(), namespace=self._name_in_pool)
        except (poolkv.Refused, poolkv.InvalidArgument) as error:
            poolkv.connect(self._socket, deadline.left()).close()  # Raises if the socket is wrong.
            refusal = f"this engine cannot have its namespace {self.namespace!r} yet: {error}"
            raise poolkv.Refused(refusal) from error
        self._client = client
        return client

    def _probe(self) -> None:
        """For another key each time, so that one shard's outage does not make all others miss."""
        if self._is_closed:
            return
        try:
            store = self._client or self._connect(Deadline(self.timeout))
        except poolkv.Refused:
            time.sleep(_PAUSE_AFTER_REFUSAL_SECONDS)
            raise
        store.match([os.urandom(16)], self.lookup_timeout, exact=False)

    def _keys(self, store: poolkv.Client, names: Iterable[Name], timeout: float) -> list[bytes]:
        keys = [self._prefix + (name.encode() if isinstance(name, str) else name) for name in names]
        return [key if len(key) <= self._LONGEST else hashlib.sha256(key).digest() for key in keys]

    def _ask(self, kind: str, call: Callable[[poolkv.Client], T], deadline: Deadline, miss: T) -> T:
        if cause := self._rest.cause_for(kind):
            self._warn(cause)
        elif deadline.left() > 0 and not self._is_closed:
            try:
                return call(deadline.calls_of(self._client or self._connect(deadline)))
            except poolkv.InvalidArgument as error:
                self._warn(error)
            except poolkv.Error as error:
                self._warn(error)
                self._rest.begin(_RESTING_AFTER[kind], error)
        deadline.was_in_vain = True
        return miss

    def _succeeded(self, results: list[poolkv.Error | None]) -> list[bool]:
        for error in filter(None, results):
            self._warn(error)
        return [result is None for result in results]

    def _warn(self, error: poolkv.Error) -> None:
        now = time.monotonic()
        if now - self._warned_at >= _WARN_EVERY_SECONDS:
            self._warned_at = now
            _log.warning("going on without poolkv: %s: %s", type(error).__name__, error)


class TaggedCache(BlockCache):
    """For an engine that knows each block's place in its chain. A name begins with its tag."""

    _LONGEST = 1000

    def _keys(self, store: poolkv.Client, names: Iterable[Name], timeout: float) -> list[bytes]:
        names = [*names]
        plain = super()._keys(store, [name[TAG_BYTES:] for name in names], timeout)
        return store.tagged_keys(plain, [name[:TAG_BYTES] for name in names], timeout)
