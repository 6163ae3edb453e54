"""What a `match` has found out never makes a later read stale."""

import itertools

from changing_fleet import ChangingFleet

from harness import MIB, PATIENCE, metric, put_eventually, read, wait_until
from hosts import Hosts
from network import between, dropping

HINTED = 'direct_reads_total{route="hinted"}'


def test_a_holder_that_has_missed_a_delete_does_not_give_the_value(hosts: Hosts) -> None:
    fleet = ChangingFleet(hosts, "a", 1, "--replicas", 1)
    holder, reader, keys = fleet.writer, fleet.reader, map(str, itertools.count())

    def has_followed_a_hint() -> bool:
        key, buffer = next(keys), bytearray(MIB)
        fleet.await_health()
        put_eventually(holder, key, b"o" * MIB)
        assert read(holder, key) == b"o" * MIB
        if "o0" not in holder.where(key).owners:
            return False
        before = metric(fleet.owners[1], HINTED)
        assert reader.match([key], timeout=PATIENCE) == 1

        with dropping(*between(fleet.owners[0].address, fleet.listed["a"])):
            reader.delete(key, timeout=PATIENCE)
            assert reader.restore_into([key], [buffer], timeout=PATIENCE) == []
        return metric(fleet.owners[1], HINTED) > before

    wait_until(has_followed_a_hint, "a link is open, and the hint is fresh")
