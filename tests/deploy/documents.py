"""The tests run the documents' commands as they are written there."""

import re

from harness import ROOT


def code_blocks(document: str, heading: str) -> list[tuple[str, str]]:
    """The language and the text of each block under that heading."""
    section = (ROOT / document).read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    return re.findall(r"^```(\w+)\n(.*?)^```", section, re.MULTILINE | re.DOTALL)
