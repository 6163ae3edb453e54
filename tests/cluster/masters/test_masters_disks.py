"""A master's data folder, when its device fails for a while or a local user meddles."""

import itertools
import os
import subprocess
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from harness import MIB, PATIENCE, put_eventually, read, running, wait_until
from hosts import Hosts, masters_at
from network import needs_root
from volumes import ThinStore, thin_store

MASTERS = masters_at("a", "b", "c")
KEYS = [f"key/{number}" for number in range(48)]
NOBODY = 65534


class ThinFleet:
    """Three masters, of which the first two have their folders on thin volumes."""

    def __init__(self, hosts: Hosts, store: ThinStore, *flags: object) -> None:
        self._hosts, self.store = hosts, store
        for name in "ab":
            store.make_volume(hosts.dir / name)
        for name in MASTERS:
            hosts.format(name, MASTERS, "--shards", 8)
        self.thin = [hosts.start_master(name, MASTERS, *flags) for name in MASTERS][:2]
        owners = [hosts.start_owner(host, MASTERS) for host in range(2)]
        wait_until(lambda: all(owner.is_ready() for owner in owners), "the owners serve")
        self._writer, self._reader = map(hosts.connect, owners)
        for key in KEYS:
            put_eventually(self._writer, key, b"saved")
        # Its files must not be changing when the store looks for their blocks of zeros.
        for master in self.thin:
            wait_until(lambda at=master.data_dir: has_whole_spare(at), "a segment is prewritten")

    def write_until(self, condition: Callable[[], bool], what: str) -> None:
        batches = itertools.count()

        def after_one_more() -> bool:
            batch = next(batches)
            keys = [f"more/{batch}/{number}" for number in range(300)]
            self._writer.put_many(keys, [b"x"] * len(keys), timeout=1)
            return condition()

        wait_until(after_one_more, what)

    def assert_that_a_reboot_loses_nothing(self) -> None:
        for key in KEYS:
            put_eventually(self._writer, key, b"saved again")
        self._hosts.await_health(MASTERS)
        for master in self.thin:
            master.kill()
        for master in self.thin:
            self.store.reboot(master.data_dir)
            starts = master.log().count("groups from disk")
            master.restart()
            wait_until(
                lambda m=master, n=starts: m.log().count("groups from disk") > n,
                f"{master.name} has read its disk",
            )
            assert not (master.data_dir / "set-aside").exists()
        self._hosts.await_health(MASTERS)
        assert {read(self._reader, key) for key in KEYS} == {b"saved again"}


def has_whole_spare(data_dir: Path) -> bool:
    with suppress(FileNotFoundError):
        return any(spare.stat().st_size == 8 * MIB for spare in data_dir.glob("spare-*"))
    return False


@pytest.fixture
def start_thin_fleet(hosts):
    with ExitStack() as stack:
        yield lambda *flags: ThinFleet(hosts, stack.enter_context(thin_store()), *flags)


def test_a_snapshot_that_the_device_refused_never_replaces_the_good_one(start_thin_fleet):
    fleet = start_thin_fleet("--log-size", "256KiB")
    with fleet.store.full():
        batches = itertools.count(1)
        fleet.write_until(lambda: next(batches) == 12, "snapshots have been due")
    fleet.assert_that_a_reboot_loses_nothing()


def test_a_master_that_restarts_after_a_failed_sync_believes_only_its_device(start_thin_fleet):
    fleet = start_thin_fleet()
    with fleet.store.full():
        fleet.write_until(
            lambda: all("cannot sync" in master.log() for master in fleet.thin), "syncs have failed"
        )
        for master in fleet.thin:
            master.kill()
    for master in fleet.thin:
        master.restart()
    fleet.assert_that_a_reboot_loses_nothing()


def test_no_other_user_can_lock_a_master_out_of_its_folder(start_cluster):
    cluster = start_cluster(owners=2, pool_mib=16)
    master = cluster.masters[0]
    master.terminate()
    for folder in (cluster.dir, master.data_dir):
        folder.chmod(0o755)
    as_nobody = {"user": NOBODY, "group": NOBODY, "extra_groups": [], "cwd": "/"}
    try:
        subprocess.run(["true"], **as_nobody)
    except PermissionError:
        needs_root("to act as another user")

    with ExitStack() as stack:
        locked = []
        for path in (master.data_dir, *master.data_dir.iterdir()):
            hold = ["flock", "--no-fork", path, "sh", "-c", f"echo held; exec sleep {2 * PATIENCE}"]
            holder = stack.enter_context(running(*hold, stdout=subprocess.PIPE, **as_nobody))
            locked += [path] * bool(holder.stdout.readline())
        assert master.data_dir in locked
        master.restart()
        wait_until(lambda: master.is_ready() or master.died_by_itself(), "it serves or gives up")
        assert master.is_ready()


def test_a_master_that_restarts_keeps_no_unused_room_in_its_earlier_segments(hosts):
    """Bug 111."""
    [master] = hosts.found(masters_at("a"), "--shards", 2, "--replicas", 1)
    wait_until(master.is_ready, "the master has its groups")
    master.kill()
    segment = master.data_dir / "log-0"
    os.truncate(segment, 8 * MIB)  # As it is anyway, unless no spare was ready for the first write.
    master.restart()
    wait_until(lambda: segment.stat().st_size < MIB, "the segment has only its records")
    wait_until(master.is_ready, "the master has its groups again")
    assert not (master.data_dir / "set-aside").exists()
