"""Mends the hashes that vLLM would give to pages of which they are not true.

It takes a prompt's images, videos and sounds to lie one after another. But a video can share its
range of tokens with its sound, and the pages within that range are then named for only one of them.

And a streaming session can take back tokens that it has computed, while their pages get the hashes
of those that come in their place. No other request may find these, or they would be saved with it.
"""

from __future__ import annotations

import uuid
from collections.abc import Callable
from dataclasses import dataclass
from types import SimpleNamespace
from typing import Any

from poolkv.integrations._cache import fingerprint


def mend_hashes(scheduler: Any) -> None:
    add_request = scheduler.add_request

    def add_with_true_hashes(request: Any) -> None:
        if request.resumable:
            request.cache_salt = uuid.uuid4().hex
            rehash(request)
        elif len(_joined(request.mm_features)) < len(request.mm_features):
            request._block_hasher = _JoiningHasher(request._block_hasher)
            rehash(request)
        add_request(request)

    scheduler.add_request = add_with_true_hashes


def rehash(request: Any) -> None:
    request.block_hashes.clear()
    request.update_block_hashes()


def describe(inputs: list[Any]) -> list[tuple[str, int, int]]:
    return [(each.identifier, each.mm_position.offset, each.mm_position.length) for each in inputs]


@dataclass
class _JoiningHasher:
    vllms: Callable[[Any], Any]

    def __call__(self, request: Any) -> Any:
        return self.vllms(_WithJoinedInputs(request))


class _WithJoinedInputs:
    def __init__(self, request: Any) -> None:
        self._request = request
        self.mm_features = _joined(request.mm_features)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._request, name)


def _joined(inputs: list[Any]) -> list[Any]:
    """Those that overlap become one."""
    joined: list[Any] = []
    for each in sorted(inputs, key=lambda each: each.mm_position.offset):
        if joined and each.mm_position.offset < _end_of(joined[-1]):
            pair = [joined.pop(), each]
            offset = pair[0].mm_position.offset
            position = SimpleNamespace(offset=offset, length=max(map(_end_of, pair)) - offset)
            joined.append(
                SimpleNamespace(identifier=fingerprint(describe(pair)), mm_position=position)
            )
        else:
            joined.append(each)
    return joined


def _end_of(feature: Any) -> int:
    return int(feature.mm_position.offset + feature.mm_position.length)
