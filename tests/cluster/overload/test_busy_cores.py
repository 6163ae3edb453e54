"""Where every core is busy, a thread that runs as a batch waits out another's slice as it wakes."""

import os
from pathlib import Path

from harness import MIB, Cluster, payload, read


def test_no_thread_that_a_call_waits_for_runs_as_a_batch(cluster: Cluster) -> None:
    stores = cluster.connect_to_all()
    for size in 1000, 8 * MIB:
        value = payload(size, size)
        stores[0].put(f"value/{size}", value)
        assert all(read(store, f"value/{size}") == value for store in stores)

    policies = {}
    for node in cluster.owners + cluster.masters:
        for task in Path(f"/proc/{node.pid}/task").iterdir():
            policies.setdefault((task / "comm").read_text().strip(), set()).add(
                os.sched_getscheduler(int(task.name))
            )
    assert {"saves-repair", "large-reads"} <= policies.keys()
    assert set().union(*policies.values()) == {os.sched_getscheduler(0)}, policies
