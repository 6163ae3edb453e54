"""Seeds of the simulator that have failed. A change to a core may make a seed miss its bug."""

import subprocess

from harness import BIN


def assert_passes(seed, *flags):
    command = [BIN.parent / "test-bin/poolkv-sim", "--seed", str(seed), *flags]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert done.returncode == 0, done.stdout


def test_a_simulated_shard_resumes_after_a_lost_disk_and_a_restart_during_a_replacement():
    assert_passes(320007415)


def test_a_simulated_master_catches_up_past_a_cut_link_while_another_is_replaced():
    assert_passes(320003898)


def test_no_simulated_owner_objects_to_a_sound_master():
    assert_passes(320007500)


def test_the_simulator_spoils_no_majority_of_a_shard_that_the_map_has_moved():
    assert_passes(400120646)


def test_the_root_lets_a_stranded_master_go_as_soon_as_it_has_no_vote():
    assert_passes(400500497)


def test_a_copy_that_vanishes_while_its_put_is_undecided_is_repaired_once_it_is_wanted():
    assert_passes(400811368)


def test_simulated_copies_on_disks_are_moved_apart_once_their_zone_is_back():
    assert_passes(21060063, "--disks", "--zones")
