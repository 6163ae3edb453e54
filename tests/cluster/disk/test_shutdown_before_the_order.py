"""A fleet whose owners wait for `poolkv reclaim-disks` can still be shut down (bug 727)."""

import os
import signal
import time

import pytest

from harness import Cluster, Node, payload, wait_until
from reboots import (
    Start,
    await_call_for_order,
    boot,
    contents,
    cut_power,
    put_on_disks,
    start_with_disks,
)


def incarnations(fleet: Cluster) -> set[int]:
    return {owner["incarnation"] for owner in fleet.status()["owners"]}


@pytest.mark.parametrize("pools", ["lost", "kept"])
def test_owners_with_disks_in_doubt_shut_down(start_cluster: Start, pools: str) -> None:
    fleet = start_with_disks(start_cluster, "128MiB", flags="--drain-timeout 2s")
    nodes = fleet.masters + fleet.owners
    values = {f"key/{number}": payload(number, 500_000) for number in range(90)}
    put_on_disks(fleet, values.items())
    time.sleep(2)  # A crash may take the last second's writes.
    if pools == "lost":
        cut_power(fleet, nodes)
    else:
        for node in nodes:
            node.crash()
    boot(nodes)
    await_call_for_order(fleet)

    for owner in fleet.owners:
        os.kill(owner.pid, signal.SIGTERM)
    try:
        wait_until(lambda: not any(map(Node.is_running, fleet.owners)), "they stop", 40)
    finally:
        for owner in fleet.owners:
            if not owner.is_running():
                assert owner.exit_status() == 0
    stopped = incarnations(fleet)
    boot(fleet.owners)
    # Until then the status has the last reports of the runs that have stopped.
    wait_until(lambda: len(incarnations(fleet) - stopped) == 2, "their heirs have joined")
    await_call_for_order(fleet)
    assert "2 owners reclaim" in fleet.tool("reclaim-disks")
    assert contents(fleet.owners[0], values) == values
