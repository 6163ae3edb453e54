"""The shards name mirrors once they have format 13, which an owner hears only from the root."""

from concurrent.futures import ThreadPoolExecutor

from mirrors import await_mirrors, serving

from harness import PATIENCE, Node, metric, put_eventually, read, wait_until
from hosts import Hosts, masters_at
from network import between, dropping
from released import RELEASED_BIN

MASTERS = masters_at("m0", "m1", "m2")


def found_in_format_12(hosts: Hosts, *flags: object) -> list[Node]:
    """With fewer owners, one that is left behind would make the root's leader hand over."""
    hosts.formatter = RELEASED_BIN / "poolkv-master"
    hosts.found(MASTERS, *flags)
    owners = [hosts.start_owner(host, MASTERS, pool_mib=16) for host in range(6)]
    for owner in owners:
        hosts.await_health(MASTERS, owner.name)
    return owners


def deafness_to_root(hosts: Hosts, owner: Node) -> str:
    root = next(each for each in hosts.status(MASTERS)["masters"] if each["leads_root"])
    return between(root["address"], owner.address)[0]


def finish(hosts: Hosts) -> None:
    done = hosts.tool(MASTERS, "upgrade", "finish")
    assert done.returncode == 0, done.stderr


def test_an_owner_that_hears_of_mirrors_before_the_finish_keeps_running(hosts: Hosts) -> None:
    """Bug 1130."""
    late, *others = found_in_format_12(hosts, "--shards", 6)
    writer, reader = hosts.connect(others[0]), hosts.connect(late)
    keys = [f"key/{index}" for index in range(30)]
    for key in keys:
        put_eventually(writer, key, b"block")

    def have_all_tables() -> bool:
        reader.contains_many(keys, timeout=0.1, exact=False)
        return sum(metric(owner, "mirrored_records") for owner in others) == 2 * len(keys)

    with dropping(deafness_to_root(hosts, late)):
        finish(hosts)
        wait_until(have_all_tables, "the other owners mirror every shard")

    assert late.is_running()
    await_mirrors(lambda: hosts.status(MASTERS))
    assert reader.contains_many(keys, timeout=PATIENCE) == [True] * len(keys)


def test_its_save_counts_on_no_value_that_the_mirrors_would_miss(hosts: Hosts) -> None:
    """Bug 1131. It hears of some keys from their leader, and of the others from a quorum."""
    late, *others = found_in_format_12(hosts, "--shards", 2, "--replicas", 1)
    saver = hosts.connect(late)
    keys = [f"key/{index}" for index in range(16)]
    wait_until(
        lambda: any(
            each["leads"] and not each["leads_root"] for each in hosts.status(MASTERS)["masters"]
        ),
        "the shards have different leaders",
    )
    names: list[str] = []

    def has_mirrors() -> bool:
        names[:] = serving(hosts.status(MASTERS)).get("2", [])
        return len(names) == 2 and late.name not in names

    with dropping(deafness_to_root(hosts, late)):
        finish(hosts)
        wait_until(has_mirrors, "two other owners mirror the second shard")
        holder, asker, *_ = (owner for owner in others if owner.name not in names)
        writer, reader = hosts.connect(holder), hosts.connect(asker)

        def takes_all_misses() -> bool:
            before = metric(asker, 'mirror_verdicts_total{verdict="absent"}')
            reader.contains_many(keys, timeout=PATIENCE, exact=False)
            return metric(asker, 'mirror_verdicts_total{verdict="absent"}') == before + len(keys)

        wait_until(takes_all_misses, "the mirrors answer the reader")
        mirrors = [owner.address for owner in others if owner.name in names]
        cuts = [rule for one in mirrors for at in MASTERS.values() for rule in between(one, at)]
        with dropping(*cuts), ThreadPoolExecutor(len(keys)) as pool:
            puts = [pool.submit(put_eventually, writer, key, b"block") for key in keys]
            wait_until(lambda: writer.match(keys, timeout=PATIENCE) == len(keys), "all are applied")
            assert [read(writer, key) for key in keys] == [b"block"] * len(keys)
            for key in keys:
                if saver.save([key], [b"block"], timeout=0.05) == [None]:
                    assert reader.match([key], timeout=PATIENCE, exact=False) == 1
            for put in puts:
                put.result()
        wait_until(lambda: None in saver.save(keys, [b"block"] * len(keys)), "its saves go on")
