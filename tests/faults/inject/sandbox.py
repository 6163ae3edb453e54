"""Namespaces of the run's own, so that its addresses, mounts and processes all end with it."""

import contextlib
import os
import subprocess
import sys
import tempfile
from pathlib import Path

UNSHARE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
INSIDE = "POOLKV_FAULTS_SANDBOX"


class Unsupported(Exception):
    """This machine does not let us do that fault."""


def shell(*command, stdin: str | None = None) -> str:
    words = [str(word) for word in command]
    try:
        return subprocess.run(words, input=stdin, capture_output=True, text=True, check=True).stdout
    except FileNotFoundError as error:
        raise Unsupported(f"{words[0]} is not installed") from error
    except subprocess.CalledProcessError as error:
        raise Unsupported(f"`{' '.join(words)}` said: {error.stderr.strip()}") from error


def enter():
    """Starts this program again inside new namespaces, if that is permitted."""
    if INSIDE in os.environ:
        shell("mount", "-t", "tmpfs", "-o", "mode=755", "scratch", "/run")
        return
    try:
        shell(*UNSHARE, "true")
    except Unsupported:
        return
    os.execvpe(
        UNSHARE[0], [*UNSHARE, sys.executable, *sys.orig_argv[1:]], {**os.environ, INSIDE: ""}
    )


def require():
    if INSIDE not in os.environ:
        raise Unsupported("making namespaces is not permitted here; it needs root")


@contextlib.contextmanager
def scratch():
    """A folder with a short path, as Unix sockets need."""
    if INSIDE in os.environ:
        yield Path("/run")
        return
    with tempfile.TemporaryDirectory() as folder:
        yield Path(folder)
