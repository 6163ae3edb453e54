"""What an operator gives a disk, and sees of it."""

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


def test_up_deletes_only_disks_that_it_has_made(tmp_path: Path) -> None:
    up = ["up", "--dir", tmp_path, "--detach", "--masters=1", "--owners=2", "--pool=32MiB"]
    (tmp_path / "o1.disk").mkdir()
    assert "o1.disk is in the way" in complaint("poolkv", *up, "--disk=8MiB")
    (tmp_path / "o1.disk").rmdir()
    for size, has_disks in (("8MiB", True), ("0", False)):
        output_of("poolkv", *up, "--disk", size)
        output_of("poolkv", "down", "--dir", tmp_path)
        assert (tmp_path / "o1.disk").exists() == has_disks
