"""An owner restarts, and goes on with the pool that its keeper has held meanwhile."""

import os
import re
import signal
import subprocess
import sys

import pytest

from harness import (
    KIB,
    MIB,
    ROOT,
    Cluster,
    Node,
    complaint,
    metric,
    payload,
    pool_files,
    process_paused,
    put_eventually,
    read,
    running,
    spoil,
    wait_until,
)
from released import with_client

VALUES = {f"value/{number}": payload(number, 1 + number * 7919) for number in range(24)}


def await_keeper(owner: Node, is_kept: bool = True) -> None:
    wait_until(owner.is_ready, f"{owner.name} is ready")
    wait_until(lambda: metric(owner, "pool_kept") == is_kept, "the owner knows of its keeper")


def come_back(owner: Node, argv: list[str] | None = None) -> None:
    owner.restart(argv)
    await_keeper(owner)


def contents(owner: Node) -> dict[str, bytes | None]:
    with owner.connect() as store:
        return {key: read(store, key) for key in VALUES}


@pytest.fixture
def start(start_cluster):
    """By default there is one copy of each value, so that only a kept pool can bring it back."""

    def start(owners: int = 1, replicas: int = 1, flags: str = "", pin: bool = True) -> Cluster:
        given = ("--shards", 2, f"--owner-flags=--log-level info {flags}")
        cluster = start_cluster(
            masters=1, owners=owners, replicas=replicas, pool_mib=32, flags=given
        )
        for owner in cluster.owners:
            await_keeper(owner)
        with cluster.owners[0].connect() as store:
            for key, value in VALUES.items():
                put_eventually(store, key, value, pin=pin)
        return cluster

    return start


@pytest.mark.parametrize("end", [Node.crash, Node.stop_for_restart])
def test_the_only_copies_outlive_one_restart_after_another(start, end):
    (owner,) = start().owners
    for _ in range(2):
        end(owner)
        come_back(owner)
    assert contents(owner) == VALUES


def test_all_owners_are_killed_at_once_and_again_while_they_start(start):
    cluster = start(owners=3, replicas=2)
    for owner in cluster.owners:
        os.kill(owner.pid, signal.SIGKILL)
    for owner in cluster.owners:
        owner.exit_status()
        owner.restart()
    for owner, words in zip(cluster.owners, ("took over", "linked to", "joined"), strict=True):
        wait_until(lambda: words in owner.log(), f"it has said {words}")  # noqa: B023
        owner.crash()
        owner.restart()
    cluster.tool("wait")
    assert [contents(owner) for owner in cluster.owners] == [VALUES] * 3


def test_an_heir_that_has_not_joined_yet_restarts_with_its_pool(start):
    cluster = start()
    (owner,), (master,) = cluster.owners, cluster.masters
    owner.stop_for_restart()
    with master.paused():
        owner.restart()
        wait_until(lambda: "took over" in owner.log(), "it has the pool")
        owner.stop_for_restart()
    come_back(owner)
    assert contents(owner) == VALUES


def test_what_was_overwritten_or_deleted_meanwhile_stays_so(start):
    cluster = start(owners=3, replicas=2)
    away, store = cluster.owners[0], cluster.connect(1)
    held = [key for key in VALUES if away.name in store.where(key).owners]
    away.crash()
    put_eventually(store, held[0], b"new")
    store.delete(held[1], timeout=None)
    come_back(away)
    assert contents(away) == {**VALUES, held[0]: b"new", held[1]: None}


def test_a_copy_that_changed_meanwhile_is_not_taken_back(start):
    cluster = start(flags="--scrub-rate 0", pin=False)
    (owner,) = cluster.owners
    with owner.connect() as store:
        spoil(owner, store, "value/5")
    owner.crash()
    come_back(owner)
    assert contents(owner) == {**VALUES, "value/5": None}


PAUSED_WORKER = """
import os, signal, sys, poolkv
store = poolkv.connect(sys.argv[1], timeout=60)
store.put("cached", b"v" * 2**20, timeout=60)
view = store.get("cached", timeout=60)
slot = store.reserve("never committed", 2**20, timeout=60, in_place=True)
buffer = slot.buffer
buffer[:] = b"r" * 2**20
print(flush=True)
sys.stdin.readline()
is_unchanged = bytes(view) == b"v" * 2**20 and bytes(buffer) == b"r" * 2**20
buffer[:] = b"x" * 2**20
print(is_unchanged, flush=True)
sys.stdin.readline()
"""


