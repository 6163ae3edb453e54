"""A router's picture of one engine, from its KV events alone. It knows nothing of poolkv."""

from collections import Counter, defaultdict
from collections.abc import Callable
from typing import Any

import msgspec
import zmq
from vllm.distributed.kv_events import BlockRemoved, BlockStored, KVEventBatch

from harness import free_port, wait_until

POOL = "CPU"


class Subscriber:
    def __init__(self) -> None:
        self._socket = zmq.Context.instance().socket(zmq.SUB)
        self._socket.subscribe(b"")
        endpoint = f"tcp://127.0.0.1:{free_port()}"
        self._socket.bind(endpoint)
        self.config = {"enable_kv_cache_events": True, "publisher": "zmq", "endpoint": endpoint}
        self.clears = 0
        self.unknown_removals: Counter[str] = Counter()  # By medium. Routers warn of each.
        self._media: dict[str, dict[tuple[int, Any], dict[str, Any]]] = defaultdict(dict)

    def wait_until_it_hears(self, reset_and_step: Callable[[], object]) -> None:
        """A subscription takes effect some time after the connection is made."""

        def hears() -> bool:
            reset_and_step()
            self.blocks_in(POOL)
            return self.clears > 0

        wait_until(hears, "the router hears the engine")

    def blocks_in(self, medium: str) -> dict[tuple[int, Any], dict[str, Any]]:
        """All that was said of each, by its group and hash."""
        while self._socket.poll(0):
            payload = self._socket.recv_multipart()[-1]
            for event in msgspec.msgpack.decode(payload, type=KVEventBatch).events:
                self._take(event)
        return self._media[medium].copy()

    def close(self) -> None:
        self._socket.close()

    def _take(self, event: Any) -> None:
        if isinstance(event, BlockStored):
            parents, size = [event.parent_block_hash, *event.block_hashes], event.block_size
            ahead = getattr(event, "lookahead_token_ids", None)
            for index, block_hash in enumerate(event.block_hashes):
                self._media[event.medium][event.group_idx, block_hash] = {
                    "parent": parents[index],
                    "tokens": event.token_ids[index * size : (index + 1) * size],
                    "extra_keys": event.extra_keys and event.extra_keys[index],
                    "ahead": ahead and ahead[index],
                    "kind": event.kv_cache_spec_kind,
                }
        elif isinstance(event, BlockRemoved):
            for block_hash in event.block_hashes:
                if not self._media[event.medium].pop((event.group_idx, block_hash), None):
                    self.unknown_removals[event.medium] += 1
        else:
            self._media.clear()
            self.clears += 1
