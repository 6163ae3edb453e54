"""What masters tell each other of usage grows with shards and namespaces (bug 890)."""

import time
from pathlib import Path

from harness import MIB, PATIENCE
from reboots import Start

MOST_BYTES_A_SECOND = 3 * MIB


def bytes_sent() -> int:
    lines = Path("/proc/thread-self/net/dev").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.split()[0] == "lo:")


def test_a_quota_among_many_namespaces_fills_no_link(
    own_network: None, start_cluster: Start
) -> None:
    fleet = start_cluster(owners=2, pool_mib=32)
    for number in range(600):
        fleet.owners[0].connect(f"tenant{number}").close()
    keys = [f"key {number}" for number in range(500)]  # Some in every shard.
    assert not any(fleet.connect(0, "last").put_many(keys, [b"value"] * 500, timeout=PATIENCE))
    fleet.tool("namespace", "set", "tenant0", "--pin-quota", "8MiB")

    began, before = time.monotonic(), bytes_sent()
    time.sleep(5)
    assert bytes_sent() - before < MOST_BYTES_A_SECOND * (time.monotonic() - began)
