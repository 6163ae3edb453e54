"""One owner's link is far slower than the others'."""

import itertools
import os
import re

from harness import KIB, PATIENCE, Node, wait_until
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
