"""Keeps one input's tensors from deciding what the encoder makes of another's.

vLLM joins the tensors of a step's inputs, and the model divides them again by their grids. A client
may send its own tensors, which vLLM need not check. With too many rows before an input and too few
after it, that input is encoded from other pixels, and all that comes of it has its true name.

So only inputs of one layout are joined. If one of those divides rightly, they all do.
"""

from __future__ import annotations

import functools
import sys
from collections.abc import Iterator
from itertools import groupby
from typing import Any

import torch
import vllm.multimodal.utils

from poolkv.integrations._fields import digest_fields
from poolkv.integrations.vllm.weights.inputs import HARMLESS_FIELDS

_vllms_batches = vllm.multimodal.utils.group_and_batch_mm_kwargs


def batch_inputs_by_layout() -> None:
    """In a worker, whose runners have imported the function by its name."""
    for name, module in [*sys.modules.items()]:
        names = getattr(module, "__dict__", {}) if name.startswith("vllm.") else {}
        if names.get(_batches.__name__) is _vllms_batches:
            setattr(module, _batches.__name__, _batches)


@functools.wraps(_vllms_batches)
def _batches(mm_kwargs: list[tuple[str, Any]], **options: Any) -> Iterator[Any]:
    for _, alike in groupby(mm_kwargs, _layout_of):
        yield from _vllms_batches([*alike], **options)


def _layout_of(modality_and_item: object) -> str:
    return digest_fields(modality_and_item, HARMLESS_FIELDS, do_values_count=_may_hold_sizes)


def _may_hold_sizes(tensor: torch.Tensor) -> bool:
    """Pixels and samples are floats or bytes."""
    return not tensor.is_floating_point() and tensor.dtype != torch.uint8
