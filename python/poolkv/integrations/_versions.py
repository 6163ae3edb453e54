"""Decides with which builds of an engine poolkv works. It refuses all others.

The integrations wrap private methods, and rely on when an engine calls them. With other code they
may well import and run, and yet save a wrong block. See journal/engine-versions.md.
"""

from __future__ import annotations

import hashlib
import json
import os
import re
import sys
from importlib import import_module
from pathlib import Path

import poolkv
from poolkv.integrations._parts import differing_parts, installed_parts, nearest_release

# What matters of LMCache shows only when its server stalls, so no comparison of tokens can qualify
# another release.
LMCACHE_RELEASE = "0.5.7.post1"
VLLM_FOR_LMCACHE = "0.32.0"
VLLM_FOR_THE_TIER = "0.36.0"  # Its interface for tiers was another until then.

RECORDS_VARIABLE = "POOLKV_QUALIFIED"

KEY_EPOCH = 2
"""In every engine's keys. Raise it with each fix of a bug by which a release saved wrong blocks."""

_MOST_PARTS_NAMED = 8


def is_tested(engine: str) -> bool:
    return not differing_parts(engine, nearest_release(engine))


def is_accepted(engine: str) -> bool:
    return is_tested(engine) or record_of(engine).is_file()


def record_of(engine: str) -> Path:
    """The file that qualifies this build's parts, for this release of poolkv, if it exists."""
    folder = os.getenv(RECORDS_VARIABLE) or Path(sys.prefix, "share/poolkv/qualified")
    subject = json.dumps([poolkv.__version__, installed_parts(engine)])
    return Path(folder, f"{engine}-{hashlib.sha256(subject.encode()).hexdigest()[:32]}")


def require_accepted(engine: str) -> None:
    """Before any part of the engine is imported, which could fail and not say why."""
    if not is_accepted(engine):
        command = f"{sys.executable} -m poolkv.integrations.qualify {engine}"
        cure = f"Install that release, or qualify this build with `{command} SERVER_ARGUMENTS`"
        raise _refusal(engine, _difference(engine, nearest_release(engine)), cure)


def require_release(engine: str, release: str) -> None:
    """For a backend that has run with only one release, and that no command qualifies."""
    if differing_parts(engine, release):
        raise _refusal(engine, _difference(engine, release), f"This backend needs {release}")


def require_tested_lmcache() -> None:
    require_release("lmcache", LMCACHE_RELEASE)


def has_old_vllms_faults() -> bool:
    """Those that 0.36.0 mended. A build is cleared of them only if its parts and number agree.

    So this may be true of a build that has none, and only a precaution may go by it.
    """
    version = import_module("vllm").__version_tuple__
    is_preview = any(re.fullmatch(r"(a|b|dev|rc)\d*", str(each)) for each in version[3:])
    is_numbered_later = version[:3] > (0, 36, 0) or (version[:3] == (0, 36, 0) and not is_preview)
    by_parts = tuple(map(int, nearest_release("vllm").split(".")))
    return not is_numbered_later or by_parts < (0, 36)


def version_of(engine: str) -> str:
    return str(import_module(engine).__version__)


def _difference(engine: str, release: str) -> str:
    parts = differing_parts(engine, release)
    more = len(parts) - _MOST_PARTS_NAMED
    listed = ", ".join(parts[:_MOST_PARTS_NAMED]) + (f" and {more} more" if more > 0 else "")
    return f"it differs from the tested {release} in {listed}"


def _refusal(engine: str, reason: str, cure: str) -> Exception:
    return RuntimeError(  # vLLM would bury a ValueError in a dump of its configuration.
        f"poolkv cannot work with {engine} {version_of(engine)}: {reason}. poolkv relies on "
        f"private parts, and others could give wrong tokens. {cure}"
    )
