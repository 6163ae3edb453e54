"""An owner's child `poolkv-disk` dies, while its drive is sound."""

import os
import signal
from pathlib import Path

from harness import KIB, metric, payload, put_eventually, wait_until
from known_bugs import known_bug, promise
from reboots import Start, start_with_disks


@known_bug(1500)
def test_a_killed_disk_process_is_replaced(start_cluster: Start) -> None:
    owner = start_with_disks(start_cluster, "16MiB", owners=1).owners[0]
    lists = Path(f"/proc/{owner.pid}/task").glob("*/children")
    (child,) = (int(pid) for children in lists for pid in children.read_text().split())
    os.kill(child, signal.SIGKILL)
    with owner.connect() as store:
        put_eventually(store, "key", payload(0, 64 * KIB))
    with promise():
        wait_until(lambda: metric(owner, "disk_copies") == 1, "the value is written", 20)
