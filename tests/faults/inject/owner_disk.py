"""An owner's disk. Nothing is known of what is in its files."""

import os
import random
import shutil
from pathlib import Path

from faults.inject.disk import Disk

PAGE = 4096
SECTOR = 512
FLIPS = 200  # Enough to hit values that are in use, on a disk that is mostly free.


class OwnerDisk(Disk):
    def __init__(self, folder: Path):
        super().__init__(folder)
        self._switch = folder.with_suffix(".fault")
        self._aside = folder / "aside"
        self.misbehave("")

    def launcher(self, shim: Path) -> list[str]:
        settings = [f"LD_PRELOAD={shim}", f"POOLKV_DISK_FAULT={self._switch}"]
        return ["env", *settings, "ASAN_OPTIONS=verify_asan_link_order=0"]

    def misbehave(self, how: str):
        """In one of the ways that tests/disk_shim.py lists, or in none."""
        self._switch.write_text(how)

    def set_aside(self):
        self.data.rename(self._aside)

    def put_back(self):
        shutil.rmtree(self.data, ignore_errors=True)
        self._aside.rename(self.data)

    def stamps(self) -> dict[str, int]:
        return {path.name: path.stat().st_mtime_ns for path in self.data.iterdir()}

    def flip_bits(self, chance: random.Random):
        for path in self._some_files(chance):
            with path.open("r+b", buffering=0) as file:
                size = path.stat().st_size
                for offset in chance.sample(range(size), min(size, FLIPS)):
                    flipped = os.pread(file.fileno(), 1, offset)[0] ^ (1 << chance.randrange(8))
                    os.pwrite(file.fileno(), bytes([flipped]), offset)

    def cut_short(self, chance: random.Random):
        for path in self._some_files(chance):
            os.truncate(path, chance.randint(0, path.stat().st_size))

    def tear_writes(self, chance: random.Random):
        """Of each page that was written since the backup, all, some or none reached the drive."""
        for path in self._backup.iterdir():
            with path.open("rb") as old, (self.data / path.name).open("r+b") as new:
                for offset in range(0, os.fstat(new.fileno()).st_size, PAGE):
                    now = new.read(PAGE)
                    before = old.read(PAGE).ljust(len(now), b"\0")
                    if now != before:
                        kept = chance.choice([0, PAGE, PAGE, chance.randrange(0, PAGE, SECTOR)])
                        os.pwrite(new.fileno(), before[kept:], offset + kept)

    def _some_files(self, chance: random.Random) -> list[Path]:
        files = sorted(self.data.iterdir())
        return chance.sample(files, chance.randint(min(1, len(files)), len(files)))
