"""Bug 133: behind a slow link a master takes longer to catch up, and that is all."""

from harness import PATIENCE, wait_until
from hosts import master_address, masters_at
from network import throttled_toward

FOUNDERS = masters_at("a", "b", "c")
VALUES = 60_000  # Their records take the link about ten seconds.
BATCH = 500


def test_a_successor_behind_a_slow_link_catches_up(hosts):
    hosts.found(FOUNDERS, "--shards", 6)
    owners = [hosts.start_owner(host, FOUNDERS, pool_mib=512) for host in range(2)]
    for owner in owners:
        hosts.await_health(FOUNDERS, owner.name)
    store = hosts.connect(owners[0])
    for first in range(0, VALUES, BATCH):
        keys = [f"key/{number}" for number in range(first, first + BATCH)]
        wait_until(lambda keys=keys: not any(store.put_many(keys, [b"x"] * BATCH)), "all are saved")
    masters = FOUNDERS | {"c": master_address(10)}

    def is_added():
        return hosts.tool(FOUNDERS, "add-master", "c", masters["c"]).returncode == 0

    def has_every_snapshot():
        return len(list(successor.data_dir.glob("snapshot-?"))) == 7

    with throttled_toward(masters["c"], "4mbit"):
        successor = hosts.start_master("c", masters, disk="successor")
        wait_until(is_added, "the successor is added")
        wait_until(has_every_snapshot, "it has the state of every group", 2 * PATIENCE)
        wait_until(successor.is_ready, "it has caught up")
