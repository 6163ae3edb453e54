"""An operator's word that a new build computes the same bytes as an old one.

It pairs exact digests and versions, so it ends by itself at the next change of the code.
"""

from __future__ import annotations

import os
import re

VARIABLE = "POOLKV_EQUAL_BUILDS"

_PAIR = re.compile(r"([\w.+!-]+)=([\w.+!-]+)")


def as_declared(own: str) -> str:
    """What a key has in place of this digest of a package, or this version."""
    pairs: dict[str, str] = {}
    for text in os.environ.get(VARIABLE, "").replace(",", " ").split():
        if not (pair := _PAIR.fullmatch(text)) or pairs.setdefault(pair[1], pair[2]) != pair[2]:
            raise ValueError(
                f"{VARIABLE} must list NEW=OLD, once for each NEW, and has {text!r}. "
                "`python -m poolkv.integrations.differences` prints it"
            )
    return pairs.get(own, own)
