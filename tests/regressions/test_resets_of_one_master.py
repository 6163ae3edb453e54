"""A master that is cut off from the others cannot empty a fleet that runs on (bugs 1, 49, 82)."""

import itertools
import shutil
import subprocess
import time
from contextlib import ExitStack, contextmanager

import pytest

from harness import BIN, PATIENCE, put_eventually, read, wait_until
from hosts import master_address, masters_at
from known_bugs import known_bug, promise, throughout
from network import between, dropping

MASTERS = masters_at("m0", "m1", "m2")
LONER = {"m0": MASTERS["m0"]}
TOOL = "127.0.0.1"
KEYS = [f"key/{number}" for number in range(24)]
TIME_TO_OBEY = 1  # Seconds. An order that is ignored has no answer to wait for.


class Fleet:
    def __init__(self, hosts):
        self.hosts = hosts
        self.loner, *self.rest = hosts.found(MASTERS, "--shards", 6)
        self.owners = [hosts.start_owner(host, MASTERS) for host in range(2)]
        for owner in self.owners:
            hosts.await_health(MASTERS, owner.name)
        self.store = hosts.connect(self.owners[0])
        for key in KEYS:
            put_eventually(self.store, key, b"kept", pin=True)

    @contextmanager
    def cut(self, with_loner=(), with_rest=()):
        """Between m0 and the tool, and the other masters. Owners that take no side reach all."""
        near = [TOOL, *(node.address for node in (self.loner, *with_loner))]
        far = [node.address for node in (*self.rest, *with_rest)]
        with dropping(*(rule for pair in itertools.product(near, far) for rule in between(*pair))):
            yield

    def await_stop(self):
        def leads_nothing():
            masters = self.hosts.status(LONER).get("masters", [])
            return masters and not any(each["leads"] or each["leads_root"] for each in masters)

        wait_until(leads_nothing, "m0 has noticed")

    def reset(self, *flags):
        return self.hosts.tool(LONER, "reset", "--without", "m1,m2", "--timeout", "1s", *flags)

    def await_refusal(self, *flags, saying):
        """It may be refused for another reason, until m0 and the owners have noticed the cut."""

        def is_refused():
            done = self.reset(*flags)
            assert done.returncode != 0 and "order was given" not in done.stderr
            return saying in done.stderr

        wait_until(is_refused, f"the tool says '{saying}'")

    def forge(self, kind="whole", *also_to):
        addresses = [master.address for master in (self.loner, *also_to)]
        command = [BIN.parent / "test-bin/forge-order", kind, *addresses]
        subprocess.run(command, check=True, timeout=2 * PATIENCE)
        time.sleep(TIME_TO_OBEY)

    def go_on_without_loner(self):
        """m1 is reset alone, and the owners follow it."""

        def have_owners_followed():
            self.hosts.tool({"m1": m1.address}, "reset", "--without", "m0,m2")
            return all(owner.log().count("joined the fleet") > 1 for owner in self.owners)

        m1, m2 = self.rest
        self.loner.kill()
        m2.kill()
        m1.restart()  # Or it might still count on the root's leader, and reset only shards.
        wait_until(have_owners_followed, "m1 goes on alone")
        put_eventually(self.store, "later", b"kept", pin=True)

    def bring_loner_back(self):
        def is_reached():
            problems = str(self.hosts.status(LONER).get("problems"))
            return "owners of another fleet: o0, o1" in problems

        self.loner.restart()
        wait_until(is_reached, "the owners reach m0")

    def has_loner_obeyed(self):
        return any(each["leads_root"] for each in self.hosts.status(LONER).get("masters", []))

    def assert_all_is_kept(self):
        self.hosts.await_health(MASTERS)
        assert {read(self.store, key) for key in KEYS} == {b"kept"}


@pytest.fixture
def fleet(hosts):
    return Fleet(hosts)


@pytest.mark.parametrize("has_noticed", [True, False], ids=["later", "at once"])
def test_no_reset_gives_up_masters_that_the_owners_hear(fleet, has_noticed):
    with fleet.cut():
        if has_noticed:
            fleet.await_stop()
        fleet.await_refusal(saying="still hears m")

    fleet.assert_all_is_kept()


def test_no_reset_is_given_to_a_master_that_is_cut_off_from_the_owners_too(fleet):
    with fleet.cut(with_rest=fleet.owners):
        fleet.await_refusal(saying="--without-owners o0,o1")
        fleet.await_refusal("--without-owners", "o0,o1", saying="no owner reaches m0")

    fleet.assert_all_is_kept()


