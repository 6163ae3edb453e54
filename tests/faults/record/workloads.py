"""What the workers do. Each instance is one thread's; `step` makes a call or two."""

import copy
import heapq
import itertools
import random
import time

from faults.record.buffers import Buffers
from faults.record.store import RecordedStore, colliding_value, fresh_value

KIB = 1024


def family(name: str, count: int) -> list[str]:
    return [f"{name}/{index}" for index in range(count)]


# Few keys, so that calls race. Those in STEADY are pinned and never deleted, so that nothing at all
# excuses a not-found; those in COLD are seldom written, so that one value meets many faults.
STEADY = family("steady", 8)
PINNED = family("pinned", 8)
LOOSE = family("loose", 8)
EITHER = family("either", 8)
EMPTY = family("empty", 8)
COLD = family("cold", 2000)
RESTORED_KEYS = 1000  # Of COLD.
RESTORED_BLOCKS = 16, 1000 * KIB
CHAINS = [family(f"chain{index}", 6) for index in range(120)]
CHAIN_BLOCKS = 64 * KIB, 3000 * KIB
LARGE = [family(f"large{index}", 4) for index in range(6)]
PREFIX = family("prefix", 6)
CONTESTED = family("contested", 160)
BALLAST = family("ballast", 1000)
SENTRIES = family("sentry", 8)  # One for each owner.
SPOILED = family("spoiled", 50)
TILES = family("tile", 60)
LONG_CHAIN = family("long", 100)
LONG_CHAIN_BLOCKS = 256 * KIB, 512 * KIB
SHELVED = family("shelved", 400)
UNTOUCHED = family("untouched", 200)  # By the workers.
SHELVED_BLOCKS = 4 * KIB, 64 * KIB, 128 * KIB, 512 * KIB
# About one for each call that a flood has in flight. With fewer, Porcupine's search never ends.
FLOODED = family("flooded", 12_000)
# For batches beyond the limits: BULKY holds more than a worker's budget, and WIDE has more keys
# than one request takes.
RACED = family("raced", 12)
BULKY = family("bulky", 32)
WIDE = family("wide", 1400)
LARGEST = {
    **dict.fromkeys(RACED, 512 * KIB),
    **dict.fromkeys(BULKY, 1500 * KIB),
    **dict.fromkeys(WIDE, 2 * KIB),
}
HOT = STEADY + PINNED + LOOSE + EITHER
USUAL_KEYS = [*itertools.chain(HOT, EMPTY, COLD, PREFIX, CONTESTED, BALLAST, *CHAINS, *LARGE)]
USUAL_KEYS += [*LARGEST, *SENTRIES, *SPOILED, *TILES, *LONG_CHAIN]
# An audit looks at these only after their workload.
FURTHER_KEYS = {"flood": FLOODED, "shelver": SHELVED + UNTOUCHED}
ALL_KEYS = [*itertools.chain(USUAL_KEYS, *FURTHER_KEYS.values())]
# All of those are in the default namespace. These are by the name of theirs.
TENANTS = {name: family(name, 32) for name in ("fickle", "settled")}


class Workload:
    def __init__(self, store: RecordedStore, seed: str):
        self.store = store
        self.random = random.Random(seed)
        self._held = []

    def hold(self, keys: list[str], results, seconds: float):
        for key, (name, view) in zip(keys, results, strict=False):
            if view is not None:
                heapq.heappush(self._held, (time.monotonic() + seconds, id(view), key, name, view))

    def release(self, until: float):
        while self._held and self._held[0][0] <= until:
            self.store.release(*heapq.heappop(self._held)[2:])

    def size(self, low: int, high: int) -> int:
        return int(low * (high / low) ** self.random.random())

    def chance(self, share: float) -> bool:
        return self.random.random() < share


