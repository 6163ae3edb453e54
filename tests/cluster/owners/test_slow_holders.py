"""Bug 502: owners that repair from one slow holder take turns, or none would ever finish."""

from contextlib import suppress

import poolkv
from harness import MIB, payload, put_eventually, wait_until
from hosts import masters_at
from network import throttled_toward

MASTERS = masters_at("a")


def test_pins_are_repaired_from_a_holder_behind_a_slow_link(hosts):
    """With one spare owner it takes 21 s, of which the link needs 17."""
    hosts.found(MASTERS)
    slow, lost = (hosts.start_owner(host, MASTERS, pool_mib=320) for host in range(2))
    for owner in (slow, lost):
        hosts.await_health(MASTERS, owner.name)
    keys = [f"key/{number}" for number in range(24)]
    store = hosts.connect(slow)
    for key in keys:
        put_eventually(store, key, payload(key, 8 * MIB), pin=True)
    others = [hosts.start_owner(2 + host, MASTERS, pool_mib=96) for host in range(24)]
    for owner in others:
        wait_until(owner.is_ready, f"{owner.name} is ready")
    watcher = hosts.connect(others[0])

    def are_repaired() -> bool:
        with suppress(poolkv.Retry):  # A master that is short of cores may shed a lookup.
            return not any(lost.name in watcher.where(key).owners for key in keys)
        return False

    with throttled_toward(slow.address, "100mbit", "src"):
        lost.kill()
        wait_until(are_repaired, "every value has two copies again")
