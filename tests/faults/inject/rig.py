"""A cluster under test, with the account of what has been done to it."""

import contextlib
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from faults.inject.cluster import Cluster, Master, Owner
from faults.inject.process import Process
from faults.inject.sandbox import Unsupported
from faults.record import audit
from faults.record.log import Log
from faults.record.store import RecordedStore
from faults.record.tool import PATIENCE, Stuck, wait_for
from faults.record.workloads import BALLAST, COLD, STEADY


class Unsuitable(Exception):
    """The fault has no victim now, or would go beyond what poolkv promises to survive."""


class Rig:
    def __init__(self, cluster: Cluster, log: Log, stores: list[RecordedStore], seed: int):
        self.cluster = cluster
        self.log = log
        self.stores = stores  # The run's own client on each owner.
        self.random = random.Random(seed)
        self.losable_machines = cluster.shape.replicas - 1
        # If set, no other machine loses anything. Damage on a disk lies hidden until it is read,
        # so a fleet that seems whole again may not survive the loss of a second one.
        self.unlucky_machine: str | None = None
        self.reclaims_disks = False  # For runs in which disks miss the restarts of most masters.
        self.has_ballast = False
        self.ballast_slots = contextlib.ExitStack()
        self.faults_in_force: list[str] = []  # From their start until they are wholly healed.
        self.passed_over: Counter[str] = Counter()  # How often each fault was unsuitable.
        self._busy: set[Process] = set()
        self._lost_machines: set[str] = set()
        self._damaged_disks: set[Master] = set()

    def pause(self, low: float, high: float):
        time.sleep(self.random.uniform(low, high))

    def free(self, processes: list) -> list:
        free = [process for process in processes if process not in self._busy]
        if not free:
            raise Unsuitable
        return free

    def any(self, processes: list):
        return self.random.choice(self.free(processes))

    def leader(self) -> Master:
        return self.free(self.cluster.leaders())[0]

    def machine(self) -> list[Owner]:
        machine = self.unlucky_machine or self.any(self.cluster.owners).machine
        return [owner for owner in self.cluster.owners if owner.machine == machine]

    def zone(self) -> list[Owner]:
        zone = self.any(self.cluster.owners).zone
        return [owner for owner in self.cluster.owners if owner.zone == zone]

    @contextlib.contextmanager
    def claim(self, victims: list):
        """One fault at a time for each process."""
        if self._busy.intersection(victims):
            raise Unsuitable
        for victim in victims:
            victim.check_alive()
        self._busy.update(victims)
        try:
            yield
        finally:
            self._busy.difference_update(victims)

    @contextlib.contextmanager
    def alone(self):
        """An operator begins on a healthy fleet. Meanwhile no other fault strikes a daemon."""
        daemons = self.cluster.daemons
        with self.claim(daemons):
            self.require_health()
            yield daemons

    def require_health(self):
        """The ballast stays for the rest of its round, and no fleet is healthy meanwhile."""
        if self._lost_machines or self._damaged_disks or self.has_ballast:
            raise Unsuitable
        self.cluster.await_health()

    def await_disks(self):
        """In the middle of a fault, which `await_recovery` would end in the record."""
        self.cluster.await_health()
        self._damaged_disks.clear()

    def order(self, *words: str):
        """Gives the order again until the tool says that it is done."""
        wait_for(f"`poolkv {words[0]}`", lambda: self.cluster.tool.order(*words), 3 * PATIENCE)

    def await_status(self, what: str, holds):
        def complaint():
            status = self.cluster.tool.status()
            return not (status and holds(status)) and str(status and status["problems"])

        wait_for(what, complaint)

    def lose_pool(self, owner: Owner):
        if len(self._lost_machines | {owner.machine}) > self.losable_machines:
            raise Unsuitable
        if self.unlucky_machine not in (None, owner.machine):
            raise Unsuitable
        self._lost_machines.add(owner.machine)
        self.log.write("pool_lost", machine=owner.machine)

    def lose_all_pools(self) -> None:
        """That excuses each loss that is told, of any value that has been put so far."""
        for owner in self.cluster.owners:
            self.log.write("pool_lost", machine=owner.machine)

    def damage_disk(self, master: Master):
        shape = self.cluster.shape
        if 2 * len(self._damaged_disks | {master}) >= min(shape.masters, shape.shard_replicas):
            raise Unsuitable
        self._damaged_disks.add(master)

    @contextlib.contextmanager
    def inject(self, fault, *arguments):
        """Gives the victims, if the fault could be done, and heals it at the end."""
        name, began = fault.__name__, self.log.clock.earliest()
        with contextlib.ExitStack() as stack:
            self.faults_in_force.append(name)
            stack.callback(self.faults_in_force.remove, name)
            try:
                victims = stack.enter_context(contextlib.contextmanager(fault)(self, *arguments))
            except Unsuitable:
                self.passed_over[name] += 1
                victims = None
            except Unsupported as why:
                self.log.write("skipped", name=name, why=str(why))
                victims = None
            except Stuck:  # What it has done so far must be in the record all the same.
                self.log.write("fault", t=began, name=name, nodes=[])
                raise
            if victims is None:
                yield []
                return
            nodes = [victim.name for victim in victims]
            self.log.write("fault", t=began, name=name, nodes=nodes)
            yield victims
        self.log.write("healed", name=name, nodes=nodes)

    @contextlib.contextmanager
    def meanwhile(self, faults: list):
        """Another thread keeps doing those faults, which must claim no process."""
        ended, other = threading.Event(), Rig(self.cluster, self.log, [], self.random.random())

        def strike():
            while not ended.wait(other.random.uniform(1, 6)):
                with other.inject(other.random.choice(faults)):
                    other.pause(0.2, 1.5)

        with ThreadPoolExecutor() as pool:
            striking = pool.submit(strike)
            try:
                yield
            finally:
                ended.set()
            striking.result()

    def store(self, avoiding: list) -> RecordedStore:
        pairs = zip(self.cluster.owners, self.stores, strict=True)
        return self.random.choice([store for owner, store in pairs if owner not in avoiding])

    def stores_in_service(self) -> dict[str, RecordedStore]:
        pairs = zip(self.cluster.owners, self.stores, strict=True)
        return {owner.name: store for owner, store in pairs if not owner.out_of_service}

    def await_service(self, avoiding: list):
        store = self.store(avoiding)
        audit.await_service(store)
        audit.read(store, STEADY + self.random.sample(COLD, 200))

    def _drop_ballast(self) -> None:
        """No fleet is healthy while pins and slots fill its pools."""
        if self.has_ballast:
            self.ballast_slots.close()
            self.cluster.await_leaders()
            audit.delete(self.stores[0], BALLAST)
            self.has_ballast = False

    def await_recovery(self):
        self._drop_ballast()
        self.cluster.await_health(self.reclaims_disks)
        self.log.write("repaired")
        self.cluster.tool.count_events(self.log)
        self._lost_machines.clear()
        self._damaged_disks.clear()
