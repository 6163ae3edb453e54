"""Bug 109: a master whose answers all come, but too late for a lease."""

from relays import relaying

from harness import put_eventually, wait_until
from hosts import masters_at

MASTERS = masters_at("m0", "m1", "m2")
BEHIND_THE_RELAY = "127.0.3.1:7100"
KEYS = [f"key {number}" for number in range(100)]  # Of every shard.


def test_a_master_that_answers_the_owners_too_late_for_a_lease_gives_its_shards_up(hosts):
    for name in MASTERS:
        hosts.format(name, MASTERS, "--shards", 6)
        hosts.start_master(name, MASTERS, at=BEHIND_THE_RELAY if name == "m1" else "")

    def m1() -> dict:
        listed = hosts.status(MASTERS).get("masters", [])
        return next((master for master in listed if master["name"] == "m1"), {})

    with relaying(MASTERS["m1"], BEHIND_THE_RELAY) as relay:
        owners = [hosts.start_owner(host, MASTERS, pool_mib=32) for host in range(2)]
        hosts.await_health(MASTERS)
        wait_until(lambda: m1().get("leads"), "m1 leads shards")
        wait_until(owners[0].is_ready, "the owner is ready")
        store = hosts.connect(owners[0])

        for owner in owners:
            relay.delay(owner.address, 1.2)
        wait_until(
            lambda: (m1().get("owners_reached"), m1().get("leads")) == (0, 0),
            "m1 counts as out of reach, and leads nothing",
        )
        for key in KEYS:
            put_eventually(store, key, b"value")
