"""Bug K3: an owner that stops keeps its pins on its disk, so nothing is evicted for spare ones."""

import time

import pytest

from harness import KIB, Cluster, metric, payload, put_eventually, wait_until
from reboots import Start, boot, contents, shut_down, start_with_disks

SIZE = 256 * KIB


def stock(fleet: Cluster, pins: int, others: int, spares: int = 0) -> dict[str, bytes | None]:
    """Returns the values that the disks had room for. Spare owners only raise the limit of pins."""
    stores = fleet.connect_to_all()[: len(fleet.owners) - spares]
    keys = [f"{number}" for number in range(pins + others)]

    def written() -> float:
        return sum(metric(owner, "disk_written_bytes_total") for owner in fleet.owners)

    for number, key in enumerate(keys):
        for _ in range(spares if number == pins else 0):
            fleet.retire_last_owner()
        put_eventually(stores[number % len(stores)], key, payload(key, SIZE), pin=number < pins)
        if number % 4 == 3:
            wait_until(lambda: written() >= 2 * SIZE * (number + 1), "they are written")  # noqa: B023

    def is_settled() -> bool:
        before = stores[0].contains_many(keys)
        time.sleep(1)
        return before == stores[0].contains_many(keys)

    if spares:  # The pins are then uneven, so one disk may be full, and evict for the last puts.
        wait_until(is_settled, "the evictions are over")
    kept = zip(keys, stores[0].contains_many(keys), strict=True)
    return {key: payload(key, SIZE) for key, is_kept in kept if is_kept}


def missing(fleet: Cluster, values: dict[str, bytes | None]) -> list[str]:
    return [key for key, value in contents(fleet.owners[0], values).items() if value != values[key]]


def test_a_rolling_reboot_evicts_nothing_from_nearly_full_disks(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "128MiB", owners=4)
    values = stock(fleet, pins=108, others=615, spares=1)
    for owner in fleet.owners:
        shut_down([owner])
        boot([owner])
        fleet.tool("wait", owner.name)
    assert not missing(fleet, values)


def test_owners_that_stop_in_turn_move_only_the_last_copies_of_pins(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "64MiB", owners=4)
    values = stock(fleet, pins=96, others=320)
    for owner in fleet.owners[:2]:
        shut_down([owner])
    pins = {key: values[key] for key in map(str, range(96))}
    assert contents(fleet.owners[3], pins) == pins
    boot(fleet.owners[:2])
    fleet.tool("wait")
    assert not missing(fleet, values)


@pytest.mark.parametrize("hosts", [3, 5])
def test_hosts_power_off_though_their_masters_go_too(start_cluster: Start, hosts: int) -> None:
    """Bug 624. On each host, the units stop the owner and then the master."""
    fleet = start_with_disks(start_cluster, "128MiB", hosts, 3, "--drain-timeout 2s")
    values = stock(fleet, pins=20, others=20)
    for host in range(2):
        shut_down([fleet.owners[host]])
        shut_down([fleet.masters[host]])
    shut_down(fleet.owners[2:])
    boot(fleet.masters[:2] + fleet.owners)
    assert not missing(fleet, values)


def test_each_host_powers_off_before_the_next_is_told_to(start_cluster: Start) -> None:
    """Bug 706. From the third on there is no quorum, and the others still run."""
    fleet = start_with_disks(start_cluster, "128MiB", 5, 3, "--drain-timeout 2s")
    values = stock(fleet, pins=20, others=20)
    for host, owner in enumerate(fleet.owners):
        shut_down([owner])
        shut_down(fleet.masters[host : host + 1])
    boot(fleet.masters + fleet.owners)
    assert not missing(fleet, values)
