"""An order reaches the right root, and never reports a failure if it has worked."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from roll_calls import paused

from harness import PATIENCE, complaint, put_eventually, run, wait_until
from hosts import master_address, masters_at
from network import between, dropping

MASTERS = masters_at("m0", "m1", "m2")
STRAY = {"m0": MASTERS["m0"]}
FEW_SHARDS = ("--shards", 6)


def names(hosts, masters):
    """Asks again only if the masters were too slow. Any other refusal fails the test."""
    status = {}

    def has_answered():
        done = hosts.tool(masters, "status", "--json")
        assert done.stdout or "no master answers" in done.stderr, done.stderr
        status.update(json.loads(done.stdout or "{}"))
        return status

    wait_until(has_answered, "a master answers")
    return {master["name"] for master in status["masters"]}


def assert_it_took_no_order(hosts, stray, *others):
    """The tool speaks of it only once no other fleet claims its address."""
    for node in others:
        node.kill()
    stray.restart()
    wait_until(stray.is_ready, "the stray master leads")
    assert names(hosts, STRAY) == {"m0"}


def format_by_mistake(hosts, m0):
    m0.kill()
    hosts.format("m0", STRAY, *FEW_SHARDS, disk="stray")
    stray = hosts.start_master("m0", STRAY, disk="stray")
    wait_until(stray.is_ready, "the stray master leads")
    return stray


def test_a_master_that_has_been_removed_can_be_removed_again(hosts):
    founders = hosts.found(MASTERS, *FEW_SHARDS)
    wait_until(lambda: all(master.is_ready() for master in founders), "the fleet is founded")

    for asked in ({"m0": MASTERS["m0"]}, MASTERS):
        done = hosts.tool(asked, "remove-master", "m0", "--timeout", f"{PATIENCE}s")
        assert done.returncode == 0, done.stderr

    assert names(hosts, MASTERS) == {"m1", "m2"}
    assert "no master named 'm9'" in hosts.tool(MASTERS, "remove-master", "m9").stderr


def test_an_order_is_not_given_to_a_stray_master_while_the_root_has_no_leader(hosts):
    m0, m1, m2 = hosts.found(MASTERS, *FEW_SHARDS)
    wait_until(lambda: m1.is_ready() and m2.is_ready(), "the fleet is founded")
    stray = format_by_mistake(hosts, m0)

    def has_root():
        masters = hosts.status({"m1": m1.address}).get("masters", [])
        return any(master["leads_root"] for master in masters)

    with dropping(*between(m1.address, m2.address)):
        wait_until(lambda: not has_root(), "the root has no leader")
        done = hosts.tool(MASTERS, "add-master", "m3", master_address(3))

    assert "found no master that leads" in done.stderr
    assert_it_took_no_order(hosts, stray, m1, m2)


def test_a_stray_master_is_not_taken_for_the_fleet_while_the_others_are_silent(hosts):
    m0, m1, m2 = hosts.found(MASTERS, *FEW_SHARDS)
    wait_until(lambda: m1.is_ready() and m2.is_ready(), "the fleet is founded")
    stray = format_by_mistake(hosts, m0)

    def names_the_stray(command):
        done = hosts.tool(MASTERS, *command)
        assert done.returncode != 0
        return "formatted by mistake" in done.stderr

    with m1.paused(), m2.paused():
        for command in (["add-master", "m3", master_address(3)], ["status"], ["events"]):
            wait_until(lambda command=command: names_the_stray(command), "the tool says why not")

    assert_it_took_no_order(hosts, stray, m1, m2)


@pytest.mark.parametrize("dialler", ["masters", "owner"])
def test_a_stray_master_is_not_taken_for_the_fleet_if_its_address_is_the_only_one_given(
    hosts, dialler
):
    m0, *others = hosts.found(MASTERS, *FEW_SHARDS)
    wait_until(lambda: all(master.is_ready() for master in others), "the fleet is founded")
    if dialler == "owner":
        owner = hosts.start_owner(0, MASTERS)
        wait_until(owner.is_ready, "the owner has joined")
        for master in others:
            master.kill()
        others = [owner]
    stray = format_by_mistake(hosts, m0)

    def is_refused(*command):
        done = hosts.tool(STRAY, *command)
        return not done.stdout and "another fleet, with m1, m2, takes its address" in done.stderr

    wait_until(lambda: is_refused("status"), "the tool says why not")
    wait_until(lambda: is_refused("add-master", "m3", master_address(3)), "it says so again")
    assert_it_took_no_order(hosts, stray, *others)


def test_a_stray_master_is_not_taken_for_the_fleet_while_no_node_of_the_fleet_reaches_it(hosts):
    """Only the fleet's id tells it from a new fleet of one. Even without that, it clears no node
    to be stopped.
    """
    m0, *others = hosts.found(MASTERS, *FEW_SHARDS)
    owners = [hosts.start_owner(host, MASTERS) for host in range(2)]
    for owner in owners:
        hosts.await_health(MASTERS, owner.name)
    fleet = hosts.status(MASTERS)["fleet"]

    with paused(others + owners):
        stray = format_by_mistake(hosts, m0)
        for command in (["status", "--json"], ["events"], ["add-master", "m3", master_address(3)]):
            done = hosts.tool(STRAY, *command, "--fleet", fleet)
            assert (done.returncode, done.stdout) == (1, "")
            assert f"no master of the fleet {fleet} answers" in done.stderr
        for command in (["wait"], ["wait", "o0"], ["drain", "o0"], ["remove-master", "m1"]):
            assert hosts.tool(STRAY, *command, "--timeout", "1s").returncode != 0

    assert_it_took_no_order(hosts, stray, *others, *owners)


def test_the_tool_takes_the_id_that_the_status_prints_and_no_other(cluster, monkeypatch):
    fleet = cluster.status()["fleet"]
    assert fleet in cluster.tool("status", "--fleet", fleet)
    assert run("poolkv", "status", "--dir", cluster.dir, "--fleet", "ours").returncode == 2

    monkeypatch.setenv("POOLKV_FLEET", f"{int(fleet, 16) ^ 1:016x}")
    assert "no master of the fleet" in complaint("poolkv", "drain", "o0", "--dir", cluster.dir)
    monkeypatch.setenv("POOLKV_FLEET", fleet)
    assert {owner["state"] for owner in cluster.status()["owners"]} == {"live"}


def test_a_drain_does_not_end_on_the_word_of_a_stray_master(hosts):
    m0, m1, m2 = hosts.found(MASTERS, *FEW_SHARDS, "--replicas", 1)
    owner = hosts.start_owner(0, MASTERS)
    hosts.await_health(MASTERS, owner.name)
    put_eventually(hosts.connect(owner), "key", b"its only copy", pin=True)
    format_by_mistake(hosts, m0)

    def is_draining():
        return [each["state"] for each in hosts.status(MASTERS).get("owners", [])] == ["draining"]

    with ThreadPoolExecutor() as pool:
        drain = pool.submit(hosts.tool, MASTERS, "drain", owner.name, "--timeout", "8s")
        wait_until(is_draining, "the order has been taken")
        with m1.paused(), m2.paused():
            done = drain.result()

    assert done.returncode != 0 and "may be stopped" not in done.stdout


def test_a_fleet_that_has_shrunk_still_answers_to_its_former_addresses(hosts):
    _, *retired = hosts.found(MASTERS, *FEW_SHARDS)
    for master in retired:
        assert hosts.tool(MASTERS, "remove-master", master.name).returncode == 0
        master.kill()

    assert names(hosts, MASTERS) == {"m0"}


@pytest.mark.parametrize(
    ("name", "address"),
    [("two words", "host:7100"), ("m" * 65, "host:7100"), ("m3", "h" * 1000 + ":7100")],
    ids=["a name with a space", "a long name", "a long address"],
)
def test_no_master_is_added_that_could_never_run(cluster, name, address):
    assert "must be" in complaint("poolkv", "add-master", name, address, "--dir", cluster.dir)
    assert len(cluster.status()["masters"]) == 3
