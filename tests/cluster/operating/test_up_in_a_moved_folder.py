"""`poolkv up` in the renamed folder of a stopped cluster (bug 545)."""

from harness import complaint, output_of


def test_a_refused_up_changes_nothing(tmp_path):
    up = ["up", "--detach", "--masters=1", "--owners=2", "--pool=32MiB", "--disk=8MiB"]
    output_of("poolkv", *up, "--dir", tmp_path / "first")
    output_of("poolkv", "down", "--dir", tmp_path / "first")
    folder = (tmp_path / "first").rename(tmp_path / "moved")
    files = set(folder.rglob("*"))
    complaint("poolkv", *up, "--dir", folder)
    assert set(folder.rglob("*")) == files
