"""Bug 813: cache-only owners that have come and gone."""

from contextlib import suppress

import pytest
from changing_fleet import KEYS, ChangingFleet
from roll_calls import assert_none_elects, paused

import poolkv
from harness import PATIENCE, Node, wait_until
from hosts import Hosts
from known_bugs import known_bug, promise
from network import between, dropping


@pytest.fixture
def fleet(hosts: Hosts) -> ChangingFleet:
    return ChangingFleet(hosts, "a", 2)


def await_state(fleet: ChangingFleet, owners: list[Node], state: str) -> None:
    wanted = {(owner.name, state) for owner in owners}
    wait_until(
        lambda: wanted <= {(it["name"], it["state"]) for it in fleet.status().get("owners", [])},
        f"they are {state}",
    )


def start_routers(fleet: ChangingFleet, count: int) -> list[Node]:
    routers = [fleet.hosts.start_owner(2 + it, fleet.listed, "--cache-only") for it in range(count)]
    for router in routers:
        fleet.await_health(router.name)
    return routers


def come_and_go(fleet: ChangingFleet, count: int) -> list[Node]:
    routers = start_routers(fleet, count)
    for router in routers:
        router.terminate()
    await_state(fleet, routers, "silent")
    return routers


@pytest.mark.parametrize("departed", [1, pytest.param(3, marks=known_bug(813))])
def test_a_master_restarts_after_routers_have_left(fleet: ChangingFleet, departed: int) -> None:
    come_and_go(fleet, departed)
    master = fleet.nodes["a"]
    master.terminate()
    master.restart()
    with promise():
        wait_until(master.is_ready, "the master serves", 15)


def test_a_backup_awaits_routers_that_may_have_returned(fleet: ChangingFleet) -> None:
    """The master reads and hears the same as if it had only crashed after they had left."""
    fleet.put("deleted")
    routers = come_and_go(fleet, 3)
    master = fleet.nodes["a"]
    cuts = [rule for holder in fleet.owners for rule in between(holder.address, master.address)]
    with dropping(*cuts):
        fleet.back_up("a")
        for router in routers:
            router.restart()
        await_state(fleet, routers, "live")
        fleet.hosts.connect(routers[0]).delete(KEYS[0], timeout=PATIENCE)
        fleet.restore("a")

    with paused(routers):
        fleet.start("a")
        with suppress(poolkv.Retry):
            assert fleet.reader.get(KEYS[0], timeout=10) is None
        assert_none_elects(fleet.nodes["a"])


def test_a_router_that_has_left_is_a_problem_until_it_is_removed(fleet: ChangingFleet) -> None:
    (router,) = come_and_go(fleet, 1)
    wait_until(lambda: f"silent owners: {router.name}" in fleet.problems(), "it is missed")
    assert fleet.tool("remove", router.name).returncode == 0
    fleet.await_health(fleet.owners[0].name)


def test_a_router_that_has_crashed_is_a_problem(fleet: ChangingFleet) -> None:
    (router,) = start_routers(fleet, 1)
    router.kill()
    wait_until(lambda: f"silent owners: {router.name}" in fleet.problems(), "it is missed")
