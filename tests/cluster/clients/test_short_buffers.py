"""Beside full views, a value that exceeds its buffer is still an error of its own (C16)."""

import pytest

import poolkv
from harness import MIB, PATIENCE, put_eventually
from known_bugs import known_bug, promise


@pytest.mark.parametrize("has_views", [False, pytest.param(True, marks=known_bug(691))])
def test_a_value_that_exceeds_its_buffer_is_invalid(start_cluster, has_views):
    store = start_cluster(masters=1, owners=1, replicas=1, pool_mib=48).connect(0)
    viewed = [str(number) for number in range(store.limits().budget_bytes // MIB)]
    for key in viewed:
        put_eventually(store, key, bytes(MIB))
    put_eventually(store, "long", bytes(2 * MIB))
    _views = [store.get(key, timeout=PATIENCE) for key in viewed if has_views]
    (result,) = store.get_many_into(["long"], [bytearray(MIB)])
    with promise():
        assert isinstance(result, poolkv.InvalidArgument)
