"""Names an engine's code by its bytes, since a patch or a plugin leaves its version as it was."""

from __future__ import annotations

import hashlib
import inspect
import logging
import os
import re
import secrets
import sys
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cache
from importlib.machinery import PathFinder
from importlib.metadata import distributions, entry_points
from importlib.util import find_spec
from itertools import filterfalse
from pathlib import Path

from poolkv.integrations._cache import fingerprint

# Some kernels are compiled from these as the engine runs.
_SUFFIXES = (".py", ".so", ".cc", ".cpp", ".cu", ".cuh", ".h", ".hpp")
_IMPORTS = (
    re.compile(rb"\n *import (\w+)"),
    re.compile(rb"from (\w+)[\w.]* import "),
    re.compile(rb"_module\(\s*[\"'](\w+)"),
)
# A key covers every other library that uses PyTorch.
_HARMLESS_LIBRARIES = (
    *("llguidance", "lmformatenforcer", "outlines", "outlines_core", "xgrammar"),  # Choose tokens.
    *(
        "fastsafetensors",
        "huggingface_hub",
        "runai_model_streamer",
        "safetensors",
    ),  # Bring weights.
    *("mooncake", "nixl", "poolkv", "ray"),  # Move pages, or processes.
    "lmcache",  # The keys of its chunks cover it, and no others need to.
    "transformers_modules",  # A cache of all models' remote code. `digest_files` covers this one's.
    *("__main__", "datasets", "depyf", "sympy"),  # For tools, and for shapes.
)
_HASHING_THREADS = 8

_log = logging.getLogger("poolkv")


def _start_of_process() -> float:
    ticks = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19])
    booted = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
    return booted + (ticks + 1) / os.sysconf("SC_CLK_TCK")


_STARTED = _start_of_process()  # A forked worker inherits it, as it does the code.


named_packages: set[str] = set()
"""The engine and its libraries, once `digest_code` has named them."""


def digest_code(engine: str, *plugin_groups: str) -> dict[str, str]:
    """By package: the engine, each plugin that it has loaded but poolkv, and their libraries."""
    plugins = (each.module for group in plugin_groups for each in entry_points(group=group))
    packages = {engine, *(each.partition(".")[0] for each in plugins if each in sys.modules)}
    packages.discard("poolkv")
    of_plugins = (each for plugin in packages - {engine} for each in imports_of(plugin))
    imported = {*filterfalse(_is_stray, imports_of(engine)), *of_plugins}
    libraries = {*filter(_may_compute_pages, imported - packages)}
    named_packages.update([engine, *libraries & imports_of(engine)])
    return {**_digest_packages(frozenset(packages), frozenset(libraries))}


def digest_package(package: str) -> str:
    return _digest_packages(frozenset([package]), frozenset())[package]


def may_be_read(variable: str, packages: Iterable[str]) -> bool:
    """Whether they or any loaded module name it, or a prefix of it that is longer than one word."""
    return _is_named(variable, frozenset(packages))


@cache
def _is_named(variable: str, packages: frozenset[str]) -> bool:
    name = os.fsencode(variable)
    words = re.compile(re.escape(name.partition(b"_")[0]) + rb"_\w+")
    files = {file for package in packages for file in _files_of(package).values()}
    files.update(map(str, filter(None, map(file_of, [*sys.modules]))))
    return any(
        word == name or (word.endswith(b"_") and name.startswith(word))
        for file in sorted(files, key=os.path.getsize)
        for word in words.findall(_read(file))
    )


def _read(file: str) -> bytes:
    with open(file, "rb", buffering=0) as opened:
        return opened.read()


def _sources_of(package: str) -> Iterator[bytes]:
    return (_read(each) for each in _files_of(package).values() if each.endswith(".py"))


def _imports_in(sources: Iterable[bytes]) -> Iterator[str]:
    texts = (b"\n" + each for each in sources)
    return (name.decode() for text in texts for form in _IMPORTS for name in form.findall(text))


@cache
def imports_of(package: str) -> frozenset[str]:
    """By its source, since servers that are equal import some modules at different times."""
    return frozenset(_imports_in(_sources_of(package)))


def _is_stray(package: str) -> bool:
    """An engine's source has so many names that a script beside the launcher may bear one."""
    if package in sys.modules or package in _installed_packages():
        return False
    finders = (each for each in sys.meta_path if each is not PathFinder)
    with suppress(ImportError):  # Some finders forbid a name.
        if any(each.find_spec(package, None) for each in finders if hasattr(each, "find_spec")):
            return False
    return not PathFinder.find_spec(package, _path_without_launcher())


def _path_without_launcher() -> list[str]:
    """Its folder stays if something else has put it there too, as an editable install may."""
    path = [*map(os.path.realpath, sys.path)]
    scripts = [] if getattr(sys.modules["__main__"], "__spec__", None) else sys.argv[:1]  # Not -m.
    for folder in [
        *(str(Path(each).resolve().parent) for each in scripts if each),
        str(Path.cwd()),
    ]:
        if folder in path and not sys.flags.safe_path:
            path.remove(folder)
            break
    return path


