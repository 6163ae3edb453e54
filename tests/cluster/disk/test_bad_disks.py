"""A disk that is out of order costs hits and nothing else, and is reported."""

import os
import re
import shutil
import signal
from collections.abc import Callable
from pathlib import Path

import pytest
from disk_shim import DiskShim

from harness import KIB, MIB, PATIENCE, Cluster, Node, metric, payload, read, wait_until
from volumes import frozen, thin_store

SIZE = 250 * KIB
BATCH = 8  # A disk skips none of so many.
BEYOND_MEMORY = range(160)
Start = Callable[..., Cluster]


def await_state(owner: Node, state: str) -> None:
    wait_until(owner.is_ready, f"{owner.name} is ready")
    wait_until(lambda: metric(owner, f'disk_state{{state="{state}"}}'), f"its disk is {state}")


def await_warning(fleet: Cluster, text: str) -> None:
    wait_until(lambda: text in "\n".join(fleet.status()["warnings"]), f"it warns: {text}")


def put_and_read(fleet: Cluster, numbers: range) -> None:
    with fleet.connect(0) as store:
        for number in numbers:
            store.put(f"{number}", payload(number, SIZE), timeout=PATIENCE)
            assert read(store, f"{number}") == payload(number, SIZE)


def fill_disks(fleet: Cluster, numbers: range) -> None:
    for done in range(BATCH, len(numbers) + 1, BATCH):
        put_and_read(fleet, numbers[done - BATCH : done])
        wait_until(
            lambda done=done: min(metric(owner, "disk_copies") for owner in fleet.owners) >= done,
            "the disks have caught up",
        )


def count_readable(fleet: Cluster, host: int, numbers: range) -> int:
    with fleet.connect(host) as store:
        values = {number: read(store, f"{number}") for number in numbers}
    assert all(value in (None, payload(number, SIZE)) for number, value in values.items())
    return sum(value is not None for value in values.values())


def files_of(folder: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in folder.iterdir()}


@pytest.fixture
def fleet(start_cluster: Start) -> Cluster:
    """Each of its two owners has every value."""
    started = start_cluster(masters=1, owners=2, pool_mib=32, flags=("--disk", "96MiB"))
    for owner in started.owners:
        await_state(owner, "working")
    return started


@pytest.fixture
def shim(fleet: Cluster) -> DiskShim:
    """For the first owner's disk."""
    made, owner = DiskShim(fleet.dir / "fault"), fleet.owners[0]
    owner.restart(made.command(owner.argv))
    await_state(owner, "working")
    fleet.tool("wait")
    return made


def test_with_sound_disks_all_is_read_and_the_status_shows_hits_by_tier(fleet: Cluster) -> None:
    fill_disks(fleet, BEYOND_MEMORY)
    assert count_readable(fleet, 0, range(16)) == 16
    wait_until(lambda: fleet.status()["owners"][0]["disk"]["hits"] == 16, "they are counted")
    text = fleet.tool("status")
    assert re.search(r"[1-9][\d.]+% of hits from memory and [1-9][\d.]+% from disk", text)
    assert "At risk" not in text


@pytest.mark.parametrize(
    ("fault", "warning"),
    [
        ("failing", "wrong bytes: o0"),
        ("flipping", "wrong bytes: o0"),
        ("hung", "do not answer: o0"),
    ],
)
def test_readers_turn_to_the_other_holder(
    fleet: Cluster, shim: DiskShim, fault: str, warning: str
) -> None:
    fill_disks(fleet, BEYOND_MEMORY)
    shim.set(fault)
    assert count_readable(fleet, 0, range(16)) == 16
    await_warning(fleet, warning)


@pytest.mark.parametrize("fault", ["full", "failing", "hung", "slow", "forgetful"])
def test_puts_and_hits_go_on_and_a_mended_disk_is_used_again(
    fleet: Cluster, shim: DiskShim, fault: str
) -> None:
    shim.set(fault)
    put_and_read(fleet, BEYOND_MEMORY)
    shim.set(None)
    assert count_readable(fleet, 0, BEYOND_MEMORY) > 0
    owner, numbers = fleet.owners[0], iter(range(1000, 1_000_000))
    written = metric(owner, "disk_written_bytes_total")

    def writes_again() -> bool:
        put_and_read(fleet, range(number := next(numbers), number + 1))
        return metric(owner, "disk_written_bytes_total") > written + 4 * MIB

    wait_until(writes_again, "the disk is written again")


