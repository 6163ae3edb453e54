"""The programs and the Python package of release 0.1, and 0.2's. `make released` builds them."""

import os
from pathlib import Path
from typing import Protocol

RELEASED = Path(__file__).resolve().parent.parent / "build/released"
RELEASED_BIN = RELEASED / "bin"
RELEASED_PYTHON = RELEASED / "python"
RELEASED_SOURCE = RELEASED / "source"
RELEASED_VERSION = "0.1.0"
RELEASE_0_2 = RELEASED.with_name("released-0.2")
RELEASE_0_3 = RELEASED.with_name("released-0.3")


# For a script with a `store` of 0.1, whose host has "key": waits until its owner verifies for it.
AWAIT_END_OF_HITS = """
import time
try:
    while store.get("key", timeout=0):
        time.sleep(0.02)
except poolkv.Retry:
    pass
"""


def with_client(release: str) -> dict[str, str]:
    """The environment for a Python whose `poolkv` is of "0.1", "0.2" or the "newest"."""
    if release == "newest":
        return dict(os.environ)
    package = {"0.1": RELEASED_PYTHON, "0.2": RELEASE_0_2 / "python"}[release]
    return os.environ | {"PYTHONPATH": str(package)}


class Daemon(Protocol):
    argv: list[str]


def use_programs(daemon: Daemon, folder: Path) -> None:
    """From its next start on, the daemon runs the program in this folder."""
    for place, word in enumerate(daemon.argv):
        if (name := Path(word).name) in ("poolkv-master", "poolkv-owner", "poolkv-keeper"):
            daemon.argv[place] = str(folder / name)
