"""Faults that strike only a little of a fleet, but do not end (bugs K23 and 43)."""

import time

from roll_calls import paused

from harness import metric, wait_until
from hosts import Hosts, masters_at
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
def test_an_owner_that_reaches_only_one_master_is_served(hosts: Hosts) -> None:
    """Each of two reaches another, so it is no use waiting for a handover."""
    masters, owners = start_fleet(hosts, 3)
    stores, keys = [hosts.connect(owner) for owner in owners[:2]], list(map(str, range(64)))
    cuts = [
        between(owner.address, master.address)
        for owner, reached in zip(owners[:2], masters, strict=False)
        for master in masters
        if master is not reached
    ]

    def are_served() -> bool:
        return not any(any(one.put_many(keys, [b"value"] * len(keys), timeout=2)) for one in stores)

    wait_until(are_served, "both are served")
    with dropping(*(rule for cut in cuts for rule in cut)), promise():
        wait_until(are_served, "both are served again", 10)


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
