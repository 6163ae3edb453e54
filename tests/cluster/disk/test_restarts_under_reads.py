"""An heir makes room by leaving copies to its disk, even before it has claimed their rows."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import poolkv
from harness import KIB, payload
from reboots import Start, contents, put_on_disks, start_with_disks


def test_restarts_under_reads_evict_nothing(start_cluster: Start) -> None:
    values = {f"key {number}": payload(number, 512 * KIB) for number in range(140)}
    fleet = start_with_disks(start_cluster, "256MiB", owners=3)
    put_on_disks(fleet, values.items())
    over = threading.Event()

    def keep_reading(store: poolkv.Client) -> None:
        while not over.is_set():
            with suppress(poolkv.Retry):
                store.get(random.choice(list(values)))

    with ThreadPoolExecutor(18) as threads:
        readers = [threads.submit(keep_reading, store) for store in fleet.connect_to_all() * 6]
        try:
            for owner in fleet.owners * 3:
                owner.stop_for_restart()
                owner.restart()
                fleet.tool("wait", owner.name)
        finally:
            over.set()
    for reader in readers:
        reader.result()

    found = contents(fleet.owners[1], values)
    left = sum(found[key] == value for key, value in values.items())
    assert left == 140
