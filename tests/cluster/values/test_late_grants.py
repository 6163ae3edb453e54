"""A grant that arrives late never leaves a host serving a value that has ended."""

import os
import time
from contextlib import suppress
from pathlib import Path

import poolkv
from harness import (
    BIN,
    MIB,
    PATIENCE,
    address_of,
    back_door,
    metric,
    payload,
    put_eventually,
    read,
    running,
    wait_until,
)
from network import dropping

OLD, NEW = payload("old", MIB), payload("new", MIB)


def data_from(master, owner) -> str:
    """The rule for what the master sends on its link to the owner. Acknowledgements still pass."""
    port = int(master.address.rpartition(":")[2])
    sockets = set()
    for descriptor in Path(f"/proc/{owner.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            sockets.add(os.readlink(descriptor))
    for line in Path(f"/proc/{owner.pid}/net/tcp").read_text().splitlines()[1:]:
        _, local, remote, *_, inode = line.split()[:10]
        if f"socket:[{inode}]" in sockets and int(remote.split(":")[1], 16) == port:
            owners_port = int(local.split(":")[1], 16)
            return f"tcp sport {port} tcp dport {owners_port} tcp flags & psh == psh"
    raise AssertionError(f"{owner.name} has no link to {master.name}")


def leader_of_the_only_shard(cluster):
    names = []

    def has_leader():
        names.extend(master["name"] for master in cluster.status()["masters"] if master["leads"])
        return names

    wait_until(has_leader, "the shard has a leader")
    return next(master for master in cluster.masters if master.name == names[0])


def test_a_former_holder_that_gave_up_its_grant_hears_of_an_overwrite(own_network, start_cluster):
    """On a slow machine the link is replaced first, which voids the late grant. So the same order
    of messages is also forced in tests/unit/cores/saves_test.cc."""
    cluster = start_cluster(owners=6, pool_mib=32, flags=("--shards", 1))
    host, near, far = cluster.owners[0], cluster.connect(0), cluster.connect(5)

    def holds() -> bool:
        return host.name in far.where("key", timeout=PATIENCE).owners

    time.sleep(3)  # Until the shard is led where it is placed.
    wait_until(lambda: put_eventually(near, "key", OLD) or holds(), "the host holds the value")
    with near.get("key", timeout=PATIENCE) as view:
        address = address_of(view)
    rule = data_from(leader_of_the_only_shard(cluster), host)

    # Just after a lap of the scrub, so that the next one comes about when the lease runs out.
    time.sleep(0.5)
    scrubbed = metric(host, "scrubbed_bytes_total")
    wait_until(lambda: metric(host, "scrubbed_bytes_total") > scrubbed, "a lap of the scrub")

    with back_door(host, address) as write, dropping(rule):
        began = time.monotonic()
        far.put("key", OLD, if_absent=True, pin=True, timeout=PATIENCE)  # The host is sent `Saved`.
        with running(BIN / "poolkv", "drain", host.name, "--dir", cluster.dir):
            wait_until(lambda: not holds(), "it is drained")
        write(b"spoiled!")
        wait_until(lambda: metric(host, "damaged_copies_total") == 1, "it gives up its grant")
        time.sleep(max(0, began + 1.1 - time.monotonic()))
        with suppress(poolkv.Retry), near.get("key", timeout=1) as view:  # By a quorum's answer.
            assert bytes(view) == OLD
    time.sleep(3)  # For what was held up to be sent again.

    put_eventually(far, "key", NEW)
    assert read(near, "key") == NEW
    far.delete("key", timeout=PATIENCE)
    assert read(near, "key") is None
