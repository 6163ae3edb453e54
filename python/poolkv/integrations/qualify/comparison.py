"""Tells a wrong block from rounding, in the answers to random prompts."""

from __future__ import annotations

import math
import random
from collections.abc import Callable
from dataclasses import dataclass

Prompt = list[int]

_TOKEN_IDS = range(100, 1000)  # Every vocabulary has these, and few of them are special.
# Of a log-probability. The tolerance is a multiple of how far the engine's own cache moves one.
_LEAST_TOLERANCE = 0.002
_NOISE_FACTOR = 4
_ALTERED = slice(-136, -8)  # Near the end, where even a sliding window sees it.


class NotQualified(Exception):
    """Its text says why."""


@dataclass(frozen=True)
class Answer:
    tokens: list[int]
    logprobs: list[float]
    cached_tokens: int


def new_prompts(count: int, length: int) -> list[Prompt]:
    return [random.choices(_TOKEN_IDS, k=length) for _ in range(count)]


def distance(one: Answer, other: Answer) -> float:
    """Between their log-probabilities. It is infinite if their tokens differ."""
    return _gap(one, other) if one.tokens == other.tokens else math.inf


def _gap(one: Answer, other: Answer) -> float:
    """Up to the first token that differs."""
    gaps = [0.0]
    for index, (token, others) in enumerate(zip(one.tokens, other.tokens, strict=False)):
        gap = abs(one.logprobs[index] - other.logprobs[index])
        gaps.append(math.inf if math.isnan(gap) else gap)
        if token != others:
            break
    return max(gaps)


class Reference:
    """The answers of a server without the pool: computed whole, and then from its own cache."""

    def __init__(self, ask: Callable[[Prompt], Answer], prompts: list[Prompt]) -> None:
        self._answers = [(ask(each), ask(each)) for each in prompts]
        noise = max(_gap(*pair) for pair in self._answers)
        self.tolerance = max(_LEAST_TOLERANCE, _NOISE_FACTOR * noise)
        for index, prompt in enumerate(prompts):
            altered = [*prompt]
            altered[_ALTERED] = reversed(prompt[_ALTERED])
            if self._matches(index, ask(altered)):
                raise NotQualified(
                    "this model answers an altered prompt alike, so a wrong block could pass "
                    "unseen; use another model"
                )

    def check_first_answers(self, answers: list[Answer]) -> None:
        if any(each.cached_tokens for each in answers):
            raise NotQualified("a prompt hit that no server had saved")
        self._check(answers, "the server that saves")

    def check_hits(self, answers: list[Answer]) -> None:
        self._check(answers, "the server that hits")
        if not all(each.cached_tokens for each in answers):
            raise NotQualified(
                "a prompt did not hit; see that the owner runs, and that --tokens is longer than "
                "a chunk"
            )

    def _check(self, answers: list[Answer], whose: str) -> None:
        for index, answer in enumerate(answers):
            if not self._matches(index, answer):
                raise NotQualified(
                    f"{whose} gave {answer}, and the one without the pool {self._answers[index][1]}"
                )

    def _matches(self, index: int, answer: Answer) -> bool:
        return any(distance(each, answer) <= self.tolerance for each in self._answers[index])
