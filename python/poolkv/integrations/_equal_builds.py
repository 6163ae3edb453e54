"""An operator's word that a new build computes the same bytes as an old one.

It pairs the digests of whole builds, so it ends by itself at the next change of any package.
"""

from __future__ import annotations

import os
import re

from poolkv.integrations._cache import fingerprint

VARIABLE = "POOLKV_EQUAL_BUILDS"

_PAIR = re.compile(r"([0-9a-f]{32})=([0-9a-f]{32})")


def name_of_build(code: dict[str, object]) -> str:
    """What a key has in place of all the digests and versions of a build's packages."""
    pairs: dict[str, str] = {}
    for text in os.environ.get(VARIABLE, "").replace(",", " ").split():
        if not (pair := _PAIR.fullmatch(text)) or pairs.setdefault(pair[1], pair[2]) != pair[2]:
            raise ValueError(
                f"{VARIABLE} must list NEW=OLD, once for each NEW, and has {text!r}. "
                "`python -m poolkv.integrations.differences` prints it"
            )
    own = fingerprint(code)
    return pairs.get(own, own)
