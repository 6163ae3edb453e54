"""Bug 821: one master's messages reach the root's leader late."""

from contextlib import ExitStack, suppress

from relays import relaying

import poolkv
from faults.inject.relay import delays
from harness import MIB, put_eventually, wait_until
from hosts import Hosts, masters_at

MASTERS = masters_at("a", "b", "c")
BEHIND = {name: address.replace(":7100", ":7101") for name, address in MASTERS.items()}
QUOTA_MIB = 8


def delay_a_leader_toward_the_root(hosts: Hosts) -> bool:
    """False while the root's leader leads every shard."""
    masters = hosts.status(MASTERS).get("masters", [])
    roots = [BEHIND[it["name"]] for it in masters if it["leads_root"]]
    others = [BEHIND[it["name"]] for it in masters if it["leads"] and not it["leads_root"]]
    for root, other in zip(roots, others, strict=False):
        # One way only, whichever of the two has dialled.
        delays[other, root.partition(":")[0]] = delays[other.partition(":")[0], root] = 1
    return bool(delays)


def test_no_pin_passes_its_quota_while_a_link_is_late(hosts: Hosts) -> None:
    with ExitStack() as stack:
        for name in MASTERS:
            stack.enter_context(relaying(MASTERS[name], BEHIND[name]))
            hosts.format(name, MASTERS, "--shards", 12)
        for name in MASTERS:
            hosts.start_master(name, MASTERS, at=BEHIND[name])
        owners = [hosts.start_owner(host, MASTERS) for host in range(2)]
        for owner in owners:
            hosts.await_health(MASTERS, owner.name)
        done = hosts.tool(MASTERS, "namespace", "set", "tenant", "--pin-quota", f"{QUOTA_MIB}MiB")
        assert done.returncode == 0, done.stderr
        store = stack.enter_context(owners[0].connect("tenant"))
        put_eventually(store, "first", bytes(MIB), pin=True)
        wait_until(lambda: delay_a_leader_toward_the_root(hosts), "the leaders have spread")

        for number in range(1, QUOTA_MIB):
            put_eventually(store, f"within {number}", bytes(MIB), pin=True)
        for number in range(12):
            with suppress(poolkv.Refused, poolkv.OutcomeUnknown):
                store.put(f"beyond {number}", bytes(MIB), pin=True, timeout=1)
                raise AssertionError("a pin has passed the quota")
