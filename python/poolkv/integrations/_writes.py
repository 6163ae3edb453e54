"""Counts the writes to a model, so that a check also knows of those that have been undone.

torch counts a tensor's writes in place, for autograd. This closes the gaps in that count: writes
through `.data`, assignments to it, tensors of inference mode, and a tensor that takes another's
place. Memory that is not watched behaves as ever. See journal/bugs/26-direct-writes-in-vllm.md.
"""

from __future__ import annotations

from collections.abc import Iterable
from functools import cache
from typing import Any

import torch
from torch.nn.modules import module as hooks

# A storage's attribute. So it holds for every view, such as those of a `state_dict`.
_WATCHED = "poolkv_is_watched"
# A layer's: how often one of its tensors or layers has been replaced.
_REPLACEMENTS = "poolkv_replacements"
# Buffers that a forward pass writes. One that is missing here costs hits, and gives no wrong block.
_SCRATCH = ("_buffer", "_hidden_states", "counters", "counts", "mrope_positions")

_UNCOUNTED_DATA = torch._C.TensorBase.data


class WriteCounter:
    def __init__(self, layers: Iterable[torch.nn.Module], tensors: Iterable[torch.Tensor]) -> None:
        _install()
        self._layers = [*layers]
        self._tensors = [*tensors]
        for layer in self._layers:
            vars(layer).setdefault(_REPLACEMENTS, 0)
        with torch._C.DisableTorchFunction():
            for tensor in self._tensors:
                _watch(tensor)

    def count(self) -> tuple[int, int]:
        """Apart, since a new tensor's count begins anew."""
        with torch._C.DisableTorchFunction():
            in_place = sum(tensor._version for tensor in self._tensors)
        return in_place, sum(vars(layer)[_REPLACEMENTS] for layer in self._layers)


def is_scratch(layer: torch.nn.Module, name: str) -> bool:
    return name in layer._non_persistent_buffers_set and name.endswith(_SCRATCH)


@cache
def _install() -> None:
    """On `Tensor`, since a parameter may be of any of its subclasses."""
    torch.Tensor.data = _CountedData()
    hooks.register_module_buffer_registration_hook(_count_replacement)
    hooks.register_module_module_registration_hook(_count_replacement)
    hooks.register_module_parameter_registration_hook(_count_replacement)


def _watch(tensor: torch.Tensor) -> None:
    if (counted := _with_count(tensor)) is not tensor:
        torch._C._swap_tensor_impl(tensor, counted)  # It keeps its identity and its class.
    setattr(tensor.untyped_storage(), _WATCHED, True)


def _with_count(tensor: torch.Tensor) -> torch.Tensor:
    """A tensor of inference mode has none, but another on the same memory can."""
    if not tensor.is_inference() or hasattr(tensor, "__tensor_flatten__"):
        return tensor
    with torch.inference_mode(False):
        alias = torch.empty(0, dtype=tensor.dtype, device=tensor.device)
        layout = tensor.storage_offset(), tensor.shape, tensor.stride()
        return alias.set_(tensor.untyped_storage(), *layout)


def _is_watched(tensor: torch.Tensor) -> bool:
    with torch._C.DisableTorchFunction():
        return torch._C._has_storage(tensor) and hasattr(tensor.untyped_storage(), _WATCHED)


class _CountedData:
    """`.data`. To `torch.compile` and `__torch_function__` it must pass for torch's own."""

    def __get__(self, tensor: torch.Tensor | None, kind: type | None = None) -> Any:
        if tensor is not None and _is_watched(tensor):
            with torch.inference_mode(False):  # In which torch cannot detach a wrapper.
                return tensor.detach()  # It differs only in that it shares the tensor's count.
        return _UNCOUNTED_DATA.__get__(tensor, kind)

    def __set__(self, tensor: torch.Tensor, data: torch.Tensor) -> None:
        if not (_is_watched(tensor) and torch.is_tensor(data)):
            _UNCOUNTED_DATA.__set__(tensor, data)
        elif _place_of(data) != _place_of(tensor):  # A step may convert it to the type that it has.
            torch.autograd.graph.increment_version(tensor)
            _UNCOUNTED_DATA.__set__(tensor, _with_count(data))

    def __eq__(self, other: object) -> bool:
        return other is self or other is _UNCOUNTED_DATA

    def __hash__(self) -> int:
        return hash(_UNCOUNTED_DATA)


def _place_of(tensor: torch.Tensor) -> tuple[object, ...]:
    with torch._C.DisableTorchFunction():
        storage = torch._C._storage_id(tensor)
        return storage, tensor.storage_offset(), tensor.dtype, tensor.shape, tensor.stride()


def _count_replacement(layer: torch.nn.Module, name: str, new: Any) -> None:
    is_watched = _REPLACEMENTS in vars(layer) and not is_scratch(layer, name)
    if is_watched and getattr(layer, name, None) is not new:
        vars(layer)[_REPLACEMENTS] += 1
