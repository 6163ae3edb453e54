"""The masters' threads under synthetic owners, who check every answer. Nothing asserts on speed."""

import json

import pytest

from harness import output_of


@pytest.mark.parametrize(
    "trouble",
    [
        ["--masters", 5, "--lose-masters", 2, "--burst", 5000],
        ["--masters", 4, "--shard-replicas", 3, "--fault", "pause", "--restart-owners", 2],
    ],
    ids=["two-masters-replaced", "more-masters-than-replicas"],
)
def test_several_threads_give_no_wrong_answer_and_leak_no_key(tmp_path, trouble):
    """A small log makes for snapshots, and few shards for large entries and contended locks."""
    fleet = ["--owners", 16, "--threads", 2, "--shards", 6, "--keys", 20_000, "--load", 0.1]
    masters = ["--master-flag=--link-threads=3", "--master-flag=--log-size=256KiB"]
    times = ["--duration", 1, "--fault-duration", 2]
    path = tmp_path / "report.json"
    output_of("poolkv-bench", "control", "--json", path, *fleet, *masters, *times, *trouble)
    report = json.loads(path.read_text())
    assert report["wrong_answers"] == 0
    assert report["checked_answers"] > 20_000
    assert report["keys"]["leaked"] == 0


def test_a_share_of_each_chain_is_looked_up(tmp_path):
    """Each key of a chain is looked up by `match`, and few of them again by the restore."""
    fleet = ["--owners", 8, "--threads", 1, "--masters", 1, "--keys", 20_000, "--duration", 3]
    path = tmp_path / "report.json"
    output_of("poolkv-bench", "control", "--json", path, *fleet, "--share", 0.2, "--chain-keys", 20)
    sent = json.loads(path.read_text())["step_1"]["per_request"]
    assert sent["keys_for_mirrors"] == pytest.approx(20 * 0.2, rel=0.2)
    assert sent["read"] < 0.2 * sent["keys_for_mirrors"]
    assert sent["keys_for_mirrors"] + sent["read"] == pytest.approx(1.1 * 20 * 0.2, abs=0.8)
