"""Masters that start cold elect nobody until their voters and most owners have answered."""

import re
import shlex

import pytest
from changing_fleet import ChangingFleet
from roll_calls import assert_none_elects, await_refusal, awaited, excuse, paused, recover

from harness import BIN, Node, run, running, wait_until
from hosts import Hosts


@pytest.fixture
def fleet(hosts: Hosts) -> ChangingFleet:
    started = ChangingFleet(hosts)
    started.put("saved")
    return started


def awaited_by_the_metric(master: Node) -> set[tuple[str, str]]:
    sample = r'^poolkv_master_roll_call_awaits\{kind="(\w+)",name="(\w+)"\} 1$'
    return set(re.findall(sample, master.fetch("/metrics"), re.MULTILINE))


def test_the_status_the_log_and_the_metric_name_whom_it_awaits(fleet: ChangingFleet) -> None:
    assert fleet.status()["roll_call"] == []
    whom = "waits for the masters c and the owners o1"
    call = {"awaited_masters": ["c"], "awaited_owners": ["o1"], "objectors": []}
    calls = [{"master": name, **call} for name in "ab"]
    fleet.cut_power()

    with fleet.owners[1].paused():
        fleet.start("a", "b")
        a, b = fleet.masters(*"ab")
        wait_until(lambda: fleet.status().get("roll_call") == calls, "the status lists them")
        wait_until(lambda: f"the roll call of a, b {whom}" in fleet.problems(), "it says so")
        wait_until(lambda: whom in a.log() and whom in b.log(), "the logs say so")
        assert awaited_by_the_metric(a) == {("master", "c"), ("owner", "o1")}
    wait_until(lambda: awaited_by_the_metric(a) == {("master", "c")}, "the owner has answered")
    fleet.start("c")

    fleet.assert_serves("saved")
    fleet.await_health()
    assert fleet.status()["roll_call"] == []
    wait_until(lambda: not awaited_by_the_metric(a), "the metric names nobody")


@pytest.mark.parametrize("lost_disks", ["", "a"], ids=["with every disk", "with one lost"])
def test_a_power_cut_of_everything_heals_though_an_owner_never_returns(
    hosts: Hosts, fleet: ChangingFleet, lost_disks: str
) -> None:
    third = hosts.start_owner(2, fleet.listed)
    fleet.await_health(third.name)
    fleet.cut_power()
    for owner in (*fleet.owners, third):
        owner.kill()
    for disk in lost_disks:
        fleet.wipe(disk)

    fleet.start(*"abc")
    for owner in fleet.owners:
        owner.restart()

    fleet.assert_is_empty()
    fleet.put("again")
    fleet.assert_serves("again")


def test_owners_under_new_names_answer_for_nobody_until_the_old_ones_are_excused(
    hosts: Hosts, fleet: ChangingFleet
) -> None:
    fleet.cut_power()
    for owner in fleet.owners:
        owner.kill()
    fleet.start(*"abc")
    others = [hosts.start_owner(host, fleet.listed) for host in (2, 3)]
    assert_none_elects(*fleet.masters(*"abc"))
    assert not any(owner.is_ready() for owner in others)

    excuse(fleet.masters(*"abc"), "--without-owners", "o0,o1")

    fleet.writer, fleet.reader = map(hosts.connect, others)
    fleet.put("again")
    fleet.assert_serves("again")


def test_an_order_excuses_only_whom_it_names_and_only_for_that_run(fleet: ChangingFleet) -> None:
    fleet.cut_power()
    with fleet.owners[0].paused():
        fleet.start("b", "c")
        b, c = fleet.masters(*"bc")
        await_refusal(b, "--without-owners", "o0", saying="add --without a")
        await_refusal(b, "--without", "a", saying="waits for the owners o0")
        excuse([b, c], "--without", "a", "--without-owners", "o0")
        wait_until(lambda: fleet.assert_no_wrong_answer("saved"), "every key is answered")
    fleet.assert_serves("saved")

    fleet.cut_power()
    with paused(fleet.owners):
        fleet.start("b", "c")
        assert_none_elects(*fleet.masters(*"bc"))
        status = fleet.status()

    assert awaited(status, "awaited_masters") == {"b": ["a"], "c": ["a"]}
    assert awaited(status, "awaited_owners").keys() == {"b", "c"}


def test_an_order_never_excuses_an_owner_that_objects(hosts: Hosts) -> None:
    fleet = ChangingFleet(hosts, "a", 2)
    fleet.back_up("a")
    fleet.put_through_every_owner("new")
    fleet.kill("a")
    fleet.start("a-backup")
    backup = fleet.nodes["a-backup"]
    wait_until(lambda: awaited(fleet.status(), "objectors") == {"a": ["o0", "o1"]}, "both object")

    await_refusal(backup, "--without-owners", "o0,o1", saying="what the owners o0, o1 have seen")

    assert_none_elects(backup, meanwhile=lambda: fleet.assert_no_wrong_answer("new"))
    assert awaited_by_the_metric(backup) == {("objector", "o0"), ("objector", "o1")}
    fleet.kill("a-backup")
    fleet.start("a")
    fleet.assert_serves("new")


