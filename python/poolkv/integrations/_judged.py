"""Finds the settings of an engine that nobody has judged, so that a key can cover them.

In some places a key leaves out whatever it does not name. harmless/ lists all that the tested
releases have there. Any other name, as a later build may bring, then costs hits and nothing else.
"""

from __future__ import annotations

import re
from collections.abc import Iterable
from functools import cache
from pathlib import Path

_READ = re.compile(rb"""(?:environ\.get\(|getenv\(|environ\[|_env_var\()\s*["']([A-Z_0-9]+)["']""")


def unjudged(engine: str, names: Iterable[str]) -> list[str]:
    return sorted(set(names) - _harmless(engine))


@cache
def variables_read_in(*folders: Path) -> frozenset[str]:
    """Directly, and so perhaps without being in the engine's list of its variables."""
    sources = (each.read_bytes() for folder in folders for each in folder.rglob("*.py"))
    readers = (
        text for text in sources if b"environ" in text or b"getenv" in text or b"_env_var" in text
    )
    return frozenset(name.decode() for text in readers for name in _READ.findall(text))


@cache
def _harmless(engine: str) -> frozenset[str]:
    text = (Path(__file__).parent / "harmless" / f"{engine}.txt").read_text()
    return frozenset(re.sub("#.*", "", text).split())
