"""Bug 190: a direct read whose links share a slow way into its host."""

from direct_reads import RemoteReader
from harness import MIB, wait_until
from hosts import masters_at
from network import throttled_toward

MASTERS = masters_at("m0")
SIZES = [16 * MIB]


def test_a_value_is_not_asked_for_again_because_its_stripes_share_a_slow_link(hosts):
    hosts.found(MASTERS, "--shards", 2)
    # If the reader draws the first copies, it must be full while the writer still keeps its own.
    pools = enumerate([256, 256, 128])
    owners = [hosts.start_owner(host, MASTERS, pool_mib=mib) for host, mib in pools]
    wait_until(lambda: all(owner.is_ready() for owner in owners), "all are ready")
    reader = RemoteReader(hosts.connect(owners[0]), owners[2], hosts.connect(owners[2]))
    for _ in range(4):  # A holder gets more links as it is used.
        reader.open_links(SIZES)

    # A holder that is kept from its core is rightly left.
    def comes_in_one_loan() -> bool:
        values, before = reader.save_elsewhere(SIZES), reader.counts()
        with throttled_toward(reader.owner.address, "100mbit"):
            assert reader.restore(values) == values
        counts = reader.counts() - before
        return counts["looked_up"] == 1 and not counts["repeated"] and counts["drained"] > 1

    wait_until(comes_in_one_loan, "a value comes in stripes, at the first attempt")
