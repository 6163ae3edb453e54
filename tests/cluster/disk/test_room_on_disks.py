"""Bug 704: behind a disk every pool is full, so copies must go by the disks' room."""

from harness import MIB, Cluster, metric, put_eventually, wait_until
from reboots import Start, boot, shut_down, start_with_disks

KEYS = [f"{number}" for number in range(240)]


def start_with_one_empty_disk(start_cluster: Start) -> Cluster:
    """That of the first owner, which has room for all that any other holds."""
    fleet = start_with_disks(start_cluster, "128MiB", owners=5)
    shut_down(fleet.owners[:1])
    stores = [fleet.connect(number) for number in range(1, 5)]

    def written() -> float:
        return sum(metric(owner, "disk_written_bytes_total") for owner in fleet.owners[1:])

    for number, key in enumerate(KEYS):
        put_eventually(stores[number % 4], key, bytes(MIB))
        if number % 4 == 3:
            wait_until(lambda: written() >= 2 * MIB * (number + 1), "they are written")  # noqa: B023
    boot(fleet.owners[:1])
    fleet.tool("wait")
    return fleet


def count(fleet: Cluster) -> int:
    return sum(fleet.connect(3).contains_many(KEYS, timeout=20))


def test_a_host_is_replaced_without_evictions(start_cluster: Start) -> None:
    fleet = start_with_one_empty_disk(start_cluster)
    before = count(fleet)
    fleet.tool("drain", fleet.owners[1].name)
    assert count(fleet) == before


def test_repairs_go_to_the_empty_disk(start_cluster: Start) -> None:
    fleet = start_with_one_empty_disk(start_cluster)
    new, dead = fleet.owners[:2]
    missing = metric(dead, "disk_written_bytes_total")
    dead.kill()
    fleet.tool("remove", dead.name)
    wait_until(lambda: metric(new, "disk_written_bytes_total") > 0.75 * missing, "it has most")
