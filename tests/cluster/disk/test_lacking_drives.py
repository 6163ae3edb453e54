"""An owner starts without a drive, or on a blank folder, and gets its own back later."""

import shutil
import time

from harness import KIB, Cluster, Node, metric, payload, wait_until
from known_bugs import known_bug, promise
from reboots import Start, boot, contents, cut_power, put_on_disks, shut_down, start_with_disks

OLD = {f"old {number}": payload(number, 64 * KIB) for number in range(8)}
NEW = {f"new {number}": payload(-number, 64 * KIB) for number in range(8)}


def lacks_a_drive(fleet: Cluster) -> bool:
    return "cannot read the disks" in str(fleet.status()["problems"])


def await_disk(owner: Node) -> None:
    owner.connect().close()
    wait_until(lambda: metric(owner, 'disk_state{state="working"}'), "its disk works")


def test_last_copies_on_an_old_copy_outlast_the_return_of_the_disk(start_cluster: Start) -> None:
    """Bug 1407. The disk has the last copies of the old values, so the wait for it never ends."""
    fleet = start_with_disks(start_cluster, "64MiB", owners=1)
    (owner,) = fleet.owners
    with_own, other = owner.argv, fleet.dir / "other"
    shut_down([owner])
    shutil.copytree(owner.disk, other)
    boot([owner])
    put_on_disks(fleet, OLD.items())
    shut_down([owner])

    owner.restart(owner.argv_with("--disk", other))
    await_disk(owner)
    put_on_disks(fleet, NEW.items())
    wait_until(lambda: metric(owner, "disk_copies") == len(NEW), "the copy has the new values")
    shut_down([owner])

    owner.restart(with_own)
    assert contents(owner, OLD) == OLD
    wait_until(lambda: lacks_a_drive(fleet), "the copy is awaited in its turn")
    shut_down([owner])
    owner.restart([*with_own, "--disk", str(other)])
    fleet.tool("wait")
    assert contents(owner, OLD | NEW) == OLD | NEW


@known_bug(1621, by_a_race=True)
def test_a_closed_drive_that_has_missed_runs_needs_no_order(start_cluster: Start) -> None:
    """Bug 1241. About one run in twelve meets what is left of it."""
    fleet = start_with_disks(start_cluster, "64MiB", owners=1)
    (owner,) = fleet.owners
    with_one, with_both = owner.argv, [*owner.argv, "--disk", str(fleet.dir / "second")]

    def reboot_all(argv: list[str]) -> None:
        shut_down([owner])
        cut_power(fleet, fleet.masters)
        boot(fleet.masters)
        owner.restart(argv)
        await_disk(owner)

    reboot_all(with_both)
    wait_until(
        lambda: metric(owner, f'drive_state{{drive="{with_both[-1]}",state="working"}}'),
        "both work",
    )
    put_on_disks(fleet, OLD.items())
    for _ in range(2):
        reboot_all(with_one)
        wait_until(lambda: lacks_a_drive(fleet), "the second drive is missed")
    reboot_all(with_both)
    wait_until(lambda: owner.is_ready() or fleet.status()["owners"][0]["awaits_order"], "it knows")
    with promise():
        assert owner.is_ready()
    fleet.tool("wait")
    assert contents(owner, OLD) == OLD


@known_bug(1621, by_a_race=True)
def test_nor_do_closed_drives_that_have_taken_turns(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "64MiB", owners=1)
    (owner,) = fleet.owners
    second = str(fleet.dir / "second")
    with_first, with_second = owner.argv, owner.argv_with("--disk", second)
    with_both = [*with_first, "--disk", second]

    shut_down([owner])
    owner.restart(with_both)
    owner.connect().close()
    wait_until(
        lambda: metric(owner, f'drive_state{{drive="{second}",state="working"}}'), "two work"
    )
    put_on_disks(fleet, OLD.items())
    for argv in with_first, with_second, with_both:
        shut_down([owner])
        cut_power(fleet, fleet.masters)
        boot(fleet.masters)
        owner.restart(argv)
        await_disk(owner)
        time.sleep(3)  # For the run to label its drives.
    with promise():
        wait_until(owner.is_ready, "it has taken its drives back", patience=8)
    assert contents(owner, OLD) == OLD
