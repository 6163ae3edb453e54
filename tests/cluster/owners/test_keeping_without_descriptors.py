"""Bug 622: workers connect while their owner has only a few descriptors left."""

import os
import resource
import time
from contextlib import ExitStack, suppress

import poolkv
from harness import metric, put_eventually, read, wait_until
from reboots import Start


def test_a_pool_is_kept_again_after_a_want_of_descriptors(start_cluster: Start) -> None:
    cluster = start_cluster(masters=1, owners=1, replicas=1, pool_mib=32, flags=("--shards=2",))
    (owner,) = cluster.owners
    put_eventually(cluster.connect(0), "key", b"value", pin=True)
    wait_until(lambda: metric(owner, "pool_kept"), "the pool is kept")
    limits = resource.prlimit(owner.pid, resource.RLIMIT_NOFILE)
    with ExitStack() as workers:
        for left in range(1, 9):
            used = set(map(int, os.listdir(f"/proc/{owner.pid}/fd")))
            limit = sorted(set(range(1000)) - used)[left]
            resource.prlimit(owner.pid, resource.RLIMIT_NOFILE, (limit, limits[1]))
            with suppress(poolkv.SystemFailure, poolkv.Retry):
                workers.enter_context(poolkv.connect(owner.socket, timeout=2))
        resource.prlimit(owner.pid, resource.RLIMIT_NOFILE, limits)
        time.sleep(3)

        owner.crash()
        owner.restart()
        assert read(cluster.connect(0), "key") == b"value"
