"""Names a request's images, and the like, by the tensors that the model will be given.

vLLM's own name is whatever `uuid` the caller chose. Or it is a digest of the file, the model's path
and those of the request's options that vLLM knows to matter. Neither says what the model sees.
"""

from __future__ import annotations

import hashlib
from collections.abc import Iterator
from dataclasses import replace
from typing import Any

import torch

from poolkv.integrations.vllm.weights.hashes import rehash


def name_inputs(request: Any) -> None:
    """Before the scheduler has the request, so that the encoder's cache goes by these names too."""
    if inputs := request.mm_features:
        request.mm_features = [replace(each, identifier=_name_of(each)) for each in inputs]
        rehash(request)


def _name_of(feature: Any) -> str:
    item = feature.data
    if item is None:  # Nothing can be encoded from it, and it must not pass for one that was.
        return f"absent:{feature.identifier}"
    # vLLM's cache gives each later turn of a chat the same object.
    if not hasattr(item, "poolkv_digest"):
        item.poolkv_digest = _digest(sorted(item.get_data().items()))
    return _digest([feature.modality, item.poolkv_digest, feature.mm_position.is_embed])


def _digest(value: object) -> str:
    """A caller chooses these bytes, so a checksum would not do."""
    hasher = hashlib.sha256()
    for piece in _pieces(value):
        hasher.update(len(piece).to_bytes(8, "little"))
        hasher.update(piece)
    return hasher.hexdigest()


def _pieces(value: Any) -> Iterator[bytes | memoryview]:
    if isinstance(value, list | tuple):
        yield b"list of %d" % len(value)
        for each in value:
            yield from _pieces(each)
    elif value is None or isinstance(value, str | bytes | int | float):
        yield repr(value).encode()
    else:
        tensor = torch.as_tensor(value).detach().cpu()
        yield f"{tensor.dtype} {tensor.shape}".encode()
        # A single element counts as contiguous whatever its stride, which a view would refuse.
        flat = tensor.contiguous().as_strided([tensor.numel()], [1])
        yield flat.view(torch.uint8).numpy().data
