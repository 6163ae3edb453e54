"""Owners in containers, each with a host name of its own, and without --machine."""

import pytest
from old_fleets import start_unfinished, upgrade_by_a_stop

from containers import new_boot_id, on_host
from harness import (
    KIB,
    Cluster,
    Node,
    complaint,
    free_port,
    metric,
    payload,
    put_eventually,
    run,
    wait_until,
)
from known_bugs import known_bug, promise
from network import needs_root
from reboots import Start, boot, contents, cut_power, shut_down, start_with_disks

PINS = {f"{number}": payload(number, 4 * KIB) for number in range(60)}


@pytest.fixture(autouse=True)
def namespaces() -> None:
    if run("/usr/bin/unshare", "--uts", "--mount", "true").returncode != 0:
        needs_root("to give owners host names of their own")


def put_in_container(owner: Node, boot_id: str, is_from_runtime: bool = False) -> None:
    """From its next start on. Other owners have the real boot id."""
    container = on_host(f"host-of-{owner.name}", boot_id, is_from_runtime)
    argv = owner.argv[len(container) :] if owner.argv[0] == container[0] else list(owner.argv)
    if "--machine" in argv:
        del argv[argv.index("--machine") : argv.index("--machine") + 2]
    owner.argv = [*container, *argv]


def restart_in_containers(fleet: Cluster, owners: list[Node]) -> None:
    boot_id = new_boot_id()
    for owner in owners:
        owner.terminate()
        owner.exit_status()
        put_in_container(owner, boot_id)
        owner.restart()
        fleet.tool("wait", owner.name)


def put_pins(owners: list[Node]) -> None:
    for host, owner in enumerate(owners):
        with owner.connect() as store:
            for key in list(PINS)[host :: len(owners)]:
                put_eventually(store, key, PINS[key], pin=True)


def only_on(pair: list[Node]) -> list[str]:
    with pair[0].connect() as store:
        return [key for key in PINS if {*store.where(key).owners} == {each.name for each in pair}]


def machines(fleet: Cluster) -> dict[str, str]:
    return {owner["name"]: owner["machine"] for owner in fleet.status()["owners"]}


def test_no_pin_goes_with_a_host_that_has_two_containers(start_cluster: Start) -> None:
    """Bug 955."""
    fleet = start_cluster(masters=1, owners=3, pool_mib=32)
    *pair, other = fleet.owners
    restart_in_containers(fleet, pair)
    put_pins(pair)
    assert not only_on(pair)

    cut_power(fleet, pair)
    assert contents(other, PINS) == PINS


def test_a_machine_stays_one_and_keeps_its_disks_through_a_boot(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "64MiB", owners=3)
    first, second, other = fleet.owners
    restart_in_containers(fleet, [first, second])
    put_pins(fleet.owners)
    before = machines(fleet)
    assert before[first.name] == before[second.name] != before[other.name]

    shut_down(fleet.owners)
    boot_id = new_boot_id()
    for owner in (second, first):  # The one that gave the name comes last.
        joins = owner.log().count("joined the fleet")
        put_in_container(owner, boot_id)
        owner.restart()
        wait_until(lambda: owner.log().count("joined the fleet") > joins, "it is back")  # noqa: B023
    after = machines(fleet)
    assert after[first.name] == after[second.name]
    boot([other])
    fleet.tool("wait")
    assert not only_on([first, second])
    assert contents(first, PINS) == PINS


def test_owners_part_once_one_has_moved_with_its_disk(start_cluster: Start) -> None:
    """Bug 1460."""
    fleet = start_with_disks(start_cluster, "64MiB")
    put_pins(fleet.owners)
    boot_id = new_boot_id()
    for boot_ids in ([boot_id, boot_id], [new_boot_id(), new_boot_id()]):
        shut_down(fleet.owners)
        for owner, its_boot_id in zip(fleet.owners, boot_ids, strict=True):
            joins = owner.log().count("joined the fleet") if its_boot_id != boot_id else 0
            put_in_container(owner, its_boot_id)
            owner.restart()
            wait_until(lambda: owner.log().count("joined the fleet") > joins, "it is back")  # noqa: B023
        assert len(set(machines(fleet).values())) == len(set(boot_ids))
    fleet.tool("wait")
    assert contents(fleet.owners[0], PINS) == PINS


def start_in_container(owner: Node, boot_id: str) -> None:
    joins = owner.log().count("joined the fleet") if owner.argv[0] == "unshare" else 0
    put_in_container(owner, boot_id)
    owner.restart()
    wait_until(lambda: owner.log().count("joined the fleet") > joins, "it is back")


@known_bug(1635)
def test_owners_part_once_the_first_has_moved(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "64MiB")
    first, boot_id = fleet.owners[0], new_boot_id()
    shut_down(fleet.owners)
    for owner in fleet.owners:
        start_in_container(owner, boot_id)
    shut_down([first])
    start_in_container(first, new_boot_id())
    with promise():
        assert len(set(machines(fleet).values())) == 2


def test_containers_come_back_from_a_power_cut_at_other_addresses(start_cluster: Start) -> None:
    """Bug 1634. Each copy is a last one."""
    flags = ("--shards", 2, "--disk", "64MiB", "--owner-flags=--log-level info")
    fleet = start_cluster(masters=1, owners=2, replicas=1, pool_mib=32, flags=flags)
    wait_until(
        lambda: all(metric(owner, 'disk_state{state="working"}') for owner in fleet.owners),
        "the disks work",
    )
    put_pins(fleet.owners)
    shut_down(fleet.owners)
    boot_id = new_boot_id()
    for owner in fleet.owners:
        start_in_container(owner, boot_id)
    assert contents(fleet.owners[0], PINS) == PINS

    cut_power(fleet, fleet.owners)
    boot_id = new_boot_id()
    for owner in fleet.owners:
        owner.argv = owner.argv_with("--listen", f"127.0.0.1:{free_port()}")
        start_in_container(owner, boot_id)
    assert contents(fleet.owners[1], PINS) == PINS


def test_copies_that_format_12_has_put_on_one_kernel_are_parted(start_cluster: Start) -> None:
    fleet = start_unfinished(start_cluster, masters=1, owners=3, pool_mib=32)
    *pair, other = fleet.owners
    restart_in_containers(fleet, pair)
    put_pins(pair)
    assert only_on(pair)

    upgrade_by_a_stop(fleet)
    fleet.tool("wait")
    wait_until(lambda: not only_on(pair), "repair has parted them")
    cut_power(fleet, pair)
    assert contents(other, PINS) == PINS


def test_an_owner_that_cannot_tell_its_kernel_asks_for_a_name(start_cluster: Start) -> None:
    (owner,) = start_cluster(masters=1, owners=1, replicas=1, pool_mib=32).owners
    owner.kill()
    put_in_container(owner, new_boot_id(), is_from_runtime=True)
    assert "give --machine" in complaint("/usr/bin/unshare", *owner.argv[1:])
