"""The versions of each engine with which poolkv is known to be right. It refuses all others.

The integrations wrap private methods, and rely on when an engine calls them. With another version
they may well import and run, and yet save a wrong block. See journal/engine-versions.md.
"""

from __future__ import annotations

from importlib import import_module

from packaging.specifiers import SpecifierSet
from packaging.version import InvalidVersion, Version

# Widen one only after `make test-integrations` has passed on the new version.
# docs/using/engines.md lists them too.
# LMCache and SGLang bring new features with the third number, and vLLM only fixes.
KNOWN_VERSIONS = {
    "lmcache": "==0.5.7.*",
    "sglang": "==1.0.1.*",
    "vllm": ">=0.32,<0.37",
}
VLLM_FOR_THE_TIER = "==0.36.*"  # Its interface for tiers was another until then.


def has_known_version(engine: str, known: str = "") -> bool:
    try:
        version = Version(_version_of(engine))
    except InvalidVersion:
        return False
    # A nightly build is numbered after the last release, however far it has moved on.
    return SpecifierSet(known or KNOWN_VERSIONS[engine]).contains(version, prereleases=False)


def require_known_version(engine: str, known: str = "") -> None:
    """Before any part of the engine is imported, which could fail and not say why."""
    if not has_known_version(engine, known):
        raise RuntimeError(  # vLLM would bury a ValueError in a dump of its configuration.
            f"poolkv cannot work with {engine} {_version_of(engine)}: this backend relies on "
            "private parts, and a version that it does not know could give wrong tokens. Install a "
            f"release of '{engine}{known or KNOWN_VERSIONS[engine]}'"
        )


def _version_of(engine: str) -> str:
    """Of the code that runs, which need not be that of the installed package of this name."""
    return str(import_module(engine).__version__)
