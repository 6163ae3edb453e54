"""Bugs 820 and 840: no write touches a pin's pages, so no power cut can cost an old pin."""

import mmap
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from disk_shim import DiskShim

from harness import KIB, MIB, Cluster, metric, payload, put_eventually, wait_until
from reboots import Start, boot, contents, cut_power, put_on_disks, start_with_disks
from volumes import ThinStore, lose_what_is_unsynced, thin_store

LARGE = payload("large", 3 * MIB)


class Host:
    """An only owner, with its disk on a real ext4."""

    def __init__(self, fleet: Cluster, drives: ThinStore) -> None:
        self.fleet, self._drives = fleet, drives
        (self.owner,) = fleet.owners
        self._volume = fleet.dir / "volume"
        self._shim = DiskShim(fleet.dir / "fault")
        drives.make_volume(self._volume)
        self.owner.argv = self.owner.argv_with("--disk", self._volume / "disk")
        self.owner.restart(self._shim.command(self.owner.argv))
        wait_until(self.owner.is_ready, "it serves")
        wait_until(lambda: metric(self.owner, 'disk_state{state="working"}'), "its disk works")

    def cut_power_as_it_lands(
        self, new: bytes, old: Iterable[bytes], cause: Callable[[], object]
    ) -> None:
        """The old values must still be in their places when the new one reaches the drive."""
        time.sleep(3)  # A power cut may take the last second.
        self._shim.set("slow")
        with self._image() as image, ThreadPoolExecutor() as threads:
            marks = {image.find(value[:32]): value[:32] for value in old}
            assert min(marks) > 0
            before = metric(self.owner, "disk_written_bytes_total")
            caused = threads.submit(cause)
            wait_until(
                lambda: metric(self.owner, "disk_written_bytes_total") >= before + len(new),
                "the new value is written",
            )
            lose_what_is_unsynced(self._volume)
            caused.result()
            assert image.find(new[:32]) > 0
            assert all(image[at : at + 32] == mark for at, mark in marks.items())
        cut_power(self.fleet, [self.owner])
        self._drives.reboot(self._volume)
        boot([self.owner])

    @contextmanager
    def _image(self) -> Iterator[mmap.mmap]:
        with (
            self._drives.image_of(self._volume).open("rb") as file,
            mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as image,
        ):
            yield image

    def lost_of(self, values: dict[str, bytes]) -> list[str]:
        return [key for key, value in contents(self.owner, values).items() if value != values[key]]


@pytest.fixture
def host(start_cluster: Start) -> Iterator[Host]:
    fleet = start_with_disks(start_cluster, "16MiB", owners=1)
    with thin_store() as drives:
        try:
            yield Host(fleet, drives)
        finally:
            fleet.owners[0].kill()


def test_old_pins_outlast_a_power_cut_beside_a_large_one(host: Host) -> None:
    pins = {f"pin {number}": payload(number, 4 * KIB) for number in range(60)}
    store = host.fleet.connect(0)
    for key, value in pins.items():
        put_eventually(store, key, value, pin=True)
        put_on_disks(host.fleet, [(f"after {key}", bytes(256 * KIB))])
    assert not any(store.delete_many([f"after {key}" for key in pins]))

    host.cut_power_as_it_lands(LARGE, pins.values(), lambda: store.put("large", LARGE, pin=True))
    assert host.lost_of(pins) == []


def test_old_values_outlast_a_power_cut_as_they_are_pinned(host: Host) -> None:
    values = {f"old {number}": payload(number, 64 * KIB) for number in range(40)}
    store = host.fleet.connect(0)
    put_on_disks(host.fleet, ((f"filler {number}", bytes(256 * KIB)) for number in range(70)))
    put_on_disks(host.fleet, values.items())

    def pin_and_put() -> None:
        assert not any(store.put_many(values, values.values(), pin=True, if_absent=True))
        store.put("large", LARGE)  # It takes whatever pages have become free.

    host.cut_power_as_it_lands(LARGE, values.values(), pin_and_put)
    assert host.lost_of(values) == []
