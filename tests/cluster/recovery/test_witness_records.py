"""What an owner without a disk or a kept pool still knows after a boot (bugs 18 and K17)."""

import fcntl
import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from changing_fleet import KEYS, ChangingFleet
from disk_shim import DiskShim, take_back_unsynced
from roll_calls import assert_none_elects, awaited

import poolkv
from harness import PATIENCE, Node, metric, put_eventually, read, wait_until
from hosts import Hosts
from reboots import Start, boot, contents, put_on_disks, shut_down, start_with_disks
from volumes import private_mounts

CALLS = ["put", "pin", "delete", "clear"]


def crash(owners: list[Node]) -> None:
    for owner in owners:
        os.kill(owner.pid, signal.SIGKILL)
    for owner in owners:
        owner.exit_status()


def boot_and_connect(fleet: ChangingFleet) -> None:
    boot(fleet.owners)
    for owner in fleet.owners:
        wait_until(owner.is_ready, f"{owner.name} is ready")
    fleet.writer, fleet.reader = map(fleet.hosts.connect, fleet.owners)


def outdate_a_backup(fleet: ChangingFleet) -> None:
    fleet.put("old")
    fleet.back_up("a")
    fleet.put_through_every_owner("new")


@contextmanager
def hung_witness_files(folder: Path) -> Iterator[None]:
    """Whoever opens a file waits for the end of its lease, or for 45 s."""
    former = signal.signal(signal.SIGIO, signal.SIG_IGN)
    with ExitStack() as leases:
        leases.callback(signal.signal, signal.SIGIO, former)
        for path in folder.glob("*.witness?"):
            fcntl.fcntl(leases.enter_context(path.open("r+")), fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield


@pytest.fixture
def memory() -> Iterator[Path]:
    """A folder whose syncs no other test can make slow."""
    folder = Path(tempfile.mkdtemp(prefix="poolkv-", dir="/dev/shm"))
    yield folder
    shutil.rmtree(folder, ignore_errors=True)


@pytest.fixture
def fleet(memory: Path, hosts: Hosts) -> ChangingFleet:
    fleet, shim = ChangingFleet(hosts, "a", 2), DiskShim(hosts.dir / "fault")
    shim.track_witness_syncs()
    crash(fleet.owners)
    for owner in fleet.owners:
        owner.argv = shim.command([*owner.argv, "--state-dir", str(memory)])
    boot_and_connect(fleet)
    return fleet


def write(store: poolkv.Client, call: str, timeout: float) -> None:
    """One of CALLS, each of which waits for the record."""
    if call == "put":
        store.put(KEYS[0], b"new", timeout=timeout)
    elif call == "pin":
        store.put("pinned", b"new", if_absent=True, pin=True, timeout=timeout)
    elif call == "delete":
        store.delete(KEYS[0], timeout=timeout)
    else:
        store.clear(timeout=timeout)


@pytest.mark.parametrize("call", CALLS)
def test_a_power_cut_takes_no_acknowledged_write_from_the_record(
    fleet: ChangingFleet, memory: Path, call: str
) -> None:
    fleet.put("old")
    fleet.back_up("a")
    write(fleet.writer, call, PATIENCE)
    crash(fleet.owners)
    take_back_unsynced(memory)
    fleet.restore("a")

    boot(fleet.owners)
    fleet.start("a")
    assert_none_elects(fleet.nodes["a"])


def test_a_stop_syncs_the_record(fleet: ChangingFleet, memory: Path) -> None:
    fleet.put("old")
    fleet.back_up("a")
    fleet.writer.put("saved", b"waits for no sync", if_absent=True, timeout=PATIENCE)
    for owner in fleet.owners:
        os.kill(owner.pid, signal.SIGINT)
        os.kill(owner.pid, signal.SIGTERM)
    for owner in fleet.owners:
        owner.exit_status()
    take_back_unsynced(memory)
    fleet.restore("a")

    boot(fleet.owners)
    fleet.start("a")
    assert_none_elects(fleet.nodes["a"])


def test_the_record_outlasts_a_boot_that_empties_the_sockets_folder(
    memory: Path, hosts: Hosts
) -> None:
    fleet = ChangingFleet(hosts, "a", 2)
    crash(fleet.owners)
    for owner in fleet.owners:
        owner.socket = str(memory / f"{owner.name}.sock")
        owner.argv = owner.argv_with("--socket", owner.socket)
    with private_mounts():
        subprocess.run(["mount", "-t", "tmpfs", "lasting", "/var/tmp"], check=True)
        boot_and_connect(fleet)
        outdate_a_backup(fleet)
        crash(fleet.owners)
        fleet.restore("a")
        for file in memory.iterdir():
            file.unlink()
        boot(fleet.owners)
    fleet.start("a")
    assert_none_elects(fleet.nodes["a"])


def test_owners_serve_while_their_state_folders_hang(fleet: ChangingFleet, memory: Path) -> None:
    crash(fleet.owners)
    with hung_witness_files(memory):
        boot(fleet.owners)
        wait_until(lambda: all(owner.is_ready() for owner in fleet.owners), "they are ready", 40)
        values = [b"saved"] * len(KEYS)
        wait_until(
            lambda: not any(fleet.writer.put_many(KEYS, values, if_absent=True, timeout=5)),
            "every key is saved",
        )
        assert fleet.gets() == {"saved": len(KEYS)}

        errors = fleet.writer.put_many(KEYS, [b"pinned"] * len(KEYS), pin=True, timeout=5)
        assert {type(error) for error in errors} == {poolkv.OutcomeUnknown}
        assert fleet.gets() == {"pinned": len(KEYS)}  # Only their acknowledgements have waited.


def test_overwrites_go_on_while_the_volume_of_the_disk_and_the_record_hangs(
    start_cluster: Start,
) -> None:
    fleet = start_with_disks(start_cluster, "16MiB")
    shim = DiskShim(fleet.dir / "fault")
    crash(fleet.owners)
    shim.set("hung")
    assert any(fleet.dir.glob("*.witness?"))
    with hung_witness_files(fleet.dir):
        for owner in fleet.owners:
            owner.restart(shim.command(owner.argv))
        with fleet.owners[0].connect() as store:
            for value in (b"old", b"new"):
                put_eventually(store, "key", value, pin=True)
            assert read(store, "key") == b"new"
    shim.set(None)


def test_a_record_that_is_read_late_still_objects(fleet: ChangingFleet, memory: Path) -> None:
    outdate_a_backup(fleet)
    crash(fleet.owners)
    fleet.restore("a")
    with hung_witness_files(memory):
        boot(fleet.owners)
        wait_until(lambda: all("does not answer" in one.log() for one in fleet.owners), "they run")
        fleet.start("a")
        assert_none_elects(fleet.nodes["a"])
    wait_until(lambda: awaited(fleet.status(), "objectors"), "they object")
    assert not fleet.nodes["a"].is_ready()


def test_a_read_only_folder_gives_its_record_and_is_refused_if_it_has_none(
    fleet: ChangingFleet, memory: Path
) -> None:
    outdate_a_backup(fleet)
    crash(fleet.owners)
    fleet.restore("a")
    with private_mounts():
        subprocess.run(["mount", "-o", "bind,ro", memory, memory], check=True)
        boot(fleet.owners)
        newcomer = fleet.hosts.start_owner(2, fleet.listed, "--state-dir", memory)
    assert newcomer.exit_status() == 2
    assert "--state-dir: cannot write" in newcomer.log()
    fleet.start("a")
    assert_none_elects(fleet.nodes["a"])


def test_a_record_that_cannot_be_read_is_not_taken_for_empty(
    fleet: ChangingFleet, memory: Path
) -> None:
    outdate_a_backup(fleet)
    crash(fleet.owners)
    fleet.restore("a")
    for file in list(memory.glob("*.witness?")):
        file.unlink()
        file.mkdir()  # Not even root can read that.
    boot(fleet.owners)
    fleet.start("a")
    assert_none_elects(fleet.nodes["a"])


def test_a_file_beside_the_socket_makes_one_start_fresh(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "16MiB", owners=1)
    (owner,) = fleet.owners
    put_on_disks(fleet, [("earlier", b"value")])
    shut_down([owner])  # So the root knows of its disk, and guards its last copies.
    boot([owner])
    fleet.tool("wait")
    Path(f"{owner.socket}.fresh").touch()
    for key, left in (("first", None), ("second", b"value")):
        put_on_disks(fleet, [(key, b"value")])
        wait_until(lambda: metric(owner, "pool_kept"), "the pool is kept")
        crash([owner])
        boot([owner])
        if left is None:
            wait_until(lambda: "has the last copies" in owner.log(), "it waits for the operator")
            assert "dropping the kept pool" not in owner.log()
            fleet.tool("remove", "--force", owner.name)
            wait_until(lambda: "dropping the kept pool" in owner.log(), "it is admitted")
        assert contents(owner, [key]) == {key: left}


def test_a_backup_whose_owners_remember_nothing_serves_until_a_witness_is_heard(
    hosts: Hosts,
) -> None:
    """A limit in docs/guarantees.md. It looks just like a power cut right after the backup."""
    fleet = ChangingFleet(hosts, "a", 2)
    fleet.back_up("a")
    later = fleet.hand_over_to_later_owners("saved")
    witness = fleet.reader
    with later[0].paused(), later[1].paused():
        fleet.restore("a")
        fleet.start("a")
        boot_and_connect(fleet)  # With --fresh.
        fleet.assert_is_empty()

    fleet.reader = witness
    wait_until(lambda: "o2, o3" in fleet.problems(), "the status names the witnesses")
    fleet.assert_no_wrong_answer("saved")


def test_a_save_that_a_power_cut_takes_from_the_record_is_not_found_on_a_backup(
    fleet: ChangingFleet, memory: Path
) -> None:
    """A limit in docs/guarantees.md. Some saves meet the sync that comes each second."""

    def synced() -> dict[Path, bytes]:
        return {file: file.read_bytes() for file in memory.glob("*.synced")}

    fleet.put("old")
    for attempt in range(20):
        shutil.rmtree(fleet.hosts.dir / "a-backup", ignore_errors=True)
        before = synced()
        fleet.back_up("a")
        fleet.writer.put(f"saved/{attempt}", b"waits for no sync", if_absent=True, timeout=PATIENCE)
        if (at_the_cut := synced()) == before:
            break
    crash(fleet.owners)
    for file in synced():
        file.write_bytes(at_the_cut.get(file, b""))
    take_back_unsynced(memory)
    fleet.restore("a")

    fleet.start("a")
    boot_and_connect(fleet)
    assert read(fleet.reader, f"saved/{attempt}") is None
