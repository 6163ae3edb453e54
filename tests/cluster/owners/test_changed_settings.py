"""All owners restart together with a new setting, and their kept pools have the last copies."""

import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from socket import create_connection

import pytest
from old_fleets import pin_with_client, say_that_no_other_keeper_has_its_pool, start_as_new

from containers import new_boot_id, on_host
from harness import (
    BIN,
    KIB,
    MIB,
    Cluster,
    Node,
    metric,
    payload,
    pool_files,
    put_eventually,
    run,
    running,
    wait_until,
    worker,
)
from network import needs_root
from reboots import Start, await_call_for_order, contents, shut_down
from released import RELEASED_BIN, RELEASES, use_programs

PINS = {f"{number}": payload(number, 128 * KIB) for number in range(32)}


left_by_either_release = pytest.mark.parametrize(
    "fleet", [BIN, RELEASED_BIN], indirect=True, ids=["newest", "0.4"]
)


@pytest.fixture
def fleet(start_cluster: Start, request: pytest.FixtureRequest) -> Cluster:
    """Whichever release it runs, its owners restart as the newest."""
    programs = getattr(request, "param", BIN)
    started = start_cluster(
        masters=1, owners=3, pool_mib=32, flags=("--shards", 2), programs=programs
    )
    for owner in started.owners:
        use_programs(owner, BIN)
    wait_until(lambda: all(metric(each, "pool_kept") for each in started.owners), "pools are kept")
    with started.owners[0].connect() as store:
        for key, value in PINS.items():
            put_eventually(store, key, value, pin=True)
    return started


def restart_together(fleet: Cluster, argv_of: Callable[[Node], list[str]]) -> None:
    for owner in fleet.owners:
        owner.stop_for_restart()
    for owner in fleet.owners:
        owner.restart(argv_of(owner))


def check_refusals(fleet: Cluster, words: str) -> None:
    """The operator then takes the setting back."""
    for owner in fleet.owners:
        assert owner.exit_status() == 2
        assert words in owner.log()
    for owner in fleet.owners:
        owner.restart()
    assert contents(fleet.owners[0], PINS) == PINS


def pool_sizes(fleet: Cluster) -> list[int]:
    return [owner["pool_bytes"] for owner in fleet.status()["owners"]]


def test_a_pool_shrinks_only_once_its_values_have_moved(fleet: Cluster) -> None:
    """Bug 901."""
    restart_together(fleet, lambda owner: owner.argv_with("--pool", "30MiB"))
    assert contents(fleet.owners[0], PINS) == PINS
    fleet.tool("wait")
    assert pool_sizes(fleet) == [32 * MIB] * 3
    assert all("the kept pool stays at 32" in owner.log() for owner in fleet.owners)

    for owner in fleet.owners:
        owner.terminate()
        owner.exit_status()
        owner.restart(owner.argv_with("--pool", "30MiB"))
        fleet.tool("wait", owner.name)
    assert pool_sizes(fleet) == [30 * MIB] * 3
    assert contents(fleet.owners[0], PINS) == PINS


def test_a_pool_too_large_to_map_drops_none(fleet: Cluster) -> None:
    """The table of copies for it is beyond the limit on the owner's address space."""
    limit = ["prlimit", f"--as={16 << 30}"]
    restart_together(fleet, lambda owner: [*limit, *owner.argv_with("--pool", "8192GiB")])
    assert all(owner.exit_status() for owner in fleet.owners)
    for owner in fleet.owners:
        owner.restart()
    assert contents(fleet.owners[0], PINS) == PINS


@pytest.mark.parametrize(
    "flags", ["--cache-only", "--zone other", "--disk {}.disk --disk-size 8MiB"]
)
def test_other_settings_keep_the_pool(fleet: Cluster, flags: str) -> None:
    restart_together(fleet, lambda owner: owner.argv + flags.format(owner.socket).split())
    assert contents(fleet.owners[0], PINS) == PINS


def test_another_name_is_refused(fleet: Cluster) -> None:
    restart_together(fleet, lambda owner: owner.argv_with("--name", f"new-{owner.name}"))
    check_refusals(fleet, "is that of the owner o")


@left_by_either_release
def test_a_socket_that_leaves_the_keeper_behind_is_held_back(fleet: Cluster) -> None:
    restart_together(fleet, lambda owner: owner.argv_with("--socket", f"{owner.socket}2"))
    check_waits(fleet, fleet.owners, "has the last copies of")


@left_by_either_release
def test_so_is_a_keeper_that_is_not_there(fleet: Cluster) -> None:
    restart_together(fleet, lambda owner: [*owner.argv, "--keeper", f"{owner.socket}.none"])
    check_waits(fleet, fleet.owners, "has the last copies of")


