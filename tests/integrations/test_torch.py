"""PyTorch's tensors as values, and the example with a real transformer."""

import subprocess
import sys

import pytest
import torch

import poolkv
from arrays import assert_arrays_are_safe
from harness import ROOT

AS_TENSOR = {
    "from_dlpack": torch.from_dlpack,
    "frombuffer": lambda memory: torch.frombuffer(memory, dtype=torch.uint8),
    "memoryview": lambda memory: torch.frombuffer(memoryview(memory), dtype=torch.uint8),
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
