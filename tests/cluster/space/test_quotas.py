"""Two tenants on the same hosts, and what an operator sees of them."""

import itertools
import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

import poolkv
from harness import (
    KIB,
    MIB,
    PATIENCE,
    Cluster,
    complaint,
    metric,
    payload,
    put_eventually,
    read,
    wait_until,
)
from reboots import Start

BLOCK = payload("block", 256 * KIB)
NUMBERS = itertools.count()


def tenant(cluster: Cluster, name: str, owner: int = 0) -> poolkv.Client:
    return poolkv.connect(cluster.owners[owner].socket, namespace=name, timeout=PATIENCE)


def listed(cluster: Cluster, name: str) -> dict:
    spaces = json.loads(cluster.tool("namespace", "list", "--json"))
    return next(space for space in spaces if space["name"] == name)


def put_blocks(store: poolkv.Client, mib: int) -> list[str]:
    keys = [str(next(NUMBERS)) for _ in range(4 * mib)]
    for first in range(0, len(keys), 4):

        def is_saved(chain: list[str] = keys[first : first + 4]) -> bool:
            return not any(store.save(chain, [BLOCK] * 4, timeout=PATIENCE))

        wait_until(is_saved, "the blocks are saved")
    return keys


def may_pin(store: poolkv.Client, key: str | bytes) -> bool:
    verdicts = []

    def has_verdict() -> bool:
        try:
            store.put(key, BLOCK, pin=True, if_absent=True, timeout=PATIENCE)
            verdicts.append(True)
        except (poolkv.Refused, poolkv.OutcomeUnknown) as error:
            if "over its pin quota" in str(error):
                verdicts.append(False)
        return bool(verdicts)

    wait_until(has_verdict, "the pin is made, or refused for its quota")
    return verdicts[0]


def test_hosts_together_pin_up_to_the_quota_and_no_further(start_cluster):
    cluster = start_cluster(masters=1, owners=3, pool_mib=32)
    cluster.tool("namespace", "set", "pins", "--pin-quota", "3MiB")

    def pin_until_refused(owner: int) -> list[str]:
        with tenant(cluster, "pins", owner) as store:
            keys = (f"{owner}/{number}" for number in range(20))
            return list(itertools.takewhile(lambda key: may_pin(store, key), keys))

    with ThreadPoolExecutor(3) as threads:
        pinned = [key for keys in threads.map(pin_until_refused, range(3)) for key in keys]
    assert len(pinned) == 12
    assert may_pin(cluster.connect(0), "in another namespace")
    with tenant(cluster, "pins") as store:
        assert may_pin(store, pinned[0]), "it is pinned already"
        store.delete(pinned[0], timeout=PATIENCE)
        assert may_pin(store, "in its place")
        assert not may_pin(store, "one more")
        cluster.tool("namespace", "set", "pins", "--pin-quota", "none")
        wait_until(lambda: may_pin(store, "one more"), "the quota is lifted")


def test_pins_with_one_tag_count_in_a_shard_that_the_roots_leader_lacks(start_cluster):
    """Each of six masters lacks one of six shards."""
    cluster = start_cluster(masters=6, owners=2, pool_mib=32, flags=("--shards", 6))
    cluster.tool("namespace", "set", "pins", "--pin-quota", "512KiB")
    store = cluster.connect(0, "pins")
    tags = {int(store.digest(tag)[:8], 16) * 6 >> 32: tag for tag in map(str, range(200))}
    assert len(tags) == 6

    def fill_the_quota_in_each_shard() -> None:
        for tag in tags.values():
            keys = store.tagged_keys(["a", "b", "c"], [tag] * 3)
            assert [may_pin(store, key) for key in keys] == [True, True, False]
            wait_until(lambda keys=keys: not any(store.delete_many(keys)), "they are deleted")

    fill_the_quota_in_each_shard()
    for master in cluster.masters:
        if "\npoolkv_master_leads_root 1\n" in master.fetch("/metrics"):
            master.kill()
    fill_the_quota_in_each_shard()