@pytest.mark.parametrize("client", ["current", "released"])
def test_a_paused_workers_view_and_reservation_keep_their_room(start, client):
    cluster = start()
    (owner,) = cluster.owners
    environment = with_client("0.4" if client == "released" else "newest")
    command = (sys.executable, "-c", PAUSED_WORKER, owner.socket)
    with running(*command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as old:
        old.stdout.readline()
        with process_paused(old.pid):
            owner.crash()
            come_back(owner)
            cluster.connect(0).delete("cached", timeout=None)
            owner.stop_for_restart()
            come_back(owner, owner.argv_with("--pool", "40MiB") if client == "released" else None)
            store = cluster.connect(0)
            for number in range(96):  # Every other byte of the pool is written, twice over.
                put_eventually(store, f"later/{number}", payload(number, MIB - number * KIB))
            wait_until(lambda: metric(owner, "passing_bytes") == 2 * MIB, "only those two are left")
        print(file=old.stdin, flush=True)
        assert old.stdout.readline() == "True\n"
        for number in range(96):
            assert read(store, f"later/{number}") in (None, payload(number, MIB - number * KIB))
    wait_until(lambda: metric(owner, "passing_bytes") == 0, "their room is free")
    assert contents(owner) == VALUES


def test_a_pool_comes_back_larger_with_its_values(start):
    cluster = start()
    (owner,) = cluster.owners
    owner.stop_for_restart()
    assert "--pool" in complaint(*owner.argv_with("--pool", "4096GiB"))
    larger = owner.argv_with("--pool", "96MiB")
    come_back(owner, larger)
    store = cluster.connect(0)
    for number in range(40):
        put_eventually(store, f"more/{number}", payload(number, MIB), pin=True)
    owner.crash()
    come_back(owner, larger)
    assert contents(owner) == VALUES
    assert all(read(store, f"more/{number}") == payload(number, MIB) for number in range(40))


def damage_table(cluster: Cluster, place: int) -> None:
    (table,) = pool_files(cluster.keepers[0], "poolkv-table")
    with table.open("r+b") as file:
        os.pwrite(file.fileno(), b"damage", place)


@pytest.mark.parametrize(
    ("damage_at", "reason"),
    [
        (0, "this keeper has missed"),
        (8, "its memory has failed"),
        (4096, "has another layout"),
        (4096 + 128, "damaged in its header"),
        (4096 + 82160 + 96, "damaged in row 1"),
    ],
)
def test_a_pool_that_cannot_be_trusted_is_dropped(start, damage_at, reason):
    cluster = start(pin=False)
    (owner,) = cluster.owners
    owner.crash()
    damage_table(cluster, damage_at)
    come_back(owner)
    assert "dropping the kept pool" in owner.log()
    assert reason in owner.log()
    assert contents(owner) == dict.fromkeys(VALUES)


def test_another_fleets_pool_is_not_used_and_is_dropped_only_if_asked(start):
    ours, theirs = start(pin=False), start(pin=False)
    (owner,), (stranger,) = ours.owners, theirs.owners
    stranger.crash()
    owner.crash()
    astray = [*owner.argv, "--keeper", theirs.keepers[0].socket]
    assert "another fleet" in complaint(*astray)
    come_back(stranger)
    assert contents(stranger) == VALUES

    stranger.crash()
    ours.tool("remove", "--force", owner.name)
    come_back(owner, [*astray, "--fresh"])
    assert "dropping the kept pool, since --fresh is given" in owner.log()
    assert contents(owner) == dict.fromkeys(VALUES)


def test_a_removed_owners_pool_is_dropped(start):
    cluster = start(owners=2, replicas=1, pin=False)
    owner = cluster.owners[0]
    owner.crash()
    wait_until(lambda: not cluster.status()["healthy"], "it is missed")
    cluster.tool("remove", "--force", owner.name)
    come_back(owner)
    wait_until(lambda: "dropping the kept pool's values" in owner.log(), "it says so")
    assert None in contents(owner).values()


def test_a_keeper_that_is_replaced_is_given_the_pool_and_the_workers(start):
    cluster = start()
    (owner,), (keeper,) = cluster.owners, cluster.keepers
    with cluster.connect(0).get("value/9"):
        keeper.terminate()
        await_keeper(owner, is_kept=False)
        keeper.restart()
        await_keeper(owner)
        os.unlink(keeper.socket)
        wait_until(lambda: "made the socket" in keeper.log(), "the keeper can be reached again")
        owner.crash()
        come_back(owner)
    assert "and 0 former workers" not in owner.log()
    assert contents(owner) == VALUES


def test_a_restart_waits_until_the_masters_have_heard_of_the_keeper(start):
    cluster = start()
    (master,), (owner,), (keeper,) = cluster.masters, cluster.owners, cluster.keepers
    keeper.kill()
    owner.restart()
    await_keeper(owner, is_kept=False)
    with owner.connect() as store:
        for key, value in VALUES.items():
            put_eventually(store, key, value, pin=True)
    master.kill()
    keeper.restart()
    wait_until(lambda: "handed the pool" in owner.log(), "the keeper has the pool")
    os.kill(owner.pid, signal.SIGUSR2)
    wait_until(lambda: "restart waits" in owner.log() or not owner.is_running(), "it has chosen")
    master.restart()
    assert not owner.exit_status()
    come_back(owner)
    assert contents(owner) == VALUES


def outrun(owner: Node) -> None:
    """Workers come and go until the socket of its paused keeper is full."""

    def is_behind() -> bool:
        for _ in range(100):
            owner.connect().close()
        return metric(owner, "pool_kept") == 0

    wait_until(is_behind, "the keeper is behind")


def test_a_keeper_that_has_fallen_behind_is_trusted_only_once_it_has_caught_up(start):
    cluster = start(pin=False)
    (owner,), (keeper,) = cluster.owners, cluster.keepers
    with keeper.paused():
        outrun(owner)
    await_keeper(owner)
    owner.crash()
    come_back(owner)
    assert contents(owner) == VALUES
    with keeper.paused():
        outrun(owner)
        owner.crash()
    come_back(owner)
    assert "this keeper has missed" in owner.log()


def setting_of_unit(role: str, name: str) -> list[str]:
    unit = (ROOT / f"deploy/systemd/poolkv-{role}.service").read_text()
    return " ".join(re.findall(f"^{name}=(.*)", unit, re.MULTILINE)).split()


def test_the_units_let_an_owner_start_while_its_keeper_lingers():
    assert "--linger" in setting_of_unit("keeper", "ExecStart")
    assert "poolkv-keeper.service" not in setting_of_unit("owner", "After")


@pytest.mark.parametrize("role", ["keeper", "owner"])
def test_no_number_of_restarts_leaves_a_unit_down(role):
    assert setting_of_unit(role, "StartLimitIntervalSec") == ["0"]


def test_a_restart_of_both_units_keeps_the_pool(start):
    """Bug 623."""
    _program, _flag, _config, *flags = setting_of_unit("owner", "ExecStart")
    cluster = start()
    (owner,), (keeper,) = cluster.owners, cluster.keepers
    owner.stop_for_restart()
    come_back(owner, [*owner.argv, *flags])
    with owner.paused():
        os.kill(keeper.pid, signal.SIGTERM)
        os.kill(owner.pid, signal.SIGTERM)
        keeper.exit_status()
    wait_until(lambda: "the keeper has gone" in owner.log(), "the owner has noticed")
    keeper.restart()
    wait_until(lambda: not owner.is_running() or "cannot keep" in owner.log(), "it has decided")
    assert "cannot keep" not in owner.log()
    owner.exit_status()
    come_back(owner)
    assert contents(owner) == VALUES


def test_a_lingering_keeper_stays_until_an_owner_has_the_pool(start):
    cluster = start()
    (owner,), (keeper,) = cluster.owners, cluster.keepers
    keeper.kill()
    await_keeper(owner, is_kept=False)
    keeper.restart([*keeper.argv, "--linger", "600s"])
    await_keeper(owner)
    owner.stop_for_restart()
    os.kill(keeper.pid, signal.SIGTERM)
    owner.restart()
    assert keeper.exit_status() == 0
    await_keeper(owner, is_kept=False)
    assert contents(owner) == VALUES


@pytest.mark.parametrize(
    ("flags", "number", "has_keeper"),
    [
        ("", signal.SIGTERM, True),
        ("", signal.SIGUSR2, False),
        ("--await-keeper 500ms", signal.SIGUSR2, False),
        ("--restart-at-sigterm 10ms", signal.SIGINT, True),
        ("--restart-at-sigterm 600s", signal.SIGTERM, False),
    ],
)
def test_an_owner_that_may_not_come_back_drains(start, flags, number, has_keeper):
    cluster = start(owners=2, flags=flags)
    owner, keeper = cluster.owners[0], cluster.keepers[0]
    assert metric(owner, "saved_bytes") > 0
    with owner.paused():
        if not has_keeper:
            keeper.kill()
        os.kill(owner.pid, number)
    owner.exit_status()
    assert contents(cluster.owners[1]) == VALUES
    if has_keeper:
        wait_until(lambda: not pool_files(keeper), "the pool's memory is given back")


def test_an_owner_drains_for_a_restart_if_no_successor_could_find_its_keeper(start):
    cluster = start(owners=2)
    owner, keeper = cluster.owners[0], cluster.keepers[0]
    assert metric(owner, "saved_bytes") > 0
    with keeper.paused():  # So it cannot make its socket again.
        os.unlink(keeper.socket)
        owner.stop_for_restart()
    keeper.kill()
    owner.restart()
    await_keeper(owner, is_kept=False)
    assert contents(owner) == VALUES


def test_sigterm_can_stand_for_a_restart(start):
    (owner,) = start(flags="--restart-at-sigterm 10ms").owners
    os.kill(owner.pid, signal.SIGTERM)
    owner.exit_status()
    come_back(owner)
    assert contents(owner) == VALUES


@pytest.mark.parametrize(
    ("first", "other"), [(signal.SIGTERM, signal.SIGINT), (signal.SIGINT, signal.SIGTERM)]
)
def test_a_repeated_signal_ends_no_stop_and_the_other_leaves_the_pool(start, first, other):
    (owner,) = start(flags="--drain-timeout 0s").owners
    owner.stop_for_restart()
    come_back(owner)
    for times in (0, 1):
        os.kill(owner.pid, first)
        wait_until(
            lambda: owner.log().count("staying beyond") > times or not owner.is_running(),  # noqa: B023
            "it has decided",
        )
        assert owner.is_running()
    os.kill(owner.pid, other)
    assert not owner.exit_status()
    come_back(owner)
    assert contents(owner) == VALUES


def test_an_heir_that_is_stopped_before_it_has_joined_moves_its_last_copies(start):
    cluster = start(owners=2, flags="--drain-timeout 0s")
    (master,), (owner, other) = cluster.masters, cluster.owners
    master.kill()
    owner.stop_for_restart()
    owner.restart()
    wait_until(lambda: "started with a pool" in owner.log(), "it runs")
    os.kill(owner.pid, signal.SIGTERM)
    wait_until(lambda: "staying beyond" in owner.log() or not owner.is_running(), "it has decided")
    master.restart()
    assert not owner.exit_status()
    cluster.keepers[0].kill()
    cluster.tool("remove", owner.name)
    assert contents(other) == VALUES


def test_a_hangup_ends_no_daemon(start):
    cluster = start()
    nodes = cluster.masters + cluster.owners + cluster.keepers
    for node in nodes:
        os.kill(node.pid, signal.SIGHUP)
    cluster.owners[0].stop_for_restart()
    assert cluster.masters[0].is_running()
    come_back(cluster.owners[0])
    assert contents(cluster.owners[0]) == VALUES


def test_down_ends_the_keepers(start):
    cluster = start()
    cluster.tool("down")
    for node in cluster.masters + cluster.owners + cluster.keepers:
        assert not node.is_running()
        node.kill()
    assert not list(cluster.dir.glob("*.sock*"))
