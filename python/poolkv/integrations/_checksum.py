"""Tells whether tensors' bytes have changed, where they lie. Its keys are this process's secret."""

from __future__ import annotations

import hashlib
import os
from collections.abc import Iterator, Sequence

import torch

from poolkv._core import KEYED_SUMS_SECRET_BYTES, keyed_sums

# A checksum takes twice this much of a device's memory, of which an engine leaves little.
_PIECE_BYTES = 32 << 20
_ROW_WORDS = 4096
_FACTORS = torch.frombuffer(bytearray(os.urandom(8 * 4 * _ROW_WORDS)), dtype=torch.int64)
_SECRET = os.urandom(KEYED_SUMS_SECRET_BYTES)


def checksum(shapes: str, tensors: Sequence[torch.Tensor]) -> bytes:
    """`shapes` must give their sizes, since zeros at a tensor's end change no sum."""
    whole = hashlib.sha256(shapes.encode())
    for device in dict.fromkeys(each.device for each in tensors):
        sums_of = _sums_on_host if device.type == "cpu" else _sums_on_device
        whole.update(sums_of([each for each in tensors if each.device == device]))
    return whole.digest()


def pieces(tensors: Sequence[torch.Tensor]) -> Iterator[torch.Tensor]:
    return (piece for each in _as_bytes(tensors) for piece in each.split(_PIECE_BYTES))


def _as_bytes(tensors: Sequence[torch.Tensor]) -> Iterator[torch.Tensor]:
    """In the order in which they lie, so that a transposed matrix needs no copy."""
    for tensor in filter(torch.numel, tensors):
        if not tensor.is_contiguous():
            order = sorted(range(tensor.dim()), key=tensor.stride, reverse=True)
            tensor = tensor.permute(order).contiguous()
        yield tensor.as_strided((tensor.numel(),), (1,)).view(torch.uint8)


def _sums_on_host(tensors: Sequence[torch.Tensor]) -> bytes:
    return keyed_sums([each.numpy() for each in _as_bytes(tensors)], _SECRET)


def _sums_on_device(tensors: Sequence[torch.Tensor]) -> bytes:
    """A universal hash: each row of words, times secret random numbers, summed modulo 2**64.

    Whatever the change to a row, its sum stays the same with a chance of at most 2**-33.
    """
    factors = _FACTORS.to(tensors[0].device)  # Anew, since a sleep can discard a device's memory.
    sums = [factors[:0]]
    for piece in pieces(tensors):
        aligned = piece.clone() if piece.storage_offset() % 4 else piece
        end = len(piece) - len(piece) % (4 * _ROW_WORDS)
        rows, rest = aligned[:end].view(torch.int32).view(-1, _ROW_WORDS), aligned[end:]
        for words in filter(torch.numel, (rows, rest[None])):
            sums.append((words * factors[: words.shape[1]]).sum(1))
    return bytes(torch.cat(sums).cpu().numpy().data)
