"""Other builds of an engine, made from the installed one."""

import importlib.util
import shutil
from pathlib import Path


def edited_build(engine: str, folder: Path, edits: dict[str, str]) -> Path:
    """Appends to some files, and links to the rest. Gives the folder, for the head of the path."""
    source = Path(importlib.util.find_spec(engine).origin).parent
    shutil.copytree(
        source,
        folder / engine,
        ignore=shutil.ignore_patterns("__pycache__"),
        copy_function=lambda file, link: Path(link).symlink_to(file),
    )
    for path, more in edits.items():
        (folder / engine / path).unlink()
        (folder / engine / path).write_text(f"{(source / path).read_text()}\n{more}\n")
    return folder
