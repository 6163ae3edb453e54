"""Finds the functions and classes that have been replaced in memory, where no file shows it.

Only what is out of place is listed, so it does not matter which modules a server has imported yet.
"""

from __future__ import annotations

import re
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial, partialmethod
from inspect import getattr_static
from types import BuiltinFunctionType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any

import torch

from poolkv.integrations._cache import fingerprint
from poolkv.integrations._code import digest_module, file_of, imports_of, named_packages

_WRAPPED_BY = {
    MethodType: "__func__",
    classmethod: "__func__",
    staticmethod: "__func__",
    partial: "func",
    partialmethod: "func",
    property: "fget",
}
_MOST_WRAPPERS = 16


def find_patches() -> dict[str, str]:
    """After `digest_code`. A digest of each, by the name that it has taken."""
    packages = {*named_packages}
    modules = {name: _names_in(each) for name, each in [*sys.modules.items()]}
    imported = {*packages, "poolkv", *sys.stdlib_module_names}.union(*map(imports_of, packages))
    imported.discard("__main__")
    passed_on = {  # As FastAPI does Starlette's classes.
        id(each)
        for name, names in modules.items()
        if _package_of(name) in imported.difference(packages)
        for each in names.values()
    }
    patches = {}
    for module, names in modules.items():
        for name, value in _members(module, names) if _package_of(module) in packages else ():
            parts = [*_unwrap(value)]
            foreign = [each for each in parts if _package_of(_module_of(each)) not in imported]
            if (foreign and id(value) not in passed_on) or _displaces_a_def(module, name, value):
                facts = [[_describe(each), _numbers_in(each)] for each in foreign or parts]
                patches[f"{module}.{name}"] = fingerprint(facts)
    for name in ("_global_forward_pre_hooks", "_global_forward_hooks"):
        if hooks := _of_others(getattr(torch.nn.modules.module, name).values()):
            patches[name] = fingerprint(hooks)
    return patches


def find_hooks(layer: Any) -> list[object]:
    """What others than the engine and its libraries have added to this one layer."""
    own = vars(layer)
    added = [*own["_forward_pre_hooks"].values(), own.get("forward")]
    return _of_others([*added, *own["_forward_hooks"].values()])


def _of_others(hooks: Iterable[object]) -> list[object]:
    parts = (part for each in hooks for part in _unwrap(each))
    return [
        _describe(each)
        for each in parts
        if (package := _package_of(_module_of(each))) not in named_packages
        and (package == "__main__" or package not in sys.stdlib_module_names)
    ]


def _names_in(module: object) -> dict[str, Any]:
    """Many modules import others when they are asked for an attribute."""
    is_module = issubclass(type(module), ModuleType)
    return dict(object.__getattribute__(module, "__dict__")) if is_module else {}


def _members(module: str, names: dict[str, Any]) -> Iterator[tuple[str, Any]]:
    for name, value in names.items():
        if not name.startswith(("__", "@")):
            yield name, value
        if issubclass(type(value), type) and _module_of(value) == module:
            yield from ((f"{name}.{each}", member) for each, member in [*vars(value).items()])


def _unwrap(value: Any) -> Iterator[Any]:
    for _ in range(_MOST_WRAPPERS):
        if not (callable(value) or type(value) in _WRAPPED_BY):
            return
        yield value
        if type(value) is FunctionType:
            value = vars(value).get("__wrapped__")
        elif type(value) in _WRAPPED_BY:
            value = getattr(value, _WRAPPED_BY[type(value)])
        elif issubclass(type(value), type):
            return
        else:
            value = getattr_static(value, "__wrapped__", None)


def _module_of(value: Any) -> str:
    if type(value) is FunctionType:  # `wraps` changes its `__module__`.
        name = value.__globals__.get("__name__")
    else:
        name = vars(value if issubclass(type(value), type) else type(value)).get("__module__")
    return name if type(name) is str and name in sys.modules else "builtins"


def _package_of(module: str) -> str:
    return module.partition(".")[0]


def _displaces_a_def(module: str, name: str, value: Any) -> bool:
    """Such a patch brings no code of its own."""
    is_neighbor = type(value) is FunctionType and _module_of(value) == module
    is_alias = (is_neighbor or type(value) is BuiltinFunctionType) and value.__name__ != name
    if not (is_alias or type(value) is partial) or "." in name or not (file := file_of(module)):
        return False
    source = file.read_text(errors="replace")
    before, found, _ = f"\n\n{source}".partition(f"\ndef {name}(")
    is_decorated = "\n@" in before[before.rfind("\n\n") :]
    return bool(found) and not (is_decorated or re.search(rf"\b{name} = ", source))


def _describe(value: Any) -> object:
    if type(value) is FunctionType:
        what = _instructions(value.__code__)  # It may have no file.
    else:
        has_name = issubclass(type(value), type | BuiltinFunctionType)
        what = (value if has_name else type(value)).__qualname__
    return [what, digest_module(_module_of(value))]


def _instructions(code: object) -> object:
    if isinstance(code, CodeType):
        return [code.co_code.hex(), code.co_names, *map(_instructions, code.co_consts)]
    return sorted(map(repr, code)) if isinstance(code, frozenset) else repr(code)


def _numbers_in(value: Any) -> list[object]:
    """Those with which it was made."""
    given = []
    if type(value) is partial:
        given += [*value.args, *value.keywords.values()]
    elif type(value) is FunctionType:
        given += [*(value.__defaults__ or ()), *(value.__kwdefaults__ or {}).values()]
        for cell in value.__closure__ or ():
            with suppress(ValueError):  # It is empty.
                given.append(cell.cell_contents)
    return [each for each in given if type(each) in (bool, int, float)]
