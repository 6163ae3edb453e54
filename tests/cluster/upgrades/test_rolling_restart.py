"""Every node is restarted in turn, as docs/operating/changes.md says, during the main job."""

import itertools
import json
import os
import subprocess
import time

import pytest

from harness import BIN, KIB, payload, read, wait_until

SECONDS = os.environ.get("POOLKV_ROLLING_SECONDS", 20)
LOAD = os.environ.get("POOLKV_ROLLING_LOAD", 1)


def now():
    return time.clock_gettime(time.CLOCK_BOOTTIME)


@pytest.mark.hogs_cores
def test_a_rolling_restart_under_the_main_job(start_cluster, tmp_path):
    cluster = start_cluster()
    stores = cluster.connect_to_all()
    pinned = {f"pinned {index}": payload(index, 300 * KIB) for index in range(100)}
    for index, (key, value) in enumerate(pinned.items()):
        stores[index % 4].put(key, value, pin=True)
    unpinned = []
    absences = [[] for _ in cluster.owners]

    report = tmp_path / "report.json"
    job = [BIN / "poolkv-bench", "replay", "--workload", "chat", "--dir", cluster.dir]
    job += ["--duration", SECONDS, "--load", LOAD, "--json", report]
    # Each thread reserves up to half of its worker's budget, so more than two could overstep it.
    job += ["--workers", 8, "--threads", 2]
    with cluster.following_events() as events, subprocess.Popen(map(str, job)) as load:
        wait_until(lambda: sum(o["puts"] for o in cluster.status()["owners"]) > 200, "it runs")
        nodes = cluster.masters + cluster.owners
        for turn in itertools.count():
            if turn >= len(nodes) and load.poll() is not None:
                break
            node = nodes[turn % len(nodes)]
            for index in range(20):
                unpinned.append(f"unpinned {turn}.{index}")
                stores[index % 4].put(unpinned[-1], payload(unpinned[-1], 100 * KIB))
            began = now()
            node.terminate()
            assert cluster.status()["under_replicated"] == 0
            node.restart()
            cluster.tool("wait", node.name)
            if node in cluster.owners:
                absences[cluster.owners.index(node)].append((began, now()))

        for store in stores:
            assert all(read(store, key) == value for key, value in pinned.items())
        values = {key: read(stores[0], key) for key in unpinned}
        assert all(value in (None, payload(key, 100 * KIB)) for key, value in values.items())
        gone = {stores[0].digest(key) for key, value in values.items() if value is None}
        wait_until(
            lambda: gone <= {each["digest"] for each in events() if each["event"] == "eviction"},
            "each value that is gone has its eviction",
        )
        assert not {"loss", "gap"} & {each["event"] for each in events()}

    assert load.returncode == 0
    figures = json.loads(report.read_text())
    print(f"{turn} restarts;", {key: figures[key] for key in ("timed_requests", "restore_us")})
    assert figures["wrong_answers"] == 0
    for failure in figures.get("failures", []):
        during = absences[failure["host"]]
        assert any(a <= failure["ended_s"] and failure["due_s"] <= b for a, b in during), failure
