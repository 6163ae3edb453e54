"""Stand-ins for vLLM's workers and executor, as far as poolkv reads weights from them."""

import zlib
from concurrent.futures import Future
from pathlib import Path
from types import SimpleNamespace

import torch

from poolkv.integrations.vllm.weights.facts import note_choices


def number_in(folder, name) -> int:
    return zlib.crc32(Path(folder, name).read_bytes())


class Worker:
    """Its model is one number, and so is each adapter. It has slots for two of those."""

    layer_settings = ()

    def __init__(self, config, rank: int, weights: int):
        self.vllm_config, self.rank, self.device = config, rank, torch.device("cpu")
        self.model = torch.nn.Module()
        vars(self.model).update(self.layer_settings)
        self.model.weight = torch.nn.Parameter(torch.tensor(weights), requires_grad=False)
        self.slots = torch.zeros(2, dtype=torch.int64)
        self._ids = [None, None]
        self._next_slots = [0, 1]
        layers = {"layer": SimpleNamespace(lora_a_stacked=self.slots)}
        manager = SimpleNamespace(modules=layers, lora_index_to_id=self._ids)
        self.model_runner = SimpleNamespace(lora_manager=SimpleNamespace(_adapter_manager=manager))
        note_choices(self)

    def get_model(self):
        return self.model

    def get_draft_model(self):
        return None

    def add_lora(self, lora) -> int:
        is_there = lora.adapter_id in self._ids
        slot = self._ids.index(lora.adapter_id) if is_there else self._next_slots[0]
        if lora.load_inplace or not is_there:
            self.slots[slot] = number_in(lora.lora_path, "adapter_model.safetensors")
            self._ids[slot] = lora.adapter_id
        self._next_slots = [1 - slot, slot]
        return int(self.slots[slot])


class Executor:
    def __init__(self, config, weights: int, ranks: int):
        self.vllm_config = config
        self.workers = [Worker(config, rank, weights) for rank in range(ranks)]

    def collective_rpc(self, method, args=(), non_block=False):
        answers = Future()
        answers.set_result([method(worker, *args) for worker in self.workers])
        return answers if non_block else answers.result()

    def add_lora(self, lora):
        self.collective_rpc(Worker.add_lora, [lora])

    def add_to_weights(self, amount: int):
        """On the last rank alone."""
        last = self.workers[-1]
        self.collective_rpc(lambda each: each is last and each.model.weight.data.add_(amount))