@cache
def _may_compute_pages(package: str) -> bool:
    if package in sys.stdlib_module_names or package in _HARMLESS_LIBRARIES:
        return False
    likely = (each for each in _sources_of(package) if b"torch" in each)
    return package in ("numba", "numpy") or "torch" in _imports_in(likely)


def digest_class(kind: type) -> list[str]:
    """Its module, and those from which its methods come, as a patch's do."""
    bases = (each for each in kind.__mro__ if not each.__module__.startswith("torch."))
    methods = (each for base in bases for each in vars(base).values() if inspect.isfunction(each))
    modules = {kind.__module__, *(each.__globals__.get("__name__", "") for each in methods)}
    return [*map(digest_module, modules)]


def file_of(module: str) -> Path | None:
    file = inspect.getattr_static(sys.modules.get(module), "__file__", None)
    return Path(file) if isinstance(file, str) and Path(file).is_file() else None


@cache
def digest_module(name: str) -> str:
    """Empty if it has no file."""
    # Transformers makes these copies as the engine starts. `digest_files` watches the originals.
    is_a_copy = name.startswith("transformers_modules.")
    return _digest_file(str(file), is_a_copy) if (file := file_of(name)) else ""


@cache
def _digest_packages(packages: frozenset[str], libraries: frozenset[str]) -> dict[str, str]:
    files = {name: _files_of(name) for name in packages}
    files |= {name: _without_built_files(_files_of(name)) for name in libraries}
    paths = [file for each in files.values() for file in each.values()]
    # Binaries have nearly all the bytes. Over small files, threads would fight for the GIL.
    with ThreadPoolExecutor(_HASHING_THREADS) as threads:
        begun = {each: threads.submit(_digest_file, each) for each in paths if each.endswith(".so")}
        digests = {each: _digest_file(each) for each in paths if each not in begun}
        digests |= {each: digest.result() for each, digest in begun.items()}
    return {
        package: fingerprint({name: digests[file] for name, file in each.items()})
        for package, each in files.items()
    }


@cache
def _installed_packages() -> frozenset[str]:
    files = (each for folder in sys.path for each in _installed_in(folder))
    listed = (
        each.read_text("top_level.txt") or str(each.name).lower().replace("-", "_")
        for each in distributions()
    )
    return frozenset({each.partition("/")[0].partition(".")[0] for each in files}).union(
        *map(str.split, listed)
    )


def _without_built_files(files: dict[str, str]) -> dict[str, str]:
    """Some libraries build kernels into their own folders, as each is first needed.

    No distribution lists an editable library's source, so all of such a folder counts.
    """
    roots = {name: file.removesuffix(name) for name, file in files.items()}
    listed = {name for name, root in roots.items() if name in _installed_in(root)}
    installs = {roots[name] for name in listed}
    return {name: files[name] for name in files if name in listed or roots[name] not in installs}


@cache
def _installed_in(folder: str) -> frozenset[str]:
    records = (each.read_text(errors="replace") for each in Path(folder).glob("*-info/RECORD"))
    return frozenset(line.partition(",")[0] for each in records for line in each.splitlines())


@cache
def _files_of(package: str) -> dict[str, str]:
    """Without importing it. Each name is from the folder in which it is installed."""
    try:
        spec = find_spec(package)
    except (ImportError, ValueError):  # An engine's stand-in for one that is missing.
        return {}
    if not spec:
        return {}
    origins = [Path(spec.origin)] if spec.origin and Path(spec.origin).is_file() else []
    if spec.submodule_search_locations is None:
        return {file.name: str(file) for file in origins}
    # An editable install's finder need not name the folder of the source.
    folders = [*map(Path, spec.submodule_search_locations)]
    folders += [each.parent for each in origins if each.stem == "__init__"]
    return {
        folder.name + file.removeprefix(str(folder)): file
        for folder in dict.fromkeys(folders)
        for file in _files_under(folder)
    }


def _files_under(folder: Path) -> Iterator[str]:
    """As strings, since `Path` would take longer than the hashing."""
    files = (f"{at}/{name}" for at, _, names in os.walk(folder) for name in names)
    return (each for each in files if each.endswith(_SUFFIXES) and os.path.isfile(each))


def _digest_file(file: str, may_be_new: bool = False) -> str:
    with open(file, "rb", buffering=0) as opened:
        digest = hashlib.file_digest(opened, "sha256").hexdigest()
    if may_be_new or os.stat(file).st_ctime <= _STARTED:
        return digest
    _log.warning("%s has changed since the start, so this server shares with no other", file)
    return secrets.token_hex()  # What was imported may have been either.
