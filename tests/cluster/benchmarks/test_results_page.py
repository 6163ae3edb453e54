"""The rendering of docs/results.md and its chart. Nothing is measured here."""

import json
import subprocess
import sys
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

import pytest

from harness import ROOT

WRITTEN = ("results.md", "images/results.svg", "results.jsonl")


def replay(
    p99: float, hits: float = 1, wrong_answers: int = 0, stolen: float = 0, thrift: float = 0.8
) -> list[float]:
    return [1, p99, 3, 16.5, 5, 20, hits, 25, 0, thrift, stolen, 0, wrong_answers]


Lines = list[Any]
PLAIN, MEMCACHED_TLS = "poolkv, plain", "memcached, TLS"


def record(workload: str = "chat", commit: str = "abc", **stores: list[float] | None) -> Lines:
    """One round."""
    parts = {
        workload: {"poolkv": replay(3)} | stores,
        "masters": [1_600_000, 300_000, 0, 1, 4, 2, 9, 0, 0],
        "cold": [0.4, 4, 2, 3, 1.1, 2],
        "prefix": [9, 10],
        "limits": [[[1, 0.5], [32, 2.5]], 20, 0.02],
    }
    origin = {"commit": commit, "machine": ["A processor", 32, 128, "6.1"]}
    return [origin | {"part": part, "figures": figures} for part, figures in parts.items()]


def render(docs: Path, *records: Lines) -> subprocess.CompletedProcess[str]:
    files = [docs / f"{number}.jsonl" for number in range(len(records))]
    for file, lines in zip(files, records, strict=True):
        file.write_text("\n".join(map(json.dumps, lines)))
    command = [sys.executable, "-m", "bench.results", "render", "--docs", docs, *files]
    return subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=False)


def page(docs: Path, *records: Lines) -> str:
    assert not render(docs, *records).stderr
    return (docs / "results.md").read_text(encoding="utf-8")


def test_the_manual_has_just_what_its_records_give(tmp_path: Path) -> None:
    lines = (ROOT / "docs/results.jsonl").read_text().splitlines()
    assert len(page(tmp_path, [*map(json.loads, lines)]).split()) <= 1200
    for name in WRITTEN:
        assert (tmp_path / name).read_bytes() == (ROOT / "docs" / name).read_bytes(), (
            "run `python3 -m bench.results render docs/results.jsonl`"
        )


def test_the_worst_run_is_shown_and_misses_an_aim_by_itself(tmp_path: Path) -> None:
    ours = [replay(3, hits=1), replay(5, hits=0.98), replay(2, hits=1.1)]
    peers = {"memcached": replay(20), "Valkey": replay(10), "Mooncake": replay(30)}
    peers |= {PLAIN: replay(2, thrift=1), MEMCACHED_TLS: replay(60, thrift=0.32)}
    text = page(tmp_path, *(record("chat", "abc", poolkv=run, **peers) for run in ours))
    assert "**poolkv**, 25% local | 1/3 (5) | 5/20 | 1 | 0.8 |" in text
    assert "| Restore p99, of memcached's | ≤0.5: 0.15 (0.25) |" in text
    assert "of the best peer's | **≤0.4: 0.3 (0.5)** |" in text
    assert "| Hits | ≥0.97: 1 (0.98) |" in text
    assert "of plain links' | **≥0.85: 0.8** |" in text
    assert "with TLS | ≥2: 2.5 |" in text
    assert "of memcached's | **≥1.25: 1** |" in text
    assert "sealed copy **≤3: 4**" in text
    assert "sealed rate ≥0.8: 0.9" in text
    assert "mean restore, 16.5 MiB | 3 | Sealed copy | 1.5 | 2 |" in text
    assert "Cores **≤8: 9**" in text
    assert "It meets 11 of [the 17 aims" in text
    assert "No request failed or got a wrong answer." in text


def test_wrong_answers_stolen_time_and_missing_peers_are_told(tmp_path: Path) -> None:
    text = page(tmp_path, record(poolkv=replay(3, wrong_answers=2, stolen=3), memcached=None))
    assert "In 1 of 1 runs the machine's host took more than a core" in text
    assert "**Wrong answers** of poolkv: 2." in text
    assert "Broken runs of memcached: 1." in text
    assert "of the best peer's | ≤0.4: not measured |" in text


def test_a_wide_fleet_is_held_to_few_local_hits(tmp_path: Path) -> None:
    assert "| Local hits, % | **≤10: 25** |" in page(tmp_path, record("agents-wide"))


def test_parts_that_were_measured_apart_make_the_same_rounds(tmp_path: Path) -> None:
    first, second = record(poolkv=replay(3), memcached=replay(6)), record(poolkv=replay(9))
    by_part = [[*lines] for lines in zip(first, second, strict=True)]
    assert page(tmp_path, *by_part[::-1]) == page(tmp_path, first, second)


def test_a_traces_name_stays_text(tmp_path: Path) -> None:
    assert "| `<a>&\\|b`: **poolkv**," in page(tmp_path, record(workload="<a>&|b"))
    assert "<a>&|b" in ElementTree.parse(tmp_path / "images/results.svg").getroot().itertext()


@pytest.mark.parametrize(
    ("other", "words"),
    [
        (record(commit="def"), "of one commit"),
        (record("agents"), "equally often"),
        (record()[:-1], "equally often"),
        ([[]], "line 6"),
    ],
)
def test_rounds_that_do_not_belong_together_are_refused(
    tmp_path: Path, other: Lines, words: str
) -> None:
    assert words in render(tmp_path, record(), other).stderr
    assert not (tmp_path / "results.md").exists()


def test_a_part_that_does_not_exist_is_refused_before_any_runs() -> None:
    command = [sys.executable, "-m", "bench.results", "measure", "--commit=a", "--parts=limits,b"]
    ran = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=False)
    assert not ran.stdout and "b is not a part; there are chat, limits" in ran.stderr
