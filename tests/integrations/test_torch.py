"""PyTorch's tensors as values, and the example with a real transformer."""

import subprocess
import sys
from contextlib import suppress

import pytest
import torch

import poolkv
from arrays import assert_arrays_are_safe
from harness import ROOT


def through_a_slice_of_a_released_memoryview(memory):
    with memoryview(memory) as lent:
        return torch.frombuffer(lent[:], dtype=torch.uint8)


def through_a_released_memoryview(memory):
    with memoryview(memory) as lent:
        return torch.frombuffer(lent, dtype=torch.uint8)


def through_a_released_slice(memory):
    with memoryview(memory)[:] as lent:
        return torch.frombuffer(lent, dtype=torch.uint8)


AS_TENSOR = {
    "released": through_a_released_memoryview,
    "released slice": through_a_released_slice,
    "from_dlpack": torch.from_dlpack,
    "frombuffer": lambda memory: torch.frombuffer(memory, dtype=torch.uint8),
    "memoryview": lambda memory: torch.frombuffer(memoryview(memory), dtype=torch.uint8),
    "slice": through_a_slice_of_a_released_memoryview,
}

pytestmark = pytest.mark.filterwarnings("ignore:The given buffer is not writable")


def test_tensors_go_in_and_come_out(store, elsewhere, key):
    tensor = torch.randn(64, 128).to(torch.bfloat16)
    store.put(key, tensor)

    target = torch.zeros_like(tensor)
    assert elsewhere.get_many_into([key], [target]) == [tensor.nbytes]
    assert torch.equal(target, tensor)
    with pytest.raises(poolkv.InvalidArgument, match="contiguous"):
        elsewhere.get_many_into([key], [target.T])


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_every_dtype_is_moved_whole_or_refused(store, key):
    raw = torch.randint(0, 256, (4096,), dtype=torch.uint8)
    moved = set()
    for dtype in {each for each in vars(torch).values() if isinstance(each, torch.dtype)}:
        if "qint" in str(dtype) or "quint" in str(dtype):
            continue  # Bytes cannot be viewed as those.
        target = torch.zeros_like(raw)
        with suppress(poolkv.InvalidArgument):
            store.put(key, raw.view(dtype))
            assert store.restore_into([key], [target.view(dtype)]) == [len(raw)], dtype
            assert torch.equal(target, raw), dtype
            moved.add(dtype)
    assert {torch.float4_e2m1fn_x2, torch.float8_e4m3fn, torch.bool, torch.complex128} <= moved


def test_tensors_whose_values_are_not_their_bytes_are_refused(store, key):
    numbers = torch.ones(4, dtype=torch.complex64)
    for tensor in (
        numbers.conj(),
        numbers[:1].conj().imag,
        torch.ones(1).expand(4),
        torch.ones(4).to_sparse(),
        torch.ones(4, device="meta"),
    ):
        with pytest.raises(poolkv.InvalidArgument):
            store.put(key, tensor)
        with pytest.raises(poolkv.InvalidArgument):
            store.get_many_into([key], [tensor])
    store.put(key, torch.arange(4.0, requires_grad=True)[1:])
    assert torch.from_dlpack(store.get(key)).view(torch.float32).tolist() == [1, 2, 3]


def test_a_view_is_not_copied(store, key):
    store.put(key, bytes(4096))
    with store.get(key) as view:
        tensors = [as_tensor(view) for as_tensor in AS_TENSOR.values()]
        assert len({tensor.data_ptr() for tensor in tensors}) == 1


def test_tensors_outlive_their_views_and_slots(start_cluster):
    assert_arrays_are_safe(start_cluster(owners=2, pool_mib=64), AS_TENSOR)


def test_a_llama_restores_its_prompt_on_another_owner(cluster):
    sockets = [cluster.owners[0].socket, cluster.owners[3].socket]
    command = [sys.executable, ROOT / "examples" / "llama_prefix.py", *sockets, "--seed", "1"]
    output = subprocess.check_output(command, text=True)
    print(output)
    first, second, verdict = output.splitlines()
    assert " 0 blocks restored" in first
    assert " 16 blocks restored" in second
    assert verdict == "the tokens are the same"
