"""Tests of bugs that are still open. docs/operating/known-issues.md lists the same numbers."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import pytest

from harness import PATIENCE


class BrokenPromise(AssertionError):
    """The only failure that a known bug excuses."""


@contextmanager
def promise() -> Iterator[None]:
    """Holds the assertions that the bug breaks, so that a failed set-up cannot pass for it."""
    try:
        yield
    except AssertionError as error:
        raise BrokenPromise(*error.args) from error


def throughout(holds: Callable[[], object]) -> None:
    """For a promise that takes a while to break. Only one that is kept takes all of the time."""
    deadline = time.monotonic() + PATIENCE
    while time.monotonic() < deadline:
        assert holds()
        time.sleep(0.1)


def known_bug(number: int | str, *, by_a_race: bool = False) -> pytest.MarkDecorator:
    """The test must fail inside `promise()`, unless the bug shows only in some runs."""
    return pytest.mark.xfail(reason=f"bug {number}", raises=BrokenPromise, strict=not by_a_race)
