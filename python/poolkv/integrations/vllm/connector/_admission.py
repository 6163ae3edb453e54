"""Limits the loads under way, so that they cannot stop the engine for good.

A request holds pages from the start of its load, cannot be preempted until it runs, and is served
in order with others like it. So if the first needs pages that the rest hold, nothing ever runs
again. vLLM reserves pages against that, but too few for a sliding window or a load that fails.
"""

from __future__ import annotations

from collections.abc import Callable

from poolkv.integrations.vllm.connector._chunks import Group


class LoadAdmission:
    """Any admitted request could be computed afresh while all the others keep their pages."""

    def __init__(self, groups: list[Group], pages: int, max_tokens_in_flight: int) -> None:
        self._groups = groups
        self._pages = pages
        self._max_tokens_in_flight = max_tokens_in_flight
        self._admitted: dict[str, tuple[int, int]] = {}  # Pages held, and needed beyond those.
        self._has_refused = False

    def admit(self, request_id: str, loaded_tokens: int, all_tokens: int) -> bool:
        held = self._most_pages(loaded_tokens, 0)
        more = self._most_pages(all_tokens, self._max_tokens_in_flight) - held
        loads = self._admitted | {request_id: (held, more)}
        needed = sum(each[0] for each in loads.values()) + max(each[1] for each in loads.values())
        # After one refusal the step admits no more, or short loads could starve a long one.
        self._has_refused |= len(loads) > 1 and needed > self._pages
        if not self._has_refused:
            self._admitted = loads
        return not self._has_refused

    def end_step(self, is_waiting: Callable[[str], bool]) -> None:
        self._admitted = {each: pages for each, pages in self._admitted.items() if is_waiting(each)}
        self._has_refused = False

    def _most_pages(self, tokens: int, tokens_in_flight: int) -> int:
        pages = 0
        for group in self._groups:
            kept = group.rule.most_tokens(tokens, tokens_in_flight)
            pages += kept // group.page_tokens + 2  # Either end may be part of a page.
        return pages
