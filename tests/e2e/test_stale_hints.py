"""What a `match` has found out never makes a later read stale."""

import itertools

import pytest

from harness import MIB, PATIENCE, metric, put_eventually, wait_until


@pytest.mark.parametrize("ending", ["overwritten", "deleted"])
def test_a_holder_gives_no_value_that_has_ended_since_the_match(start_cluster, ending):
    cluster = start_cluster(masters=1, owners=2, replicas=1)
    stores, keys = cluster.connect_to_all(), map(str, itertools.count())

    def has_followed_a_hint() -> bool:
        key, buffer = next(keys), bytearray(MIB)
        put_eventually(stores[0], key, b"o" * MIB)
        at = int(cluster.owners[1].name in stores[0].where(key).owners)
        holder, reader, owner = stores[at], stores[1 - at], cluster.owners[1 - at]
        before = metric(owner, 'direct_reads_total{route="hinted"}')

        with holder.get(key, timeout=PATIENCE):  # So the old bytes stay in its pool.
            assert reader.match([key], timeout=PATIENCE) == 1
            if ending == "deleted":
                holder.delete(key, timeout=PATIENCE)
                assert reader.restore_into([key], [buffer], timeout=PATIENCE) == []
            else:
                put_eventually(holder, key, b"n" * MIB)
                assert reader.restore_into([key], [buffer], timeout=PATIENCE) == [MIB]
                assert set(buffer) == set(b"n")
        return metric(owner, 'direct_reads_total{route="hinted"}') > before

    wait_until(has_followed_a_hint, "a link is open, and the hint is fresh")
