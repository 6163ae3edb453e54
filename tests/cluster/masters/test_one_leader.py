"""With --spread-from, one master leads all shards of a small fleet."""

import pytest

from harness import PATIENCE, Cluster, wait_until

KEYS = [f"key/{index}" for index in range(200)]


def await_leads(cluster: Cluster, *counts: int) -> None:
    def are_led_so() -> bool:
        return tuple(master["leads"] for master in cluster.status()["masters"]) == counts

    wait_until(are_led_so, f"the masters lead {counts} shards")


def overwrite_and_read(cluster: Cluster, value: bytes) -> None:
    writer, reader = cluster.connect(0), cluster.connect(1)
    for key in KEYS:
        writer.put(key, value, timeout=PATIENCE)
        with reader.get(key, timeout=PATIENCE) as view:
            assert bytes(view) == value


@pytest.mark.usefixtures("one_leader")
def test_the_shards_stay_together_through_a_failover(start_cluster) -> None:
    cluster = start_cluster()
    await_leads(cluster, 0, 0, 48)
    overwrite_and_read(cluster, b"first")

    cluster.masters[2].kill()
    overwrite_and_read(cluster, b"second")
    await_leads(cluster, 0, 48, 0)

    cluster.masters[2].restart()
    await_leads(cluster, 0, 0, 48)
    overwrite_and_read(cluster, b"third")


def test_leaders_spread_as_the_fleet_grows_and_gather_as_it_shrinks(start_cluster) -> None:
    cluster = start_cluster(owners=4, flags=("--master-flags=--spread-from 4",))
    await_leads(cluster, 16, 16, 16)
    overwrite_and_read(cluster, b"first")

    for owner in cluster.owners[2:]:
        owner.kill()
        cluster.tool("remove", owner.name)
    await_leads(cluster, 0, 0, 48)
    overwrite_and_read(cluster, b"second")
