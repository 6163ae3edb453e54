"""Reads every rank's weights, on a thread of each worker, while the engine goes on stepping."""

from __future__ import annotations

import logging
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import torch

from poolkv.integrations._digest import Weights
from poolkv.integrations.vllm.weights.experts import BalancedExperts
from poolkv.integrations.vllm.weights.quarantine import Quarantine

_log = logging.getLogger("vllm.poolkv")


@dataclass
class Reading:
    """Of one rank."""

    digests: object = None  # None if the weights cannot be read.
    writes: object = None
    seconds: float = 0
    experts: frozenset[str] = frozenset()  # Those that vLLM balances. `digests` leaves them out.


class Check:
    """In the scheduler, from the order to read until every rank has answered. One at a time."""

    def __init__(self, call_workers: Callable[..., Any], steps: Quarantine) -> None:
        self.last_step = steps.steps_ended
        """It says nothing of later ones, which may compute after a tensor has been read."""
        self._call_workers = call_workers
        self._steps = steps
        self._send(_begin_reading)

    def poll(self) -> list[Reading] | None:
        """Workers answer in order, so to take an answer sooner would be to wait for a step."""
        if self._answers.done() or self._steps.steps_ended >= self._sent_after:
            readings: list[Reading] = self._answers.result()
            if all(readings):
                return readings
            self._send(_reading_if_ended)
        return None

    def wait(self) -> list[Reading]:
        self._answers.result()
        readings: list[Reading] = self._call_workers(_await_reading)
        return readings

    def _send(self, call: Callable[[Any], Reading | None]) -> None:
        self._answers = self._call_workers(call, non_block=True)
        self._sent_after: int = self._steps.steps_planned


# In each worker.


def _begin_reading(worker: Any) -> None:
    if not hasattr(worker, "poolkv_reader"):
        worker.poolkv_reader = ThreadPoolExecutor(1, "poolkv-check", _use_device, (worker.device,))
    began = time.monotonic()
    try:
        models = [m for m in (worker.get_model(), worker.get_draft_model()) if m is not None]
        weights, experts = [*map(Weights, models)], BalancedExperts(worker)
        worker.poolkv_reading = worker.poolkv_reader.submit(_read, weights, experts, began)
        experts.keep_in_place_during(worker.poolkv_reading)
    except Exception as error:
        worker.poolkv_reading = Future()
        worker.poolkv_reading.set_exception(error)


def _use_device(device: torch.device) -> None:
    """With a stream of its own, so that no step queues behind a check."""
    if device.type != "cpu":
        torch.accelerator.set_device_index(device)
        torch.accelerator.set_stream(torch.Stream(device))


def _read(models: list[Weights], experts: BalancedExperts, began: float) -> Reading:
    digests = [each.digest(without=experts.tensors()) for each in models]
    balanced, writes = experts.digests(), [each.count_writes() for each in models]
    return Reading(digests, writes, time.monotonic() - began, balanced)


def _reading_if_ended(worker: Any) -> Reading | None:
    return _await_reading(worker) if worker.poolkv_reading.done() else None


def _await_reading(worker: Any) -> Reading:
    if error := worker.poolkv_reading.exception():
        _log.error("going on without poolkv, which cannot read the weights", exc_info=error)
        # The error's frames would keep the tensors, whose memory an update may need.
        worker.poolkv_reading = Future()
        worker.poolkv_reading.set_result(Reading())
    reading: Reading = worker.poolkv_reading.result()
    return reading
