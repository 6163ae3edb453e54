"""Any minority of the masters may fail, however many there are."""

import shutil
import time

import pytest

from harness import complaint, put_eventually, read, wait_until
from hosts import masters_at

SEVEN = masters_at(*"abcdefg")
KEYS = [f"key/{number}" for number in range(48)]
BEYOND_GIVING_WAY = 5  # Seconds. A leader that cannot hear the root hands over sooner, if it can.


@pytest.mark.parametrize("founders", [7, 3])
def test_seven_masters_outlive_the_disks_of_any_three(hosts, founders):
    first = dict(list(SEVEN.items())[:founders])
    masters = hosts.found(first, "--shards", 8)
    owners = [hosts.start_owner(host, first) for host in range(2)]
    for owner in owners:
        hosts.await_health(first, owner.name)
    for name in list(SEVEN)[founders:]:
        masters.append(hosts.start_master(name, SEVEN))
        added = hosts.tool(first, "add-master", name, SEVEN[name])
        assert added.returncode == 0, added.stderr
    hosts.await_health(SEVEN)
    wait_until(lambda: hosts.status(SEVEN).get("spare_masters") == 3, "three masters may fail")
    writer, reader = map(hosts.connect, owners)
    for key in KEYS:
        put_eventually(writer, key, b"saved")

    for master in masters[:3]:
        master.kill()
    for master in masters[:3]:
        shutil.rmtree(master.data_dir)
        master.restart()

    hosts.await_health(SEVEN)
    assert {read(reader, key) for key in KEYS} == {b"saved"}


def test_shards_that_a_minority_could_end_are_refused_unless_that_is_accepted(hosts):
    listed = ",".join(f"{name}={address}" for name, address in SEVEN.items())
    flags = ["--name", "a", "--masters", listed, "--data-dir", hosts.dir / "a"]
    said = complaint("poolkv-master", "--format", "--shard-replicas", 5, *flags)
    assert "at least 7" in said and "--accept-loss-by-a-minority" in said
    hosts.format("a", SEVEN, "--shard-replicas", 5, "--accept-loss-by-a-minority")


def test_shards_that_keep_their_majority_serve_while_the_root_has_no_leader(hosts):
    few_voters = ("--shard-replicas", 3, "--accept-loss-by-a-minority")
    masters = hosts.found(SEVEN, "--shards", 14, *few_voters)
    owners = [hosts.start_owner(host, SEVEN, pool_mib=16) for host in range(3)]
    for owner in owners:
        hosts.await_health(SEVEN, owner.name)
    writer, reader = map(hosts.connect, owners[:2])
    keys, saved = [f"key {number}" for number in range(300)], set()
    for key in keys:
        put_eventually(writer, key, b"old", pin=True)

    def are_many_saved():
        errors = writer.put_many(keys, [b"new"] * len(keys), pin=True, timeout=2)
        saved.update(key for key, error in zip(keys, errors, strict=True) if not error)
        return len(saved) > len(keys) / 3  # Eight shards of the fourteen are left.

    for master in masters[:3]:  # Most of the root's five voters.
        master.kill()
    time.sleep(BEYOND_GIVING_WAY)
    wait_until(are_many_saved, "the shards that are left take puts")
    assert {read(reader, key) for key in saved} == {b"new"}
    assert "the root group has no leader" in str(hosts.status(SEVEN)["problems"])

    for master in masters[:3]:
        master.restart()
    hosts.await_health(SEVEN)
    assert {read(reader, key) for key in keys} <= {b"old", b"new"}
