"""Beside full views, a value that exceeds its buffer is still an error of its own (C16)."""

import pytest

import poolkv
from harness import MIB, PATIENCE, put_eventually


@pytest.mark.parametrize("writer", [0, 1], ids=["here", "elsewhere"])
@pytest.mark.parametrize("has_views", [False, True])
def test_a_value_that_exceeds_its_buffer_is_invalid(start_cluster, has_views, writer):
    stores = start_cluster(masters=1, owners=2, replicas=1, pool_mib=48).connect_to_all()
    store = stores[0]
    put_eventually(stores[writer], "long", bytes(2 * MIB))
    viewed = [str(number) for number in range(store.limits().budget_bytes // MIB)]
    for key in viewed:
        put_eventually(store, key, bytes(MIB))
    _views = [store.get(key, timeout=PATIENCE) for key in viewed if has_views]
    (result,) = store.get_many_into(["long"], [bytearray(MIB)])
    assert isinstance(result, poolkv.InvalidArgument)
