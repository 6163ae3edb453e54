"""What the units must say. tests/deploy/test_units.py runs them, which takes a cgroup."""

import re

from harness import ROOT


def words_of(unit: str, setting: str) -> list[str]:
    text = (ROOT / "deploy/systemd" / unit).read_text()
    return " ".join(re.findall(f"^{setting}=(.*)", text, re.MULTILINE)).split()


def test_only_a_third_unit_orders_an_owner_and_its_master():
    assert "poolkv-master.service" not in words_of("poolkv-owner.service", "After")
    assert "poolkv-master.service" in words_of("wait-for-poolkv.target", "After")
    for setting in ("Wants", "After"):
        assert "wait-for-poolkv.target" in words_of("poolkv-owner.service", setting)


def test_an_owners_stop_has_no_time_limit():
    assert words_of("poolkv-owner.service", "TimeoutStopSec") == ["infinity"]
    assert words_of("wait-for-poolkv.conf", "JobTimeoutSec") == ["infinity"]
