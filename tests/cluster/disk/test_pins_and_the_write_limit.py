"""To pin a value that is on the disk does not write it again (bug 823)."""

import time

import pytest

from harness import KIB, metric, payload, put_eventually, wait_until
from reboots import boot, shut_down, start_with_disks

LIMIT = 64 * KIB
VALUES = {f"key {number}": payload(number, 256 * KIB) for number in range(80)}


@pytest.mark.parametrize("if_absent", [True, False])
def test_pins_keep_to_the_write_limit(start_cluster, if_absent):
    fleet = start_with_disks(start_cluster, "128MiB", owners=1, flags="--disk-write-limit 64KiB")
    (owner,) = fleet.owners
    store = fleet.connect(0)
    for key, value in VALUES.items():
        put_eventually(store, key, value)
    shut_down([owner])  # Quicker than to wait until the limit has let them all through.
    began = time.monotonic()
    boot([owner])
    wait_until(owner.is_ready, "it has its copies back")
    for key, value in VALUES.items():
        store.put(key, value, pin=True, if_absent=if_absent)
    time.sleep(3)
    written = metric(owner, "disk_written_bytes_total")
    allowed = LIMIT * (60 + time.monotonic() - began) + 256 * KIB  # With a minute's burst.
    assert written <= allowed
