"""Every master is restored from a backup that is current in some groups, and then put right."""

import resource
import shutil
import time
from contextlib import ExitStack, suppress

import pytest
from changing_fleet import KEYS, ChangingFleet
from roll_calls import assert_none_elects, excuse, paused

from harness import PATIENCE, put_eventually, read, wait_until
from hosts import master_address

OTHER_KEYS = [f"other/{number}" for number in range(32)]
SPARES = shutil.ignore_patterns("spare-*")


def back_up_every_master(hosts, names, *flags, shards=4):
    fleet = ChangingFleet(hosts, names, shards, *flags)
    fleet.put("old")
    fleet.await_health()
    for name in names:
        fleet.back_up(name)
    return fleet


def overwrite_one_key(fleet):
    """Through each owner, so both are witnesses. The root and three shards stay idle."""
    for client in (fleet.writer, fleet.reader):
        put_eventually(client, KEYS[0], b"old", pin=True)


def await_idle_disks(fleet, names):
    """Until no master has written to its log for a second, though all of them answer."""
    changed_at = {}

    def are_idle():
        fleet.await_health()
        manifests = tuple((fleet.hosts.dir / name / "manifest").read_bytes() for name in names)
        return time.monotonic() > changed_at.setdefault(manifests, time.monotonic()) + 1

    wait_until(are_idle, "the disks are idle")


def start_on_the_backups(fleet, names):
    fleet.cut_power()
    disks = [f"{name}-backup" for name in names]
    fleet.start(*disks)
    return fleet.masters(*disks)


def let_them_elect(*backups):
    """By a mistaken order, while the owners are paused."""
    excuse(backups, "--without-owners", "o0,o1")
    for backup in backups:
        wait_until(backup.is_ready, "the backups have their leaders")


# What becomes of backups that no owner reaches.
either_way = pytest.mark.parametrize(
    "run_unheard", [assert_none_elects, let_them_elect], ids=["unheard", "excused"]
)


def await_the_verdict(fleet):
    wait_until(lambda: "their disks lack" in fleet.problems(), "the status tells of the backups")


def saved_others(client):
    errors = client.put_many(OTHER_KEYS, [b"x"] * len(OTHER_KEYS), pin=True, timeout=2)
    return [key for key, error in zip(OTHER_KEYS, errors, strict=True) if not error]


@pytest.mark.parametrize("owners", ["heard", "unheard", "excused"])
@pytest.mark.parametrize("names", ["a", "abc"])
def test_idle_shards_save_nothing_on_backups_and_the_right_disks_go_on(hosts, names, owners):
    fleet = back_up_every_master(hosts, names)
    overwrite_one_key(fleet)
    with paused([] if owners == "heard" else fleet.owners):
        backups = start_on_the_backups(fleet, names)
        if owners == "excused":
            let_them_elect(*backups)
        else:
            assert_none_elects(*backups)
    await_the_verdict(fleet)

    assert saved_others(fleet.writer) == []
    fleet.cut_power()
    fleet.start(*names)

    fleet.assert_serves("old")
    fleet.await_health()


def test_nothing_is_saved_through_a_backup_that_votes_in_no_shard_that_was_written(hosts):
    """Each shard leaves out one of the six masters, so one has its voters though one is late."""
    names = "abcdef"
    fleet = back_up_every_master(hosts, names, shards=6)
    overwrite_one_key(fleet)
    await_idle_disks(fleet, names)

    for late in "ab":  # At least one of them votes in the shard that was written.
        start_on_the_backups(fleet, names.replace(late, ""))
        wait_until(lambda: fleet.problems().count(": o0, o1") >= 4, "the masters hear both owners")
        assert saved_others(fleet.writer) == saved_others(fleet.reader) == []
        assert fleet.status()["leaderless_shards"] == 6
    fleet.cut_power()
    fleet.start(*names)

    fleet.assert_serves("old")


def test_what_is_saved_through_backups_is_kept_if_only_the_disks_that_lack_writes_go_back(hosts):
    """Each shard has one voter, so nothing shows that the other two disks are backups too."""
    layout = ("--shard-replicas", 1, "--accept-loss-by-a-minority")
    fleet = back_up_every_master(hosts, "abc", *layout, shards=3)
    overwrite_one_key(fleet)
    start_on_the_backups(fleet, "abc")
    await_the_verdict(fleet)
    saved = []

    def named():
        problems = fleet.problems()
        return [name for name in "abc" if f"master {name} lacks writes" in problems]

    def has_saved():
        """On a busy machine an owner may have fallen silent since the backup, which all record."""
        saved.extend(saved_others(fleet.writer))
        return saved or len(named()) > 1

    wait_until(has_saved, "idle shards take puts")

    for name in named():
        fleet.kill(f"{name}-backup")
        fleet.start(name)

    fleet.assert_serves("old")
    assert {read(fleet.reader, key) for key in saved} == {b"x"}


