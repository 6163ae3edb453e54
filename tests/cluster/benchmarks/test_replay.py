"""The main job on real clusters. Nothing here asserts on speed."""

import json
import random
from pathlib import Path

import pytest

from harness import BIN, MIB, complaint, output_of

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
    assert 0 <= report["cores"]["stolen"] <= report["cores"]["available"]
    assert "<svg" in page.read_text()


def test_every_operation_and_every_fault(tmp_path):
    trace = write_trace(tmp_path / "trace.jsonl", 7, FAULTS)
    report = replay(tmp_path, "--trace", trace, "--pool", "64MiB")
    assert report["wrong_answers"] == 0
    assert report["byte_hit_ratio"] > 0
    assert [fault["error"] for fault in report["faults"]] == [""] * 2 * len(FAULTS)
    nodes = [fault["node"] for fault in report["faults"]]
    assert nodes[::2] == nodes[1::2]


def installed(store, path):
    """`make small-peers` installs Redis and memcached, and `make peers` all of them."""
    missing = not (BIN.parent / "peers" / path).exists()
    return pytest.param(store, marks=pytest.mark.skipif(missing, reason=f"needs {store}"))


MEMCACHED = installed("memcached", "bin/memcached")
SHARDED = [
    MEMCACHED,
    installed("memcached-tls", "bin/memcached"),
    installed("redis", "bin/redis-server"),
    installed("valkey", "bin/valkey-server"),
]


@pytest.mark.parametrize("store", ["poolkv-copies", "poolkv-plain", *SHARDED])
def test_other_stores_are_verified_in_the_same_way(tmp_path, store):
    trace = write_trace(tmp_path / "trace.jsonl", 2)
    report = replay(tmp_path, "--trace", trace, "--store", store)
    assert report["wrong_answers"] == 0
    assert report["byte_hit_ratio"] > 0


@pytest.mark.parametrize(
    "store",
    [
        "poolkv-copies",
        *SHARDED,
        installed("mooncake", "bin/mooncake_master"),
        installed("yuanrong", "yuanrong_session.so"),
    ],
)
def test_a_store_restores_what_another_host_saved(tmp_path, store):
    chain = {"op": "restore", "keys": list("abcd"), "size": [5000, MIB, 3 * MIB + 1, 300_000]}
    lines = [chain | {"t_us": 0, "host": 0}, chain | {"t_us": 3 * 10**6, "host": 1}]
    trace = tmp_path / "trace.jsonl"
    trace.write_text("".join(json.dumps(line | {"worker": 0}) + "\n" for line in lines))
    report = replay(tmp_path, "--trace", trace, "--store", store, "--owners", 2)
    assert report["wrong_answers"] == 0
    assert report["byte_hit_ratio"] == 1
    assert report["cores"]["owners"] > 0


@pytest.mark.parametrize("store", ["poolkv", "poolkv-copies"])
def test_hits_are_local_on_the_hosts_that_hold_the_copies(tmp_path: Path, store: str) -> None:
    chain = {"keys": list("abcd"), "size": 5000, "worker": 0}
    lines = [chain | {"t_us": 0, "host": 0, "op": "put"}]
    for host, op in enumerate(["restore", "get", "get", "get", "get"]):
        lines.append(chain | {"t_us": 3 * 10**6, "host": host, "op": op})
    trace = tmp_path / "trace.jsonl"
    trace.write_text("".join(json.dumps(line) + "\n" for line in lines))
    report = replay(tmp_path, "--trace", trace, "--store", store, "--owners", 5, "--pool", "32MiB")
    assert 2 / 5 <= report["local_hit_share"] < 1, "a slow put may leave a spare copy"


