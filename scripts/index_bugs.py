"""Writes journal/bugs/README.md from the titles of the files beside it, or checks it."""

import argparse
import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
FOLDER = ROOT / "journal/bugs"
INDEX = FOLDER / "README.md"
HEAD = """\
# The bugs

Each bug has a file: how it showed, its cause, the fix, its tests and its cost.
[The known issues](../../docs/operating/known-issues.md#open-bugs) say which are open.
`make format` writes this page.
"""


def number_of(entry: Path) -> str | None:
    found = re.match(r"(K?)0*(\d+)-", entry.name)
    return found[1] + found[2] if found else None


def place_of(entry: Path) -> tuple[int, int, str]:
    """Plain numbers come first, then those with a K, and then the bugs without a number."""
    number = number_of(entry)
    if number is None:
        return 2, 0, entry.name
    return int(number.startswith("K")), int(number.removeprefix("K")), entry.name


def index() -> str:
    known_issues = (ROOT / "docs/operating/known-issues.md").read_text()
    open_bugs = set(re.findall(r"^\| (K?\d+) \|", known_issues, re.MULTILINE))
    sections: dict[str, list[str]] = {"Open": [], "Closed": []}
    for entry in sorted(set(FOLDER.glob("*.md")) - {INDEX}, key=place_of):
        title = entry.read_text().partition("\n")[0].removeprefix("# ")
        section = "Open" if number_of(entry) in open_bugs else "Closed"
        sections[section].append(f"- [{title}]({entry.name})\n")
    return HEAD + "".join(f"\n## {name}\n\n{''.join(rows)}" for name, rows in sections.items())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="fail if the page is out of date")
    if not parser.parse_args().check:
        INDEX.write_text(index())
    elif INDEX.read_text() != index():
        sys.exit(f"{INDEX.relative_to(ROOT)} is out of date: run `make format`")


if __name__ == "__main__":
    main()
