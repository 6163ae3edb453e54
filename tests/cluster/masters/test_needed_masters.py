"""Masters that are stopped as a rollout stops them, with the chart's flag."""

import os
import signal

import pytest

from harness import ROOT, put_eventually, read, wait_until

FLAG = "--stay-while-needed"


@pytest.fixture
def fleet(start_cluster):
    assert FLAG in (ROOT / "deploy/helm/poolkv/templates/masters.yaml").read_text()
    cluster = start_cluster(owners=2, pool_mib=16, flags=("--shards=4",))
    for master in cluster.masters:
        master.argv.append(FLAG)
        master.restart()
        cluster.tool("wait", master.name)
    return cluster


def ask_to_stop(*masters) -> None:
    for master in masters:
        os.kill(master.pid, signal.SIGTERM)


def await_choice(master) -> None:
    wait_until(lambda: "staying" in master.log() or not master.is_running(), "it stays or goes")


def test_a_master_stays_until_one_that_is_down_is_back(fleet):
    down, _, needed = fleet.masters
    down.kill()
    ask_to_stop(needed)
    await_choice(needed)
    ask_to_stop(needed)  # A container's runtime may repeat it.
    put_eventually(fleet.connect(0), "key", b"value")
    assert needed.is_running()
    down.restart()
    assert needed.exit_status() == 0
    assert read(fleet.connect(1), "key") == b"value"


def test_of_two_masters_that_are_stopped_at_once_one_stays(fleet):
    asked = fleet.masters[:2]
    ask_to_stop(*asked)
    wait_until(lambda: not all(master.is_running() for master in asked), "one has gone")
    gone, stayed = sorted(asked, key=lambda master: master.is_running())
    assert gone.exit_status() == 0
    await_choice(stayed)
    put_eventually(fleet.connect(0), "key", b"value")
    assert stayed.is_running()


def test_masters_go_once_all_that_run_are_stopped(fleet):
    down, first, last = fleet.masters
    down.kill()
    ask_to_stop(first)
    await_choice(first)
    ask_to_stop(last)
    assert (first.exit_status(), last.exit_status()) == (0, 0)
