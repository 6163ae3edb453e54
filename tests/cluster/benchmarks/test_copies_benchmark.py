"""`poolkv-bench copies` gives every figure. Nothing here asserts on speed."""

import json
from pathlib import Path

from harness import complaint, output_of


def test_every_way_into_the_pool_is_read_back_and_has_its_cost(tmp_path: Path) -> None:
    path = tmp_path / "copies.json"
    output_of("poolkv-bench", "copies", "--rounds", 1, "--json", path)
    rows = json.loads(path.read_text())["core_time_for_each_value"]
    for step in ("checksum", "put", "slot_whole", "in_place_whole", "get_into"):
        assert min(row[f"{step}_us"] for row in rows) > 0


def test_no_rounds_are_refused() -> None:
    assert "--rounds must be 1 or more" in complaint("poolkv-bench", "copies", "--rounds", 0)
