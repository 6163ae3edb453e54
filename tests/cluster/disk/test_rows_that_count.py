"""No owner and no master counts on a row that is torn, or on a drive that is known to be bad."""

import subprocess
from contextlib import suppress
from pathlib import Path

from disk_shim import DiskShim

import poolkv
from harness import KIB, MIB, Cluster, metric, payload, put_eventually, run, wait_until
from known_bugs import known_bug, promise
from reboots import Start, boot, contents, cut_power, put_on_disks, shut_down, start_with_disks
from volumes import private_mounts

FEW = {f"few/{number}": payload(number, 64 * KIB) for number in range(10)}
MORE_THAN_A_POOL = {f"many/{number}": payload(number, MIB) for number in range(40)}


def give_shim(fleet: Cluster, *flags: str) -> DiskShim:
    """To the first owner, which does not scrub."""
    shim, owner = DiskShim(fleet.dir / "fault"), fleet.owners[0]
    shut_down([owner])
    owner.restart(shim.command([*owner.argv, "--scrub-rate", "0", *flags]))
    fleet.tool("wait")
    wait_until(lambda: metric(owner, 'disk_state{state="working"}'), "its disk works")
    return shim


def test_rows_that_a_power_cut_has_torn_are_repaired(start_cluster: Start) -> None:
    """Bug 1401."""
    fleet = start_with_disks(start_cluster, "16MiB")
    torn, other = fleet.owners
    shim = give_shim(fleet)
    shim.hold_syncs()
    put_on_disks(fleet, FEW.items())
    cut_power(fleet, [torn])
    shim.set(None)
    values = torn.disk / "poolkv.values"
    with values.open("r+b") as pages:
        pages.write(bytes(values.stat().st_size))
    boot([torn])
    fleet.tool("wait")
    other.kill()
    assert contents(torn, FEW) == FEW


@known_bug(1619)
def test_torn_rows_that_the_opening_cannot_read_are_repaired(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "16MiB")
    torn, other = fleet.owners
    shim = give_shim(fleet)
    shim.hold_syncs()
    put_on_disks(fleet, FEW.items())
    cut_power(fleet, [torn])
    values = torn.disk / "poolkv.values"
    with values.open("r+b") as pages:
        pages.write(bytes(values.stat().st_size))
    shim.fail_reads_of_values()
    torn.restart(shim.command([*torn.argv, "--scrub-rate", "0"]))
    wait_until(torn.is_ready, "it is ready")
    wait_until(lambda: metric(torn, 'disk_state{state="opening"}') == 0, "it has opened its disk")
    shim.set(None)
    fleet.tool("wait")
    other.kill()
    served = []
    with torn.connect() as store, suppress(poolkv.Retry):
        served = [key for key in FEW if store.get(key, timeout=3) is not None]
    with promise():
        assert served == list(FEW)


def test_a_restart_moves_the_values_of_deleted_files(start_cluster: Start) -> None:
    """Bug 1404. The files go so late that only the closing sync can notice."""
    flags = ("--shards", 2, "--disk", "128MiB")
    fleet = start_cluster(masters=1, owners=2, replicas=1, pool_mib=32, flags=flags)
    owner, other = fleet.owners
    shut_down([other])
    with owner.connect() as store:
        for count, (key, value) in enumerate(MORE_THAN_A_POOL.items(), 1):
            put_eventually(store, key, value)
            wait_until(lambda: metric(owner, "disk_copies") == count, "it is written")  # noqa: B023
    boot([other])
    fleet.tool("wait")
    for file in owner.disk.iterdir():
        file.unlink()
    owner.stop_for_restart()
    assert contents(other, MORE_THAN_A_POOL) == MORE_THAN_A_POOL


def test_a_restart_beside_misplaced_files_stays_a_restart(start_cluster: Start) -> None:
    """Bugs 1617 and 1618. A move looks as a mount does. A drain would find nobody to take over."""
    fleet = start_with_disks(start_cluster, "128MiB", owners=1)
    owner = fleet.owners[0]
    put_on_disks(fleet, MORE_THAN_A_POOL.items())
    away = owner.disk.rename(fleet.dir / "away")
    wait_until(lambda: metric(owner, "disk_errors_total"), "it has noticed")
    owner.stop_for_restart()
    away.rename(owner.disk)
    boot([owner])
    assert contents(owner, MORE_THAN_A_POOL) == MORE_THAN_A_POOL


def test_no_removal_counts_on_a_drive_that_has_died_unread(start_cluster: Start) -> None:
    """Bug 1405."""
    fleet = start_with_disks(start_cluster, "128MiB")
    other = fleet.owners[1]
    shim = give_shim(fleet)
    put_on_disks(fleet, MORE_THAN_A_POOL.items())
    shim.set("failing")
    wait_until(lambda: fleet.status()["under_replicated"] > 0, "its copies cease to count")
    assert b"last copies" in run("poolkv", "remove", other.name, "--dir", fleet.dir).stderr


def test_empty_values_do_not_vouch_for_a_dead_drive(start_cluster: Start) -> None:
    """Bug 1620. Their reads succeed, since they touch no page."""
    fleet = start_with_disks(start_cluster, "128MiB")
    owner = fleet.owners[0]
    shim = give_shim(fleet)
    put_on_disks(fleet, MORE_THAN_A_POOL.items())
    with owner.connect() as store:
        for number in range(400):
            put_eventually(store, f"marker/{number}", b"")
    wait_until(lambda: metric(owner, "disk_copies") > 400, "the markers are written")
    shim.set("failing")
    wait_until(lambda: fleet.status()["under_replicated"] > 0, "its copies cease to count")
    errors = metric(owner, "disk_errors_total")

    def has_gone_on_failing() -> bool:
        assert fleet.status()["under_replicated"] > 0
        return metric(owner, "disk_errors_total") >= errors + 20

    wait_until(has_gone_on_failing, "the drive has been probed many times")


def test_a_disk_works_again_after_its_index_could_not_grow(
    start_cluster: Start, tmp_path: Path
) -> None:
    """Bug 1456."""
    fleet = start_with_disks(start_cluster, "32MiB", owners=1)
    owner, volume = fleet.owners[0], tmp_path / "volume"
    shut_down([owner])
    fleet.tool("remove", owner.name)
    volume.mkdir()
    with private_mounts():
        size = 32 * MIB + 384 * KIB  # With room for the headers and 1,024 rows.
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "drive", volume], check=True)
        owner.argv = owner.argv_with("--disk", volume)
        boot([owner])
        wait_until(owner.is_ready, "it is ready")
        wait_until(lambda: metric(owner, 'disk_state{state="working"}'), "its disk works")
        with owner.connect("small") as store:
            for number in range(1100):
                put_eventually(store, f"{number}", b"small")
            wait_until(lambda: metric(owner, "disk_errors_total"), "the index is full")
            store.clear()
        with owner.connect() as store:
            for key, value in FEW.items():
                put_eventually(store, key, value)
        shut_down([owner])
        boot([owner])
        assert contents(owner, FEW) == FEW
