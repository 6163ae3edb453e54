"""Runs LMCache's own benchmark on poolkv and on its Redis backend, in turn, and prints a table.

make test-integrations small-peers
export PYTHONPATH=tests:tests/integrations PATH=$PATH:build/peers/bin
build/engines/bin/python bench/python/lmcache_beside_redis.py
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from contextlib import closing

from engines import documented_config
from harness import Cluster, accepts_connections, free_port, running, wait_until

KEYS_AND_KIB = [(32, 256), (32, 1024), (8, 8192)]
ROUNDS = 10


def bench(adapter: dict, keys: int, kib: int, *flags: str) -> dict[str, float]:
    """Each operation's mean time for a batch, in milliseconds."""
    with tempfile.NamedTemporaryFile() as report:
        command = [sys.executable, "-m", "lmcache.cli.main", "bench", "l2", "--no-skip-verify"]
        command += ["--num-keys", keys, "--data-size-kb", kib, "--rounds", ROUNDS]
        command += ["--lookup-max-hit-rate", 1, "--l2-adapter", json.dumps(adapter)]
        command += ["--format", "json", "--output", report.name, *flags]
        subprocess.run(list(map(str, command)), check=True, capture_output=True)
        sections = json.load(report)["metrics"].values()
    operations = [section for section in sections if "operation" in section]
    assert all(each["total_success"] == each["total_keys"] for each in operations)
    return {each["operation"]: each["duration_avg_ms"] for each in operations}


def bench_poolkv(keys: int, kib: int) -> dict[str, float]:
    with closing(Cluster(owners=6, pool_mib=1024)) as cluster:
        first, last = (
            documented_config("lmcache", cluster.owners[i].socket, benchmark=True) for i in (0, -1)
        )
        times = bench(first, keys, kib)
        # The benchmark loads where it stored, which for poolkv is a local hit.
        times["Load elsewhere"] = bench(last, keys, kib, "--only", "load")["Load"]
        return times


def bench_redis(keys: int, kib: int) -> dict[str, float]:
    port = free_port()
    flags = ["--bind", "127.0.0.1", "--port", port, "--save", ""]
    with running("redis-server", *flags, stdout=subprocess.DEVNULL):
        wait_until(lambda: accepts_connections(port), "Redis listens")
        return bench({"type": "resp", "host": "127.0.0.1", "port": port}, keys, kib)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--batch", type=int, nargs=2, action="append", metavar=("KEYS", "KIB"))
    options = parser.parse_args()

    columns = ["Store", "Lookup", "Load", "Load elsewhere"]
    rows = [["Batch", "Backend", *columns], ["---"] * (2 + len(columns))]
    for keys, kib in options.batch or KEYS_AND_KIB:
        times = defaultdict(lambda: defaultdict(list))
        for _ in range(options.runs):
            for backend, run in (("poolkv", bench_poolkv), ("Redis", bench_redis)):
                for operation, milliseconds in run(keys, kib).items():
                    times[backend][operation].append(milliseconds)
        for backend, samples in times.items():
            cells = [describe(samples[column]) for column in columns]
            rows.append([f"{keys} x {kib} KiB", backend, *cells])

    print("Milliseconds for a batch: the median of the runs, and their range.\n")
    for row in rows:
        print("|", " | ".join(row), "|")


def describe(samples: list[float]) -> str:
    if not samples:
        return ""
    return f"{statistics.median(samples):.1f} ({min(samples):.1f}-{max(samples):.1f})"


if __name__ == "__main__":
    main()
