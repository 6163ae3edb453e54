"""What an operator gives a disk, and sees of it."""

import shutil
from pathlib import Path

import pytest

from harness import complaint, free_port, output_of


@pytest.mark.parametrize(
    ("flags", "error"),
    [
        ("--disk {}", "needs a --disk-size of at least 1"),
        ("--disk {} --disk-size 17TiB", "and below 16"),
        ("--disk-size 1GiB", "needs --disk"),
        ("--disk {} --disk-size 1GiB --cache-only", "would stay empty"),
    ],
)
def test_senseless_flags_are_refused(tmp_path: Path, flags: str, error: str) -> None:
    places = [f"--{name}=127.0.0.1:{free_port()}" for name in ("masters", "listen", "http")]
    rest = ["--name=o0", "--pool=32MiB", "--socket=owner.sock", *places]
    assert error in complaint("poolkv-owner", *rest, *flags.format("disk").split(), cwd=tmp_path)
    assert not (tmp_path / "disk").exists()


def test_up_deletes_no_disk_that_may_have_values(tmp_path: Path) -> None:
    up = ["up", "--dir", tmp_path, "--detach", "--masters=1", "--owners=2", "--pool=32MiB"]
    (tmp_path / "o1.disk").mkdir()
    assert "o1.disk is in the way" in complaint("poolkv", *up, "--disk=8MiB")
    (tmp_path / "o1.disk").rmdir()
    complaint("poolkv", *up, "--disk=8MiB", "--owner-flags=--pool=7TiB")
    output_of("poolkv", *up, "--disk=8MiB")  # The failed start has left none.
    output_of("poolkv", "down", "--dir", tmp_path)
    files = set(tmp_path.rglob("*"))
    try:
        for size in ("8MiB", "0"):
            assert "disks of a stopped cluster" in complaint("poolkv", *up, "--disk", size)
        assert set(tmp_path.rglob("*")) == files
        for disk in tmp_path.glob("o*.disk"):
            shutil.rmtree(disk)
        output_of("poolkv", *up)
    finally:
        output_of("poolkv", "down", "--dir", tmp_path)
