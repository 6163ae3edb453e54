"""The shards name mirrors once they have format 13, which an owner hears only from the root."""

from mirrors import await_mirrors

from harness import PATIENCE, metric, put_eventually, wait_until
from hosts import Hosts, masters_at
from network import between, dropping
from released import RELEASED_BIN

MASTERS = masters_at("m0", "m1", "m2")


def test_an_owner_that_hears_of_mirrors_before_the_finish_keeps_running(hosts: Hosts) -> None:
    """Bug 1130."""
    hosts.formatter = RELEASED_BIN / "poolkv-master"
    hosts.found(MASTERS, "--shards", 6)
    # With fewer, the one that is left behind would make the root's leader hand over.
    late, *others = owners = [hosts.start_owner(host, MASTERS, pool_mib=16) for host in range(6)]
    for owner in owners:
        hosts.await_health(MASTERS, owner.name)
    writer, reader = hosts.connect(others[0]), hosts.connect(late)
    keys = [f"key/{index}" for index in range(30)]
    for key in keys:
        put_eventually(writer, key, b"block")
    root = next(each["name"] for each in hosts.status(MASTERS)["masters"] if each["leads_root"])

    def have_all_tables() -> bool:
        reader.contains_many(keys, timeout=0.1, exact=False)
        return sum(metric(owner, "mirrored_records") for owner in others) == 2 * len(keys)

    with dropping(between(late.address, MASTERS[root])[1]):
        finished = hosts.tool(MASTERS, "upgrade", "finish")
        assert finished.returncode == 0, finished.stderr
        wait_until(have_all_tables, "the other owners mirror every shard")

    await_mirrors(lambda: hosts.status(MASTERS))
    assert late.is_running()
    assert all(reader.contains_many(keys, timeout=PATIENCE))