class Mixed(Workload):
    """Every kind of call, on more bytes than the pools can hold."""

    def step(self):
        weights = {
            self.read_hot: 60,
            self.write_hot: 10,
            self.write_in_place: 2,
            self.delete: 3,
            self.batch: 2,
            self.cold: 8,
            self.chain: 10,
            self.empty: 1,
        }
        self.random.choices([*weights], [*weights.values()])[0]()
        self.release(time.monotonic())

    def hot_key(self) -> str:
        return self.random.choice(HOT)

    def pins(self, key: str) -> bool:
        return self.chance(0.5) if key in EITHER else key not in LOOSE

    def read(self, keys: list[str]):
        results = self.store.get(keys)
        if self.chance(0.02):
            self.hold(keys, results, self.random.expovariate(0.5))

    def read_hot(self):
        self.read([self.hot_key()])

    def write_hot(self):
        key, value = self.hot_key(), fresh_value(self.size(16, 512 * KIB))
        self.store.put([key], [value], pin=self.pins(key), if_absent=self.chance(0.25))

    def write_in_place(self):
        def commits(_):
            time.sleep(self.random.expovariate(50))
            return self.chance(0.7)

        key = self.hot_key()
        self.store.put_in_place(key, fresh_value(self.size(16, 512 * KIB)), self.pins(key), commits)

    def delete(self):
        self.store.delete(self.random.sample(PINNED + LOOSE + EITHER, self.random.choice([1, 3])))

    def batch(self):
        keys = self.random.sample(STEADY + PINNED, 4)
        self.store.put(keys, [fresh_value(self.size(16, 64 * KIB)) for _ in keys], pin=True)
        keys += self.random.sample(LOOSE + COLD, 4)
        self.read(keys)
        self.store.contains(self.random.sample(HOT, 4))
        self.store.get_into(self.random.sample(HOT, 2), 512 * KIB)

    def cold(self):
        key = self.random.choice(COLD)
        if self.chance(0.3):
            self.store.put([key], [fresh_value(self.size(16, 16 * KIB))], pin=True)
        else:
            self.read([key])

    def chain(self):
        keys = CHAINS[self.size(8, len(CHAINS) + 8) - 8]
        if self.chance(0.3):
            self.store.match(keys)
            return
        restored = sum(view is not None for _, view in self.store.restore(keys))
        if missing := keys[restored:]:
            self.store.save(missing, [fresh_value(self.size(*CHAIN_BLOCKS)) for _ in missing])

    def empty(self):
        key = self.random.choice(EMPTY)
        if self.chance(0.1):
            self.store.put([key], [b""], pin=True)
        self.read([key])


class Roomy(Mixed):
    """Without the chains, so that nothing need be evicted."""

    def chain(self):
        self.store.restore(self.random.sample(HOT, 4))


class Hasty(Mixed):
    """Timeouts that strike at every stage of a call. No dead shard holds this worker up, so it goes
    on overwriting and reading in the moments when a stale copy could be served."""

    def __init__(self, store: RecordedStore, seed: str):
        super().__init__(copy.copy(store), seed)

    def step(self):
        self.store.timeout = self.size(100, 100_000) / 1e6
        self.random.choices([self.read_hot, self.write_hot, super().step], [8, 1, 1])[0]()


class RoomyHasty(Roomy, Hasty):
    pass


class Watcher(Mixed):
    """Reads the hot keys and never waits long, so it sees any stale copy that its host serves."""

    def __init__(self, store: RecordedStore, seed: str):
        super().__init__(copy.copy(store), seed)

    def step(self):
        self.store.timeout = self.size(500, 20_000) / 1e6
        self.store.get(self.random.sample(HOT, self.random.choice([1, 4])))


class Overwriter(Mixed):
    """Ends the values of the hot keys, and is patient enough to be told so after a lease."""

    def __init__(self, store: RecordedStore, seed: str):
        super().__init__(copy.copy(store), seed)
        self.store.timeout = 3

    def step(self):
        self.random.choices([self.write_hot, self.delete], [5, 1])[0]()


class Refill(Workload):
    """Blocks of one size, so that a restarted owner puts new ones just where the old ones lay."""

    def step(self):
        key = self.random.choice(COLD[:100])
        if self.chance(0.3):
            self.store.put([key], [fresh_value(256 * KIB)], pin=True)
        else:
            self.store.get([key])


class Flood(Workload):
    """More small calls than slow masters can serve. Half of its keys are never deleted."""

    def step(self):
        keys = self.random.sample(FLOODED, 200)
        self.random.choices([self.write, self.store.get, self.delete], [4, 4, 1])[0](keys)

    def write(self, keys: list[str]):
        values = [fresh_value(self.size(16, KIB)) for _ in keys]
        self.store.put(keys, values, pin=self.chance(0.5), if_absent=self.chance(0.5))

    def delete(self, keys: list[str]):
        self.store.delete(self.random.sample(FLOODED[::2], len(keys)))


