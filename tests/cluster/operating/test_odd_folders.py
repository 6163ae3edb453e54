"""A folder's name stays text in printed commands, the metrics and the log."""

import os
import re
import subprocess
import urllib.request
from contextlib import closing
from pathlib import Path

from harness import BIN, PATIENCE, Cluster, complaint, output_of, run


def in_a_shell(command: str) -> None:
    path = {"PATH": f"{BIN}:{os.environ['PATH']}"}
    subprocess.run(["bash", "-ec", command], env=os.environ | path, check=True, timeout=PATIENCE)


def test_the_commands_that_up_prints_work(tmp_path: Path) -> None:
    name = "it's a; $b"
    up = ("poolkv", "up", "--dir", tmp_path / name, "--detach", "--masters", 1, "--owners", 2)
    said = output_of(*up, "--pool", "16MiB", "--shards", 2).decode()
    try:
        use, watch, stop = re.findall(r"to \w+ it: +(.*?)(?:, or http.*)?$", said, re.MULTILINE)
        in_a_shell(f'{use}\ntest -S "$POOLKV_SOCKET"\n{watch}')
        assert f"`{stop}`" in complaint(*up)
        in_a_shell(stop)
    finally:
        run("poolkv", "down", "--dir", tmp_path / name)


def test_a_drives_name_spoils_neither_the_metrics_nor_the_log() -> None:
    with closing(Cluster(masters=1, owners=2, pool_mib=16, flags=("--shards", 2))) as cluster:
        owner = cluster.owners[0]
        owner.terminate()
        argv = [*owner.argv, "--disk-size", "8MiB"]
        for name in (b"caf\xe9", b"a\nb"):
            (folder := cluster.dir / os.fsdecode(name)).mkdir()
            argv += ["--disk", str(folder)]
        owner.restart(argv)
        cluster.tool("wait", "o0")

        with urllib.request.urlopen(f"http://{owner.http}/metrics", timeout=PATIENCE) as page:
            assert r"caf\\xe9" in page.read().decode()
        assert r"a\x0ab" in owner.log()
        assert all(re.match(r"\d{4}-", line) for line in owner.log().splitlines())
