"""One `poolkv events` hears every event, whatever becomes of the masters (bug 42)."""

import json
from contextlib import contextmanager

import pytest

from harness import BIN, KIB, payload, put_eventually, running, wait_until
from hosts import master_address, masters_at

FOUNDERS = masters_at("m0", "m1", "m2")
SETTINGS = ("--shards", 12, "--shard-replicas", 3)


class Follower:
    def __init__(self, folder):
        self.output, self.notices = folder / "events.jsonl", folder / "events.log"

    def events(self):
        return [json.loads(line) for line in self.output.read_text().split("\n")[:-1]]

    def await_notice(self, words):
        wait_until(lambda: words in self.notices.read_text(), f"it says '{words}'")


@contextmanager
def following(hosts, masters=FOUNDERS):
    follower = Follower(hosts.dir)
    command = [BIN / "poolkv", "events", "--masters", ",".join(masters.values())]
    with (
        follower.output.open("w") as output,
        follower.notices.open("w") as notices,
        running(*command, stdout=output, stderr=notices),
    ):
        follower.await_notice("following every shard")
        yield follower


def start_fleet(hosts):
    masters = hosts.found(FOUNDERS, *SETTINGS)
    owners = [hosts.start_owner(host, FOUNDERS, pool_mib=16) for host in range(2)]
    wait_until(lambda: all(owner.is_ready() for owner in owners), "the owners serve")
    return masters, hosts.connect(owners[0])


def cause_evictions(hosts, masters, store):
    """Gives the group and the number of every event of a shard so far."""
    for number in range(300):
        put_eventually(store, f"key/{number}", payload(0, 256 * KIB))
    hosts.await_health(masters)
    latest = hosts.status(masters)["latest_events"]
    events = {(int(shard), number + 1) for shard, last in latest.items() for number in range(last)}
    assert len(events) > 100
    return events


def numbers_of(events):
    return {(event.get("group"), event.get("sequence")) for event in events}


def states_of_owners(hosts, masters):
    return {owner["state"] for owner in hosts.status(masters).get("owners", [])}


def order(hosts, masters, *words):
    done = hosts.tool(masters, *words)
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("change", ["grown", "replaced"])
def test_events_come_from_masters_that_are_added_later(hosts, change):
    founders, store = start_fleet(hosts)
    added = {f"m{host}": master_address(host) for host in range(3, 7 if change == "grown" else 6)}
    with following(hosts) as follower:
        for name, address in added.items():
            hosts.start_master(name, FOUNDERS | added)
            order(hosts, FOUNDERS, "add-master", name, address)
        for founder in founders if change == "replaced" else []:
            order(hosts, added, "remove-master", founder.name)
            founder.terminate()
        wait_until(
            lambda: all(
                master["leads"] for master in hosts.status(added).get("masters", [{"leads": 0}])
            ),
            "the shards have moved",
        )

        events = cause_evictions(hosts, added, store)

        wait_until(lambda: events <= numbers_of(follower.events()), "every event is told")


def test_a_new_founding_is_told_and_then_its_events_from_the_first(hosts):
    founders, store = start_fleet(hosts)
    with following(hosts) as follower:
        cause_evictions(hosts, FOUNDERS, store)
        for founder in founders:
            founder.kill()
        for name in FOUNDERS:
            hosts.format(name, FOUNDERS, *SETTINGS, disk=f"new-{name}")
            hosts.start_master(name, FOUNDERS, disk=f"new-{name}")

        founding = {"event": "founding"}
        wait_until(lambda: founding in follower.events(), "the founding is told")
        events = cause_evictions(hosts, FOUNDERS, store)

        since = follower.events().index(founding)
        wait_until(lambda: events <= numbers_of(follower.events()[since:]), "every event is told")


def test_events_come_from_the_only_master_after_its_move(hosts):
    before, after = masters_at("m0"), {"m0": master_address(8)}
    (master,) = hosts.found(before, "--shards", 12)
    owners = [hosts.start_owner(host, before, pool_mib=16) for host in range(2)]
    wait_until(lambda: all(owner.is_ready() for owner in owners), "the owners serve")
    with following(hosts, before) as follower:
        order(hosts, before, "add-master", "m0", after["m0"])
        wait_until(lambda: states_of_owners(hosts, before) == {"silent"}, "they have left it")
        master.terminate()
        hosts.start_master("m0", after)

        hosts.await_health(after)
        events = cause_evictions(hosts, after, hosts.connect(owners[0]))

        wait_until(lambda: events <= numbers_of(follower.events()), "every event is told")


def test_a_follower_that_hears_no_master_says_so(hosts):
    founders, _ = start_fleet(hosts)
    with following(hosts) as follower:
        for founder in founders:
            founder.kill()
        follower.await_notice("no master answers for 13 groups")
