"""Bug 110: a pull that is still under way when its source is fenced."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from relays import relaying

from harness import MIB, put_eventually, read, wait_until
from hosts import masters_at
from network import between, dropping

MASTERS = masters_at("m0", "m1", "m2")
OWNERS = 6  # So that no group moves for the sake of one.
VALUE = bytes(24 * MIB)


def test_a_reader_that_is_cut_off_from_the_root_takes_no_bytes_from_a_fenced_owner(hosts):
    hosts.found(MASTERS, "--shards", 6)
    with ExitStack() as stack:
        owners, relays = {}, {}
        for host in range(OWNERS):
            front = f"127.0.3.{host + 1}:7200"
            owner = hosts.start_owner(host, MASTERS, "--advertise", front, pool_mib=128)
            owners[owner.name] = owner
            relays[owner.name] = stack.enter_context(relaying(front, owner.address))
        wait_until(lambda: all(owner.is_ready() for owner in owners.values()), "all are ready")
        hosts.await_health(MASTERS)
        writer = hosts.connect(owners["o0"])
        put_eventually(writer, "key", VALUE, pin=True)
        holders = writer.where("key").owners
        reader = next(owner for name, owner in owners.items() if name not in holders)
        store = hosts.connect(reader)

        source, other = holders
        relays[source].bytes_per_second = 3 * MIB
        listed = hosts.status(MASTERS).get("masters", [])
        roots_leader = [MASTERS[each["name"]] for each in listed if each["leads_root"]]
        cuts = [between(reader.address, master) for master in roots_leader]
        cuts += [between(owners[source].address, master) for master in MASTERS.values()]
        gets = stack.enter_context(ThreadPoolExecutor())
        with dropping(*between(reader.address, relays[other].front)):
            first_get = gets.submit(read, store, "key")
            wait_until(
                lambda: relays[source].sent_to(reader.address) > 6 * MIB, "a pull is under way"
            )

        with dropping(*itertools.chain(*cuts)):
            is_removed = hosts.tool(MASTERS, "remove", source).returncode == 0
            is_under_way = not first_get.done()
            assert read(store, "key") == VALUE
            owners[source].kill()
        if is_removed and is_under_way:
            # The value may have been repaired meanwhile, so any member may have given it.
            members = [relay for name, relay in relays.items() if name != source]
            assert max(relay.sent_to(reader.address) for relay in members) >= len(VALUE)
