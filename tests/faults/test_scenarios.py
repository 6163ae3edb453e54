"""The scenarios, for one round each. README.md says how to run them longer."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from faults.scenarios import SCENARIOS
from network import cannot_run

CORES_FOR_EACH = 2
# Storms need many rounds to be worth their time, so one stands for them all.
SHORT = [name for name in SCENARIOS if "storm" not in name] + ["storm"]
# Its 5,000 readers would starve any other scenario's masters.
ALONE = ["hot-prefix"]
# These take longest, so they must not start last.
TOURS = [links + tour for links in ("", "plain-", "tls-") for tour in ("processes", "network")]
TOURS += ["disks"]


@pytest.fixture(scope="module")
def runs(request, build, tmp_path_factory):
    """The scenarios mostly wait, so they run side by side."""
    # Pytest changes the environment between tests, and an `exec` that reads it just then fails.
    environment = os.environ.copy()

    def run(name: str, record: Path):
        command = [sys.executable, "-m", "faults", "run", record, "--build", build]
        command += ["--scenario", name, "--seconds", "0"]
        return subprocess.run(
            command, cwd=Path(__file__).parents[1], env=environment, capture_output=True, text=True
        )

    chosen = [item for item in request.session.items if item.module is request.module]
    names = [item.callspec.params["name"] for item in chosen]
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CORES_FOR_EACH)) as pool:
        started = {}
        for name in names:
            started[name] = pool.submit(run, name, tmp_path_factory.mktemp(name))
            if name in ALONE:
                started[name].result()
        yield started


@pytest.mark.parametrize("name", sorted(SHORT, key=lambda it: (it not in ALONE, it not in TOURS)))
def test_the_promises_hold(runs, name):
    run = runs[name].result()
    print(run.stdout, run.stderr)
    assert run.returncode == 0, f"the record is in {run.args[4]}"
    if skipped := [line for line in run.stdout.splitlines() if line.startswith("skipped")]:
        cannot_run(f"the other faults passed, but {skipped}")
