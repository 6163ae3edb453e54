"""Names an engine's code by its bytes, since a patch or a plugin leaves its version as it was."""

from __future__ import annotations

import hashlib
import sys
from functools import cache
from importlib.metadata import entry_points
from pathlib import Path

from poolkv.integrations._cache import fingerprint

# Some kernels are compiled from these as the engine runs.
_SUFFIXES = frozenset({".py", ".so", ".cc", ".cpp", ".cu", ".cuh", ".h", ".hpp"})


def digest_code(engine: str, *plugin_groups: str) -> dict[str, str]:
    """By package: the engine's, and that of each plugin that it has loaded, but for poolkv's."""
    plugins = (each.module for group in plugin_groups for each in entry_points(group=group))
    packages = {engine, *(each.partition(".")[0] for each in plugins if each in sys.modules)}
    return {name: _digest_package(name) for name in packages - {"poolkv"}}


@cache
def digest_module(name: str) -> str:
    """Empty if it has no file."""
    file = Path(getattr(sys.modules.get(name), "__file__", None) or "")
    return _digest_file(file) if file.is_file() else ""


@cache
def _digest_package(name: str) -> str:
    files = {
        str(file.relative_to(folder)): _digest_file(file)
        for folder in getattr(sys.modules[name], "__path__", ())
        for file in Path(folder).rglob("*")
        if file.suffix in _SUFFIXES and file.is_file()
    }
    return fingerprint(files or digest_module(name))


def _digest_file(file: Path) -> str:
    with file.open("rb") as opened:
        return hashlib.file_digest(opened, "sha256").hexdigest()
