"""Large values, where small pins leave them no room."""

from harness import KIB, MIB, metric, put_eventually, wait_until
from reboots import Start, put_on_disks, start_with_disks


def test_a_large_pin_is_written_among_scattered_pins(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "16MiB", owners=1)
    owner, store = fleet.owners[0], fleet.connect(0)
    gaps = [f"gap {number}" for number in range(60)]
    for gap in gaps:
        put_eventually(store, f"before {gap}", b"pin", pin=True)
        put_on_disks(fleet, [(gap, bytes(256 * KIB))])
    assert not any(store.delete_many(gaps))
    written = metric(owner, "disk_written_bytes_total")

    put_eventually(store, "large", bytes(3 * MIB), pin=True)
    wait_until(
        lambda: metric(owner, "disk_written_bytes_total") >= written + 3 * MIB,
        "it is written",
        patience=5,
    )
