"""`in_one_zone` is zero only if a zone may be taken down (bug 721)."""

import pytest

from harness import PATIENCE, wait_until
from hosts import Hosts, masters_at

KEYS = [f"key/{number}" for number in range(150_000)]


@pytest.mark.parametrize("after", ["a new zone", "a new leader"])
def test_values_that_are_not_counted_yet_do_not_pass_for_spread(hosts: Hosts, after: str) -> None:
    masters = masters_at("a")
    (master,) = hosts.found(masters, "--shards", 1, "--max-value", "1MiB")
    owners = [hosts.start_owner(host, masters, "--zone", "east", pool_mib=768) for host in (0, 1)]
    for owner in owners:
        hosts.await_health(masters, owner.name)
    store = hosts.connect(owners[0])
    for first in range(0, len(KEYS), 1000):
        assert not any(store.put_many(KEYS[first : first + 1000], [b"x"] * 1000, timeout=PATIENCE))

    # It has no room for all, so some stay in one zone for good.
    west = hosts.start_owner(2, masters, "--zone", "west", pool_mib=544)
    wait_until(west.is_ready, "the new zone serves")
    if after == "a new leader":
        hosts.await_health(masters, west.name)
        wait_until(lambda: hosts.status(masters)["in_one_zone"], "they have been counted")
        master.terminate()
        master.restart()
        wait_until(lambda: hosts.status(masters).get("values"), "the shard has a leader")

    status = hosts.status(masters)
    assert status["values"] == len(KEYS)
    assert status["in_one_zone"] != 0, status["problems"]
