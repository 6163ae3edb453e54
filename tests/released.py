"""The programs and the Python packages of earlier releases. `make released` builds them."""

import os
from pathlib import Path
from typing import Protocol

RELEASE_0_1 = Path(__file__).resolve().parent.parent / "build/released"
RELEASE_0_2 = RELEASE_0_1.with_name("released-0.2")
RELEASE_0_3 = RELEASE_0_1.with_name("released-0.3")
RELEASE_0_4 = RELEASE_0_1.with_name("released-0.4")
RELEASES = {"0.1": RELEASE_0_1, "0.2": RELEASE_0_2, "0.3": RELEASE_0_3, "0.4": RELEASE_0_4}

# The last release, which alone runs beside this one.
RELEASED_BIN = RELEASE_0_4 / "bin"
RELEASED_SOURCE = RELEASE_0_4 / "source"
RELEASED_VERSION = "0.4.0"


def package_of(release: str) -> Path:
    """For PYTHONPATH. Were it missing there, Python would quietly take the newest client."""
    folder = RELEASES[release] / "python"
    assert any(folder.glob("poolkv/_core*.so")), f"{release} is not built; run `make released`"
    return folder


def with_client(release: str) -> dict[str, str]:
    """The environment for a Python whose `poolkv` is of that release, or the "newest"."""
    if release == "newest":
        return dict(os.environ)
    return os.environ | {"PYTHONPATH": str(package_of(release))}


class Daemon(Protocol):
    argv: list[str]


def use_programs(daemon: Daemon, folder: Path) -> None:
    """From its next start on, the daemon runs the program in this folder."""
    for place, word in enumerate(daemon.argv):
        if (name := Path(word).name) in ("poolkv-master", "poolkv-owner", "poolkv-keeper"):
            daemon.argv[place] = str(folder / name)