def test_an_owner_does_not_join_backups_that_most_owners_keep_away_from(hosts):
    fleet = back_up_every_master(hosts, "abc")
    overwrite_one_key(fleet)
    start_on_the_backups(fleet, "abc")
    await_the_verdict(fleet)
    wait_until(lambda: fleet.problems().count(": o0, o1") >= 3, "every master hears both owners")
    assert saved_others(fleet.writer) == saved_others(fleet.reader) == []

    newcomer = hosts.start_owner(2, fleet.listed)
    assert fleet.tool("wait", newcomer.name, "--timeout", "3s").returncode != 0
    assert newcomer.name not in [owner["name"] for owner in fleet.status()["owners"]]
    fleet.cut_power()
    fleet.start(*"abc")

    fleet.assert_serves("old")
    fleet.await_health(newcomer.name)


def test_the_right_disks_can_go_back_one_at_a_time_while_workers_save(hosts):
    fleet = back_up_every_master(hosts, "abc")
    overwrite_one_key(fleet)
    await_idle_disks(fleet, "abc")  # Or only the other two may have the last put.
    start_on_the_backups(fleet, "abc")
    await_the_verdict(fleet)

    with fleet.saving("old"):
        for name in "abc":
            fleet.kill(f"{name}-backup")
            fleet.start(name)
            fleet.await_health()

    fleet.assert_serves("old")


def test_a_fleet_of_backups_is_founded_anew_under_the_owners_that_object_to_them(hosts):
    fleet = back_up_every_master(hosts, "abc")
    overwrite_one_key(fleet)
    start_on_the_backups(fleet, "abc")
    await_the_verdict(fleet)

    fleet.found_anew()

    fleet.assert_is_empty()
    fleet.put("new")
    fleet.await_health()


@pytest.mark.parametrize("names", ["a", "abc"])
def test_owners_follow_the_right_disks_after_the_backups_have_led_in_later_terms(hosts, names):
    """Nothing is written meanwhile, so the two sets of disks differ only in their terms."""
    fleet = ChangingFleet(hosts, names, 4)
    fleet.put("old")

    def has_stopped():
        return "their disks lack" in fleet.problems()

    def goes_back_to_earlier_terms(attempt):
        """False if an owner fell silent meanwhile, as on a busy machine. The root records that."""
        fleet.cut_power()
        earlier = [f"{name}{attempt}" for name in names]
        for name, copy in zip(names, earlier, strict=True):
            shutil.copytree(hosts.dir / name, hosts.dir / copy, ignore=SPARES)
        for _ in range(4):
            fleet.start(*names)
            fleet.await_health()
            fleet.cut_power()
        fleet.start(*earlier)
        wait_until(lambda: fleet.status().get("healthy") or has_stopped(), "the owners follow")
        return not has_stopped()

    assert any(map(goes_back_to_earlier_terms, range(5)))
    fleet.assert_serves("old")


def save_once_and_start_the_backups(hosts, pauses, run_unheard):
    """The owners are paused until `pauses` ends."""
    fleet = ChangingFleet(hosts, "abc", 1)
    fleet.put("old")
    await_idle_disks(fleet, "abc")
    for name in "abc":
        fleet.back_up(name)
    put_eventually(fleet.writer, OTHER_KEYS[0], b"new", pin=True)
    await_idle_disks(fleet, "abc")
    fleet.cut_power()
    pauses.enter_context(paused(fleet.owners))
    run_unheard(*start_on_the_backups(fleet, "abc"))
    return fleet


def assert_nothing_is_lost(fleet):
    fleet.assert_serves("old")
    with fleet.reader.get(OTHER_KEYS[0], timeout=PATIENCE) as view:
        assert bytes(view) == b"new"
    fleet.await_health()


@either_way
def test_backups_do_not_overwrite_the_only_put_that_the_right_disks_have_beyond_them(
    hosts, run_unheard
):
    with ExitStack() as pauses:
        fleet = save_once_and_start_the_backups(hosts, pauses, run_unheard)
        for name in "abc":
            fleet.kill(f"{name}-backup")
            fleet.start(name)
            with suppress(AssertionError):  # It is ready only if it has taken the backups' log.
                wait_until(fleet.nodes[name].is_ready, "it follows the backups", patience=2)

    assert_nothing_is_lost(fleet)


@either_way
def test_two_right_disks_go_on_though_the_third_is_a_backup(hosts, run_unheard):
    with ExitStack() as pauses:
        fleet = save_once_and_start_the_backups(hosts, pauses, run_unheard)
    await_the_verdict(fleet)

    fleet.kill("a-backup", "b-backup")
    fleet.start("a", "b")

    if run_unheard is let_them_elect:  # It has a history of its own, which only a person may end.
        wait_until(lambda: "master c lacks writes" in fleet.problems(), "the status names it")
        fleet.assert_no_wrong_answer("old")
        fleet.kill("c-backup")
        fleet.start("c-empty")
    assert_nothing_is_lost(fleet)


