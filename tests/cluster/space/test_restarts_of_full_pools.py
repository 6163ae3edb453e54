"""Bug 681: a restarted owner brings its room back, and yet repairs evict from full pools."""

import pytest

from harness import KIB, payload, put_eventually
from known_bugs import known_bug, promise
from reboots import Start, boot, shut_down


@pytest.mark.parametrize("share", [0.85, pytest.param(1.3, marks=known_bug(681))])
def test_a_rolling_restart_evicts_nothing(start_cluster: Start, share: float) -> None:
    fleet = start_cluster(masters=1, owners=5, pool_mib=32, flags=("--shards", 6))
    stores = fleet.connect_to_all()
    keys = [f"{number}" for number in range(int(share * 5 * 256))]
    for number, key in enumerate(keys):
        put_eventually(stores[number % 5], key, payload(key, 64 * KIB))
    before = None
    for owner in fleet.owners:
        shut_down([owner])
        before = before or sum(stores[-1].contains_many(keys, timeout=20))
        boot([owner])
        fleet.tool("wait", owner.name)
    with promise():
        assert sum(stores[0].contains_many(keys, timeout=20)) == before
