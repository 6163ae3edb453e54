"""A plan runs on a fleet whose machines only share a start time. Nothing here asserts on speed."""

import contextlib
import json
import lzma
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness import BIN, ROOT, free_port, output_of

FLEET = [sys.executable, "-m", "bench.fleet"]
MACHINES = [("master", 0), ("host", 0), ("host", 1), ("host", 2)]


def table_of(records: list[Path]) -> subprocess.CompletedProcess[str]:
    return subprocess.run([*FLEET, "table", *records], cwd=ROOT, capture_output=True, text=True)


def test_the_records_of_a_growing_fleet_are_merged_and_judged(tmp_path: Path) -> None:
    output_of("poolkv", "credentials", tmp_path / "fleet")
    master, *hosts = (f"127.0.0.1:{free_port(3)}" for _ in MACHINES)
    flags = [f"--masters={master}", f"--hosts={','.join(hosts)}", "--bind=127.0.0.1"]
    flags += [f"--credentials={tmp_path}/fleet", f"--programs={BIN}", f"--out={tmp_path}"]
    flags += ["--plan=growth", "--shorten=10", "--linger=1", "--pool=16MiB", "--shrink=64"]
    flags += [f"--start-at={int(time.time()) + 5}"]
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory())  # Short enough for a socket.
        machines = []
        for role, index in MACHINES:
            own = [f"--dir={folder}/{role}{index}", *(["--shards=2"] if role == "master" else [])]
            command = [*FLEET, role, str(index), *flags, *own]
            machines.append(stack.enter_context(subprocess.Popen(command, cwd=ROOT)))
            stack.callback(machines[-1].terminate)
        assert [machine.wait(120) for machine in machines] == [0] * len(MACHINES)

    records = sorted(tmp_path.glob("*.xz"))
    table = table_of(records)
    assert table.returncode == 0, table
    assert "| half as many again join: owners are ready |" in table.stdout
    record = json.loads(lzma.decompress(records[0].read_bytes()))
    record["requests"]["wrong"][0] = 1
    records[0].write_bytes(lzma.compress(json.dumps(record).encode()))
    assert table_of(records).returncode == 3
