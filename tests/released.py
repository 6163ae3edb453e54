"""The programs and the Python package of release 0.1, which `make released` builds."""

from pathlib import Path

from harness import ROOT, Node

RELEASED = ROOT / "build/released"
RELEASED_BIN = RELEASED / "bin"
RELEASED_PYTHON = RELEASED / "python"


def use_programs(node: Node, folder: Path) -> None:
    """From its next restart on, the node runs the program in this folder."""
    node.argv[0] = str(folder / Path(node.argv[0]).name)