def test_a_flood_evicts_only_itself_through_restarts(start_cluster):
    cluster = start_cluster(masters=1, owners=2, pool_mib=32, flags=("--shards", 2))
    cluster.tool("namespace", "set", "calm", "--quota", "12MiB")
    cluster.tool("namespace", "set", "flood", "--quota", "4MiB", "--pin-quota", "0")
    with tenant(cluster, "calm") as calm, tenant(cluster, "flood") as flood:
        keys = put_blocks(calm, 10)
        put_blocks(flood, 40)
        assert listed(cluster, "flood")["bytes"] > 8 * MIB, "it may use room that nobody wants"

        owner = cluster.owners[0]
        wait_until(lambda: metric(owner, "pool_kept"), "the pool is kept")
        owner.stop_for_restart()
        cluster.masters[0].restart()
        owner.restart()
        wait_until(owner.is_ready, "it has its copies again")
        put_blocks(flood, 40)
        assert not may_pin(flood, "pin")
        assert all(read(calm, key) == BLOCK for key in keys)


@pytest.mark.parametrize("quota", ["12MiB", "none"])
def test_a_floods_open_slots_evict_nothing_of_others(start_cluster: Start, quota: str) -> None:
    """Bug K31."""
    cluster = start_cluster(masters=1, owners=2, pool_mib=32, flags=("--shards", 2))
    cluster.tool("namespace", "set", "calm", "--quota", quota)
    cluster.tool("namespace", "set", "flood", "--quota", "4MiB")
    calm = cluster.connect(0, "calm")
    keys = put_blocks(calm, 10)
    writers = [cluster.connect(0, "flood") for _ in range(4)]
    slots = []
    with suppress(poolkv.Refused):
        for number in range(32):
            slots.append(writers[number % 4].reserve(f"{number}", MIB, timeout=PATIENCE))
    assert len(slots) > 16, "it may use room that nobody wants"
    assert all(calm.contains_many(keys))
    put_blocks(calm, 1)


def test_the_tool_and_the_metrics_count_each_namespace(cluster):
    name = '<b a="\\n"> {}'
    with tenant(cluster, name) as store:
        put_eventually(store, "small", b"12345", pin=True)
        put_eventually(store, "large", BLOCK)
        assert [read(store, key) for key in ("small", "large", "none")] == [b"12345", BLOCK, None]
        cluster.tool("namespace", "set", name, "--pin-quota", "1MiB")
        assert "100KiB (over)" in cluster.tool("namespace", "set", name, "--quota", "100KiB")
        expected = {
            "name": name,
            "values": 2,
            "bytes": len(BLOCK) + 5,
            "charged_bytes": len(BLOCK) + 4 * KIB,
            "pinned_bytes": 4 * KIB,
            "quota": 100 * KIB,
            "pin_quota": MIB,
            "hits": 2,
            "misses": 1,
        }
        wait_until(lambda: expected in cluster.status()["namespaces"], "the status has it all")
    quoted = json.dumps(name)
    assert f"\n{quoted} " in cluster.tool("status")
    assert f"namespace_hits_total{{name={quoted}}} 2\n" in cluster.owners[0].fetch("/metrics")
    line = f"namespace_pinned_bytes{{name={quoted}}} 4096\n"
    wait_until(lambda: any(line in node.fetch("/metrics") for node in cluster.masters), line)

    cluster.tool("namespace", "clear", name)
    emptied = dict.fromkeys(("values", "bytes", "charged_bytes", "pinned_bytes"), 0)
    wait_until(lambda: listed(cluster, name) == expected | emptied, "only its values have gone")
    cluster.tool("namespace", "remove", name)
    assert quoted not in cluster.tool("namespace", "list")


@pytest.mark.parametrize(
    ("arguments", "reason"),
    [
        (["set", "--quota", "1MiB"], "say which namespace"),
        (["set", "bad"], "needs --quota or --pin-quota"),
        (["set", "bad", "--quota", "1MiB", "--pin-quota", "much"], "'much' is not a size"),
        (["set", "bad\n", "--quota", "1MiB"], "printable ASCII"),
        (["list", "bad"], "takes no name"),
    ],
)
def test_a_bad_command_changes_nothing(cluster, arguments, reason):
    assert reason in complaint("poolkv", "namespace", *arguments, "--dir", cluster.dir)
    assert "bad" not in cluster.tool("namespace", "list")
