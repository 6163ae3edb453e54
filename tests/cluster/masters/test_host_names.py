"""A master's new host takes over the host name of the old one, which still runs (bug 137).

Or a name leads to another master for a while (bug 146).
"""

import shutil
import subprocess
from collections.abc import Callable

import pytest
from changing_fleet import ChangingFleet

from harness import BIN, running, wait_until
from hosts import Hosts, master_address, masters_at
from known_bugs import known_bug, promise
from network import between, dropping
from volumes import private_mounts

NEW_ADDRESS = master_address(10)


@pytest.fixture
def point_names(hosts):
    """Points the host name kv-a at the address given for a, and so on, for the test's processes."""
    file = hosts.dir / "hosts"

    def point(addresses):
        lines = [f"{at.split(':')[0]:15} kv-{name}\n" for name, at in addresses.items()]
        with file.open("r+") as table:  # Never empty, since daemons may be reading it.
            table.write("".join(lines))

    file.touch()
    with private_mounts():
        subprocess.run(["mount", "--bind", file, "/etc/hosts"], check=True)
        yield point


@pytest.mark.parametrize("first", ["127.0.1.99", "192.0.2.1"], ids=["refuses", "has no route"])
def test_every_address_of_a_name_is_tried(hosts, point_names, first):
    """Bug 910. The master is at the last, which is the only one of its kind."""
    (hosts.dir / "hosts").write_text(f"{first} kv-a\n::1 kv-a\n")
    masters = {"a": "kv-a:7100"}
    hosts.format("a", masters, "--replicas", 1, "--shards", 2)
    hosts.start_master("a", masters, at="[::1]:7100")
    hosts.await_health(masters, hosts.start_owner(0, masters).name)


def fleet_whose_name_has_moved(hosts, point_names, names):
    """Master a runs on, and kv-a is now the host of its successor a2."""
    point_names(masters_at(*names))
    fleet = ChangingFleet(hosts, names, listed={name: f"kv-{name}:7100" for name in names})
    fleet.put("saved")
    fleet.await_health()
    point_names(masters_at(*names) | {"a": NEW_ADDRESS})
    fleet.start("a2")
    return fleet


@pytest.mark.parametrize("names", ["a", "abc"])
def test_a_host_that_takes_over_the_name_of_a_running_master_succeeds_it(hosts, point_names, names):
    fleet = fleet_whose_name_has_moved(hosts, point_names, names)
    wait_until(fleet.nodes["a2"].is_ready, "the successor has caught up")
    assert fleet.nodes["a"].exit_status() == 3
    fleet.await_health()
    fleet.assert_serves("saved")


@pytest.mark.parametrize("names", ["a", "abc"])
def test_such_a_host_succeeds_it_once_it_is_added_by_its_ip_address(hosts, point_names, names):
    fleet = fleet_whose_name_has_moved(hosts, point_names, names)

    # Its outcome may be unknown to the tool, since the master that took the order soon exits.
    hosts.tool(fleet.listed | {"a": master_address(0)}, "add-master", "a", NEW_ADDRESS)

    wait_until(fleet.nodes["a2"].is_ready, "the successor has caught up")
    assert fleet.nodes["a"].exit_status() == 3
    fleet.announce("a")
    fleet.await_health()
    fleet.assert_serves("saved")


@known_bug(137)
def test_it_succeeds_an_only_master_that_still_finds_itself_under_that_name(
    hosts: Hosts, point_names: Callable[[dict[str, str]], None]
) -> None:
    point_names(masters_at("a"))
    fleet = ChangingFleet(hosts, "a", 2, listed={"a": "kv-a:7100"})
    with private_mounts():
        own = shutil.copy("/etc/hosts", hosts.dir / "own-hosts")
        subprocess.run(["mount", "--bind", own, "/etc/hosts"], check=True)
        fleet.nodes["a"].restart()
    fleet.put("saved")
    point_names({"a": NEW_ADDRESS})
    fleet.start("a2")
    with promise():
        wait_until(fleet.nodes["a2"].is_ready, "the successor has caught up", 15)


def test_the_status_says_what_such_a_host_needs_if_no_master_finds_it(hosts, point_names):
    with dropping(*between("127.0.1.0/29", NEW_ADDRESS)):
        fleet = fleet_whose_name_has_moved(hosts, point_names, "abc")
        wait_until(lambda: "taken over the host name" in fleet.problems(), "the status tells of it")
        fleet.cut_power()


def test_nobody_is_told_to_format_it_without_a_word_of_the_old_host(hosts, point_names):
    with dropping(*between(master_address(0), NEW_ADDRESS)):
        fleet = fleet_whose_name_has_moved(hosts, point_names, "a")
        wait_until(lambda: "taken over the host name" in fleet.problems(), "the status tells of it")
        wait_until(lambda: "taken over the host name" in fleet.nodes["a2"].log(), "so does the log")
        fleet.cut_power()


def test_events_tells_of_a_fence_though_a_name_once_led_it_to_another_master(hosts, point_names):
    addresses = masters_at(*"abc")
    point_names(addresses)
    fleet = ChangingFleet(hosts, listed={name: f"kv-{name}:7100" for name in addresses})
    point_names(addresses | {"b": addresses["a"]})
    output = hosts.dir / "events"
    command = [BIN / "poolkv", "events", "--masters", ",".join(fleet.listed.values())]
    with output.open("w") as file, running(*command, stdout=file, stderr=file):
        wait_until(lambda: "following every shard" in output.read_text(), "it has its links")
        point_names(addresses)
        fleet.owners[1].restart()
        wait_until(lambda: "fence" in output.read_text(), "it tells of the fence")
