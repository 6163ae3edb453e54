"""Thin volumes: real ext4 on loop devices, in a store that can fill up.

While the store is full, a write to a block that it lacks fails at write-back, as it does on a thin
pool, or on a network disk that is briefly away. No device loses what it has acknowledged.
"""

import ctypes
import fcntl
import os
import struct
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from harness import wait_until
from network import needs_root

_CLONE_FS, _CLONE_NEWNS = 0x200, 0x20000
_EXT4_IOC_SHUTDOWN, _WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)
_OWN_TABLES = "11m"  # The start of a volume, with the file system's tables and its journal.
_libc = ctypes.CDLL(None)


def _shell(*command: object) -> None:
    path = f"{os.environ['PATH']}:/usr/sbin"
    subprocess.run(list(map(str, command)), check=True, env={"PATH": path})


def _try_to_unmount(volume: Path) -> bool:
    with suppress(subprocess.CalledProcessError):
        _shell("umount", volume)
        return True
    return False


@contextmanager
def private_mounts() -> Iterator[None]:
    folder = Path.cwd()
    with open("/proc/thread-self/ns/mnt") as former:
        if _libc.unshare(_CLONE_NEWNS) != 0:
            needs_root("to mount volumes")
        try:
            _shell("mount", "--make-rprivate", "/")
            yield
        finally:
            # Threads that were started meanwhile share this one's root, which forbids the return.
            assert _libc.unshare(_CLONE_FS) == 0 and _libc.setns(former.fileno(), _CLONE_NEWNS) == 0
            os.chdir(folder)


@contextmanager
def frozen(volume: Path) -> Iterator[None]:
    assert volume.is_mount(), "it would freeze the filesystem around it"
    _shell("fsfreeze", "--freeze", volume)
    try:
        yield
    finally:
        _shell("fsfreeze", "--unfreeze", volume)


def lose_what_is_unsynced(volume: Path) -> None:
    assert volume.is_mount(), "it would shut down the filesystem around it"
    folder = os.open(volume, os.O_RDONLY)
    fcntl.ioctl(folder, _EXT4_IOC_SHUTDOWN, _WITHOUT_FLUSHING)
    os.close(folder)


class ThinStore:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._images: dict[Path, Path] = {}
        _shell("mount", "-t", "tmpfs", "-o", "size=200m", "store", folder)

    def make_volume(self, at: Path) -> None:
        image = self._images[at] = self._folder / at.name
        _shell("truncate", "-s", "96m", image)
        _shell("mkfs.ext4", "-q", "-b", 4096, "-J", "size=4", "-E", "lazy_itable_init=0", image)
        _shell("fallocate", "-l", _OWN_TABLES, image)
        at.mkdir()
        self._mount(at)

    def image_of(self, volume: Path) -> Path:
        return self._images[volume]

    def reboot(self, volume: Path) -> None:
        """Cleanly: all that the kernel thinks is unwritten is written, and its cache is gone."""
        # An owner's `poolkv-disk` outlives it by the calls that it has begun.
        wait_until(lambda: _try_to_unmount(volume), f"nothing uses {volume}")
        self._mount(volume)

    @contextmanager
    def full(self) -> Iterator[None]:
        # A thin store keeps no blocks of zeros, such as those of a prewritten segment.
        for image in self._images.values():
            _shell("fallocate", "--dig-holes", "--offset", _OWN_TABLES, image)
        filler = self._folder / "filler"
        with filler.open("wb", buffering=0) as file, suppress(OSError):
            while file.write(bytes(1 << 20)):
                pass
        try:
            yield
        finally:
            filler.unlink()

    def _mount(self, volume: Path) -> None:
        _shell("mount", "-o", "loop,errors=continue", self._images[volume], volume)


@contextmanager
def thin_store() -> Iterator[ThinStore]:
    """Its volumes are seen only by this thread, and by the processes that it starts meanwhile."""
    with tempfile.TemporaryDirectory(prefix="poolkv-") as folder, private_mounts():
        yield ThinStore(Path(folder))
