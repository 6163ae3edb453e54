"""A master's tables keep every key through a snapshot and a restart. Nothing asserts on speed."""

import json
from pathlib import Path

from harness import complaint, output_of


def test_the_tables_alone_give_every_key_back(tmp_path: Path) -> None:
    path = tmp_path / "table.json"
    output_of("poolkv-bench", "table", "--keys", 64_000, "--shards", 2, "--json", path)
    report = json.loads(path.read_text())
    assert report["wrong_answers"] == 0
    assert 36 < report["snapshot"]["bytes_per_key"] < 55
    assert "--keys at least 16" in complaint("poolkv-bench", "table", "--keys", 1)


def test_a_killed_master_gives_every_key_back(tmp_path: Path) -> None:
    fleet = ["--owners", 8, "--threads", 1, "--masters", 1, "--shards", 2, "--keys", 20_000]
    load = ["--load", 0.1, "--duration", 1, "--master-flag=--log-size=256KiB"]
    path = tmp_path / "control.json"
    output_of("poolkv-bench", "control", "--restart-masters", "--json", path, *fleet, *load)
    report = json.loads(path.read_text())
    assert report["restart"]["memory_bytes"] > 0
    assert report["wrong_answers"] == 0
    assert report["checked_answers"] > 20_000
