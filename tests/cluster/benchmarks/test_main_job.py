"""The commands that give the main job's figures work. Nothing here asserts on speed."""

import json
import runpy
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from harness import BIN, ROOT, free_port, output_of, running

MAIN_JOB = ROOT / "bench/main_job.py"


@pytest.mark.parametrize(
    ("case", "lighter", "expected"),
    [
        ("copies", "--samples=2", "\nmatched 256 KiB"),
        ("full-rate", "--samples=2", "failed=0; 1 MiB"),
        ("prefix", "--prefix-blocks=10", "GB/s evicted="),
    ],
    ids=["copies", "full-rate", "prefix"],
)
def test_remote_restores_are_checked_and_described(
    tmp_path: Path, case: str, lighter: str, expected: str
) -> None:
    path = tmp_path / "report.json"
    output_of("poolkv-bench", "remote", "--only", case, lighter, "--json", path)
    report = json.loads(path.read_text())
    assert report["wrong_answers"] == 0
    _, describe = runpy.run_path(str(MAIN_JOB))["OTHERS"][case]
    assert expected in describe(report)


def test_restores_from_disk_are_checked_and_described(tmp_path: Path) -> None:
    path = tmp_path / "report.json"
    lighter = ["--owners=2", "--pool=32MiB", "--disk=128MiB", "--block-kib=64"]
    output_of("poolkv-bench", "disk", *lighter, "--json", path)
    report = json.loads(path.read_text())
    assert report["wrong_answers"] == 0 and report["loaded_share"] > 0
    _, describe = runpy.run_path(str(MAIN_JOB))["OTHERS"]["disk-prefix"]
    assert "64 KiB fio" in describe(report)


def test_stalls_and_a_failover_of_masters_are_checked_and_described(tmp_path: Path) -> None:
    path = tmp_path / "report.json"
    fleet = ["--owners", 8, "--threads", 1, "--keys", 2000, "--shards", 4]
    loads = ["--duration", 1, "--load", 0.1, 0.1, "--stall-ms", 20, 0]
    fault = ["--fault", "kill", "--burst", 100, "--fault-duration", 1]
    output_of("poolkv-bench", "control", *fleet, *loads, *fault, "--json", path)
    report = json.loads(path.read_text())
    assert (report["wrong_answers"], report["step_2"]["stalls"]) == (0, 0)
    _, describe = runpy.run_path(str(MAIN_JOB))["OTHERS"]["control"]
    assert describe(report).count("x0.1 lookups") == 2


def test_masters_and_owners_run_apart_and_are_summed_up(tmp_path: Path) -> None:
    script = [sys.executable, ROOT / "bench/control_apart.py"]
    output_of("poolkv", "credentials", tmp_path / "fleet")
    fleet = [f"--masters=127.0.0.1:{free_port()}", f"--credentials={tmp_path}/fleet"]
    fleet += [f"--programs={BIN}"]
    load = ["--owners=8", "--threads=1", "--keys=1000", "--load=0.1", "--duration=1"]
    reports = [tmp_path / f"{index}.json" for index in range(2)]
    own = ["--host=127.0.0.1", f"--dir={tmp_path}/disk", "--shards=4"]
    own += [f"--http=127.0.0.1:{free_port()}"]
    real = [f"--listen=127.0.0.1:{free_port()}", f"--http=127.0.0.1:{free_port()}", "--pool=16MiB"]
    with (
        tempfile.TemporaryDirectory() as folder,  # Short enough for a socket.
        subprocess.Popen([*script, "master", "0", *fleet, *own]) as master,
        running(*script, "mirror", 0, *fleet, *real, f"--dir={folder}"),
    ):
        try:
            for index, report in enumerate(reports):
                owners = [*script, "owners", str(index), *fleet, *load, f"--json={report}"]
                subprocess.run(owners, check=True)
        finally:
            master.terminate()
    summary = subprocess.check_output([*script, "summary", *reports], text=True)
    assert "wrong answers 0, machines 2" in summary
    assert json.loads(reports[-1].read_text())["step_1"]["per_second"]["questions"] > 0


@pytest.mark.parametrize(
    ("case", "error"), [("chats", "chats is not a case"), ("agents@5", "is missing; see --traces")]
)
def test_a_bad_case_is_refused_before_any_runs(case: str, error: str) -> None:
    command = [sys.executable, MAIN_JOB, "--bench", BIN / "poolkv-bench", "limits", case]
    ran = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (ran.returncode, ran.stdout) == (2, "")
    assert error in ran.stderr
