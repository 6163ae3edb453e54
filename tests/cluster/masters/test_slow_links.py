"""Bugs 133 and K23: behind a slow link a master takes longer to catch up, and that is all."""

import pytest

from harness import PATIENCE, wait_until
from hosts import master_address, masters_at
from network import throttled_toward

FOUNDERS = masters_at("a", "b", "c")
BATCH = 500


@pytest.mark.parametrize(
    ("rate", "shards", "values"), [("4mbit", 6, 60_000), ("400kbit", 2, 6_000)]
)
def test_a_successor_behind_a_slow_link_catches_up(hosts, rate, shards, values):
    """Their records take the link ten seconds or more."""
    hosts.found(FOUNDERS, "--shards", shards)
    owners = [hosts.start_owner(host, FOUNDERS, pool_mib=512) for host in range(2)]
    for owner in owners:
        hosts.await_health(FOUNDERS, owner.name)
    store = hosts.connect(owners[0])
    for first in range(0, values, BATCH):
        keys = [f"key/{number}" for number in range(first, first + BATCH)]
        wait_until(lambda keys=keys: not any(store.put_many(keys, [b"x"] * BATCH)), "all are saved")
    masters = FOUNDERS | {"c": master_address(10)}

    def is_added():
        return hosts.tool(FOUNDERS, "add-master", "c", masters["c"]).returncode == 0

    def has_every_snapshot():
        return len(list(successor.data_dir.glob("snapshot-?"))) == shards + 1

    with throttled_toward(masters["c"], rate):
        successor = hosts.start_master("c", masters, disk="successor")
        wait_until(is_added, "the successor is added")
        wait_until(has_every_snapshot, "it has the state of every group", 2 * PATIENCE)
        wait_until(successor.is_ready, "it has caught up")
