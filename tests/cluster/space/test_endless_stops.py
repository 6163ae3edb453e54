"""Bug 680: a stop that cannot end leaves room for puts, also once it counts as stuck."""

import os
import signal
import time

from harness import KIB, MIB, payload, put_eventually
from reboots import Start


def test_a_stop_that_cannot_end_leaves_room_for_puts(start_cluster: Start) -> None:
    flags = ("--shards", 2, "--owner-flags=--drain-timeout 2s")
    fleet = start_cluster(masters=1, owners=4, replicas=1, pool_mib=64, flags=flags)
    stores = fleet.connect_to_all()
    for number in range(3 * 180):  # 70% of each pool that stays.
        put_eventually(stores[number % 3], f"{number}", payload(number, 256 * KIB), pin=True)
    fleet.retire_last_owner()
    os.kill(fleet.owners[0].pid, signal.SIGTERM)
    time.sleep(20)  # Twice as long as it takes to count as stuck.
    assert fleet.owners[0].is_running()
    put_eventually(stores[1], "key", payload(0, MIB))
