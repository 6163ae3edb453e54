"""Lets requests that arrive together with one prefix load it once.

The first loads it. The others wait until vLLM has put its pages in its own prefix cache, and then
find them there like any other hit. Nothing but the time of their turn changes, so a leader that
fails or is aborted needs no handling.
"""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any

from vllm.v1.request import RequestStatus


@dataclass
class _Load:
    request: Any
    blocks: range  # Those of its hashes after which another request could go on from its pages.

    def is_under_way(self) -> bool:
        """vLLM caches its pages as it takes the request out of this state."""
        return bool(self.request.status == RequestStatus.WAITING_FOR_REMOTE_KVS)

    def would_serve(self, request: Any, blocks: range) -> bool:
        # Each hash covers those before it, so the first that both want decides.
        both = range(max(self.blocks.start, blocks.start), min(self.blocks.stop, blocks.stop))
        return bool(both) and self.request.block_hashes[both[0]] == request.block_hashes[both[0]]


class Followers:
    def __init__(self, block_tokens: int, serves_any_prefix: bool) -> None:
        """A load of a window or of a state serves only a request that shares all of it."""
        self._block_tokens = block_tokens
        self._serves_any_prefix = serves_any_prefix
        self._loads: list[_Load] = []
        self._waits: dict[str, tuple[_Load, int]] = {}  # With the tokens that vLLM then had.

    def on_load(self, request: Any, start_token: int, end_token: int) -> None:
        blocks = self._blocks(start_token, end_token)
        self._loads.append(_Load(request, blocks if self._serves_any_prefix else blocks[-1:]))

    def must_wait(self, request: Any, start_token: int, end_token: int) -> bool:
        """Before it loads those tokens itself."""
        if wait := self._waits.get(request.request_id):
            leader, tokens_before = wait
            if leader.is_under_way():
                return True
            if start_token <= tokens_before:
                return False  # It gained nothing, and must not queue behind each other follower.
        blocks = self._blocks(start_token, end_token)
        for load in self._loads:
            if load.is_under_way() and load.would_serve(request, blocks):
                self._waits[request.request_id] = load, start_token
                return True
        return False

    def forget(self, request_id: str) -> None:
        self._waits.pop(request_id, None)

    def end_step(self) -> None:
        self._loads = [load for load in self._loads if load.is_under_way()]

    def _blocks(self, start_token: int, end_token: int) -> range:
        return range(start_token // self._block_tokens, end_token // self._block_tokens)
