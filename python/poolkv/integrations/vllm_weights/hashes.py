"""Mends the hashes that vLLM would give to pages of which they are not true.

It takes a prompt's images, videos and sounds to lie one after another. But a video can share its
range of tokens with its sound, and the pages within that range are then named for only one of them.
It takes a row of embeddings for token 0, and names it by its bytes, whatever their type.

And the pages of some requests have no true hash at all. No other request may find these, or they
would be saved with it.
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
        if has_unnameable_pages(request):
            request.cache_salt = uuid.uuid4().hex
            rehash(request)
        elif request.prompt_embeds is not None:
            request.cache_salt = fingerprint([request.cache_salt, _use_of_embeddings(request)])
            rehash(request)
        if len(_joined(request.mm_features)) < len(request.mm_features):
            request._block_hasher = _JoiningHasher(request._block_hasher)
            rehash(request)
        add_request(request)

    scheduler.add_request = add_with_true_hashes


def has_unnameable_pages(request: Any) -> bool:
    """A streaming session can take back tokens that it has computed."""
    return bool(request.resumable) or _has_shifted_positions(request)


def rehash(request: Any) -> None:
    request.block_hashes.clear()
    request.update_block_hashes()


def describe(inputs: list[Any]) -> list[tuple[str, int, int]]:
    return [(each.identifier, each.mm_position.offset, each.mm_position.length) for each in inputs]


def _has_shifted_positions(request: Any) -> bool:
    """A decoder may be told how far a prompt's images move its positions, and not be shown them."""
    told = request.kv_transfer_params
    if not (isinstance(told, dict) and told.get("mrope_position_delta")):
        return False
    return all(each.modality == "prompt_embeds" for each in request.mm_features)


def _use_of_embeddings(request: Any) -> object:
    """Their type, and the positions at which they replace tokens, unless they replace all."""
    mask = request.prompt_is_token_ids
    positions = mask and [position for position, is_token in enumerate(mask) if not is_token]
    return [str(request.prompt_embeds.dtype), positions]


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
