"""A namespace is removed, and its name comes back under another id while owners still clear it."""

import time

from faults.inject.rig import Rig
from faults.record import audit
from faults.record.store import fresh_value
from faults.record.tool import PATIENCE
from faults.record.workloads import family

NAME = "passing"
KEYS = family(NAME, 64)
# An owner takes a second or more to walk over so many. Nobody reads them.
FILLERS = family("filler", 20_000)
BATCH = 1000
READING_SECONDS = 2


def remove_and_come_back(rig: Rig) -> None:
    rig.order("namespace", "set", "earlier", "--quota", "1GiB")
    store = rig.stores[0].in_namespace(NAME)
    audit.write_setup(store, rig.cluster.shape.replicas, KEYS)
    store.put(KEYS, [fresh_value(100) for _ in KEYS])
    for first in range(0, len(FILLERS), BATCH):
        store.client.put_many(FILLERS[first : first + BATCH], [b"x"] * BATCH, timeout=10)
    store.client.close()  # Or its owner would make the name again at once.
    rig.order("namespace", "remove", "earlier")  # That leaves a lower id free.

    store.timeout = PATIENCE
    store.note_removal(KEYS, lambda: rig.order("namespace", "remove", NAME))
    newcomers = [each.in_namespace(NAME) for each in rig.stores]
    until = time.monotonic() + READING_SECONDS
    while time.monotonic() < until:
        rig.random.choice(newcomers).get(rig.random.sample(KEYS, 8))
        rig.pause(0, 0.01)
    for newcomer in newcomers:
        newcomer.client.close()
    rig.order("namespace", "remove", NAME)
