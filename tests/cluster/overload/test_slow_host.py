"""One owner's link is far slower than the others'."""

import itertools
import os
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import KIB, PATIENCE, Node, metric, wait_until
from hosts import Hosts, masters_at
from network import throttled_toward

MASTERS = masters_at("a")
BLOCK = os.urandom(256 * KIB)


def bytes_sent(owner: Node) -> list[str]:
    sent = re.findall(r"^poolkv_transfer_sent_bytes_total \S+", owner.fetch("/metrics"), re.M)
    assert sent
    return sent


def test_the_status_names_a_slow_owner_and_reads_go_round_it(hosts: Hosts) -> None:
    hosts.found(MASTERS, "--shards", 2)
    owners = [hosts.start_owner(host, MASTERS) for host in range(4)]
    for owner in owners:
        hosts.await_health(MASTERS, owner.name)
    stores = [hosts.connect(owner) for owner in owners]
    keys = (f"key/{number}" for number in itertools.count())

    def save_everywhere() -> list[str]:
        saved = list(itertools.islice(keys, len(stores)))
        for store, key in zip(stores, saved, strict=True):
            store.put(key, BLOCK, timeout=PATIENCE)
        return saved

    def is_named() -> bool:
        save_everywhere()
        warnings = hosts.status(MASTERS).get("warnings", [])
        return any("slow owners" in line and "o0 (" in line for line in warnings)

    def all_go_round_it() -> bool:
        key = save_everywhere()[0]
        holders = stores[0].where(key, timeout=PATIENCE).owners
        sent = bytes_sent(owners[0])
        for store in stores[1:]:
            with store.get(key, timeout=PATIENCE) as view:
                assert bytes(view) == BLOCK
        return "o0" in holders and bytes_sent(owners[0]) == sent

    with throttled_toward(owners[0].address, "16mbit", end="src"):
        wait_until(is_named, "the status names it")
        wait_until(all_go_round_it, "its values are read from their other holders")


@pytest.mark.parametrize("writers", [1, 3])
def test_a_slow_link_fails_no_save_of_other_hosts(hosts: Hosts, writers: int) -> None:
    """Bug 920. The slow owner has the most room, and one save takes its link 17 s.

    Its backlog stays unknown while only one host writes.
    """
    hosts.found(MASTERS, "--shards", 2)
    slow = hosts.start_owner(4, MASTERS, pool_mib=512)
    owners = [hosts.start_owner(host, MASTERS, pool_mib=256) for host in range(4)]
    for owner in (slow, *owners):
        hosts.await_health(MASTERS, owner.name)

    def save_chains(writer: Node, label: str) -> None:
        with writer.connect() as store:
            for chain in range(20):
                keys = [f"{writer.name}/{label}/{chain}/{block}" for block in range(16)]
                assert not any(store.save(keys, [BLOCK * 4] * len(keys), timeout=8))

    for owner in owners[:writers]:
        save_chains(owner, "calm")
    received = metric(slow, "received_bytes_total", "transfer")
    with throttled_toward(slow.address, "8mbit"), ThreadPoolExecutor() as threads:
        list(threads.map(save_chains, owners[:writers], itertools.repeat("slow")))
        assert metric(slow, "received_bytes_total", "transfer") > received, "it was never asked"
