"""In a fleet that 0.4 has founded too, no save waits for a disk that does not read."""

import pytest
from disk_shim import DiskShim

from harness import BIN, KIB, metric, payload, wait_until
from reboots import Start, put_on_disks
from released import RELEASED_BIN, use_programs

VALUES = {f"key {number}": payload(number, 512 * KIB) for number in range(100)}
OLDEST = list(VALUES)[:8]


@pytest.mark.parametrize("fault", ["hung", "failing"])
def test_a_holder_saves_values_that_lie_on_a_bad_disk(start_cluster: Start, fault: str) -> None:
    flags = ("--shards", 2, "--disk", "128MiB")
    fleet = start_cluster(masters=1, owners=2, pool_mib=32, flags=flags, programs=RELEASED_BIN)
    shim = DiskShim(fleet.dir / "fault")
    for node in fleet.masters + fleet.owners:
        node.stop_for_restart() if node in fleet.owners else node.terminate()
        use_programs(node, BIN)
        node.restart(shim.command(node.argv) if node is fleet.owners[1] else None)
        wait_until(node.is_ready, f"{node.name} is ready")
    fleet.tool("wait")
    wait_until(
        lambda: all(metric(owner, 'disk_state{state="working"}') for owner in fleet.owners),
        "the disks work",
    )
    put_on_disks(fleet, VALUES.items())
    shim.set(fault)
    store, values = fleet.connect(0), [VALUES[key] for key in OLDEST]
    try:
        wait_until(lambda: not any(store.save(OLDEST, values, timeout=2)), "it is saved")
    finally:
        shim.set(None)
