"""A master's disk: a file system of its own where that is permitted, or else a folder."""

import contextlib
import fcntl
import os
import random
import shutil
import struct
from pathlib import Path
from typing import BinaryIO

from faults.inject import sandbox
from faults.inject.sandbox import Unsupported, shell

EXT4_IOC_SHUTDOWN = 0x8004587D
WITHOUT_FLUSHING = struct.pack("I", 2)


class Disk:
    def __init__(self, folder: Path):
        self._folder = folder
        self._image = folder.with_suffix(".image")
        self._backup = folder.with_suffix(".backup")
        self._unsupported = None
        self.data = folder / "data"
        folder.mkdir()
        try:
            sandbox.require()
            shell("mkfs.ext4", "-q", "-m0", self._image, "2G")
            shell("mount", "-o", "loop", self._image, folder)
        except Unsupported as why:
            self._unsupported = why

    def require_file_system(self):
        if self._unsupported:
            raise self._unsupported

    def cut_power(self):
        """What was not synced is gone. A mere folder keeps it."""
        if not self._unsupported:
            folder = os.open(self._folder, os.O_RDONLY)
            fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)
            os.close(folder)

    def restore_power(self):
        if not self._unsupported:
            shell("umount", self._folder)
            shell("mount", "-o", "loop", self._image, self._folder)

    @contextlib.contextmanager
    def stalled(self):
        shell("fsfreeze", "--freeze", self._folder)
        try:
            yield
        finally:
            shell("fsfreeze", "--unfreeze", self._folder)

    @contextlib.contextmanager
    def full(self):
        filler = self._folder / "filler"
        with filler.open("wb") as file:
            size, step = 0, 1 << 30
            while step >= 1024:
                try:
                    os.posix_fallocate(file.fileno(), size, step)
                    size += step
                except OSError:
                    step //= 2
        try:
            yield
        finally:
            filler.unlink()

    def back_up(self):
        shutil.rmtree(self._backup, ignore_errors=True)
        shell("cp", "-a", self.data, self._backup)

    def copy(self, other: "Disk"):
        shell("cp", "-aT", other.data, self.data)

    def wipe(self, _: random.Random):
        shutil.rmtree(self.data)
        self.data.mkdir()
        shell("sync", "--file-system", self.data)  # Or a power cut would bring the files back.

    def roll_back(self, _: random.Random):
        shutil.rmtree(self.data)
        shell("cp", "-a", self._backup, self.data)

    def tear(self, chance: random.Random):
        """The newest file loses its end: cut off, or left as zeros."""
        if not (files := self._files()):
            return
        path = max(files, key=lambda path: path.stat().st_mtime_ns)
        size, written = path.stat().st_size, written_length(path)
        os.truncate(path, written - chance.randint(1, min(written, 100_000)))
        if chance.random() < 0.5:
            os.truncate(path, size)

    def corrupt(self, chance: random.Random):
        files = self._files()
        for path in chance.choices(files, k=3 if files else 0):
            flip_bit(path, chance)

    def maim(self, chance: random.Random):
        """Unlike `tear` and `corrupt`, it is sure to hit what was synced and is in use."""
        snapshot = chance.choice(sorted(self.data.glob("snapshot-*[0-9]")))
        logs = sorted(self.data.glob("log-*"))
        harms = [Path.unlink, lambda path: os.truncate(path, 0)]
        paths = chance.choice([[snapshot], logs, [self.data / "manifest"]])
        harm = chance.choice(harms if paths is logs else [*harms, lambda p: flip_bit(p, chance)])
        for path in paths:
            harm(path)

    def _files(self) -> list[Path]:
        """A disk that was wiped a moment ago has none."""
        return sorted(p for p in self.data.rglob("*") if p.is_file() and written_length(p))


def flip_bit(path: Path, chance: random.Random):
    with path.open("r+b") as file:
        flip_bit_at(file, chance.randrange(written_length(path)), chance)


def flip_bit_at(file: BinaryIO, offset: int, chance: random.Random) -> None:
    flipped = os.pread(file.fileno(), 1, offset)[0] ^ (1 << chance.randrange(8))
    os.pwrite(file.fileno(), bytes([flipped]), offset)


def written_length(path: Path) -> int:
    return len(path.read_bytes().rstrip(b"\0"))