# Not memcached, which notes a use in the background, some time later.
@pytest.mark.parametrize("store", SHARDED[2:])
def test_a_full_peer_keeps_what_was_read_a_moment_ago(tmp_path: Path, store: str) -> None:
    def line(t_us: int, op: str, name: str, blocks: int) -> str:
        keys = [f"{name}{index}" for index in range(blocks)]
        return json.dumps({"t_us": t_us, "host": 0, "worker": 0, "op": op, "keys": keys}) + "\n"

    # The server gets 144 blocks. It holds 128, or 86 with Redis's padding and copies of replies.
    # The puts of one block keep the lines in order.
    lines = [line(0, "put", "kept", 16), line(0, "put", "old", 72)]
    lines += [line(0, "put", "kept", 1), line(0, "restore", "kept", 16)]
    lines += [line(0, "put", "kept", 1), line(0, "put", "new", 56), line(0, "put", "kept", 1)]
    trace = tmp_path / "a trace, of pools that turn over.jsonl"
    trace.write_text("".join(lines) + line(1000, "get", "kept", 16))
    flags = ["--owners", 1, "--replicas", 1, "--pool", "128MiB", "--threads", 1]
    report = replay(tmp_path, "--trace", trace, "--store", store, *flags)
    assert report["byte_hit_ratio"] == report["ideal_lru_byte_hit_ratio"] == 1


def test_what_the_pools_cannot_hold_is_hit_on_the_disks(tmp_path: Path) -> None:
    def line(t_us: int, op: str, key: int) -> str:
        request = {"t_us": t_us, "host": 0, "worker": 0, "op": op, "keys": [f"{key}"], "size": MIB}
        return json.dumps(request) + "\n"

    lines = [line(20_000 * key, "put", key) for key in range(48)]
    lines += [line(2 * 10**6 + 40_000 * turn, "get", turn) for turn in range(48)]
    trace = tmp_path / "trace.jsonl"
    trace.write_text("".join(lines))
    report = replay(tmp_path, "--trace", trace, "--owners", 2, "--pool", "32MiB", "--disk", "64MiB")
    assert report["wrong_answers"] == 0
    assert report["ideal_lru_byte_hit_ratio"] == 1
    assert report["disk_hit_share"] > 0
    assert report["disk_fill"] > 0


def test_a_peer_gets_no_disk() -> None:
    flags = ["--workload", "chat", "--store", "redis", "--disk", "1GiB"]
    assert "--disk is only for" in complaint("poolkv-bench", "replay", *flags)


def test_a_burst_is_reported_by_period(tmp_path: Path) -> None:
    flags = ["--workload", "burst", "--duration", 3, "--load", 3, "--shrink", 64]
    report = replay(tmp_path, *flags, "--store", "poolkv-copies", "--pool", "64MiB")
    counts = {name: part["restore_us"]["count"] for name, part in report["burst"].items()}
    assert list(counts) == ["before", "during", "settling", "after"]
    assert sum(counts.values()) == report["restore_us"]["count"]
    assert counts["during"] > counts["before"] > 0


@pytest.mark.parametrize("flags", [["chat", "--burst", "0.5"], ["burst", "--burst", "2"]])
def test_a_burst_that_makes_no_sense_is_refused(flags: list[str]) -> None:
    assert "--burst" in complaint("poolkv-bench", "replay", "--workload", *flags)


@pytest.mark.parametrize("peer", [MEMCACHED])
def test_a_sweep_sets_poolkv_against_the_best_peer(tmp_path, peer):
    trace = write_trace(tmp_path / "trace.jsonl", 1)
    flags = ["--trace", trace, "--requests", 8, "--owners", 2, "--masters", 1, "--pool", "64MiB"]
    flags += ["--stores", f"{peer},poolkv", "--steps", 1, "--comparisons", 1]
    text = output_of("poolkv-bench", "sweep", "--json", tmp_path / "sweep.json", *flags).decode()
    report = json.loads((tmp_path / "sweep.json").read_text())
    assert [run["load"] for run in report["comparison"]] == [0.7, 0.7]
    assert report["summary"]["best_peer"] == peer
    assert "times its p99" in text


def test_a_peer_that_is_missing_is_explained(tmp_path):
    flags = ["--workload", "chat", "--store", "yuanrong", "--peers", tmp_path]
    assert "make peers" in complaint("poolkv-bench", "replay", *flags)


def test_a_sweep_knows_its_stores_before_it_starts():
    flags = ["--workload", "chat", "--stores", "poolkv,memcache"]
    assert "memcache is not a store" in complaint("poolkv-bench", "sweep", *flags)


def test_a_replay_needs_a_workload():
    assert "--workload chat or --trace" in complaint("poolkv-bench", "replay")
