"""Names an engine's code by its bytes, since a patch or a plugin leaves its version as it was."""

from __future__ import annotations

import hashlib
import inspect
import logging
import os
import secrets
import sys
import time
from functools import cache
from importlib.metadata import entry_points
from pathlib import Path

from poolkv.integrations._cache import fingerprint

# Some kernels are compiled from these as the engine runs.
_SUFFIXES = frozenset({".py", ".so", ".cc", ".cpp", ".cu", ".cuh", ".h", ".hpp"})

_log = logging.getLogger("poolkv")


def _start_of_process() -> float:
    ticks = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19])
    booted = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
    return booted + (ticks + 1) / os.sysconf("SC_CLK_TCK")


_STARTED = _start_of_process()  # A forked worker inherits it, as it does the code.


def digest_code(engine: str, *plugin_groups: str) -> dict[str, str]:
    """By package: the engine's, and that of each plugin that it has loaded, but for poolkv's."""
    plugins = (each.module for group in plugin_groups for each in entry_points(group=group))
    packages = {engine, *(each.partition(".")[0] for each in plugins if each in sys.modules)}
    return {name: _digest_package(name) for name in packages - {"poolkv"}}


def digest_class(kind: type) -> list[str]:
    """Its module, and those from which its methods come, as a patch's do."""
    bases = (each for each in kind.__mro__ if not each.__module__.startswith("torch."))
    methods = (each for base in bases for each in vars(base).values() if inspect.isfunction(each))
    modules = {kind.__module__, *(each.__globals__.get("__name__", "") for each in methods)}
    return [*map(_digest_module, modules)]


@cache
def _digest_module(name: str) -> str:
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
    return fingerprint(files or _digest_module(name))


def _digest_file(file: Path) -> str:
    with file.open("rb") as opened:
        digest = hashlib.file_digest(opened, "sha256").hexdigest()
    if file.stat().st_ctime <= _STARTED:
        return digest
    _log.warning("%s has changed since the start, so this server shares with no other", file)
    return secrets.token_hex()  # What was imported may have been either.
