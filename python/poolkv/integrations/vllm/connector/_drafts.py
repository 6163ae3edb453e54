"""vLLM's older runner skips the draft for a whole step, if any request is too long for it."""

from __future__ import annotations

import math
from typing import Any

from poolkv.integrations.vllm.weights.facts import STATELESS_DRAFTS


def longest_drafted(config: Any) -> float:
    """A step that takes a request beyond so many tokens leaves all its draft's pages unwritten."""
    draft = config.speculative_config
    if not draft or draft.method in STATELESS_DRAFTS:
        return math.inf
    if getattr(config, "use_v2_model_runner", True):  # From vLLM 0.34 on, there is no other.
        return math.inf
    length = draft.draft_model_config.max_model_len or config.model_config.max_model_len
    return int(length - draft.num_speculative_tokens)
