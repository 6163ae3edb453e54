"""The main job on real clusters. Nothing here asserts on speed."""

import json
import random
import shutil

import pytest

from harness import complaint, output_of

FAULTS = [
    ("kill", "restart", "owner"),
    ("pause", "resume", "master_leader"),
    ("isolate", "heal", "owner"),
    ("kill", "restart_empty", "master_follower"),
    ("kill", "restart", "worker"),
]


def replay(tmp_path, *flags):
    output_of("poolkv-bench", "replay", "--json", tmp_path / "report.json", *flags)
    return json.loads((tmp_path / "report.json").read_text())


def write_trace(path, seconds, faults=()):
    """Every operation on a few contended keys, from more hosts than any cluster here has."""
    draw = random.Random(1)
    lines = [
        {
            "t_us": t_us,
            "host": draw.randrange(6),
            "worker": draw.randrange(2),
            "op": draw.choice(["get", "get", "restore", "put", "delete"]),
            "keys": [f"{key}" for key in draw.sample(range(40), 2)],
            "size": draw.choice([1, 5000, 300_000]),
            "pin": draw.random() < 0.3,
            "hold_us": draw.choice([0, 100_000]),
        }
        for t_us in range(0, seconds * 10**6, 10_000)
    ]
    for second, (hit, undo, role) in enumerate(faults, start=1):
        fault = {"op": "fault", "role": role, "host": second}
        lines.append(fault | {"t_us": second * 10**6, "what": hit})
        lines.append(fault | {"t_us": second * 10**6 + 600_000, "what": undo})
    lines.sort(key=lambda line: line["t_us"])
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return path


def test_chat_on_a_cluster_that_is_already_up(cluster, tmp_path):
    page = tmp_path / "report.html"
    flags = ["--workload", "chat", "--duration", 3, "--load", 0.5, "--html", page]
    report = replay(tmp_path, "--dir", cluster.dir, *flags)
    assert report["wrong_answers"] == 0
    assert report["restore_us"]["count"] > 0
    assert report["restore_phases_us"]["lookup"]["p50"] > 0
    assert report["pool_fill"] > 0
    assert report["verified_gb_per_core_second"] > 0
    assert "<svg" in page.read_text()


def test_every_operation_and_every_fault(tmp_path):
    trace = write_trace(tmp_path / "trace.jsonl", 7, FAULTS)
    report = replay(tmp_path, "--trace", trace, "--pool", "64MiB")
    assert report["wrong_answers"] == 0
    assert report["byte_hit_ratio"] > 0
    assert [fault["error"] for fault in report["faults"]] == [""] * 2 * len(FAULTS)
    nodes = [fault["node"] for fault in report["faults"]]
    assert nodes[::2] == nodes[1::2]


@pytest.mark.skipif(not shutil.which("redis-server"), reason="needs redis-server")
def test_redis_is_verified_in_the_same_way(tmp_path):
    report = replay(
        tmp_path, "--trace", write_trace(tmp_path / "trace.jsonl", 2), "--store", "redis"
    )
    assert report["wrong_answers"] == 0
    assert report["byte_hit_ratio"] > 0


def test_a_replay_needs_a_workload():
    assert "--workload chat or --trace" in complaint("poolkv-bench", "replay")
