"""Puts right what a call to the workers leaves wrong in vLLM, and poolkv would then run into."""

from __future__ import annotations

import pickle
import uuid
from typing import Any

import vllm.envs


def drop_unread_answers(executor: Any, error: RuntimeError) -> None:
    """An executor stops at the first rank's failure.

    Unless it numbers its calls, as 0.36 does, it then gives the others' answers to the next call.
    """
    mixes_answers = hasattr(executor, "response_mqs") and not hasattr(executor, "_next_rpc_id")
    if not (mixes_answers and str(error).startswith("Worker failed")):
        return
    mark = uuid.uuid4().hex
    executor.rpc_broadcast_mq.enqueue((pickle.dumps(_echo), (mark,), {}, None))
    for queue in executor.response_mqs:
        answer = None
        while not (isinstance(answer, str) and answer == mark):
            _, answer = queue.dequeue(timeout=vllm.envs.VLLM_EXECUTE_MODEL_TIMEOUT_SECONDS)


def _echo(_worker: Any, mark: str) -> str:
    return mark


def forget_unused_inputs(encoded: Any) -> None:
    """A reload empties the workers' cache of encoded images, and does not tell the scheduler's."""
    for name in [name for name, users in encoded.cached.items() if not users]:
        del encoded.cached[name], encoded.num_embeds_by_hash[name]
        encoded.num_free_slots += encoded.freeable.pop(name)
        encoded.freed.append(name)


def inputs_in_workers(encoded: Any) -> set[str]:
    """A worker hears of those that were freed only with a step, and may use them again in it."""
    return {*encoded.cached, *encoded.freed}