@pytest.mark.parametrize("fault", ["full", "failing", "hung", "forgetful"])
def test_one_bad_disk_ends_no_value_that_a_sound_one_has(
    fleet: Cluster, shim: DiskShim, fault: str
) -> None:
    shim.set(fault)
    for done in range(BATCH, len(BEYOND_MEMORY) + 1, BATCH):
        put_and_read(fleet, BEYOND_MEMORY[done - BATCH : done])
        wait_until(
            lambda done=done: metric(fleet.owners[1], "disk_written_bytes_total") >= done * SIZE,
            "the sound disk has caught up",
        )
        if fault == "hung":  # Until then it is merely slow, and skips values.
            await_state(fleet.owners[0], "stalled")
    assert count_readable(fleet, 1, BEYOND_MEMORY) >= 0.95 * len(BEYOND_MEMORY)
    shim.set(None)
    fleet.tool("wait")


def test_the_scrub_finds_damaged_files_and_repair_replaces_their_copies(fleet: Cluster) -> None:
    fill_disks(fleet, BEYOND_MEMORY)
    with (fleet.owners[0].disk / "poolkv.values").open("r+b") as values:
        values.write(b"damaged!" * (96 * MIB // 8))
    await_warning(fleet, "wrong bytes: o0")
    assert count_readable(fleet, 0, BEYOND_MEMORY) == len(BEYOND_MEMORY)
    assert metric(fleet.owners[0], "damaged_copies_total") == 0, "it blames the memory"
    fleet.tool("wait")


def test_an_owner_outlives_its_disks_process(fleet: Cluster) -> None:
    fill_disks(fleet, BEYOND_MEMORY)
    pid = fleet.owners[0].pid
    os.kill(int(Path(f"/proc/{pid}/task/{pid}/children").read_text()), signal.SIGKILL)
    assert count_readable(fleet, 0, range(16)) == 16
    await_warning(fleet, "wrong bytes: o0")


@pytest.mark.parametrize("whose", ["owner", "fleet"])
def test_a_foreign_disk_is_left_as_it_is(fleet: Cluster, start_cluster: Start, whose: str) -> None:
    fill_disks(fleet, range(BATCH))
    folder = fleet.dir / "foreign"
    with fleet.owners[1].paused():
        shutil.copytree(fleet.owners[1].disk, folder)
    before = files_of(folder)
    if whose == "fleet":
        fleet = start_cluster(masters=1, owners=2, pool_mib=32, flags=("--disk", "8MiB"))
    finder = fleet.owners[whose == "fleet"]
    finder.crash()
    finder.restart(finder.argv_with("--disk", folder))
    await_warning(fleet, f"cannot be used (their logs say why): {finder.name}")
    fleet.tool("wait")
    put_and_read(fleet, range(BATCH))
    reason = "the owner 'o1'" if whose == "owner" else "it is of another fleet"
    wait_until(lambda: reason in finder.log(), "its log says why")
    assert files_of(folder) == before


def test_a_drive_that_hangs_in_the_kernel_holds_up_neither_an_exit_nor_a_start(
    fleet: Cluster, tmp_path: Path
) -> None:
    """No signal ends a write to a frozen filesystem."""
    owner, volume = fleet.owners[0], tmp_path / "volume"
    owner.argv = owner.argv_with("--disk", volume / "disk")
    owner.argv = owner.argv_with("--disk-size", "32MiB")
    with thin_store() as store:
        store.make_volume(volume)
        owner.restart()
        await_state(owner, "working")
        fleet.tool("wait")
        with frozen(volume):
            put_and_read(fleet, range(BATCH))
            await_warning(fleet, "do not answer: o0")
            for end in (owner.stop_for_restart, owner.crash):
                end()
                owner.restart()
                fleet.tool("wait")
                assert count_readable(fleet, 0, range(BATCH)) == BATCH
        owner.kill()
