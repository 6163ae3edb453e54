"""No master gives a voter up on the mere word of an order, whatever tool has made it (bug 93)."""

import subprocess
import time
from contextlib import contextmanager, suppress

import pytest
from changing_fleet import KEYS, ChangingFleet
from test_giving_masters_up import await_refusal

from harness import BIN, PATIENCE, wait_until
from known_bugs import known_bug, promise
from network import between, dropping

TOOL = "127.0.0.1"
NEWCOMER = "127.0.2.3"
TIME_TO_OBEY = 2  # Seconds. An order that is ignored has no answer to wait for.


@pytest.fixture
def fleet(hosts):
    """Only a has the values: b was down, and c has been restored from a backup."""
    fleet = ChangingFleet(hosts, "abc", 2)
    fleet.back_up("c")
    fleet.kill("b")
    fleet.put("saved")
    fleet.cut_power()
    fleet.restore("c")
    return fleet


@contextmanager
def a_cut_off(fleet, *also_from):
    """The owners that have seen the puts are paused, since they would stop b and c anyway."""
    far = [TOOL, fleet.listed["b"], fleet.listed["c"], *also_from]
    rules = [rule for address in far for rule in between(fleet.listed["a"], address)]
    with dropping(*rules), fleet.owners[0].paused(), fleet.owners[1].paused():
        fleet.start(*"abc")
        fleet.await_log("b", "recovery waits")
        yield


def await_the_tools_refusal(fleet, saying):
    await_refusal(fleet, "recover", "--without", "a", "--without-owners", "o0,o1", saying=saying)


def forge_recovery(fleet):
    command = [BIN.parent / "test-bin/forge-order", "recover-without=a"]
    subprocess.run([*command, fleet.listed["b"], fleet.listed["c"]], check=True, timeout=PATIENCE)


def assert_it_is_ignored(fleet, because):
    def have_both_ignored_it():
        forge_recovery(fleet)
        return all(because in fleet.nodes[name].log() for name in "bc")

    wait_until(have_both_ignored_it, "b and c say why they ignore the order")
    time.sleep(TIME_TO_OBEY)
    assert not any(fleet.nodes[name].is_ready() for name in "bc")


def test_no_master_gives_up_a_voter_that_an_owner_hears(hosts, fleet):
    with a_cut_off(fleet):
        hosts.start_owner(2, fleet.listed)
        await_the_tools_refusal(fleet, "o2 still hears a")
        assert_it_is_ignored(fleet, "the owner o2 hears a master that the order leaves out")

    fleet.assert_serves("saved")


def test_nor_does_one_that_no_owner_reaches(fleet):
    with a_cut_off(fleet):
        assert_it_is_ignored(fleet, "no owner reaches this master")
        await_the_tools_refusal(fleet, "no owner reaches")

    fleet.assert_serves("saved")


@known_bug(93)
def test_nor_does_one_that_is_cut_off_together_with_a_new_owner(hosts, fleet):
    def has_joined():
        forge_recovery(fleet)
        return newcomer.is_ready()

    with a_cut_off(fleet, NEWCOMER):
        newcomer = hosts.start_owner(2, fleet.listed)
        with suppress(AssertionError):
            wait_until(has_joined, "the new owner has joined b and c")
        with promise():
            assert not newcomer.is_ready() or None not in hosts.connect(newcomer).get_many(KEYS)
