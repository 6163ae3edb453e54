"""A master that stays while it is needed outlasts a pause of the other one (bug 543)."""

import os
import signal
import time

import pytest

from harness import wait_until


@pytest.fixture
def held(start_cluster):
    """The first master is down, and the last stays at its SIGTERM."""
    fleet = start_cluster(owners=2, pool_mib=16, flags=("--shards=4",))
    down, _, needed = fleet.masters
    needed.restart([*needed.argv, "--stay-while-needed"])
    fleet.tool("wait", needed.name)
    down.kill()
    os.kill(needed.pid, signal.SIGTERM)
    wait_until(lambda: "staying" in needed.log(), "it stays")
    return fleet


def test_the_fleet_resumes_after_a_pause_in_a_held_rollout(held):
    _, other, needed = held.masters
    store = held.connect(0)

    with other.paused():
        time.sleep(15)

    wait_until(lambda: not any(store.put_many(["key"], [b"value"])), "a put is saved", 20)
    assert needed.is_running()


def test_it_goes_once_the_fleet_has_stopped_for_a_roll_call_anyway(held):
    _, other, needed = held.masters
    other.kill()
    assert needed.exit_status() == 0
