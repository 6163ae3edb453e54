"""The model of what a disk admits. It takes no clock, so its figures are exact."""

import json
from pathlib import Path

from harness import output_of


def test_a_small_budget_keeps_the_chains_that_return_only_if_reuse_counts(tmp_path: Path) -> None:
    # Every fourth request is one of 40 chains, each of which returns once memory has turned over.
    chains = [turn // 4 % 40 if turn % 4 == 0 else 40 + turn for turn in range(4000)]
    lines = [{"timestamp": turn, "hash_ids": [chain]} for turn, chain in enumerate(chains)]
    trace, results = tmp_path / "trace.jsonl", tmp_path / "report.json"
    trace.write_text("".join(json.dumps(line) + "\n" for line in lines))
    flags = ["--owners", "2", "--pool", "32MiB", "--disk", "256MiB", "--budgets", "0,0.04,2"]
    output_of("poolkv-bench", "admission", "--trace", trace, "--json", results, *flags)

    report = json.loads(results.read_text())
    hits = {row["rule"]: row for row in report["byte_hit_ratios"]}
    assert {row["0%"] for row in hits.values()} == {report["byte_hit_ratio_without_disk"]} == {0}
    assert {row["200%"] for row in hits.values()} == {report["ideal_lru_byte_hit_ratio"]}
    nearly_all = 0.95 * report["ideal_lru_byte_hit_ratio"]
    assert hits["reused first"]["4%"] > nearly_all > hits["a lot for each save"]["4%"]