def test_an_order_that_is_uncalled_for_decides_no_later_roll_call(fleet: ChangingFleet) -> None:
    fleet.kill("c")
    fleet.assert_serves("saved")
    for master in fleet.masters(*"ab"):
        done = recover(master, "--without", "c", "--without-owners", "o0,o1")
        assert "waits for nobody" in done.stdout, done.stderr
        assert not list(master.data_dir.glob("recover-*"))
    fleet.assert_serves("saved")

    fleet.nodes["b"].restart()

    assert "waits for the masters c" in assert_none_elects(fleet.nodes["b"])
    fleet.start("c")
    fleet.assert_serves("saved")


def test_an_order_for_another_fleet_gives_nobody_up(fleet: ChangingFleet) -> None:
    own = fleet.status()["fleet"]
    fleet.cut_power()
    fleet.start("a", "b")
    a, b = fleet.masters(*"ab")

    done = recover(a, "--without", "c", "--fleet", f"{int(own, 16) ^ 1:016x}")

    assert done.returncode != 0
    assert f"of another fleet, {own}" in done.stderr
    assert ("master", "c") in awaited_by_the_metric(a)
    excuse([a, b], "--without", "c", "--fleet", own)
    fleet.assert_serves("saved")


def kill_the_tool_once_it_has_excused_c(master: Node) -> None:
    wait_until(lambda: ("master", "c") in awaited_by_the_metric(master), "it waits for c")
    with running(BIN / "poolkv", "recover", "--data-dir", master.data_dir, "--without", "c"):
        wait_until(lambda: ("master", "c") not in awaited_by_the_metric(master), "c is excused")
    assert (master.data_dir / "recover-order.json").exists()


def test_an_order_that_is_left_lying_is_not_obeyed_by_the_next_run(fleet: ChangingFleet) -> None:
    fleet.cut_power()
    with paused(fleet.owners):  # So the tool is still waiting when it is killed.
        fleet.start("a", "b")
        wait_until(lambda: len(awaited(fleet.status(), "awaited_masters")) == 2, "both wait")
        for master in fleet.masters(*"ab"):
            kill_the_tool_once_it_has_excused_c(master)
        fleet.cut_power()

    fleet.start("a", "b")

    assert_none_elects(*fleet.masters(*"ab"))
    excuse(fleet.masters(*"ab"), "--without", "c")
    fleet.assert_serves("saved")


def test_an_order_with_a_slip_in_it_is_refused_with_the_reason(fleet: ChangingFleet) -> None:
    fleet.cut_power()
    fleet.start("a", "b")
    a, b, c = fleet.masters(*"abc")
    both = {"a": ["c"], "b": ["c"]}
    wait_until(lambda: awaited(fleet.status(), "awaited_masters") == both, "both wait for c")

    for master, flags, status, reason in [
        (a, [], 2, "--without"),
        (a, ["--without", "c,x"], 2, "there is no master named 'x'"),
        (a, ["--without", "c", "--without-owners", "x"], 2, "there is no owner named 'x'"),
        (a, ["--without", "b,c"], 1, "b answers, so it is not gone"),
        (c, ["--without", "a"], 1, "no master answers in"),
    ]:
        done = recover(master, *flags)
        assert (done.returncode, reason in done.stderr) == (status, True), done.stderr

    assert awaited(fleet.status(), "awaited_masters") == both
    assert not a.is_ready() and not b.is_ready()


def test_a_master_on_an_empty_disk_refuses_the_order(fleet: ChangingFleet) -> None:
    fleet.cut_power()
    fleet.start("a", "b")
    fleet.start_on_new_host("c2")

    await_refusal(fleet.nodes["c2"], "--without", "c", saying="c has an empty disk")


@pytest.mark.parametrize("gone", ["c", "c, d"])
def test_from_afar_recover_is_refused_and_the_command_in_the_status_works(
    fleet: ChangingFleet, gone: str
) -> None:
    listed = fleet.listed
    if "d" in gone:  # Bug 183: it has been removed, but is still in the others' `--masters`.
        fleet.add("d")
        listed = dict(fleet.listed)
        fleet.remove("d")
        fleet.put("saved")
    fleet.cut_power()
    fleet.start("a", "b", listed=listed)
    masters = fleet.masters(*"ab")
    wait_until(lambda: f"of a, b waits for the masters {gone};" in fleet.problems(), "both wait")

    done = fleet.tool("recover", "--without", "c")

    assert done.returncode > 0 and "--data-dir" in done.stderr
    assert_none_elects(*masters)
    (command,) = re.findall(r"`(poolkv recover --data-dir [^`]*)`", fleet.problems())
    for master in masters:
        words = shlex.split(command.replace("DIR", str(master.data_dir)), comments=True)
        assert run(*words).returncode == 0
    fleet.assert_serves("saved")
