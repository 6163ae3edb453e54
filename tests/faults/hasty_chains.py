"""Long chains, restored under timeouts of a few milliseconds while their holders are silent.

Their keys come to 100 MB a second, too much for the record. So the values never change, and each
answer is checked as it comes.
"""

import contextlib
import itertools
import time
from collections.abc import Iterator

import poolkv
from faults.inject import network_faults as network
from faults.inject import process_faults as process
from faults.inject.rig import Rig
from faults.record.tool import wait_for

CHAINS, BLOCKS, KEY_BYTES, VALUE_BYTES = 24, 1024, 600, 64


def cut_from_holders(rig: Rig, holders: list) -> Iterator[list]:
    readers = [owner for owner in rig.cluster.owners if owner not in holders]
    yield from network.cut(rig, readers, network.both_ways(readers, holders))


def run_round(rig: Rig) -> None:
    """The first owner reads."""
    reader, writer = rig.stores[0].client, rig.stores[-1].client
    chains = [
        [f"hasty{chain}/{block}/".ljust(KEY_BYTES, "x").encode() for block in range(BLOCKS)]
        for chain in range(CHAINS)
    ]
    in_turn = itertools.cycle(chains)
    buffers = [bytearray(VALUE_BYTES) for _ in range(BLOCKS)]

    def restore(timeout: float) -> int:
        keys, sizes = next(in_turn), []
        with contextlib.suppress(poolkv.Retry):
            sizes = reader.restore_into(keys, buffers, timeout=timeout)
        is_right = all(map(bytes.startswith, keys[: len(sizes)], buffers))
        rig.log.write("held", key="a hasty chain", was=True, now=is_right)
        return len(sizes)

    for keys in chains:
        values = [key[:VALUE_BYTES] for key in keys]
        wait_for("a save", lambda k=keys, v=values: next(filter(None, writer.save(k, v)), None))
    for fault in (cut_from_holders, process.stop) * 2:
        wait_for("a whole restore", lambda: "it is short" if restore(5) < BLOCKS else None)
        with rig.inject(fault, rig.cluster.owners[1:]):
            deadline = time.monotonic() + 3
            while time.monotonic() < deadline:
                restore(rig.random.uniform(0.004, 0.02))
        rig.await_recovery()
    for keys in chains:
        wait_for("a delete", lambda k=keys: next(filter(None, writer.delete_many(k)), None))
