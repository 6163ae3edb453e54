"""Names what a model's folder decides, beside its weights: its preprocessors and its remote code.

Those are read in processes that we cannot see into. So an engine's name has this digest twice, from
before and from after its loading, and one whose folder changed meanwhile matches neither version.
"""

from __future__ import annotations

import json
import posixpath
import re
from pathlib import Path
from typing import Any

from transformers.utils.hub import cached_file

from poolkv.integrations._cache import fingerprint

ORIGIN_FIELDS = ("_commit_hash", "_name_or_path", "transformers_version")
"""Where a configuration came from, as Transformers notes in each part of it."""

_PREPROCESSORS = (
    "preprocessor_config.json",
    "processor_config.json",
    "video_preprocessor_config.json",
)
_RELATIVE_IMPORT = re.compile(r"^\s*from\s+\.(\.*)([\w.]*)\s+import\s+(\w*)", re.MULTILINE)


def digest_files(
    model: str, revision: str | None, runs_its_code: bool, code_revision: str | None = None
) -> str:
    """`model` is a folder, or a repository on the hub."""
    settings = [_read(model, name, revision) for name in _PREPROCESSORS]
    code: dict[tuple[str, str], str] = {}

    def add_module(source: str, path: str) -> None:
        if (source, path) not in code:
            at = code_revision or (revision if source == model else None)
            code[source, path] = _read(source, f"{path}.py", at)
            for up, module, name in _RELATIVE_IMPORT.findall(code[source, path]):
                relative = "../" * (1 + len(up)) + (module or name).replace(".", "/")
                add_module(source, posixpath.normpath(f"{path}/{relative}"))

    def add_classes(part: dict[str, Any]) -> dict[str, Any]:
        for reference in part.get("auto_map", {}).values():
            if isinstance(reference, str):  # As "module.Class", or "repository--module.Class".
                source, _, name = reference.rpartition("--")
                add_module(source or model, name.rpartition(".")[0])
        return part

    if runs_its_code:
        for text in filter(None, [_read(model, "config.json", revision), *settings]):
            json.loads(text, object_hook=add_classes)
    return fingerprint([settings, [*code.values()]])


def without_origin(config: dict[str, Any]) -> dict[str, Any]:
    return {
        name: without_origin(each) if isinstance(each, dict) else each
        for name, each in config.items()
        if name not in ORIGIN_FIELDS
    }


def _read(source: str, name: str, revision: str | None) -> str:
    """Empty if there is no such file."""
    try:
        return Path(cached_file(source, name, revision=revision) or "").read_text(errors="replace")
    except (OSError, ValueError):
        return ""
