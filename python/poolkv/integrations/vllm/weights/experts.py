"""Names experts by what they are and not by where they lie, since `--enable-eplb` moves them.

In each worker. No expert moves while a check reads: one that went from a rank that had not read it
yet to a rank that had finished would be read by neither.
"""

from __future__ import annotations

import copy
import functools
from concurrent.futures import Future, wait
from dataclasses import dataclass
from typing import Any

import torch
from vllm.distributed import get_ep_group

from poolkv.integrations._digest import digest_rows

_readings: set[Future[Any]] = set()  # Under way.


@dataclass
class _Layer:
    place: str
    tensors: list[torch.Tensor]  # Each has a row for each of this rank's slots.
    experts: torch.Tensor  # Which one is in each slot.


class BalancedExperts:
    """Those of one rank. There are none unless vLLM balances them."""

    def __init__(self, worker: Any) -> None:
        self._layers: list[_Layer] = []
        parallel = worker.vllm_config.parallel_config
        if not parallel.enable_eplb:
            return
        stage = worker.rank // parallel.tensor_parallel_size
        rank = get_ep_group().rank_in_group
        for model, state in enumerate(worker.model_runner.eplb_state.model_states.values()):
            for layer, tensors in enumerate(state.model.expert_weights):
                experts = state.physical_to_logical_map[layer].split(len(tensors[0]))[rank]
                self._layers.append(_Layer(f"{stage}/{model}/{layer}", [*tensors], experts))

    def tensors(self) -> list[torch.Tensor]:
        return [tensor for layer in self._layers for tensor in layer.tensors]

    def digests(self) -> frozenset[str]:
        """Their union over all ranks is the same wherever the experts lie."""
        return frozenset(
            f"{layer.place}/{expert}/{row}"
            for layer in self._layers
            for row, expert in zip(digest_rows(layer.tensors), layer.experts.tolist(), strict=True)
        )

    def keep_in_place_during(self, reading: Future[Any]) -> None:
        if self._layers:
            _watch_moves()
            _readings.add(reading)
            reading.add_done_callback(_readings.discard)


@functools.cache
def _watch_moves() -> None:
    from vllm.distributed.eplb import eplb_state, rebalance_execute

    move = rebalance_execute.move_from_buffer
    are_all_ready = eplb_state.EplbState._all_ranks_result_ready

    def move_between_readings(expert_weights: Any, **kwargs: Any) -> None:
        """A move does not count as a write. The next check still reads what it has left."""
        wait(_readings.copy())
        counted = tuple(each for each in expert_weights if not each.is_inference())
        with torch.autograd._unsafe_preserve_version_counter(counted):
            move(expert_weights=expert_weights, **kwargs)

    def are_all_ready_and_read(state: Any, model_state: Any) -> Any:
        """A balancer in the background asks after each step, so no step need wait for a reading."""
        if _readings:
            model_state = copy.copy(model_state)
            model_state.pending_result = None
        return are_all_ready(state, model_state)

    rebalance_execute.move_from_buffer = eplb_state.move_from_buffer = move_between_readings
    eplb_state.EplbState._all_ranks_result_ready = are_all_ready_and_read
