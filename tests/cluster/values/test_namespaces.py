"""Namespaces and their clearing. The scenario `clears` in tests/faults adds load and faults."""

import asyncio
from contextlib import closing

import pytest

import poolkv
from harness import PATIENCE, Cluster, complaint, put_eventually, read, run


def test_each_namespace_has_keys_of_its_own(cluster: Cluster, key: str) -> None:
    names = ["", "a", "a ", "A", '<b> "\\', "x" * 255]
    for name in names:
        put_eventually(cluster.connect(0, name), key, f"of {name}".encode())
    for name in names:
        with cluster.connect(3, name) as store:
            assert store.namespace == name
            assert read(store, key) == f"of {name}".encode()


@pytest.mark.parametrize("name", ["x" * 256, "a\nb", "a\0", "é"])
def test_a_bad_name_is_refused(cluster: Cluster, name: str) -> None:
    with pytest.raises(poolkv.InvalidArgument, match="255 printable ASCII"):
        cluster.connect(0, name)


def test_a_clear_ends_pins_on_every_host_and_spares_views(cluster: Cluster, key: str) -> None:
    stores = [cluster.connect(owner, key) for owner in range(4)]
    others = [cluster.connect(1), cluster.connect(2, "other")]
    keys = [f"{key}/{index}" for index in range(50)]
    for store in (stores[0], *others):
        for one in keys:
            put_eventually(store, one, b"old", pin=True)
    assert all(read(store, one) == b"old" for store in stores for one in keys)

    async def clear() -> None:
        await stores[1].queue().clear(timeout=PATIENCE)

    with stores[0].get(keys[0], timeout=PATIENCE) as view:
        asyncio.run(clear())
        assert all(read(store, one) is None for store in stores for one in keys)
        for one in keys:
            put_eventually(stores[0], one, b"new")
        assert bytes(view) == b"old"
    assert all(read(store, one) == b"new" for store in stores for one in keys)
    assert all(read(store, one) == b"old" for store in others for one in keys)


@pytest.mark.parametrize("verb", ["clear", "remove"])
def test_the_tool_ends_a_namespaces_values(cluster: Cluster, verb: str) -> None:
    order = ("namespace", verb, verb, "--timeout", f"{PATIENCE}s")
    if verb == "clear":
        assert "no namespace named" in complaint("poolkv", *order, "--dir", cluster.dir)
    else:
        assert "no namespace named" in cluster.tool(*order)
    store, flags = cluster.connect(3, verb), ("--namespace", verb, "--timeout", f"{PATIENCE}s")
    put_eventually(store, "key", b"old", pin=True)
    assert cluster.tool("get", "key", *flags) == "old"
    assert store.digest("key") in cluster.tool("where", "key", *flags)

    cluster.tool(*order)
    assert read(store, "key") is None
    put_eventually(store, "key", b"new")
    assert cluster.tool("get", "key", *flags) == "new"
    cluster.connect(0, verb).clear(timeout=PATIENCE)
    assert read(store, "key") is None


def test_a_repeated_removal_waits_until_no_host_serves_the_values() -> None:
    with closing(Cluster(masters=1, owners=2, pool_mib=16, flags=("--shards", 2))) as cluster:
        store = cluster.connect(0, "tenant")
        put_eventually(store, "key", b"old")
        assert read(store, "key") == b"old"
        order = ("namespace", "remove", "tenant", "--timeout")
        with cluster.owners[0].paused():
            run("poolkv", *order, "100ms", "--dir", cluster.dir)

            assert "no namespace named" in cluster.tool(*order, f"{PATIENCE}s")

            assert not any(store.contains_locally(["key"]))