class Contested(Workload):
    """Twice what small pools can hold, so that evictions cross reads, pins and deletes."""

    def step(self):
        start = self.random.randrange(len(CONTESTED))
        keys = CONTESTED[start : start + self.size(1, 7)]
        weights = {self.read: 12, self.save: 6, self.overwrite: 2, self.pin: 1, self.delete: 1}
        self.random.choices([*weights], [*weights.values()])[0](keys)
        self.release(time.monotonic())

    def blocks(self, keys: list[str]) -> list[bytes]:
        return [fresh_value(self.size(64 * KIB, 1500 * KIB)) for _ in keys]

    def read(self, keys: list[str]):
        self.hold(keys, self.store.get(keys), self.random.expovariate(100))

    def save(self, keys: list[str]):
        self.store.save(keys, self.blocks(keys))

    def overwrite(self, keys: list[str]):
        self.store.put(keys, self.blocks(keys))

    def pin(self, keys: list[str]):
        self.store.put(keys, self.blocks(keys), pin=True, if_absent=True)

    def delete(self, keys: list[str]):
        self.store.delete(keys[:1])
        self.store.save(keys, self.blocks(keys))
        self.store.contains(keys)


class Large(Workload):
    """Blocks that go in stripes, and are copied out while others arrive. A call that has timed out
    must leave its buffers alone."""

    def step(self):
        keys, largest = self.random.choice(LARGE), 8 * KIB * KIB
        store = copy.copy(self.store)
        store.timeout = self.size(2, 2000) / 1e3
        if self.chance(0.7):
            self.hold(keys, store.restore_into(keys, largest), 0.1)
        else:
            store.put(keys, [fresh_value(self.size(largest // 8, largest)) for _ in keys])
        self.release(time.monotonic())


class Engine(Workload):
    """As a connector serves a prompt: it matches, restores into its own pages, saves the rest."""

    def step(self) -> None:
        keys, largest = CHAINS[self.size(8, len(CHAINS) + 8) - 8], CHAIN_BLOCKS[1]
        self.store.match(keys, exact=self.chance(0.5))
        pages = Buffers([largest] * len(keys), self.random)
        results = self.store.scatter("restore_into", keys, pages, cramped=False)
        if missing := keys[sum(value is not None for _, value in results) :]:
            blocks = [fresh_value(self.size(*CHAIN_BLOCKS)) for _ in missing]
            self.store.gather("save_from", missing, blocks, Buffers.holding(blocks, self.random))


class Restorer(Workload):
    """Copies out cold values, which others and itself change between its match and its restore."""

    def __init__(self, store: RecordedStore, seed: str) -> None:
        super().__init__(copy.copy(store), seed)
        self.store.slot_options = {"in_place": True}

    def step(self) -> None:
        self.store.timeout = self.size(200, 20_000) / 1e6 if self.chance(0.2) else 2
        keys = self.random.choices(COLD[:RESTORED_KEYS], k=self.random.randint(1, 4))
        if self.chance(0.6):
            self.store.match(keys, exact=self.chance(0.5))
            time.sleep(self.random.expovariate(100))
        if self.chance(0.1):
            self.change(self.random.choice(keys))
        call = self.random.choice(["restore_into", "get_many_into"])
        pages = Buffers([RESTORED_BLOCKS[1]] * len(keys), self.random)
        results = self.store.scatter(call, keys, pages, cramped=False)
        for key, (word, _) in zip(keys, results, strict=False):
            if word == "absent":
                self.write(key)

    def change(self, key: str) -> None:
        if self.chance(0.5):
            self.store.delete([key])
        else:
            self.write(key)

    def write(self, key: str) -> None:
        value = fresh_value(self.size(*RESTORED_BLOCKS))
        self.store.put_in_place(key, value, pin=False, commits=lambda _: True)


class Shelver(Workload):
    """Any call on blocks that mostly lie on the disks, and that no CRC can tell apart."""

    def step(self) -> None:
        start = self.random.randrange(len(SHELVED))
        keys = SHELVED[start : start + self.size(1, 7)]
        weights = {self.view: 5, self.copy_out: 5, self.save: 3, self.overwrite: 2, self.delete: 1}
        self.random.choices([*weights], [*weights.values()])[0](keys)
        self.release(time.monotonic())

    def blocks(self, keys: list[str]) -> list[bytes]:
        return [colliding_value(self.random.choice(SHELVED_BLOCKS)) for _ in keys]

    def view(self, keys: list[str]) -> None:
        self.hold(keys, self.store.get(keys), self.random.expovariate(100))

    def copy_out(self, keys: list[str]) -> None:
        if self.chance(0.5):
            self.store.match(keys, exact=self.chance(0.5))
        pages = Buffers([max(SHELVED_BLOCKS)] * len(keys), self.random)
        self.store.scatter("restore_into", keys, pages, cramped=False)

    def save(self, keys: list[str]) -> None:
        self.store.put(keys, self.blocks(keys), pin=self.chance(0.05), if_absent=True)

    def overwrite(self, keys: list[str]) -> None:
        self.store.put(keys, self.blocks(keys))

    def delete(self, keys: list[str]) -> None:
        self.store.delete(keys[:1])


class Tenant(Workload):
    """Reads in haste and in every way, so that it sees whatever a host serves after a clear. One
    namespace is cleared all the time, and the other seldom."""

    LARGEST = 32 * KIB

    def __init__(self, store: RecordedStore, seed: str) -> None:
        super().__init__(store, seed)
        self._stores = {name: store.in_namespace(name) for name in TENANTS}

    def step(self) -> None:
        name = self.random.choices([*TENANTS], [10, 1])[0]
        self.store = self._stores[name]
        self.act(TENANTS[name])
        self.release(time.monotonic())

    def act(self, all_keys: list[str]) -> None:
        keys = self.random.sample(all_keys, self.random.randint(1, 8))
        self.store.timeout = self.size(1, 50) / 1e3
        weights = {self.view: 12, self.copy_out: 2, self.store.contains: 2, self.write: 2}
        self.random.choices([*weights], [*weights.values()])[0](keys)

    def view(self, keys: list[str]) -> None:
        results = self.store.get(keys)
        if self.chance(0.05):
            self.hold(keys, results, self.random.expovariate(1))

    def copy_out(self, keys: list[str]) -> None:
        self.store.match(keys, exact=self.chance(0.5))
        time.sleep(self.random.expovariate(100))
        pages = Buffers([self.LARGEST] * len(keys), self.random)
        self.store.scatter("restore_into", keys, pages, cramped=False)

    def write(self, keys: list[str]) -> None:
        self.store.timeout = 0.5
        values = [fresh_value(self.size(16, self.LARGEST)) for _ in keys]
        if self.chance(0.5):
            self.store.save(keys, values)
        else:
            self.store.put(keys, values, pin=self.chance(0.5), if_absent=self.chance(0.5))


class Clearer(Tenant):
    """Mostly waits for the answer, since a clear that has none excuses a not-found of each key."""

    def act(self, all_keys: list[str]) -> None:
        self.store.timeout = self.size(1, 300) / 1e3 if self.chance(0.1) else 10
        self.store.clear(all_keys)
        self.store.get(all_keys)


class TileReader(Workload):
    """Takes and holds local hits on pins while their owner slides them."""

    def step(self):
        keys = [self.random.choice(TILES[::2])]
        results = self.store.get(keys)
        if self.chance(0.02):
            self.hold(keys, results, self.random.expovariate(20))
        self.release(time.monotonic())


class Streamer(Workload):
    """Reads a chain that is larger than the pool, while blocks further down it are replaced."""

    def step(self):
        store = copy.copy(self.store)
        store.timeout = self.size(2, 4000) / 1e3
        keys = LONG_CHAIN[self.random.choice([0, self.random.randrange(len(LONG_CHAIN))]) :]
        if self.chance(0.5):
            store.stream(keys, self.random.randint(1, 2 * len(keys)))
        else:
            call = self.random.choice(["restore_into", "get_many_into"])
            buffers = Buffers([LONG_CHAIN_BLOCKS[1]] * len(keys), self.random)
            store.scatter(call, keys, buffers, cramped=False)
        for key in self.random.sample(LONG_CHAIN, 2):
            self.store.put([key], [fresh_value(self.random.randint(*LONG_CHAIN_BLOCKS))], pin=True)


class PrefixReader(Workload):
    def step(self):
        results = self.store.restore(PREFIX)
        time.sleep(self.random.uniform(0, 4))
        for key, (name, view) in zip(PREFIX, results, strict=False):
            if view is not None:
                self.store.release(key, name, view, copy=True)


class PrefixWriter(Workload):
    def step(self):
        blocks = [fresh_value(self.size(16 * KIB, 64 * KIB)) for _ in PREFIX]
        self.store.save(PREFIX, blocks)
        time.sleep(self.random.uniform(0, 1))
        if self.chance(0.5):
            self.store.put(PREFIX, [fresh_value(len(block)) for block in blocks])
        else:
            self.store.delete(PREFIX[self.random.randrange(len(PREFIX)) :])
