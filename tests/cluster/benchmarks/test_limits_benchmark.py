"""`poolkv-bench limits` gives every figure. Nothing here asserts on speed."""

import json
from pathlib import Path

from harness import KIB, MIB, complaint, output_of


def test_every_step_of_a_restore_has_its_limit(tmp_path: Path) -> None:
    path = tmp_path / "limits.json"
    text = output_of("poolkv-bench", "limits", "--duration", 0.01, "--json", path).decode()
    report = json.loads(path.read_text())
    for step in ("copy", "uncached_copy", "checksum"):
        assert report["memory_gb_per_second"][step]["one_thread"] > 0
    for rate in ("gb_per_second", "sealed_gb_per_second"):
        copies = {(row["bytes"], row["streams"]): row[rate] for row in report["tcp"]}
        assert copies[256 * KIB, 1] > 0
        assert copies[32 * MIB, 4] > 0
    assert report["wake_up_us"]["after_idling"]["p50"] > 0
    assert report["polled_round_trip_us"]["tls"]["p50"] > 0
    assert "a polled TLS round trip" in text


def test_a_duration_of_nothing_is_refused() -> None:
    assert "--duration must be above 0" in complaint("poolkv-bench", "limits", "--duration", 0)
