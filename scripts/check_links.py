"""Checks that each relative link in our Markdown leads to a file, and to its heading."""

import re
import subprocess
import sys
from collections.abc import Iterator
from functools import cache
from itertools import pairwise
from pathlib import Path

from markdown_it import MarkdownIt
from markdown_it.token import Token


@cache
def tokens_of(page: Path) -> list[Token]:
    return MarkdownIt("commonmark").enable("table").parse(page.read_text())


def anchors_of(page: Path) -> Iterator[str]:
    """As GitHub makes them."""
    tokens = tokens_of(page)
    for opening, heading in pairwise(tokens):
        if opening.type == "heading_open":
            text = "".join(part.content for part in heading.children or [])
            yield re.sub(r"[^\w\- ]", "", text.lower()).replace(" ", "-")


def links_in(page: Path) -> Iterator[str]:
    for token in tokens_of(page):
        for part in token.children or []:
            if (link := part.attrGet("href") or part.attrGet("src")) and ":" not in str(link):
                yield str(link)


def is_sound(page: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in anchors_of(target))


def main() -> int:
    names = subprocess.check_output(["git", "ls-files", "*.md"], text=True).splitlines()
    broken = [
        f"{page}: {link}"
        for page in map(Path, names)
        for link in links_in(page)
        if not is_sound(page, link)
    ]
    print(*broken, sep="\n", end="\n" if broken else "")
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
