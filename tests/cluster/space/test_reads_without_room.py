"""A read into buffers needs neither room nor budget in its host's pool."""

from concurrent.futures import ThreadPoolExecutor

import poolkv
from harness import KIB, MIB, PATIENCE, Node, payload, put_eventually, wait_until
from hosts import Hosts, masters_at
from known_bugs import known_bug, promise, throughout
from reboots import Start

MASTERS = masters_at("m0")


def start(hosts: Hosts, readers: int) -> tuple[poolkv.Client, list[Node]]:
    """Gives a client of the only holder, and owners with small pools that hold nothing."""
    hosts.found(MASTERS, "--shards", 2, "--replicas", 1)
    holder = hosts.start_owner(0, MASTERS, pool_mib=128)
    small = [hosts.start_owner(1 + n, MASTERS, "--cache-only", pool_mib=16) for n in range(readers)]
    for owner in (holder, *small):
        hosts.await_health(MASTERS, owner.name)
    return hosts.connect(holder), small


def read_into_buffer(store: poolkv.Client, key: str, size: int) -> object:
    """The bytes, or why they have not come."""
    buffer = bytearray(size)
    (result,) = store.get_many_into([key], [buffer], timeout=PATIENCE)
    return buffer if result == size else result


def test_a_value_of_half_the_pool_is_read_however_often(hosts: Hosts) -> None:
    """Bug 1449."""
    writer, (owner,) = start(hosts, readers=1)
    store, value = hosts.connect(owner), payload("block", 8 * MIB)
    put_eventually(writer, "block", value)

    def is_read_while_hot() -> bool:
        return all(read_into_buffer(store, "block", len(value)) == value for _ in range(5))

    wait_until(is_read_while_hot, "five reads in a row bring it")


def test_full_hosts_read_one_value_together(hosts: Hosts) -> None:
    """Bug 1448."""
    writer, owners = start(hosts, readers=6)
    fillers = [f"filler {number}" for number in range(20)]
    for key in fillers:
        put_eventually(writer, key, bytes(MIB))
    views = [
        hosts.connect(owner).get_many(fillers[first::4], timeout=1)
        for owner in owners
        for first in range(4)
    ]
    stores = [hosts.connect(owner) for owner in owners]

    def all_are_served() -> bool:
        with ThreadPoolExecutor(len(stores)) as threads:
            for turn in range(10):
                key, value = f"block {turn}", payload(turn, 2 * MIB)
                put_eventually(writer, key, value)
                reads = [threads.submit(read_into_buffer, each, key, 2 * MIB) for each in stores]
                if any(read.result() != value for read in reads):
                    return False
        return True

    wait_until(all_are_served, "ten values in a row reach all hosts")
    del views


@known_bug(1441, by_a_race=True)
def test_a_restore_that_gets_no_loan_evicts_nothing(start_cluster: Start) -> None:
    cluster = start_cluster(masters=1, owners=2, replicas=1, pool_mib=64, links="tls")
    here, there = cluster.connect_to_all()
    block, keys = bytes(256 * KIB), [f"block {number}" for number in range(64)]
    for key in keys:
        put_eventually(there, key, block, pin=True)
    fillers = [f"filler {number}" for number in range(512)]
    for key in fillers:
        put_eventually(here, key, block)

    def saved() -> int:
        return sum(each is True for each in here.contains_many(fillers, timeout=PATIENCE))

    before = saved()
    here.restore_into(keys, [bytearray(block) for _ in keys], timeout=PATIENCE)
    with promise():
        throughout(lambda: saved() > before - len(keys) // 4)
