"""The keys of `chain_keys` meet few shards, and are plain keys in every other way."""

import subprocess
import sys
from collections.abc import Callable

import pytest

import poolkv
from harness import PATIENCE, Cluster, output_of, read, wait_until
from released import with_client

SHARDS = 48

OLD_WORKER = """
import sys, poolkv
with poolkv.connect(sys.argv[1], 60) as store:
    assert bytes(store.get(sys.argv[2], timeout=60)) == b"new"
    store.put(sys.argv[2], b"old", timeout=60)
"""


def shards_of(store: poolkv.Client, keys: list[bytes]) -> list[int]:
    return [int(store.digest(key)[:8], 16) * SHARDS >> 32 for key in keys]


def test_a_chain_lies_in_runs_that_depend_only_on_what_comes_before(
    store: poolkv.Client, elsewhere: poolkv.Client
) -> None:
    names = [f"block {index}" for index in range(150)]
    keys = store.chain_keys(names)
    shards = shards_of(store, keys)
    for start, end in [(1, 16), (16, 64), (64, 128), (128, 150)]:
        assert len({*shards[start:end]}) == 1
    for length in (0, 1, 2, 17, 149):
        assert elsewhere.chain_keys(names[:length]) == keys[:length]
    assert store.tagged_keys(names[70:72], [names[poolkv.tag_index(70)]] * 2) == keys[70:72]


def test_chains_with_one_first_block_use_every_shard(cluster: Cluster) -> None:
    store = cluster.connect(0, "tenant")
    chains = [store.chain_keys(["common", f"{each}/1", f"{each}/2"]) for each in range(2000)]
    second, third = (shards_of(store, [chain[at] for chain in chains]) for at in (1, 2))
    assert second == third
    assert len({*second}) == SHARDS


def test_the_tool_and_an_old_client_take_a_tagged_key_for_the_same(
    cluster: Cluster, store: poolkv.Client, chain: list[str]
) -> None:
    key, socket = store.chain_keys(chain)[-1], cluster.owners[1].socket
    store.put(key, b"new", timeout=PATIENCE)
    old = with_client("0.4")
    subprocess.run([sys.executable, "-c", OLD_WORKER, socket, key.decode()], env=old, check=True)
    assert read(store, key) == b"old"
    output_of("poolkv", "delete", key.decode(), "--socket", socket)
    assert read(store, key) is None


def test_thousands_of_keys_may_have_one_tag(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(masters=1, owners=3, pool_mib=128)
    store, elsewhere = cluster.connect(0), cluster.connect(2)
    names = [b"%d" % index for index in range(10_000)]
    keys = store.tagged_keys(names, ["one"] * len(names))
    wait_until(lambda: not any(store.save(keys, names, PATIENCE)), "all are saved")
    assert elsewhere.match(keys, PATIENCE) == len(keys)
    buffers = [bytearray(len(name)) for name in names]
    assert elsewhere.get_many_into(keys, buffers, PATIENCE) == [*map(len, names)]
    assert buffers == names


def test_bad_names_and_too_few_tags_are_named(store: poolkv.Client) -> None:
    assert store.match(store.chain_keys([bytes(1000)]), PATIENCE) == 0
    for name in (b"", bytes(1001)):
        with pytest.raises(poolkv.InvalidArgument, match="a name must have 1 to 1000 bytes"):
            store.chain_keys([b"good", name])
    with pytest.raises(poolkv.InvalidArgument, match="2 names but 1 tags"):
        store.tagged_keys(["a", "b"], ["a"])