def test_one_owner_that_is_cut_off_with_a_master_does_not_speak_for_the_others(fleet):
    with fleet.cut(with_loner=fleet.owners[1:], with_rest=fleet.owners[:1]):
        fleet.await_refusal(saying="--without-owners o0\n")

    fleet.assert_all_is_kept()


@pytest.mark.parametrize("kind", ["whole", "one-shard"])
@pytest.mark.parametrize("is_reached", [True, False], ids=["from masters", "from all"])
def test_a_forged_reset_of_a_master_that_is_cut_off_does_not_empty_the_fleet(
    fleet, kind, is_reached
):
    with fleet.cut(with_rest=[] if is_reached else fleet.owners):
        fleet.await_stop()
        for _ in range(3):
            fleet.forge(kind)

    fleet.assert_all_is_kept()


@pytest.mark.parametrize(
    ("kind", "reason"), [("whole", "do not bear it out"), ("no-replicas", "cannot be this fleet's")]
)
def test_a_master_logs_why_it_ignores_a_reset(fleet, kind, reason):
    def has_logged_it():
        fleet.forge(kind, *fleet.rest)
        return reason in fleet.loner.log()

    wait_until(has_logged_it, "m0 gives its reason")


def test_the_fleet_serves_on_however_long_a_master_that_is_cut_off_is_told_to_reset(fleet):
    def is_kept_after_both_orders():
        assert fleet.reset().returncode != 0
        fleet.forge()
        return {read(fleet.store, key) for key in (*KEYS, "later")} == {b"kept"}

    with fleet.cut():
        fleet.await_stop()
        put_eventually(fleet.store, "later", b"kept", pin=True)
        throughout(is_kept_after_both_orders)

    fleet.assert_all_is_kept()


@pytest.mark.parametrize("order", ["plain", "forged", "while m1 is away"])
def test_a_master_that_has_missed_a_reset_cannot_empty_the_fleet_that_came_of_it(fleet, order):
    fleet.go_on_without_loner()
    with fleet.cut():
        fleet.bring_loner_back()
        if order == "plain":
            fleet.await_refusal(saying="still hears m1")
        elif order == "forged":
            for _ in range(3):
                fleet.forge()
        else:
            with fleet.rest[0].paused():
                fleet.await_refusal(saying="--without-owners o0,o1")
        assert read(fleet.store, "later") == b"kept"


def start_empty(master):
    master.kill()
    shutil.rmtree(master.data_dir)
    master.restart()


def test_a_master_that_has_missed_a_reset_obeys_no_forgery_while_the_later_fleet_is_silent(fleet):
    fleet.go_on_without_loner()
    with fleet.cut():
        fleet.bring_loner_back()
        with fleet.rest[0].paused():
            fleet.await_refusal(saying="--without-owners o0,o1")  # So they have given m1 up.
            for _ in range(3):
                fleet.forge()
        assert read(fleet.store, "later") == b"kept"


def test_a_master_that_has_missed_a_reset_obeys_no_forgery_beside_one_formatted_by_mistake(fleet):
    m1, m2 = fleet.rest
    fleet.go_on_without_loner()
    shutil.rmtree(m2.data_dir, ignore_errors=True)
    fleet.hosts.format("m2", MASTERS, "--shards", 6)
    with fleet.cut():
        fleet.bring_loner_back()
        with m1.paused():
            fleet.await_refusal(saying="--without-owners o0,o1")
            m2.restart()
            for _ in range(6):
                fleet.forge()
            m2.kill()
        time.sleep(2 * TIME_TO_OBEY)
        assert read(fleet.store, "later") == b"kept"


def test_an_empty_disk_obeys_no_forgery_while_the_owners_fleet_is_silent(fleet):
    m1, m2 = fleet.rest
    fleet.go_on_without_loner()
    m1.kill()
    start_empty(m2)
    fleet.bring_loner_back()
    for _ in range(3):
        fleet.forge("one-voter", m2)
    fleet.loner.kill()
    m1.restart()
    assert read(fleet.store, "later") == b"kept"


def test_a_master_that_has_missed_a_reset_obeys_no_forgery_though_it_knows_no_disk_that_runs(fleet):
    def is_done(*order):
        return hosts.tool(masters, *order).returncode == 0

    hosts, (m1, m2) = fleet.hosts, fleet.rest
    masters = {"m1": m1.address, "m2": m2.address, "m3": master_address(3)}
    fleet.go_on_without_loner()
    start_empty(m2)
    fleet.rest.append(hosts.start_master("m3", masters))
    wait_until(lambda: is_done("add-master", "m3", masters["m3"]), "m3 is added")
    wait_until(lambda: is_done("remove-master", "m0"), "m0 is removed")
    hosts.await_health(masters)
    start_empty(m1)
    hosts.await_health(masters)

    with fleet.cut():
        fleet.bring_loner_back()
        for _ in range(3):
            fleet.forge()
        assert read(fleet.store, "later") == b"kept"


