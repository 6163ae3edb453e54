"""A keeper whose owner has stopped for good has nothing to linger for (bug 722)."""

import os
import signal

import pytest

from harness import BIN, metric, running, wait_until
from hosts import Hosts, masters_at


@pytest.mark.parametrize("owner_has", ["stayed", "stopped"])
def test_a_keeper_that_is_not_needed_goes_at_once(hosts: Hosts, owner_has: str) -> None:
    masters = masters_at("a")
    hosts.found(masters, "--shards", 1, "--max-value", "1MiB", "--replicas", 1)
    socket = hosts.dir / "o0.sock.keeper"
    with running(BIN / "poolkv-keeper", "--socket", socket, "--linger", "1m") as keeper:
        owner = hosts.start_owner(0, masters)
        hosts.await_health(masters, owner.name)
        wait_until(lambda: metric(owner, "pool_kept"), "the pool is kept")
        if owner_has == "stopped":
            os.kill(owner.pid, signal.SIGINT)
            assert owner.exit_status() == 0
        keeper.terminate()
        wait_until(lambda: keeper.poll() is not None, "the keeper has gone", 15)
