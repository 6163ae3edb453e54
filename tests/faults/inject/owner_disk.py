"""An owner's disk. Nothing is known of what is in its files."""

import os
import random
import shutil
from pathlib import Path

from disk_shim import DiskShim

from faults.inject.disk import Disk, flip_bit_at
from faults.inject.sandbox import Unsupported
from faults.record.tool import wait_for

PAGE = 4096
SECTOR = 512
FLIPS = 200  # Enough to hit values that are in use, on a disk that is mostly free.


class OwnerDisk(Disk):
    def __init__(self, folder: Path, drives: int) -> None:
        super().__init__(folder)
        self.drives = (
            [self.data / f"drive{n}" for n in range(drives)] if drives > 1 else [self.data]
        )
        self.shim = DiskShim(folder.with_suffix(".fault"))
        self._aside = folder / "aside"

    def restore_power(self) -> None:
        """The process that has the files open ends a moment after its owner."""

        def complaint() -> str | None:
            try:
                Disk.restore_power(self)
            except Unsupported as refusal:
                return str(refusal)
            return None

        wait_for("a dead owner's files to be closed", complaint)

    def set_aside(self) -> None:
        self.data.rename(self._aside)

    def put_back(self) -> None:
        shutil.rmtree(self.data, ignore_errors=True)
        self._aside.rename(self.data)

    def flip_bits(self, chance: random.Random) -> None:
        for path in self._some_files(chance):
            with path.open("r+b", buffering=0) as file:
                size = path.stat().st_size
                for offset in chance.sample(range(size), min(size, FLIPS)):
                    flip_bit_at(file, offset, chance)

    def cut_short(self, chance: random.Random) -> None:
        for path in self._some_files(chance):
            os.truncate(path, chance.randint(0, path.stat().st_size))

    def tear_writes(self, chance: random.Random) -> None:
        """Of each page that was written since the backup, all, some or none reached the drive."""
        for path in filter(Path.is_file, self._backup.iterdir()):
            with path.open("rb") as old, (self.data / path.name).open("r+b") as new:
                for offset in range(0, os.fstat(new.fileno()).st_size, PAGE):
                    now = new.read(PAGE)
                    before = old.read(PAGE).ljust(len(now), b"\0")
                    if now != before:
                        kept = chance.choice([0, PAGE, PAGE, chance.randrange(0, PAGE, SECTOR)])
                        os.pwrite(new.fileno(), before[kept:], offset + kept)

    def _some_files(self, chance: random.Random) -> list[Path]:
        files = sorted(filter(Path.is_file, self.data.glob("*")))
        return chance.sample(files, chance.randint(min(1, len(files)), len(files)))
