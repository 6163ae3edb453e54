"""Shows why two servers share no blocks, from their logs. It exits with 1 if they differ."""

from __future__ import annotations

import argparse
import json
import logging
import re
import sys
from collections.abc import Iterable, Iterator

from poolkv.integrations._equal_builds import VARIABLE

LOG_MARK = "poolkv's keys cover "

# A key has only the name of a build. The log also has the code for which that stands.
_BUILD = re.compile(r"(as_given|as_built|ranks\.\d+)\.build")
_CODE = "code."


def write_facts(log: logging.Logger, **parts: object) -> None:
    """A server calls this with all that goes into its keys."""
    for name, facts in parts.items():
        log.info("%s%s", LOG_MARK, json.dumps({name: facts}, sort_keys=True, default=str))


def read_facts(log: Iterable[str]) -> dict[str, str]:
    """By their paths. A later line replaces an earlier one about the same part."""
    parts = {}
    for line in log:
        if LOG_MARK in line:
            parts.update(json.JSONDecoder().raw_decode(line.partition(LOG_MARK)[2])[0])
    if not parts:
        raise ValueError(f'it has no line with "{LOG_MARK}": give all of it, at level INFO')
    return {path: fact for name, part in parts.items() for path, fact in _leaves(name, part)}


def differences(first: dict[str, str], second: dict[str, str]) -> list[str]:
    return [
        f"{path}: {first.get(path, '(absent)')} | {second.get(path, '(absent)')}"
        for path in _differing_paths(first, second)
    ]


def declaration(first: dict[str, str], second: dict[str, str]) -> str:
    """What would let the second share with the first. Empty if more than their builds differ."""
    paths = _differing_paths(first, second)
    causes = [each for each in paths if each != "name" and not each.startswith(_CODE)]
    if not all(_BUILD.fullmatch(each) and each in first and each in second for each in causes):
        return ""
    return ",".join(sorted({f"{second[path]}={first[path]}" for path in causes}))


def _differing_paths(first: dict[str, str], second: dict[str, str]) -> list[str]:
    paths = [path for path in first | second if first.get(path) != second.get(path)]
    if any(map(_BUILD.fullmatch, paths)):
        return paths
    return [each for each in paths if not each.startswith(_CODE)]  # They are declared equal.


def _leaves(path: str, value: object) -> Iterator[tuple[str, str]]:
    if value and isinstance(value, dict | list):
        for name, each in value.items() if isinstance(value, dict) else enumerate(value):
            yield from _leaves(f"{path}.{name}", each)
    else:
        yield path, str(value)


def main() -> None:
    parser = argparse.ArgumentParser("python -m poolkv.integrations.differences", None, __doc__)
    parser.add_argument("logs", nargs=2, metavar="LOG")
    facts = []
    for path in parser.parse_args().logs:
        try:
            with open(path, errors="replace") as log:
                facts.append(read_facts(log))
        except (OSError, TypeError, ValueError) as error:
            parser.error(f"cannot use {path}: {error}")
    found = differences(*facts)
    print("\n".join(found) or "These servers give a block the same key.")
    if pairs := declaration(*facts):
        print("If you know that both builds compute the same bytes, start the second with")
        print(f"{VARIABLE}={pairs}")
    sys.exit(1 if found else 0)


if __name__ == "__main__":
    main()
