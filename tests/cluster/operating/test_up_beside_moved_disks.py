"""`poolkv up` in a renamed folder, once m0 has been moved away as it advises (bug 583)."""

from harness import complaint, output_of


def test_an_up_that_is_refused_for_an_owners_disk_changes_nothing(tmp_path):
    up = ["up", "--detach", "--masters=1", "--owners=2", "--pool=32MiB", "--disk=8MiB"]
    output_of("poolkv", *up, "--dir", tmp_path / "first")
    output_of("poolkv", "down", "--dir", tmp_path / "first")
    folder = (tmp_path / "first").rename(tmp_path / "moved")
    (folder / "m0").rename(tmp_path / "aside")
    files = set(folder.rglob("*"))
    complaint("poolkv", *up, "--dir", folder)
    assert set(folder.rglob("*")) == files
