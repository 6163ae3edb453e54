"""The recorded bytes of every message and file. CONTRIBUTING.md says how to change them."""

import re
from pathlib import Path

import pytest

from harness import BIN, ROOT, output_of
from released import RELEASE_0_1, RELEASE_0_2, RELEASE_0_3, RELEASE_0_4

FORMATS = re.findall(r"^  k(\d+) = ", (ROOT / "src/base/format.h").read_text(), re.MULTILINE)
# A template's parameter, what never leaves its process, and a kept pool's own layout.
NOT_IN_A_FORMAT = {"T", "RaftOutput", "PoolNote", "WorkerNote"}
# Release 0.4 put these behind a witness record, where they are now ignored.
NO_LONGER_STORED = ("owner::RunNote ", "owner::StoredRunNotes ")


def recorded(number: str) -> list[str]:
    return (ROOT / f"tests/formats/format-{number}.txt").read_text().splitlines()


def printed(program: Path, *arguments: str) -> list[str]:
    return output_of(str(program), *arguments).decode().splitlines()


def bytes_of(record: list[str]) -> list[str]:
    """Types and fields may be renamed."""
    return [line.rpartition("=")[2] for line in record]


@pytest.mark.parametrize("number", FORMATS)
def test_each_format_is_as_recorded(number: str) -> None:
    assert printed(BIN.parent / "test-bin/record-format", number) == recorded(number)


def test_the_record_of_format_10_has_the_bytes_of_release_0_1() -> None:
    assert bytes_of(recorded("10")) == bytes_of(printed(RELEASE_0_1 / "bin/record-format"))


@pytest.mark.parametrize(
    ("number", "release"), [("11", RELEASE_0_2), ("12", RELEASE_0_3), ("13", RELEASE_0_4)]
)
def test_a_later_formats_record_has_the_bytes_of_its_release(number: str, release: Path) -> None:
    released = printed(release / "bin/record-format", number)
    still_used = [line for line in released if not line.startswith(NO_LONGER_STORED)]
    assert bytes_of(recorded(number)) == bytes_of(still_used)


def test_every_type_that_a_program_decodes_is_recorded() -> None:
    sources = "".join(path.read_text() for path in (ROOT / "src").rglob("*.[ch]*"))
    decoded = set(re.findall(r"\bdecode\w*<(?:\w+::)*([A-Z]\w*)>", sources))
    assert {"ToMaster", "Manifest", "Piece"} <= decoded
    names = set(re.findall(r"\w+", " ".join(recorded(FORMATS[-1]))))
    assert decoded - names == NOT_IN_A_FORMAT
