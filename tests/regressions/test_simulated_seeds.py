"""Seeds of the simulator that show an open bug. A change to a core may make a seed miss it."""

import subprocess

from harness import BIN
from known_bugs import known_bug, promise


def assert_passes(seed, complaint):
    command = [BIN.parent / "test-bin/poolkv-sim", "--seed", str(seed)]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    with promise():
        assert complaint not in done.stdout
    assert done.returncode == 0, done.stdout


@known_bug(90, by_a_race=True)
def test_a_simulated_shard_resumes_after_a_lost_disk_and_a_restart_during_a_replacement():
    assert_passes(320007415, "is still named for a copy that it has lost")


@known_bug(91, by_a_race=True)
def test_a_simulated_master_catches_up_past_a_cut_link_while_another_is_replaced():
    assert_passes(320003898, "has not caught up")


@known_bug(92, by_a_race=True)
def test_no_simulated_owner_objects_to_a_sound_master():
    assert_passes(320007500, "lacks what an owner has seen")
