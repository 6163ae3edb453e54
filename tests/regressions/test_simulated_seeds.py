"""Seeds of the simulator that show an open bug. A change to a core may make a seed miss it."""

import subprocess

import pytest

from harness import BIN
from known_bugs import known_bug, promise


@known_bug(56, by_a_race=True)
@pytest.mark.parametrize("seed", [97102333, 97105489])
def test_a_master_catches_up_though_its_link_to_another_stays_down(seed):
    command = [BIN.parent / "test-bin/poolkv-sim", "--seed", str(seed)]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    with promise():
        assert "has not caught up" not in done.stdout
    assert done.returncode == 0, done.stdout
