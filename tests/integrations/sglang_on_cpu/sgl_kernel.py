"""Stands in for SGLang's kernels on a CPU. Torch does the two copies of its hierarchical cache."""

import builtins
import sys
from types import SimpleNamespace

import torch


def __getattr__(name):
    if name.startswith("__"):
        raise AttributeError(name)

    def missing(*_args, **_kwargs):
        raise NotImplementedError(name)

    return missing


def _to_host(src_ptrs, dst_ptrs, src_indices, dst_indices, page_size):
    layers = len(src_ptrs) // 2
    for at, device in enumerate(src_ptrs):
        where = dst_indices // page_size, at % layers, dst_indices % page_size
        dst_ptrs[at // layers][where] = device[src_indices]


def _to_device(src_ptrs, dst_ptrs, src_indices, dst_indices, layer_id, page_size):
    for host, device in zip(src_ptrs, dst_ptrs, strict=True):
        device[dst_indices] = host[src_indices // page_size, layer_id, src_indices % page_size]


class _EventThatHasHappened:
    __init__ = record = synchronize = wait = lambda *_args, **_kwargs: None
    query = elapsed_time = lambda *_args: 1


def _succeed(*_args):
    return 0


# SGLang imports these two only where it has a GPU.
builtins.transfer_kv_all_layer_direct_lf_pf = _to_host
builtins.transfer_kv_per_layer_direct_pf_lf = _to_device
torch.cpu.Event = _EventThatHasHappened
torch.cuda.cudart = lambda: SimpleNamespace(cudaHostRegister=_succeed, cudaHostUnregister=_succeed)

# Its modules for Qwen look these up as they are imported, and the tests' model calls none.
_OPERATORS = """
    fused_qk_gemma_rmsnorm_cpu fused_qk_gemma_rmsnorm_with_gate_cpu fused_sigmoid_mul_cpu
    fused_qkvzba_split_reshape_cat_contiguous_cpu fused_qkvzba_split_reshape_cat_cpu
"""
if __name__ == "sgl_kernel":  # A process can define an operator only once.
    _library = torch.library.Library("sgl_kernel", "FRAGMENT")
    for _name in _OPERATORS.split():
        _library.define(f"{_name}(Tensor x) -> Tensor")
    sys.modules["sgl_kernel.mamba"] = sys.modules[__name__]