def test_a_master_that_has_missed_a_reset_takes_a_true_one_once_the_owners_have_restarted(fleet):
    def is_reset():
        fleet.reset("--without-owners", "o0,o1")
        return fleet.has_loner_obeyed()

    fleet.go_on_without_loner()
    fleet.rest[0].kill()
    fleet.bring_loner_back()
    fleet.await_refusal("--without-owners", "o0,o1", saying="restart these owners: o")
    for owner in fleet.owners:
        owner.restart()
    wait_until(is_reset, "m0 goes on alone")
    for master in fleet.rest:
        start_empty(master)
    for owner in fleet.owners:
        fleet.hosts.await_health(MASTERS, owner.name)
    put_eventually(fleet.hosts.connect(fleet.owners[0]), "last", b"kept")


@known_bug(49)
def test_a_forged_reset_does_not_empty_a_fleet_whose_other_masters_only_stand_still(fleet):
    def has_obeyed():
        fleet.forge()
        return fleet.has_loner_obeyed()

    with ExitStack() as pauses:
        for master in fleet.rest:
            pauses.enter_context(master.paused())
        fleet.await_stop()
        with promise():
            throughout(lambda: not has_obeyed())

    fleet.assert_all_is_kept()


@known_bug(49)
def test_nor_one_whose_other_masters_are_only_down(fleet):
    def has_obeyed():
        fleet.forge()
        return fleet.has_loner_obeyed()

    for master in fleet.rest:
        master.kill()
    fleet.await_stop()
    with promise():
        throughout(lambda: not has_obeyed())
    for master in fleet.rest:
        master.restart()

    fleet.assert_all_is_kept()


@pytest.mark.parametrize(
    "is_forged", [pytest.param(False, marks=known_bug(1)), pytest.param(True, marks=known_bug(49))]
)
def test_a_master_that_is_cut_off_with_an_owner_cannot_empty_the_fleet(fleet, is_forged):
    def has_obeyed():
        if is_forged:
            fleet.forge()
        else:
            fleet.reset("--without-owners", "o0")
        return fleet.has_loner_obeyed()

    with fleet.cut(with_loner=fleet.owners[1:], with_rest=fleet.owners[:1]):
        fleet.await_stop()
        with promise():
            throughout(lambda: not has_obeyed())

    fleet.assert_all_is_kept()


def lose_all_disks_that_have_the_fleets_id(hosts):
    """m0's is as if it had stalled ever since the founding. Gives the owners."""
    fleet = Fleet(hosts)
    for master in (fleet.loner, *fleet.rest):
        master.kill()
    hosts.format("m0", MASTERS, "--shards", 6, disk="m0-again")
    shutil.copy(fleet.loner.data_dir / "cluster-id", hosts.dir / "m0-again")
    for name in MASTERS:
        hosts.start_master(name, MASTERS, disk=f"{name}-again")
    return fleet.owners


def reset_without_the_others(hosts):
    return hosts.tool(MASTERS, "reset", "--without", "m1,m2")


@known_bug(148)
def test_a_fleet_is_reset_under_its_owners_though_no_disk_that_is_left_has_its_id(hosts):
    owners = lose_all_disks_that_have_the_fleets_id(hosts)
    wait_until(lambda: all("no master of this fleet" in each.log() for each in owners), "they know")
    with promise():
        wait_until(lambda: reset_without_the_others(hosts).returncode == 0, "it is reset", 10)


def test_such_a_fleet_is_reset_once_its_owners_are_restarted_as_the_tool_says(hosts):
    owners = lose_all_disks_that_have_the_fleets_id(hosts)
    wait_until(lambda: all("no master of this fleet" in each.log() for each in owners), "they know")
    wait_until(
        lambda: "restart these owners" in reset_without_the_others(hosts).stderr, "it says so"
    )
    for owner in owners:
        owner.restart()

    def has_a_root_after_the_order():
        reset_without_the_others(hosts)
        return any(each["leads_root"] for each in hosts.status(MASTERS).get("masters", []))

    wait_until(has_a_root_after_the_order, "it is reset")
    hosts.await_health(MASTERS)
