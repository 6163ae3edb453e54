"""Writes down the status's verdict, and beside it whether each owner can in fact serve."""

import contextlib
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import poolkv
from faults.record.log import Log
from faults.record.store import RecordedStore, fresh_value
from faults.record.tool import Tool
from faults.record.workloads import SENTRIES, family

UNWRITTEN = family("unwritten", 200)  # Enough to touch every shard.


def can_serve(store: RecordedStore, key: str) -> bool:
    with contextlib.suppress(poolkv.Retry):
        if not any(store.client.contains_many(UNWRITTEN, timeout=store.timeout)):
            return store.put([key], [fresh_value(64)]) == ["ok"]
    return False


@contextlib.contextmanager
def watching(tool: Tool, stores: Callable[[], dict[str, RecordedStore]], log: Log):
    """`stores` gives a client of each owner that is meant to be in service."""
    ended = threading.Event()

    def watch():
        while not ended.wait(0.5):
            healthy, owners = (tool.status() or {}).get("healthy", False), stores()
            served = zip(owners, pool.map(can_serve, owners.values(), SENTRIES), strict=True)
            log.write("verdict", healthy=healthy, failing=[name for name, ok in served if not ok])

    with ThreadPoolExecutor(1 + len(SENTRIES)) as pool:
        watch_ = pool.submit(watch)
        try:
            yield
        finally:
            ended.set()
            watch_.result()
