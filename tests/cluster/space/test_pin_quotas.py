"""No pin gets past a quota, whatever its owner has missed (bugs 417 to 419, and 562)."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

from roll_calls import paused

import poolkv
from harness import MIB, PATIENCE, metric, put_eventually, wait_until
from hosts import Hosts, masters_at
from known_bugs import known_bug, promise
from network import between, dropping

MASTERS = masters_at("a", "b", "c")
KEYS = [f"key {number}" for number in range(24)]


class Tenancy:
    def __init__(self, hosts: Hosts, owners: int) -> None:
        self._hosts = hosts
        self.masters = hosts.found(MASTERS, "--shards", 12)
        self.owners = [hosts.start_owner(host, MASTERS, pool_mib=192) for host in range(owners)]
        self.stores = [owner.connect("tenant") for owner in self.owners]
        hosts.await_health(MASTERS)

    def set_quota(self, mib: int) -> None:
        done = self._hosts.tool(MASTERS, "namespace", "set", "tenant", "--pin-quota", f"{mib}MiB")
        assert done.returncode == 0, done.stderr

    def pinned_mib(self, keys: list[str]) -> float:
        self._hosts.await_health(MASTERS)
        places = (self.stores[-1].where(key, timeout=PATIENCE) for key in keys)
        return sum(place.size for place in places if place and place.pinned) / MIB

    @contextmanager
    def first_cut_off_from_the_root(self) -> Iterator[None]:
        masters = self._hosts.status(MASTERS)["masters"]
        leader = next(MASTERS[each["name"]] for each in masters if each["leads_root"])
        with dropping(*between("127.0.2.1", leader.split(":")[0])):
            wait_until(
                lambda: "silent owners: o0" in self._hosts.status(MASTERS).get("problems", []),
                "the root misses it",
            )
            yield


def pin(store: poolkv.Client, keys: list[str], timeout: float) -> None:
    store.put_many(keys, [bytes(MIB)] * len(keys), pin=True, timeout=timeout)


def test_pinning_a_value_that_is_there_takes_that_values_size(hosts: Hosts):
    fleet = Tenancy(hosts, 2)
    fleet.set_quota(4)
    store = fleet.stores[0]
    for key in KEYS:
        put_eventually(store, key, bytes(MIB))

    def pin_in_place() -> float:
        store.put_many(KEYS, [b"x"] * len(KEYS), pin=True, if_absent=True, timeout=PATIENCE)
        return fleet.pinned_mib(KEYS)

    wait_until(lambda: pin_in_place() >= 4, "the quota is used")
    assert fleet.pinned_mib(KEYS) == 4


def test_an_owner_that_has_not_heard_of_a_quota_does_not_pass_it(hosts: Hosts):
    fleet = Tenancy(hosts, 6)
    with fleet.first_cut_off_from_the_root(), ThreadPoolExecutor(len(KEYS)) as threads:
        fleet.set_quota(4)
        list(threads.map(lambda key: pin(fleet.stores[0], [key], 2), KEYS))
    assert fleet.pinned_mib(KEYS) <= 4


def test_a_paused_owner_does_not_use_room_that_has_gone_to_another(hosts: Hosts):
    fleet = Tenancy(hosts, 3)
    fleet.set_quota(4)
    first, *others = fleet.owners
    put_eventually(fleet.stores[0], KEYS[0], bytes(MIB), pin=True)
    begun = metric(first, "puts_begun_total")
    with ThreadPoolExecutor() as threads, ExitStack() as pause:
        with paused(others):  # So that its pin is granted, and not sent.
            late = threads.submit(pin, fleet.stores[0], KEYS[1:2], PATIENCE)
            wait_until(lambda: metric(first, "puts_begun_total") > begun, "the pin has begun")
            time.sleep(0.1)
            pause.enter_context(first.paused())

        def is_quota_used() -> bool:
            pin(fleet.stores[1], KEYS[2:5], 1)
            return all(fleet.stores[1].where(key, timeout=PATIENCE) for key in KEYS[2:5])

        wait_until(is_quota_used, "the others have had its room")
        pause.close()
        late.result()
    assert fleet.pinned_mib(KEYS) == 4


def test_plain_puts_pass_pins_that_wait_for_the_root(hosts: Hosts):
    fleet = Tenancy(hosts, 6)
    fleet.set_quota(200)
    store, first = fleet.stores[0], fleet.owners[0]
    with (
        fleet.first_cut_off_from_the_root(),
        first.connect("tenant") as other,
        other.queue() as queue,
    ):
        pins = [f"pin {number}" for number in range(40)]
        queue.put_many(pins, [bytes(MIB)] * len(pins), pin=True, timeout=2 * PATIENCE)
        wait_until(lambda: metric(first, "puts_begun_total") > 0, "the pins have begun")
        time.sleep(0.5)
        wait_until(
            lambda: None in store.put_many(KEYS, [bytes(MIB)] * len(KEYS), timeout=2),
            "a shard that it reaches takes a put",
        )


def test_a_new_leader_waits_for_no_owner_that_had_no_grant(hosts: Hosts) -> None:
    """Bug 923. It would wait for 8 s."""
    fleet = Tenancy(hosts, 4)
    fleet.set_quota(20)
    for store, key in zip(fleet.stores, KEYS, strict=False):
        put_eventually(store, key, b"x", pin=True)
    time.sleep(3)  # Owners that have just pinned are waited for.
    fleet.owners[3].kill()

    def roots_leader() -> str | None:
        masters = hosts.status(MASTERS).get("masters", [])
        return next((master["name"] for master in masters if master["leads_root"]), None)

    former = roots_leader()
    next(master for master in fleet.masters if master.name == former).terminate()
    wait_until(lambda: roots_leader() not in (None, former), "another master leads the root")
    fleet.stores[0].put("later", b"x", pin=True, timeout=5)


@known_bug(1101, by_a_race=True)
def test_nor_does_it_stop_others_pins_for_one_that_was_pinning(hosts: Hosts) -> None:
    fleet = Tenancy(hosts, 4)
    fleet.set_quota(20)
    masters = hosts.status(MASTERS)["masters"]
    former = next(master["name"] for master in masters if master["leads_root"])
    put_eventually(fleet.stores[3], "last", b"x", pin=True)
    fleet.owners[3].terminate()
    next(master for master in fleet.masters if master.name == former).terminate()
    outcomes = fleet.stores[0].put_many(["later"], [b"x"], pin=True, timeout=5)
    with promise():
        assert outcomes == [None]
