"""The cases that measure the mirrors work, at a small size. Nothing here asserts on speed."""

import re
import subprocess
import sys

import pytest

from harness import BIN, ROOT

FLEET = "--owners 8 --masters 3 --keys 5000 --threads 1 --load 0.1 --duration 2 --fault-duration 1"
REAL_HOST = f"{FLEET} --real-owners 4 --real-cores 0 --real-host 0.02 --lookups 1"
REPLAY = "--owners 4 --pool 128MiB --workers 2 --threads 2 --load 0.5 --shrink 4"


def measure(case: str, flags: str) -> str:
    """It fails on a wrong answer."""
    command = [sys.executable, "-m", "bench.mirror_targets", case, f"--flags={flags}"]
    return subprocess.check_output([*command, f"--bench={BIN}/poolkv-bench"], cwd=ROOT, text=True)


@pytest.mark.parametrize("case", ["host-killed-leader", "host-stutter"])
def test_real_owners_answer_the_synthetic_ones_and_a_real_host(case: str) -> None:
    printed = measure(case, REAL_HOST)
    shares = [float(share) for share in re.findall(r"no master ([\d.]+)%", printed)]
    assert len(shares) == 4 and all(shares), printed
    assert "match of 16,000" in printed


def test_stuttering_masters_are_held_against_calm() -> None:
    printed = measure("stutter", REPLAY)
    assert re.fullmatch(r"# stutter\n.*restore .* calm .*\n.*no master .* of calm's\n", printed)
