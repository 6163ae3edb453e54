"""Which of a request's pages a group of layers needs, for the model to go on after some token."""

from __future__ import annotations

from abc import ABC, abstractmethod
from dataclasses import dataclass
from typing import Any

from poolkv.integrations.vllm.connector._refusals import check_manager, window_of

# The state that a step reads, the one that it writes, a checkpoint, and one kept for the next turn.
_STATES_OF_A_REQUEST = 4


class Rule(ABC):
    @abstractmethod
    def first_token(self, end: int) -> int:
        """The first that it needs after `end` tokens. It never goes back as `end` grows."""

    @abstractmethod
    def most_tokens(self, tokens: int, in_flight: int) -> int:
        """For how many a request of that length may hold pages at once."""


@dataclass(frozen=True)
class Everything(Rule):
    """Full and latent attention."""

    def first_token(self, end: int) -> int:
        return 0

    def most_tokens(self, tokens: int, in_flight: int) -> int:
        return tokens


@dataclass(frozen=True)
class Window(Rule):
    length: int  # How many earlier tokens a token attends to.

    def first_token(self, end: int) -> int:
        return max(0, end - self.length)

    def most_tokens(self, tokens: int, in_flight: int) -> int:
        return min(tokens, self.length + in_flight)


@dataclass(frozen=True)
class SinceBoundary(Rule):
    """Llama 4's local attention, which begins anew every so many tokens."""

    period: int

    def first_token(self, end: int) -> int:
        return end - end % self.period

    def most_tokens(self, tokens: int, in_flight: int) -> int:
        return min(tokens, self.period + in_flight)


class Snapshot(Rule):
    """Mamba and linear attention. A page holds their state after its last token."""

    def __init__(self, tokens_held: int) -> None:
        self._tokens_held = tokens_held

    def __repr__(self) -> str:
        """It goes into keys, and how many states a request holds decides no byte."""
        return "Snapshot"

    def first_token(self, end: int) -> int:
        return end - 1

    def most_tokens(self, tokens: int, in_flight: int) -> int:
        return self._tokens_held


def rule_of(manager: Any) -> Rule:
    """From vLLM's manager of the group's pages."""
    check_manager(type(manager))
    match type(manager).__name__:
        case "MambaManager":
            states = _STATES_OF_A_REQUEST + manager.num_speculative_blocks
            return Snapshot(states * manager.block_size)
        case "ChunkedLocalAttentionManager":
            return SinceBoundary(manager.attention_chunk_size)
    window = window_of(manager)
    return Everything() if window is None else Window(window)
