"""What an owner keeps and passes on as a mirror."""

from collections.abc import Callable

from mirrors import await_mirrors

from harness import KIB, PATIENCE, Cluster, metric, payload, wait_until

Start = Callable[..., Cluster]


def total(fleet: Cluster, name: str) -> float:
    return sum(metric(owner, name) for owner in fleet.owners)


def await_records(fleet: Cluster, keys: int) -> None:
    """Each of four shards has two mirrors, and no other owner keeps a table."""
    wait_until(
        lambda: (
            (total(fleet, "mirrored_shards"), total(fleet, "mirrored_records")) == (8, 2 * keys)
        ),
        f"two mirrors have each of {keys} records",
    )


def test_tables_follow_saves_a_failover_deletes_and_a_clear(start_cluster: Start) -> None:
    fleet = start_cluster(flags=("--shards", 4))
    store = fleet.connect(0)
    keys = [f"block/{index}" for index in range(3000)]
    wait_until(lambda: not any(store.save(keys, [b"x"] * len(keys))), "all are saved")
    await_records(fleet, len(keys))
    assert total(fleet, "mirrored_bytes") >= 2 * len(keys) * 72

    for master in fleet.masters:
        master.kill()
        master.restart()
        wait_until(lambda: fleet.status()["healthy"], "the fleet is healthy again")
    for key in keys[:10]:
        store.delete(key, timeout=PATIENCE)
    await_records(fleet, len(keys) - 10)

    store.clear(timeout=PATIENCE)
    await_records(fleet, 0)


def test_a_match_that_mirrors_answer_keeps_a_value_from_eviction(start_cluster: Start) -> None:
    """It moves no bytes, so the holders can hear of it only through a mirror."""
    fleet = start_cluster(masters=1, pool_mib=16, flags=("--shards", 4))
    await_mirrors(fleet.status)
    writer = fleet.connect(0)
    block = payload("any", 64 * KIB)
    for key in ("matched", "unread"):
        writer.put(key, block, timeout=PATIENCE)
    holders = writer.where("matched").owners
    index = next(at for at, owner in enumerate(fleet.owners) if owner.name not in holders)
    reader = fleet.connect(index)

    # Four times what the pools hold.
    for batch in range(256):
        assert reader.match(["matched"], timeout=PATIENCE, exact=False) == 1
        keys = [f"flood/{batch}/{at}" for at in range(8)]
        writer.save(keys, [block] * 8, timeout=PATIENCE)
    assert writer.match(["unread"], timeout=PATIENCE) == 0
    assert metric(fleet.owners[index], "reads_by_masters_total") < 128
