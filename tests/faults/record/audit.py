"""What must be true of a cluster once its faults are healed and its workers have stopped."""

import contextlib
import copy
import itertools
import time

import poolkv
from faults.record.store import RecordedStore, fresh_value
from faults.record.tool import Stuck, Tool, wait_for
from faults.record.workloads import ALL_KEYS, BALLAST, SPOILED, TENANTS, TILES, family

PROBES = family("probe", 200)  # Enough to touch every shard.
BALLAST_BYTES = 1 << 20
ROSTER_DELAY = 0.3  # Seconds for the shards to copy what the root knows.
RESUMPTION = 10  # Seconds for a reader to get past a bad link to each of the other owners.
SLOW_CALL = 10  # Seconds for a call that crosses a slow link many times.
NO_ANSWER = ("retry", "refused", "unknown")
USES = ("copies", "saved_bytes", "cached_bytes", "passing_bytes")


def batches(keys: list[str], size: int = 16):
    return (keys[start : start + size] for start in range(0, len(keys), size))


def insist(what: str, keys: list[str], attempt, at_once: int = 16):
    """Repeats `attempt`, which gives an outcome for each key, on the keys that had no answer."""
    left = keys

    def complaint():
        nonlocal left
        words = itertools.chain.from_iterable(map(attempt, batches(left, at_once)))
        failed = {k: w for k, w in zip(left, words, strict=True) if w in NO_ANSWER}
        left = [*failed]
        return failed and f"{len(failed)} keys fail, such as {next(iter(failed.items()))}"

    wait_for(what, complaint)


def read(store: RecordedStore, keys: list[str]):
    insist("gets to be answered", keys, lambda some: [word for word, _ in store.get(some)])


def delete(store: RecordedStore, keys: list[str]):
    insist("deletes to succeed", keys, store.delete)


def save(store: RecordedStore, keys: list[str]):
    insist("saves to succeed", keys, lambda some: store.save(some, [fresh_value(64) for _ in some]))


def pin(store: RecordedStore, keys: list[str]):
    def attempt(some: list[str]):
        return store.put(some, [fresh_value(64) for _ in some], pin=True)

    insist("pinned puts to succeed", keys, attempt)


def await_service(store: RecordedStore):
    insist("puts to succeed", PROBES, lambda some: store.put(some, [fresh_value(64) for _ in some]))
    read(store, PROBES)


def await_slow_service(store: RecordedStore):
    """Every shard saves and answers, however long its leader's round trips are."""
    patient = copy.copy(store)
    patient.timeout = SLOW_CALL

    def put(keys: list[str]) -> list[str]:
        return patient.put(keys, [fresh_value(64) for _ in keys])

    insist("slow puts to succeed", PROBES, put, at_once=len(PROBES))
    insist("slow lookups to be answered", PROBES, patient.contains, at_once=len(PROBES))


def unanswered(store: RecordedStore, keys: list[str]) -> list[str]:
    for _ in range(2):
        words = store.contains(keys)
        keys = [key for key, word in zip(keys, words, strict=True) if word in NO_ANSWER]
    return keys


def place_on(store: RecordedStore, owner: str) -> tuple[str, bytes, set[str]]:
    """Pins a value that this owner holds. Gives its key, its bytes and its holders."""
    for key in SPOILED:
        value = fresh_value(100_000)
        if store.put([key], [value], pin=True) == ["ok"]:
            holders = set(store.client.where(key).owners)
            if owner in holders:
                return key, value, holders
    raise Stuck(f"{owner} holds none of its workers' values")


def differs(store: RecordedStore, key: str, value: bytes) -> str | None:
    """Leaves no trace in the record."""
    try:
        view = store.client.get(key)
    except poolkv.Retry as error:
        return str(error)
    return None if view is not None and bytes(view) == value else f"{key} is not what was put"


def fill(stores: list[RecordedStore], slots: contextlib.ExitStack) -> None:
    """Pins values until every owner refuses one. Open slots take what the limit on pins leaves."""
    keys, writers = iter(BALLAST), list(stores)
    while writers:
        for store in list(writers):
            if store.put([next(keys)], [fresh_value(BALLAST_BYTES)], pin=True) != ["ok"]:
                writers.remove(store)
    for store in stores:
        while spend_budget_on_slots(store, slots):
            pass


def spend_budget_on_slots(store: RecordedStore, slots: contextlib.ExitStack) -> bool:
    """Reserves through a new client. Says whether its budget has ended before the pool's room."""
    try:
        client = slots.enter_context(poolkv.connect(store.socket, timeout=store.timeout))
        while True:
            slots.enter_context(client.reserve(BALLAST[0], BALLAST_BYTES, timeout=store.timeout))
    except poolkv.Error as error:
        return "budget" in str(error)


def check_pins_make_way(store: RecordedStore, sizes):
    """Leaves only gaps that are smaller than any pin, in a pool that has every value. Then it asks
    for the room of many gaps at once."""
    for index, key in enumerate(TILES):
        low, high = (300_000, 400_000) if index % 2 else (700_000, 900_000)
        if store.put([key], [fresh_value(sizes.randint(low, high))], pin=True) == ["refused"]:
            break
    delete(store, TILES[1::2])
    insist(
        "a large put among pins", TILES[1:2], lambda key: store.put(key, [fresh_value(3_000_000)])
    )
    read(store, TILES)
    delete(store, TILES)


