"""Saves values, and writes down on which owners' disks it has seen them with its own eyes."""

import random
import time
from pathlib import Path

from faults.record import audit
from faults.record.store import RecordedStore, fresh_value, name_of

PAGE = 4096
HEAD = 16  # The bytes in which `fresh_value` differs from every other.
SIZES = 1000, 200_000
WRITING = 0.3  # Seconds. A value that is written later is merely not vouched for.
SYNCING = 2.5  # Seconds. A power loss may take "the last second or so".


def heads_on(disk: Path) -> set[bytes]:
    with (disk / "poolkv.values").open("rb") as file:
        return {page[:HEAD] for page in iter(lambda: file.read(PAGE), b"")}


def save(store: RecordedStore, keys: list[str], pin: bool) -> dict[str, bytes]:
    values = {}

    def attempt(some: list[str]):
        values.update((key, fresh_value(random.randint(*SIZES))) for key in some)
        return store.put(some, [values[key] for key in some], pin=pin)

    audit.insist("values to be saved", keys, attempt)
    return values


def vouch(store: RecordedStore, pinned: list[str], loose: list[str], disks: dict[str, Path]):
    """Give `loose` keys only if no disk fills, since a full one may drop what is also in memory."""
    since = store.log.clock.earliest()
    values = save(store, pinned, pin=True) | save(store, loose, pin=False)
    time.sleep(WRITING)
    heads = {owner: heads_on(disk) for owner, disk in disks.items()}
    time.sleep(SYNCING)
    for key, value in values.items():
        place = store.client.where(key)
        holders = place.owners if place else []
        if owners := [owner for owner in holders if value[:HEAD] in heads.get(owner, ())]:
            store.log.write("written", since=since, key=key, value=name_of(value), owners=owners)