def test_two_right_disks_go_on_though_one_has_missed_all_that_the_backup_lacks(hosts):
    """Bug 115."""
    fleet = ChangingFleet(hosts, "abc", 1)
    fleet.put("old")
    await_idle_disks(fleet, "abc")
    for name in "abc":
        fleet.back_up(name)
    fleet.kill("b")
    put_eventually(fleet.writer, OTHER_KEYS[0], b"new", pin=True)
    with paused(fleet.owners):
        assert_none_elects(*start_on_the_backups(fleet, "abc"))
    await_the_verdict(fleet)

    fleet.kill("a-backup", "b-backup")
    fleet.start("a", "b")
    wait_until(fleet.nodes["a"].is_ready, "the right disks go on", patience=10)
    assert_nothing_is_lost(fleet)


def test_idle_groups_go_on_beside_a_backup_that_differs_only_in_its_elections(hosts):
    fleet = back_up_every_master(hosts, "abc")
    for name in "abc":
        fleet.kill(name)
        fleet.start(name)
        fleet.await_health()
    with paused(fleet.owners):
        assert_none_elects(*start_on_the_backups(fleet, "abc"))
        fleet.kill("a-backup", "b-backup")
        fleet.start("a", "b")

    fleet.await_health()
    fleet.assert_serves("old")


def test_right_disks_go_on_beside_a_backup_of_the_roots_observer(hosts):
    """Bug 126. Backups that elected would record that the owners are silent."""
    fleet = back_up_every_master(hosts, "abcdef", shards=1)
    with paused(fleet.owners):
        assert_none_elects(*start_on_the_backups(fleet, "abcdef"))
        fleet.cut_power()
    fleet.start(*"abcde", "f-backup")

    wait_until(fleet.nodes["a"].is_ready, "the right disks go on", patience=10)


def test_a_right_disk_with_an_uncommitted_order_follows_the_backups(hosts):
    """Bug 126."""
    fleet = back_up_every_master(hosts, "abc", shards=1)
    for name in "abc":  # Each restart adds empty entries that the backups lack.
        fleet.nodes[name].restart(["env", "--ignore-signal=XFSZ", *fleet.nodes[name].argv])
        fleet.await_health()
    await_idle_disks(fleet, "abc")
    leader = max(fleet.status()["masters"], key=lambda master: master["leads_root"])["name"]
    for name in "abc".replace(leader, ""):
        resource.prlimit(fleet.nodes[name].pid, resource.RLIMIT_FSIZE, (0, 0))
    assert fleet.tool("add-master", "d", master_address(20)).returncode != 0
    with paused(fleet.owners):
        assert_none_elects(*start_on_the_backups(fleet, "abc"))

    fleet.kill(f"{leader}-backup")
    fleet.start(leader)

    wait_until(fleet.nodes[leader].is_ready, "the right disk follows", patience=10)


@either_way
def test_the_first_right_disk_lets_nothing_be_saved_on_the_other_backups_alone(hosts, run_unheard):
    def are_both_others_suspect():
        problems = fleet.problems()
        return "master b lacks" in problems and "master c lacks" in problems

    fleet = back_up_every_master(hosts, "abc")
    overwrite_one_key(fleet)
    with paused(fleet.owners):
        run_unheard(*start_on_the_backups(fleet, "abc"))
    wait_until(lambda: fleet.problems().count(": o0, o1") >= 3, "every master hears both owners")
    wait_until(are_both_others_suspect, "the status names each backup")
    assert saved_others(fleet.writer) == []
    fleet.kill("a-backup")
    fleet.start("a")
    saved_others(fleet.writer)

    fleet.kill("a")
    saved = [key for client in (fleet.writer, fleet.reader) for key in saved_others(client)]

    # If the right disk had the later term, as it may on a busy machine, it has mended the others.
    assert not (saved and are_both_others_suspect())


def test_the_right_disks_can_go_back_one_at_a_time_though_the_first_lacks_the_last_put(hosts):
    fleet = back_up_every_master(hosts, "abc")
    fleet.kill("a")
    for client in (fleet.writer, fleet.reader):
        put_eventually(client, OTHER_KEYS[0], b"new", pin=True)
    start_on_the_backups(fleet, "abc")
    await_the_verdict(fleet)

    with fleet.saving("old"):
        fleet.kill("a-backup")
        fleet.start("a")
        assert fleet.tool("wait", "--timeout", "3s").returncode != 0
        for name in "bc":
            fleet.kill(f"{name}-backup")
            fleet.start(name)
            fleet.await_health()

    assert_nothing_is_lost(fleet)
