"""The chart's stop gate, on a master that cannot ask the others (bugs 670 and 671)."""

import os
import resource
import signal
import time

import pytest

from harness import Node, wait_until
from hosts import masters_at
from known_bugs import known_bug, promise
from network import between, dropping

MASTERS = masters_at(*"abc")


@pytest.fixture
def masters(hosts):
    for name in MASTERS:
        hosts.format(name, MASTERS, "--shards", 4, "--max-value", "1MiB")
    masters = [hosts.start_master(name, MASTERS, "--stay-while-needed") for name in MASTERS]
    for owner in [hosts.start_owner(host, MASTERS, pool_mib=16) for host in range(2)]:
        hosts.await_health(MASTERS, owner.name)
    yield masters
    masters[-1].kill()  # Or the harness would take its end for a crash.


def test_a_needed_master_stays_through_a_want_of_descriptors(masters):
    down, _, needed = masters
    down.kill()
    os.kill(needed.pid, signal.SIGTERM)
    wait_until(lambda: "staying" in needed.log(), "it stays")
    resource.prlimit(needed.pid, resource.RLIMIT_NOFILE, (3, 1024))
    time.sleep(6)
    assert needed.is_running(), needed.log()[-300:]


def test_a_cut_off_master_goes_while_the_fleet_works_without_it(hosts, masters):
    cut_off = masters[-1]
    with dropping(*(rule for name in "ab" for rule in between(MASTERS[name], cut_off.address))):
        time.sleep(3)
        wait_until(lambda: hosts.status(MASTERS).get("leaderless_shards") == 0, "the fleet works")
        os.kill(cut_off.pid, signal.SIGTERM)
        wait_until(lambda: not cut_off.is_running(), "it has gone")


def test_it_stays_if_it_is_cut_off_from_the_only_other_that_runs(masters):
    down, other, needed = masters
    down.kill()
    with dropping(*between(other.address, needed.address)):
        os.kill(needed.pid, signal.SIGTERM)
        wait_until(lambda: "staying" in needed.log(), "it stays")


@known_bug(671)
def test_a_master_that_hears_nobody_goes_while_the_fleet_works(masters: list[Node]) -> None:
    cut_off = masters[-1]
    others = (MASTERS["a"], MASTERS["b"], "127.0.2.0/24")
    with dropping(*(rule for other in others for rule in between(other, cut_off.address))):
        time.sleep(3)  # Until what the owners last said is void.
        os.kill(cut_off.pid, signal.SIGTERM)
        wait_until(lambda: "staying" in cut_off.log() or not cut_off.is_running(), "it decides")
        with promise():
            assert not cut_off.is_running()
