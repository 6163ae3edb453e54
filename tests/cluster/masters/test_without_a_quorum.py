"""A caller that can recompute is not kept waiting for masters that are gone."""

import time
from collections.abc import Callable
from contextlib import ExitStack, suppress

import pytest

import poolkv
from harness import MIB, PATIENCE, Cluster, put_eventually, wait_until


def outcome(call: Callable[..., object], *arguments: object, **options: object) -> str:
    """Of a call that must end before its timeout."""
    deadline = time.monotonic() + PATIENCE
    try:
        result = call(*arguments, timeout=PATIENCE + 1, **options)
    except poolkv.Retry as error:
        result = error
    assert time.monotonic() < deadline, result
    return repr(result)


@pytest.mark.parametrize("fault", ["killed", "paused"])
def test_calls_give_up_and_name_the_reason(
    start_cluster: Callable[..., Cluster], fault: str
) -> None:
    """Bugs 922 and 925."""
    fleet = start_cluster(owners=2, pool_mib=32)
    store, block = fleet.connect(0), bytes(MIB)
    for number in range(50):
        put_eventually(store, f"old/{number}", block)
    keys = [f"new/{number}" for number in range(8)]

    with ExitStack() as pauses:
        for master in fleet.masters[:2]:
            master.kill() if fault == "killed" else pauses.enter_context(master.paused())
        wait_until(lambda: "no quorum" in outcome(store.match, keys, exact=False), "it gives up")
        assert "no quorum" in outcome(store.restore_into, keys, [bytearray(MIB) for _ in keys])
        assert outcome(store.save, keys, [block] * 8).count("no quorum") == 8
        refusals = store.put_many(keys, [block] * 8, timeout=1)
        assert all(refusals)
        assert "larger --pool" not in repr(refusals)

    if fault == "killed":
        for master in fleet.masters[:2]:
            master.restart()

    def is_served() -> bool:
        with suppress(poolkv.Retry):
            return not any(store.save(keys, [block] * 8)) and store.match(keys, exact=False) > 0
        return False

    wait_until(is_served, "they work again")
