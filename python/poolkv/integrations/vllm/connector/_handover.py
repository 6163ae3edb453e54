"""Holds back a request's last output until its saves have ended, so that a decoder finds them.

vLLM lets a connector keep a finished request's pages, but sends its answer at once.
"""

from __future__ import annotations

import time
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import accumulate
from typing import Any

import numpy as np
from vllm.v1.engine import EngineCoreOutputs
from vllm.v1.outputs import LogprobsLists

from poolkv.integrations.vllm.connector._metrics import Recorder


@dataclass
class _Output:
    output: Any
    logprobs: Any  # vLLM 0.36 packs those of a step's outputs together, beside them.


@dataclass
class _Held:
    client: int
    answer: _Output
    awaited: list[bytes]
    since: float = field(default_factory=time.monotonic)


class Handovers:
    def __init__(
        self, scheduler: Any, is_being_saved: Callable[[bytes], bool], recorder: Recorder
    ) -> None:
        self._is_being_saved = is_being_saved
        self._recorder = recorder
        self._finishing: dict[str, list[bytes]] = {}  # Requests, whose output is being made.
        self._held: list[_Held] = []
        self._update, scheduler.update_from_output = scheduler.update_from_output, self._on_output

    def hold(self, request_id: str, names: list[bytes]) -> None:
        """Until those values are saved, or have failed to be."""
        self._finishing[request_id] = names

    def is_empty(self) -> bool:
        return not self._held

    def _on_output(self, *args: Any, **kwargs: Any) -> Any:
        by_client = self._update(*args, **kwargs)
        if self._finishing:
            for client, batch in by_client.items():
                self._take_answers(client, batch)
            self._finishing.clear()
        waiting = []
        for held in self._held:
            while held.awaited and not self._is_being_saved(held.awaited[-1]):
                held.awaited.pop()
            if held.awaited:
                waiting.append(held)
            else:
                batch = by_client.setdefault(held.client, EngineCoreOutputs())
                _pack(batch, [*_unpack(batch), held.answer])
                self._recorder.note("wait_seconds/saves", time.monotonic() - held.since)
        self._held = waiting
        return by_client

    def _take_answers(self, client: int, batch: Any) -> None:
        others = []
        for each in _unpack(batch):
            if each.output.finished and each.output.request_id in self._finishing:
                self._held.append(_Held(client, each, self._finishing[each.output.request_id]))
            else:
                others.append(each)
        _pack(batch, others)


def _unpack(batch: Any) -> list[_Output]:
    packed = getattr(batch, "packed_logprobs", None)
    outputs = enumerate(batch.outputs)
    return [_Output(each, packed and packed.slice_request(index)) for index, each in outputs]


def _pack(batch: Any, outputs: list[_Output]) -> None:
    batch.outputs = [each.output for each in outputs]
    if parts := [each.logprobs for each in outputs if each.logprobs]:
        tokens, logprobs, ranks, _ = zip(*parts, strict=True)
        rows = (len(each.logprobs.logprobs) if each.logprobs else 0 for each in outputs[:-1])
        starts = [*accumulate(rows, initial=0)]
        columns = _join(tokens), _join(logprobs), np.concatenate(ranks)
        batch.packed_logprobs = LogprobsLists(*columns, starts)


def _join(tables: tuple[Any, ...]) -> Any:
    """A step's table is as wide as its widest request, and each reads only what it asked for."""
    width = max(table.shape[1] for table in tables)
    return np.concatenate([np.pad(each, [(0, 0), (0, width - each.shape[1])]) for each in tables])
