"""One key of a batch waits until the timeout, and the others do not."""

from collections.abc import Callable

import poolkv
from harness import PATIENCE, Cluster, put_eventually


def test_the_other_keys_are_acknowledged(start_cluster: Callable[..., Cluster]) -> None:
    """Bug 1102."""
    fleet = start_cluster(flags=("--shards", 4))
    store = fleet.connect(0)
    put_eventually(store, "late", b"x", pin=True)
    holders = store.where("late", timeout=PATIENCE).owners
    next(owner for owner in fleet.owners[1:] if owner.name in holders).stop_for_restart()
    put_eventually(store, "placed without it", b"x")

    late, new = store.put_many(["late", "new"], [b"y", b"y"], pin=True, if_absent=True, timeout=3)
    assert isinstance(late, poolkv.Refused)
    assert new is None