def elsewhere(fleet: Cluster, owner: Node) -> list[str]:
    (folder := fleet.dir / "other").mkdir(exist_ok=True)
    return owner.argv_with("--socket", folder / owner.name)


@left_by_either_release
def test_a_socket_in_another_folder_loses_nothing(fleet: Cluster) -> None:
    """Bug 977."""
    restart_together(fleet, partial(elsewhere, fleet))
    check_waits(fleet, fleet.owners, "has the last copies of")


@left_by_either_release
def test_the_keeper_that_the_log_names_has_the_pool(fleet: Cluster) -> None:
    restart_together(fleet, partial(elsewhere, fleet))
    for owner, keeper in zip(fleet.owners, fleet.keepers, strict=True):
        advice = f"--keeper {keeper.socket} "
        wait_until(lambda: advice in owner.log(), "it names the keeper")  # noqa: B023
        owner.crash()
        owner.restart([*elsewhere(fleet, owner), "--keeper", keeper.socket])
    fleet.owners[0].socket = str(fleet.dir / "other" / fleet.owners[0].name)
    assert contents(fleet.owners[0], PINS) == PINS


@pytest.fixture
def container() -> list[str]:
    """Runs a command that sees no other process."""
    command = ["/usr/bin/unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
    if run(*command, "true").returncode != 0:
        needs_root("to hide a keeper from its owner")
    return command


def has_left_its_ports(owner: Node) -> bool:
    for address in (owner.address, owner.http):
        host, port = address.rsplit(":", 1)
        with suppress(ConnectionError), create_connection((host, int(port))):
            return False
    return True


def check_waits(fleet: Cluster, owners: list[Node], words: str) -> None:
    """The operator then takes the setting back."""
    for owner in owners:
        wait_until(lambda owner=owner: words in owner.log() or not owner.is_running(), "it decides")
    time.sleep(2)  # Several heartbeats, in which one that had only warned would join.
    for owner in owners:
        assert "a keeper that this run cannot see" in owner.log()
        assert "joined the fleet" not in owner.log()
    for owner in fleet.owners:
        owner.crash()
    owners[0].forget_log()
    for owner in fleet.owners:
        wait_until(partial(has_left_its_ports, owner), "its container has ended too")
        owner.restart()
    is_from_0_3 = Path(fleet.keepers[0].argv[0]).parent.samefile(RELEASES["0.3"] / "bin")
    if is_from_0_3 and "--disk" in owners[0].argv:  # The root has no keeper on record.
        say_that_no_other_keeper_has_its_pool(owners[0])
    assert contents(fleet.owners[0], PINS) == PINS


def in_new_folders(fleet: Cluster, owner: Node) -> list[str]:
    folder = fleet.dir / f"new-{owner.name}"
    argv = owner.argv_with("--socket", folder / "socket")
    place = argv.index("--credentials") + 1
    argv[place] = str(shutil.copytree(argv[place], folder))
    return argv


@left_by_either_release
def test_a_hidden_keeper_is_noticed_though_every_folder_is_new(
    fleet: Cluster, container: list[str]
) -> None:
    """Bug 1040."""
    restart_together(fleet, lambda owner: [*container, *in_new_folders(fleet, owner)])
    check_waits(fleet, fleet.owners, "has the last copies of")


def on_new_volume(owner: Node, spare: Path, first: str = "") -> list[str]:
    """The socket's folder is covered by an empty one. Then the shell runs `first`."""
    argv = list(owner.argv)
    for place in [at + 1 for at, word in enumerate(argv) if word in ("--credentials", "--disk")]:
        argv[place] = str(shutil.copytree(argv[place], spare / f"{owner.name}-{place}"))
    script = f'mount -t tmpfs -o mode=700 none "$0" || exit; {first} exec "$@"'
    return ["sh", "-c", script, str(Path(owner.socket).parent), *argv]


def test_a_hidden_keeper_is_noticed_though_the_path_is_the_same(
    fleet: Cluster, container: list[str], tmp_path: Path
) -> None:
    """Each container has a new, empty volume for its socket."""
    restart_together(fleet, lambda owner: [*container, *on_new_volume(owner, tmp_path)])
    check_waits(fleet, fleet.owners, "has the last copies of")


def test_owners_that_crash_together_do_not_count_on_each_other(
    fleet: Cluster, container: list[str]
) -> None:
    """The masters take both for live, so the first may join. The second then has last copies."""
    pair = fleet.owners[:2]
    for owner in pair:
        owner.crash()
    for owner in pair:
        owner.restart([*container, *in_new_folders(fleet, owner)])

    def held() -> list[Node]:
        return [owner for owner in pair if "has the last copies of" in owner.log()]

    wait_until(held, "one is held back")
    check_waits(fleet, held()[:1], "has the last copies of")


def test_a_hidden_keeper_without_last_copies_keeps_no_owner_out(
    fleet: Cluster, container: list[str]
) -> None:
    owner = fleet.owners[0]
    owner.crash()
    owner.restart([*container, *in_new_folders(fleet, owner)])
    wait_until(lambda: "joined the fleet" in owner.log(), "it has joined")
    owner.kill()
    assert contents(fleet.owners[1], PINS) == PINS


@pytest.fixture(params=["0.3", "0.4"])
def upgrading(start_cluster: Start, request: pytest.FixtureRequest) -> Cluster:
    """Its only owner has crashed as that release. In 0.3 the root has no keeper on record."""
    programs, flags = RELEASES[request.param] / "bin", ("--shards", 2, "--disk", "64MiB")
    started = start_cluster(
        masters=1, owners=1, replicas=1, pool_mib=32, flags=flags, programs=programs
    )
    (owner,) = started.owners
    wait_until(lambda: metric(owner, "pool_kept"), "its pool is kept")
    pin_with_client(request.param, owner, PINS)
    owner.stop_for_restart()  # This syncs the disk.
    owner.restart()
    wait_until(owner.is_ready, "it is back")
    owner.crash()
    owner.forget_log()
    use_programs(owner, BIN)
    shut_down(started.masters)
    start_as_new(started.masters)
    return started


with_keeper_on_record = pytest.mark.parametrize("upgrading", ["0.4"], indirect=True)


@contextmanager
def keeper_at(socket: str) -> Iterator[None]:
    with running(BIN / "poolkv-keeper", "--socket", socket):
        wait_until(Path(socket).is_socket, "the second keeper listens")
        yield


def end_container(owner: Node) -> None:
    owner.crash()
    wait_until(partial(has_left_its_ports, owner), "its container has ended too")


def check_first_joins(fleet: Cluster, argv: list[str]) -> None:
    owner = fleet.owners[0]
    owner.restart(argv)
    wait_until(lambda: "joined the fleet" in owner.log(), "it has joined")
    owner.kill()


def check_first_waits(fleet: Cluster, argv: list[str]) -> None:
    """Twice, since the first attempt leaves files behind."""
    owner = fleet.owners[0]
    owner.restart(argv)
    wait_until(lambda: "joined" in owner.log() or "cannot see" in owner.log(), "it decides")
    assert "cannot see" in owner.log()
    end_container(owner)
    owner.forget_log()
    owner.restart(argv)
    check_waits(fleet, [owner], "cannot see")


def test_a_second_keeper_hides_no_first(upgrading: Cluster, container: list[str]) -> None:
    owner = upgrading.owners[0]
    with keeper_at(f"{owner.socket}2.keeper"):
        check_first_waits(upgrading, [*container, *owner.argv_with("--socket", f"{owner.socket}2")])


def test_nor_does_a_disk(upgrading: Cluster, container: list[str]) -> None:
    owner = upgrading.owners[0]
    check_first_waits(upgrading, [*container, *owner.argv_with("--socket", f"{owner.socket}2")])


def test_nor_a_second_keeper_for_the_same_socket(upgrading: Cluster, container: list[str]) -> None:
    owner = upgrading.owners[0]
    with keeper_at(second := f"{owner.socket}.second"):
        check_first_waits(upgrading, [*container, *owner.argv, "--keeper", second])


def test_nor_a_second_keeper_on_a_new_volume(
    upgrading: Cluster, container: list[str], tmp_path: Path
) -> None:
    owner = upgrading.owners[0]
    argv = on_new_volume(owner, tmp_path, f"{BIN}/poolkv-keeper --socket {owner.socket}.keeper &")
    owner.restart([*container, *argv])
    check_waits(upgrading, [owner], "cannot see")


@with_keeper_on_record
def test_an_owner_joins_unattended_after_a_reboot(
    upgrading: Cluster, container: list[str], tmp_path: Path
) -> None:
    """The socket's folder is new too, but the boot has another id."""
    owner = upgrading.owners[0]
    upgrading.keepers[0].kill()
    argv = [*on_host("same", new_boot_id()), *on_new_volume(owner, tmp_path)]
    check_first_joins(upgrading, [*container, *argv])


@with_keeper_on_record
def test_an_owner_whose_keeper_has_crashed_too_joins_unattended(
    upgrading: Cluster, container: list[str]
) -> None:
    upgrading.keepers[0].kill()
    check_first_joins(upgrading, [*container, *upgrading.owners[0].argv])


@pytest.mark.parametrize("upgrading", ["0.3"], indirect=True)
def test_an_operator_can_say_that_the_pool_is_gone(upgrading: Cluster) -> None:
    """That gives up nothing of the disk."""
    owner = upgrading.owners[0]
    upgrading.keepers[0].kill()
    owner.restart()
    say_that_no_other_keeper_has_its_pool(owner)
    wait_until(lambda: "joined the fleet" in owner.log(), "it has joined")
    await_call_for_order(upgrading)
    upgrading.tool("reclaim-disks")
    assert contents(owner, PINS) == PINS


@pytest.mark.parametrize("new", ["none", "second"])
def test_a_keeper_that_0_3_had_at_an_unusual_path_is_noticed(
    start_cluster: Start, container: list[str], new: str
) -> None:
    """Bug 1290."""
    old = RELEASES["0.3"] / "bin"
    fleet = start_cluster(masters=1, owners=1, replicas=1, pool_mib=32, programs=old)
    (owner,) = fleet.owners
    owner.crash()
    fleet.keepers[0].kill()
    with keeper_at(first := f"{owner.socket}.first"), keeper_at(f"{owner.socket}.second"):
        owner.argv += ["--keeper", first]
        owner.restart()
        pin_with_client("0.3", owner, PINS)
        wait_until(lambda: metric(owner, "pool_kept"), "its pool is kept")
        owner.crash()
        owner.forget_log()
        shut_down(fleet.masters)
        start_as_new(fleet.masters)
        use_programs(owner, BIN)
        check_first_waits(
            fleet, [*container, *owner.argv_with("--keeper", f"{owner.socket}.{new}")]
        )


def test_a_hidden_keeper_that_has_died_keeps_no_owner_out(
    fleet: Cluster, container: list[str]
) -> None:
    """Though it has last copies, and a neighbour's keeper is in the same folder."""
    owner, neighbour = fleet.owners[:2]
    neighbour.crash()
    owner.crash()
    fleet.keepers[0].kill()
    owner.restart([*container, *owner.argv_with("--socket", f"{owner.socket}2")])
    wait_until(lambda: "joined the fleet" in owner.log(), "it has joined")
    owner.kill()


LOOKS_LIKE_A_KEEPER = """
import ctypes, os, sys, time
os.write(os.memfd_create("poolkv-table"), open(sys.argv[1], "rb").read())
ctypes.CDLL(None).prctl(15, b"poolkv-keeper")  # PR_SET_NAME
print("ready")
time.sleep(100)
"""


def test_an_owner_heeds_no_process_that_only_looks_like_a_keeper(fleet: Cluster) -> None:
    """Bug 1434. It has a copy of the owner's table."""
    owner = fleet.owners[0]
    (table,) = pool_files(owner, "poolkv-table")
    with worker(LOOKS_LIKE_A_KEEPER, table, "--socket=/any/text") as pretender:
        assert pretender.stdout.readline() == "ready\n"
        owner.crash()
        fleet.keepers[0].kill()
        owner.restart()
        wait_until(
            lambda: "joined the fleet" in owner.log() or not owner.is_running(), "it decides"
        )
        assert owner.is_running()


def test_a_paused_keeper_is_found_too(fleet: Cluster) -> None:
    owner = fleet.owners[0]
    for each in fleet.owners:
        each.stop_for_restart()
    with fleet.keepers[0].paused():
        owner.restart(elsewhere(fleet, owner))
        wait_until(lambda: "has the last copies of" in owner.log(), "it is held back")
    assert f"--keeper {fleet.keepers[0].socket} " in owner.log()


@left_by_either_release
def test_an_owner_whose_keeper_has_died_joins_beside_others_pools(
    fleet: Cluster, start_cluster: Start
) -> None:
    """One is its neighbour's, and one has its name but is of another fleet."""
    stranger = start_cluster(masters=1, owners=1, replicas=1, pool_mib=32)
    (namesake,) = stranger.owners
    owner, neighbour = fleet.owners[:2]
    assert namesake.name == owner.name
    wait_until(lambda: namesake.is_ready() and metric(namesake, "pool_kept"), "its pool is kept")
    for each in (namesake, neighbour, owner):
        each.crash()
    fleet.keepers[0].kill()

    owner.restart(elsewhere(fleet, owner))
    wait_until(lambda: "joined the fleet" in owner.log(), "it has joined")
    for each in (namesake, neighbour):
        each.restart()
        wait_until(lambda each=each: "took over the kept pool" in each.log(), "it has its pool")


@left_by_either_release
def test_another_fleets_masters_are_refused(fleet: Cluster, start_cluster: Start) -> None:
    (stranger,) = start_cluster(masters=1, owners=1, replicas=1, pool_mib=32).owners

    def astray(owner: Node) -> list[str]:
        argv = list(owner.argv)
        for flag in ("--masters", "--credentials"):
            argv[argv.index(flag) + 1] = stranger.argv[stranger.argv.index(flag) + 1]
        return argv

    restart_together(fleet, astray)
    check_refusals(fleet, "leads to another fleet")
