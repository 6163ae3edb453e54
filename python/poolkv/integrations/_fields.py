"""Names an engine's object by every one of its fields, but for those that are listed as harmless.

So a field that nobody has thought of, or that a later release adds, costs hits and nothing else.
"""

from __future__ import annotations

import dataclasses
import hashlib
import secrets
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import Any

import torch

DERIVED_SALT = "poolkv-"
"""Begins each salt that stands for more than a request's own. A client's salt that begins so is
derived again, or the client could give one that was derived for another.
"""


def digest_fields(
    value: object,
    harmless: Collection[str] = (),
    do_values_count: Callable[[torch.Tensor], bool] = lambda tensor: True,
) -> str:
    """`harmless` has names such as "Class.field". A tensor's type and shape always count.

    A client may choose these bytes, so a checksum would not do.
    """

    def pieces(value: Any) -> Iterator[bytes | memoryview]:
        if value is None or isinstance(value, str | bytes | int | float | slice):
            yield repr(value).encode()
        elif isinstance(value, list | tuple):
            yield b"list of %d" % len(value)
            for each in value:
                yield from pieces(each)
        elif isinstance(value, Mapping):
            yield b"mapping"
            yield from pieces([(name, value[name]) for name in sorted(value, key=repr)])
        elif dataclasses.is_dataclass(value):
            kind = type(value).__name__
            names = (each.name for each in dataclasses.fields(value))
            counted = (name for name in names if f"{kind}.{name}" not in harmless)
            yield b"instance"
            yield from pieces([kind, {name: getattr(value, name) for name in counted}])
        elif (tensor := _as_tensor(value)) is None:
            yield secrets.token_bytes()  # What cannot be read equals nothing else.
        else:
            yield f"{tensor.dtype} {tensor.shape}".encode()
            yield _bytes_of(tensor) if do_values_count(tensor) else b""

    hasher = hashlib.sha256()
    for piece in pieces(value):
        hasher.update(len(piece).to_bytes(8, "little"))
        hasher.update(piece)
    return hasher.hexdigest()


def _as_tensor(value: object) -> torch.Tensor | None:
    try:
        return torch.as_tensor(value)
    except (RuntimeError, TypeError, ValueError):
        return None


def _bytes_of(tensor: torch.Tensor) -> memoryview:
    # A single element counts as contiguous whatever its stride, which a view would refuse.
    flat = tensor.detach().cpu().contiguous().as_strided([tensor.numel()], [1])
    return memoryview(flat.view(torch.uint8).numpy())
