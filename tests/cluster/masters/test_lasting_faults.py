"""Faults that strike only a little of a fleet, but do not end (bugs K23 and 43)."""

import subprocess
import time

from roll_calls import paused

from harness import BIN, ROOT, metric, wait_until
from hosts import masters_at
from known_bugs import known_bug, promise
from network import between, dropping

MASTERS = masters_at("m0", "m1", "m2")


def start_fleet(hosts, count):
    masters = hosts.found(MASTERS, "--shards", 4)
    owners = [hosts.start_owner(host, MASTERS, pool_mib=16) for host in range(count)]
    for owner in owners:
        hosts.await_health(MASTERS, owner.name)
    return masters, owners


def test_one_owner_of_six_is_served_again_though_it_stays_cut_off_from_the_leader(hosts):
    _, (owner, *_) = start_fleet(hosts, 6)
    store, keys = hosts.connect(owner), [str(number) for number in range(64)]
    leader = max(hosts.status(MASTERS)["masters"], key=lambda master: master["leads"])
    with dropping(*between(leader["address"], owner.address)):
        wait_until(lambda: not any(store.put_many(keys, [b"value"] * len(keys))), "all are saved")


@known_bug("K23")
def test_an_owner_may_sleep_through_any_number_of_leaders():
    """On real processes it would take hours."""
    case = "CommitHistoryTest.DISABLED_ATrueHistoryVouchesForItsFirstTermSpanForEver"
    flags = ["--gtest_also_run_disabled_tests", f"--gtest_filter={case}"]
    command = [BIN.parent / "test-bin/consensus_test", *flags]
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    assert "Running 1 test" in done.stdout
    with promise():
        assert done.returncode == 0


@known_bug("K23")
def test_something_would_restart_a_daemon_that_hangs():
    units = [path.read_text() for path in (ROOT / "deploy").rglob("poolkv-master.service")]
    chart = (ROOT / "deploy/helm/poolkv/templates/masters.yaml").read_text()
    assert units
    with promise():
        assert all("WatchdogSec" in unit for unit in units) and "livenessProbe" in chart


@known_bug(43)
def test_masters_that_are_hardly_run_cost_no_lease(hosts):
    masters, (owner, _) = start_fleet(hosts, 2)
    wait_until(lambda: metric(owner, "unleased_shards") == 0, "it has every lease")
    for _ in range(3):
        time.sleep(0.04)
        with paused(masters):
            time.sleep(1.5)
            with promise():
                assert metric(owner, "unleased_shards") == 0
