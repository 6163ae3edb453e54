"""The versions of each engine with which poolkv is known to be right. It refuses all others.

The integrations wrap private methods, and rely on when an engine calls them. With another version
they may well import and run, and yet save a wrong block. See journal/engine-versions.md.
"""

from __future__ import annotations

from importlib import import_module

# Add one only once `make test-integrations` runs it: even a release that only has fixes can bring a
# setting, or show a fault of the one before. docs/using/engines.md lists them too.
KNOWN_VERSIONS = {
    "lmcache": ("0.5.7.post1",),
    "sglang": ("1.0.1",),
    "vllm": ("0.32.0", "0.36.0"),
}
VLLM_FOR_THE_TIER = "0.36.0"  # Its interface for tiers was another until then.

KEY_EPOCH = 1
"""In every engine's keys. Raise it with each fix of a bug by which a release saved wrong blocks."""


def has_known_version(engine: str, *known: str) -> bool:
    release, _, _build = _version_of(engine).partition("+")
    return release in (known or KNOWN_VERSIONS[engine])


def require_known_version(engine: str, *known: str) -> None:
    """Before any part of the engine is imported, which could fail and not say why."""
    if not has_known_version(engine, *known):
        raise RuntimeError(  # vLLM would bury a ValueError in a dump of its configuration.
            f"poolkv cannot work with {engine} {_version_of(engine)}: this backend relies on "
            "private parts, and a version that it does not know could give wrong tokens. Install "
            f"{engine} {' or '.join(known or KNOWN_VERSIONS[engine])}"
        )


def _version_of(engine: str) -> str:
    """Of the code that runs, which need not be that of the installed package of this name."""
    return str(import_module(engine).__version__)
