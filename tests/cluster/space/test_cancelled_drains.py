"""A restart cancels a drain, and does not carry it out first (bug 725)."""

import os
import signal

import pytest

from harness import metric, payload, put_eventually, run, wait_until
from network import throttled
from reboots import Start

VALUES = 150  # They fit three pools, but not two.


@pytest.mark.parametrize("by", ["SIGKILL", "SIGUSR2"])
def test_a_restart_ends_a_drains_evictions(own_network, start_cluster: Start, by: str) -> None:
    fleet = start_cluster(masters=1, owners=3, pool_mib=32, flags=("--shards", 2))
    owner, stores = fleet.owners[0], fleet.connect_to_all()
    for number in range(VALUES):
        put_eventually(stores[number % 3], f"key/{number}", payload(number, 250_000))
    wait_until(lambda: metric(owner, "pool_kept"), "the pool is kept")

    with throttled("20mbit"):
        run("poolkv", "drain", owner.name, "--timeout", "10ms", "--dir", fleet.dir)
        wait_until(
            lambda: (
                b"it holds"
                in run(
                    "poolkv", "drain", owner.name, "--timeout", "10ms", "--dir", fleet.dir
                ).stderr
            ),
            "it has heard of the drain",
        )
        before = fleet.status()["values"]
        os.kill(owner.pid, signal.Signals[by])
        owner.exit_status()
        owner.restart()
        wait_until(lambda: "joined the fleet" in owner.log(), "it is back")
    fleet.tool("wait", owner.name)
    assert fleet.status()["values"] >= before - 5
