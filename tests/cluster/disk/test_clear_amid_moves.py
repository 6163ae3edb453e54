"""A clear of pins that are on their way frees their rows only once (bug 822)."""

import time
from concurrent.futures import ThreadPoolExecutor

from disk_shim import DiskShim

from harness import KIB, metric, payload, put_eventually, wait_until
from reboots import Start, boot, contents, shut_down

LATER = {f"later {number}": payload(number, 16 * KIB) for number in range(200)}


def test_later_values_outlast_a_clear_of_moving_pins(start_cluster: Start) -> None:
    flags = ("--shards", 2, "--disk", "64MiB")
    fleet = start_cluster(masters=1, owners=2, replicas=1, pool_mib=32, flags=flags)
    leaving, staying = fleet.owners
    shim = DiskShim(fleet.dir / "fault")
    staying.restart(shim.command(staying.argv))
    wait_until(
        lambda: staying.is_ready() and metric(staying, 'disk_state{state="working"}'), "it works"
    )
    writer, tenant = fleet.connect(0, "tenant"), fleet.connect(1, "tenant")
    moving = [f"moving {number}" for number in range(16)]
    for key in moving:
        put_eventually(writer, key, bytes(16 * KIB), pin=True)
    assert all(tenant.where(key).owners[0] == leaving.name for key in moving)
    time.sleep(1)
    shim.set("hung")  # For under a second, which keeps the pins' writes under way.
    with ThreadPoolExecutor() as threads:
        drain = threads.submit(fleet.tool, "drain", leaving.name)
        wait_until(
            lambda: any(staying.name in tenant.where(key).owners for key in moving), "pins move"
        )
        time.sleep(0.2)
        assert metric(staying, "disk_copies") == 0
        tenant.clear()
        time.sleep(0.3)
        shim.set(None)
        drain.result()
    for _ in range(3):
        tenant.clear()
        time.sleep(0.3)
    store = fleet.connect(1)
    for key, value in LATER.items():
        put_eventually(store, key, value, pin=True)
    shut_down(fleet.owners)
    for keeper in fleet.keepers:
        keeper.kill()
    boot(fleet.owners)
    found = contents(staying, LATER)
    assert sum(found[key] != value for key, value in LATER.items()) == 0
