"""Release 0.3 reads no value that lies in over six runs, so none does until an upgrade ends."""

from pathlib import Path

import pytest

import poolkv
from harness import BIN, KIB, MIB, Cluster, metric, payload, put_eventually, wait_until
from reboots import Start, boot, contents, cut_power, put_on_disks, roll, shut_down
from released import RELEASE_0_3, use_programs

OLD = RELEASE_0_3 / "bin"
LARGE = {"large": payload("large", 3 * MIB)}


def start_with_short_gaps(start_cluster: Start, pin: bool) -> tuple[Cluster, dict[str, bytes]]:
    """The disks are nearly empty, but have a small value after every 256 KiB."""
    flags = ("--shards", 2, "--disk", "16MiB")
    fleet = start_cluster(masters=1, owners=2, pool_mib=32, flags=flags, programs=OLD)
    small = {f"small {number}": payload(number, 100) for number in range(60)}
    with fleet.connect(0) as store:
        for key, value in small.items():
            put_eventually(store, key, value, pin=pin)
            put_on_disks(fleet, [(f"gap after {key}", bytes(256 * KIB))])
        assert not any(store.delete_many([f"gap after {key}" for key in small]))
    roll(fleet, BIN)
    await_copies(fleet, len(small))
    return fleet, small


def await_copies(fleet: Cluster, count: int) -> None:
    wait_until(
        lambda: all(metric(owner, "disk_copies") == count for owner in fleet.owners),
        f"each disk has {count} copies",
    )


def reboot_as(fleet: Cluster, programs: Path) -> None:
    shut_down([owner for owner in fleet.owners if owner.is_running()])
    cut_power(fleet, fleet.masters)
    nodes = fleet.keepers + fleet.masters + fleet.owners
    for node in nodes:
        use_programs(node, programs)
    boot(nodes)
    fleet.tool("wait")


def test_a_value_that_fits_no_six_gaps_is_written_once_the_upgrade_is_finished(
    start_cluster: Start,
) -> None:
    fleet, small = start_with_short_gaps(start_cluster, pin=False)
    put_eventually(fleet.connect(0), "large", LARGE["large"])
    wait_until(
        lambda: all(metric(owner, "disk_skipped_bytes_total") for owner in fleet.owners),
        "both disks have skipped it",
    )
    await_copies(fleet, len(small))
    fleet.tool("upgrade", "finish")
    await_copies(fleet, len(small) + 1)
    reboot_as(fleet, BIN)
    assert contents(fleet.owners[0], small | LARGE) == small | LARGE


@pytest.mark.parametrize("pin", [False, True])
def test_it_holds_up_no_stop_and_outlasts_a_reboot_as_the_old_release(
    start_cluster: Start, pin: bool
) -> None:
    fleet, small = start_with_short_gaps(start_cluster, pin=False)
    put_eventually(fleet.connect(0), "large", LARGE["large"], pin=pin)
    with fleet.following_events() as events:
        shut_down(fleet.owners)
        assert not [event for event in events() if event["event"] == "loss"]
    reboot_as(fleet, OLD)
    assert contents(fleet.owners[0], LARGE) == LARGE
    kept = {key: value for key, value in contents(fleet.owners[0], small).items() if value}
    assert kept.items() <= small.items()
    assert len(kept) > len(small) / 2


def test_a_pin_that_fits_no_six_gaps_between_pins_is_refused_until_then(
    start_cluster: Start,
) -> None:
    fleet, pins = start_with_short_gaps(start_cluster, pin=True)
    store = fleet.connect(0)
    with pytest.raises(poolkv.Refused):
        store.put("large", LARGE["large"], pin=True)
    fleet.tool("upgrade", "finish")
    put_eventually(store, "large", LARGE["large"], pin=True)
    await_copies(fleet, len(pins) + 1)
    reboot_as(fleet, BIN)
    assert contents(fleet.owners[0], pins | LARGE) == pins | LARGE