def check_chain_comes_whole(store: RecordedStore, keys: list[str], largest: int):
    """A prefix of pinned blocks may end early only at one that is being replaced."""

    def value_of(key: str) -> str:
        words = []

        def attempt(one: list[str]) -> list[str]:
            words[:] = [word for word, _ in store.get(one)]
            return words

        insist("a get to be answered", [key], attempt)
        return words[0]

    def stream() -> int:
        return sum(value is not None for _, value in store.stream(keys, len(keys)))

    def copy_out() -> int:
        is_written = [any(buffer) for _, buffer in store.restore_into(keys, largest)]
        return [*is_written, False].index(False)

    for restore in (stream, copy_out):
        before = [*map(value_of, keys)]
        length = restore()
        if length < len(keys) and value_of(keys[length]) == before[length]:
            raise Stuck(f"a restore ended after {length} of {len(keys)} pinned blocks")


def saved_bytes(owner: dict) -> range:
    """One number, except in 0.2's format, which does not tell what is in both tiers."""
    disk = owner["disk"] or {}
    in_memory, on_disk = owner["saved_bytes"], disk.get("saved_bytes", 0)
    if (shared := disk.get("shared_bytes")) is None:
        return range(max(in_memory, on_disk), in_memory + on_disk + 1)
    return range(in_memory + on_disk - shared, in_memory + on_disk - shared + 1)


def check_copies(store: RecordedStore, tool: Tool, replicas: int, keys: list[str]):
    """Every value has R holders on distinct machines, and the owners hold exactly those bytes."""

    def complaint():
        status = tool.status()
        machines = {owner["name"]: owner["machine"] for owner in status["owners"]}
        expected, values = dict.fromkeys(machines, 0), 0
        for key in keys + PROBES:
            if (placement := store.client.where(key)) is None:
                continue
            if len({machines.get(name) for name in placement.owners} - {None}) != replicas:
                return f"{key} is on {placement.owners}"
            values += 1
            for name in placement.owners:
                expected[name] += placement.size
        held = {owner["name"]: saved_bytes(owner) for owner in status["owners"]}
        if status["values"] != values or any(expected[name] not in held[name] for name in held):
            return f"{status['values']} values in {held}, but the keys have {values} in {expected}"
        return None

    wait_for("R copies of every value", complaint)


def save_at_once(store: RecordedStore, keys: list[str]):
    """Before a failure is known. It may be refused, but the checker sees where the rest are."""
    since = store.log.clock.earliest()
    for key, word in zip(keys, store.save(keys, [fresh_value(64) for _ in keys]), strict=True):
        if word == "ok":
            store.note_placement(key, since)


def check_saves_avoid(silent: set[str], store: RecordedStore, tool: Tool, keys: list[str]):
    """Once those owners are known to be silent, a save succeeds only when the pinned value has been
    repaired. The reads afterwards show the checker that it is still the same value."""

    def heard():
        states = [o["state"] for o in tool.status()["owners"] if o["name"] in silent]
        return set(states) != {"silent"} and str(states)

    def placements():
        for key in keys:
            with contextlib.suppress(poolkv.Retry):
                yield key, store.client.where(key)

    wait_for("silence to be noticed", heard)
    time.sleep(ROSTER_DELAY)
    short = sum(bool(place and silent.intersection(place.owners)) for _, place in placements())
    save(store, keys)
    store.log.write("saved_again", short=short)
    for key, place in placements():
        if not place or not place.pinned or silent.intersection(place.owners):
            text = f"{key} was pinned, saved again while {silent} were silent, and is now {place}"
            store.log.write("violation", promise="copies", text=text)
    read(store, keys)


def check_light_reads_resume(store: RecordedStore, keys: list[str]):
    """With no fault in force, a few gets at a time soon stop failing."""
    began = time.monotonic()
    for some in batches(keys, 4):
        waited = time.monotonic() - began
        if any(word == "retry" for word, _ in store.get(some)) and waited > RESUMPTION:
            text = f"gets of {some} still fail, {waited:.0f} s after the healing"
            store.log.write("violation", promise="recovery", text=text)
            return


def compare_hosts(one: RecordedStore, other: RecordedStore, keys: list[str], seconds: float):
    """Asks both about every key, in haste and in turn, so the record shows if they disagree."""
    one, other = copy.copy(one), copy.copy(other)
    one.timeout, other.timeout = 0.001, 0.01
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        other.contains(keys)
        one.get(keys)


def check_nothing_is_left(store: RecordedStore, tool: Tool, keys: list[str]):
    def complaint():
        status = tool.status()
        used = [(o["name"], use, o[use]) for o in status["owners"] for use in USES if o[use]]
        used += [
            (o["name"], "disk", o["disk"])
            for o in status["owners"]
            if (o["disk"] or {}).get("copies")
        ]
        return (status["values"] or used) and f"{status['values']} values, and {used}"

    delete(store, keys + PROBES)
    wait_for("empty pools", complaint)


def audit(stores: list[RecordedStore], tool: Tool, replicas: int, keys: list[str] = ALL_KEYS):
    """A value under any other key fails it."""
    wait_for("health", tool.ailment)
    for store in stores:
        await_service(store)
        read(store, keys)
    check_copies(stores[0], tool, replicas, keys)
    check_nothing_is_left(stores[0], tool, keys)
    stores[0].log.write("audited")


def audit_tenants(stores: list[RecordedStore]) -> None:
    """Before `audit`, which then shows that the clears have left nothing."""
    for name, keys in TENANTS.items():
        for tenant in (store.in_namespace(name) for store in stores):
            read(tenant, keys)
        tenant.timeout = SLOW_CALL
        insist("a clear to succeed", keys, tenant.clear, at_once=len(keys))


def write_setup(store: RecordedStore, replicas: int, keys: list[str] = ALL_KEYS + PROBES):
    digests = {store.client.digest(key): key for key in keys}
    store.log.write("setup", replicas=replicas, digests=digests)
