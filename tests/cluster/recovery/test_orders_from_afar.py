"""No order over the network empties a fleet, or gives a voter up (bugs 1, 49, 82, 93 and 148).

The tool of release 0.1 sends such orders, and that release's masters obey each of them here.
"""

import itertools
import shutil
import subprocess
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager

import pytest
from changing_fleet import ChangingFleet
from roll_calls import assert_none_elects, await_refusal, paused, recover
from test_giving_masters_up import NEWCOMER, TOOL, the_only_good_disk_cut_off

from harness import PATIENCE, Node, read, wait_until
from hosts import Hosts
from network import between, dropping
from released import RELEASE_0_1


def assert_they_refuse_the_old_tool(masters: list[Node], order: str, *flags: str) -> None:
    addresses = ",".join(master.address for master in masters)
    command = [RELEASE_0_1 / "bin/poolkv", order, *flags, "--masters", addresses, "--timeout", "1s"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
    assert done.returncode != 0 and "this program speaks 10" in done.stderr


@contextmanager
def cut_off_with_an_owner(fleet: ChangingFleet) -> Iterator[None]:
    """The other side serves on."""
    near = [TOOL, fleet.listed["a"], fleet.owners[1].address]
    far = [fleet.listed["b"], fleet.listed["c"], fleet.owners[0].address]
    with dropping(*(rule for pair in itertools.product(near, far) for rule in between(*pair))):
        yield
        assert read(fleet.writer, "key/0") == b"kept"


def beside_paused_masters(fleet: ChangingFleet) -> AbstractContextManager[None]:
    return paused(fleet.masters(*"bc"))


@contextmanager
def beside_dead_masters(fleet: ChangingFleet) -> Iterator[None]:
    fleet.kill("b", "c")
    yield
    fleet.start("b", "c")


@pytest.mark.parametrize(
    "alone", [cut_off_with_an_owner, beside_paused_masters, beside_dead_masters]
)
def test_no_order_to_a_lone_master_empties_the_fleet(
    hosts: Hosts, alone: Callable[[ChangingFleet], AbstractContextManager[None]]
) -> None:
    fleet = ChangingFleet(hosts, shards=6)
    fleet.put("kept")
    loner, only = fleet.nodes["a"], {"a": fleet.listed["a"]}
    everybody_else = ("--without", "b,c", "--without-owners", "o0")

    def leads_nothing() -> bool:
        masters = hosts.status(only).get("masters", [])
        return bool(masters) and not any(each["leads"] or each["leads_root"] for each in masters)

    with alone(fleet):
        wait_until(leads_nothing, "a has noticed")
        assert_they_refuse_the_old_tool([loner], "reset", *everybody_else)
        recover(loner, *everybody_else, "--timeout", "1s")
        wait_until(leads_nothing, "a still leads nothing")

    fleet.await_health()
    fleet.assert_serves("kept")


def test_no_order_from_afar_gives_up_a_voter(hosts: Hosts) -> None:
    with the_only_good_disk_cut_off(hosts, NEWCOMER) as fleet:
        newcomer = hosts.start_owner(2, fleet.listed)
        order = ("recover", "--without", "a", "--without-owners", "o0,o1")
        assert_they_refuse_the_old_tool(fleet.masters(*"bc"), *order)
        assert not newcomer.is_ready()


@pytest.mark.parametrize("is_silent", [False, True], ids=["that serves", "that is silent"])
def test_a_master_that_has_missed_a_founding_cannot_empty_the_new_fleet(
    hosts: Hosts, is_silent: bool
) -> None:
    fleet = ChangingFleet(hosts, shards=6)
    former = dict(fleet.listed)
    del fleet.listed["a"]
    fleet.found_anew()
    fleet.assert_is_empty()
    fleet.put("later")

    with paused(fleet.masters(*"bc") if is_silent else []):
        fleet.start("a", listed=former)
        order = ("--without", "b,c", "--without-owners", "o0,o1")
        await_refusal(fleet.nodes["a"], *order, saying="lack most of their disks")
        assert_none_elects(fleet.nodes["a"])

    fleet.assert_serves("later")


def test_a_fleet_is_founded_anew_under_its_owners_though_no_disk_that_is_left_has_its_id(
    hosts: Hosts,
) -> None:
    """a's disk is as if it had stalled ever since the founding."""
    fleet = ChangingFleet(hosts, shards=6)
    fleet.put("old")
    fleet.cut_power()
    hosts.format("a", fleet.listed, "--shards", 6, "--max-value", "1MiB", disk="a-again")
    shutil.copy(hosts.dir / "a/cluster-id", hosts.dir / "a-again")
    fleet.start("a-again", "b-again", "c-again")
    wait_until(
        lambda: all("no master of this fleet" in owner.log() for owner in fleet.owners), "they know"
    )

    fleet.found_anew()

    wait_until(fleet.nodes["a"].is_ready, "it is founded", patience=10)
    fleet.assert_is_empty()
    fleet.put("new")
    fleet.await_health()
