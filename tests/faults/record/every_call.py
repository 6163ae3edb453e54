"""A workload of every call of the Python client, made in every way. cpp/ has the same for C++."""

import contextlib
import copy
import errno
import itertools
import os
import traceback

import poolkv
from faults.record import coverage
from faults.record.buffers import Buffers
from faults.record.callers import CALLERS
from faults.record.store import RecordedStore, fresh_value, name_of
from faults.record.workloads import BULKY, LARGEST, RACED, TENANTS, WIDE, Workload


class Resizer(Workload):
    """Keeps changing the sizes of the values that the batches cover, and whether they exist."""

    def step(self):
        key = self.random.choice(RACED + BULKY)
        if self.chance(0.3):
            self.store.delete([key])
            self.store.get([self.random.choice(RACED)])
        self.store.put([key], [self.value(key)], pin=self.chance(0.3))

    def value(self, key: str) -> bytes:
        return fresh_value(self.random.randint(16, LARGEST[key]))


class EveryCall(Resizer):
    def __init__(self, store: RecordedStore, seed: str):
        super().__init__(copy.copy(store), seed)
        coverage.note_python_calls(store.log)
        self._client = store.client
        self._callers = self.callers_of(store.client)
        self._tenant = store.in_namespace("fickle")
        self._tenant_callers = itertools.cycle(self.callers_of(self._tenant.client))
        self._reused: list[Buffers] = []
        self._turns = []

    def callers_of(self, client: poolkv.Client) -> list:
        return [client] + [kind(client, self.random) for kind in CALLERS]

    def step(self):
        earlier, self._reused = self._reused, []
        self.store.client, step = self.next_turn()
        self.store.timeout = self.size(1, 100) / 1e3 if self.chance(0.2) else 2
        self.store.slot_options = {"in_place": self.chance(0.5)}
        step()
        for buffers in earlier:
            self.store.log.write("held", key="a reused buffer", was=0, now=buffers.strays())

    def next_turn(self):
        """Each step in each way, before any comes again."""
        if not self._turns:
            steps = [self.one_key, self.look_up, self.view, self.write, self.delete, self.slots]
            steps += [self.gather, self.scatter, self.scatter, self.stream, self.route, self.clear]
            steps += [self.copies]
            self._turns = [(caller, step) for caller in self._callers for step in steps]
            self._turns += [(self._client, self.outlive), (self._client, self.fork)]
            self.random.shuffle(self._turns)
        return self._turns.pop()

    def batch(self) -> list[str]:
        """A few keys, more bytes than the budget, or more keys than one request takes."""
        few = self.random.choices(RACED, k=self.random.randint(2, 6))
        wide = self.random.sample(WIDE, self.random.randint(1025, len(WIDE)))
        keys = self.random.choices([few, BULKY + few, wide, wide + few], [12, 5, 1, 2])[0]
        keys = keys + self.random.choices(keys, k=self.random.randint(0, 2))
        return self.random.sample(keys, len(keys))

    def options(self) -> dict:
        return {"pin": self.chance(0.3), "if_absent": self.chance(0.3)}

    def one_key(self):
        key = self.random.choice(RACED)
        self.store.delete([key])
        self.store.put([key], [self.value(key)], **self.options())
        self.store.where(key)
        self.store.put_in_place(key, self.value(key), self.chance(0.3), lambda _: self.chance(0.7))
        self.check_views([key], self.store.get([key]))
        with contextlib.suppress(poolkv.Retry):
            assert self.store.client.digest(key, timeout=2) == self._client.digest(key, timeout=2)
            assert self.store.client.limits(timeout=2).budget_bytes > 0
        with contextlib.suppress(poolkv.Retry):
            assert self.store.client.save_wait(timeout=2) >= 0

    def look_up(self):
        self.store.match(self.batch(), exact=self.chance(0.5))
        self.store.contains(self.batch(), exact=self.chance(0.5))
        tags = [RACED[poolkv.tag_index(index)] for index in range(len(RACED))]
        with contextlib.suppress(poolkv.Retry):
            keys = self.store.client.chain_keys(RACED, timeout=2)
            assert keys == self.store.client.tagged_keys(RACED, tags, timeout=2)

    def route(self):
        """What a prefetch has brought is judged by the reads that find it."""
        keys = self.batch()
        self.store.locate(keys)
        with contextlib.suppress(poolkv.Retry):
            self.store.client.prefetch(keys, timeout=self.store.timeout)
        self.store.contains_locally(keys)
        self.check_views(keys, self.store.restore(keys))

    def view(self):
        for read in (self.store.get, self.store.restore):
            keys = self.batch()
            self.check_views(keys, read(keys))

    def copies(self) -> None:
        """The second read must not be given the memory that the first one's copies have."""
        calls = {call: self.batch() for call in ("get_many_copies", "restore_copies")}
        for keys, results in [
            (keys, self.store.copies(call, keys)) for call, keys in calls.items()
        ]:
            self.check_views(keys, results)

    def stream(self):
        keys = self.batch()
        self.store.stream(keys, self.random.randint(0, 3 * len(keys)))

    def check_views(self, keys: list[str], results):
        views = [(key, *result) for key, result in zip(keys, results, strict=False) if result[1]]
        for key, name, view in views[:8]:
            self.store.release(key, name, view)

    def write(self):
        keys = self.batch()
        self.store.put(keys, [*map(self.value, keys)], **self.options())

    def delete(self):
        keys = self.batch()
        self.store.delete(keys)
        self.store.save(keys, [*map(self.value, keys)])

    def clear(self) -> None:
        tenant, keys = self._tenant, TENANTS["fickle"]
        tenant.client, tenant.timeout = next(self._tenant_callers), self.store.timeout
        tenant.put(keys[:4], [fresh_value(64) for _ in keys[:4]], **self.options())
        tenant.clear(keys)
        tenant.contains(keys)

    def slots(self):
        keys = self.batch()
        self.store.put_in_slots(keys, [*map(self.value, keys)], self.random, **self.options())

    def gather(self):
        for call, options in (("put_many_from", self.options()), ("save_from", {})):
            keys = self.batch()
            values = [*map(self.value, keys)]
            self._reused.append(Buffers.holding(values, self.random))
            self.store.gather(call, keys, values, self._reused[-1], **options)

    def scatter(self):
        for call in ("get_many_into", "restore_into"):
            keys = self.batch()
            cramped = call == "get_many_into" and self.chance(0.1)
            self._reused.append(Buffers([LARGEST[key] >> cramped for key in keys], self.random))
            self.store.scatter(call, keys, self._reused[-1], cramped)

    def outlive(self):
        """An array keeps its bytes after its view is released and its key overwritten."""
        import numpy  # Its threads are not wanted in the other workloads.

        key = self.random.choice(RACED)
        name, view = self.store.get([key])[0]
        if view is not None:
            array = self.random.choice([numpy.from_dlpack, numpy.asarray, memoryview])(view)
            view.release()
            for _ in range(4):
                self.store.put([key], [self.value(key)])
            self.store.log.write("held", key=key, was=name, now=name_of(array))

    def fork(self):
        """The child can use nothing that it inherits, and its parent's view and slot stay whole."""
        key = self.random.choice(RACED)
        name, view = self.store.get([key])[0]
        if view is None:
            return

        def run_child(slot: poolkv.Slot) -> bool:
            arrays = memoryview(view), slot.buffer
            if (child := os.fork()) == 0:
                self.be_child(view, slot, *arrays)
            status = os.waitpid(child, 0)[1]
            assert status == 0, f"a forked child ended with status {status}"
            return True

        self.store.put_in_place(key, self.value(key), False, run_child)
        self.store.release(key, name, view)

    def be_child(self, view, slot, readable: memoryview, writable: memoryview):
        try:
            for use in (lambda: self._client.get(RACED[0]), slot.commit):
                with contextlib.suppress(poolkv.Error):
                    use()
                    raise AssertionError("a forked child used what it inherited")
            view.release()
            slot.abort()
            try:
                client = poolkv.connect(self.store.socket, timeout=1)
            except poolkv.Error:
                os._exit(0)
            with client:
                own = Resizer(self.store.for_child(client), str(self.random.random()))
                own.step()
                own.store.get(RACED)
                assert not is_mapped(readable), "a child can read a view that it has no lease on"
                assert not is_mapped(writable), "a child can reach its parent's slot"
            client.close()
        except BaseException:
            self.store.log.write("violation", promise="held bytes", text=traceback.format_exc())
        os._exit(0)


def is_mapped(memory: memoryview) -> bool:
    """The kernel reads it for us, so that a missing page is an error and not a crash."""
    try:
        return os.write(os.pipe()[1], memory[:1]) > 0
    except OSError as error:
        if error.errno != errno.EFAULT:
            raise
        return False
