"""A plan runs on a fleet whose machines only share a start time. Nothing here asserts on speed."""

import contextlib
import json
import lzma
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

from harness import BIN, ROOT, free_port, output_of

FLEET = [sys.executable, "-m", "bench.fleet"]
HOSTS = [("host", 0), ("host", 1), ("host", 2)]
PEERS = BIN.parent / "peers"


def run_plan(out: Path, machines: list[tuple[str, int]], *flags: str) -> list[Path]:
    output_of("poolkv", "credentials", out / "fleet")
    master, *hosts = (f"127.0.0.1:{free_port(3)}" for _ in range(1 + len(HOSTS)))
    common = [f"--masters={master}", f"--hosts={','.join(hosts)}", "--bind=127.0.0.1", *flags]
    common += [f"--credentials={out}/fleet", f"--programs={BIN}", f"--out={out}"]
    common += ["--linger=1", "--pool=32MiB", "--shrink=64", f"--start-at={int(time.time()) + 9}"]
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory())  # Short enough for a socket.
        running = []
        for role, index in machines:
            own = [f"--dir={folder}/{role}{index}", *(["--shards=2"] if role == "master" else [])]
            command = [*FLEET, role, str(index), *common, *own]
            running.append(stack.enter_context(subprocess.Popen(command, cwd=ROOT)))
            stack.callback(running[-1].terminate)
        assert [machine.wait(120) for machine in running] == [0] * len(machines)
    return sorted(out.glob("*.xz"))


def table_of(records: list[Path]) -> subprocess.CompletedProcess[str]:
    return subprocess.run([*FLEET, "table", *records], cwd=ROOT, capture_output=True, text=True)


def test_the_records_of_a_growing_fleet_are_merged_and_judged(tmp_path: Path) -> None:
    records = run_plan(tmp_path, [("master", 0), *HOSTS], "--plan=growth", "--shorten=20")
    table = table_of(records)
    assert table.returncode == 0, table
    assert "| half as many again join: owners are ready |" in table.stdout
    record = json.loads(lzma.decompress(records[0].read_bytes()))
    record["requests"]["wrong"][0] = 1
    records[0].write_bytes(lzma.compress(json.dumps(record).encode()))
    assert table_of(records).returncode == 3


@pytest.mark.skipif(not (PEERS / "bin/memcached").exists(), reason="needs memcached")
def test_hosts_read_from_each_others_memcached(tmp_path: Path) -> None:
    flags = ["--plan=steady", "--shorten=40", "--store=memcached-tls"]
    table = table_of(run_plan(tmp_path, HOSTS, *flags))
    assert table.returncode == 0, table
    assert "0 wrong answers in 0 verified" not in table.stdout
