"""A value is the same through every owner, and ends everywhere at once."""

import pytest

from harness import KIB, MIB, PATIENCE, output_of, payload, read, run


@pytest.mark.parametrize("size", [0, 1, 4097, 256 * KIB, 8 * MIB + 1])
def test_a_value_is_read_through_every_owner(cluster, key, size):
    stores = cluster.connect_to_all()
    for writer, store in enumerate(stores):
        value = payload((key, writer), size)
        store.put(key, value, timeout=PATIENCE)
        assert [read(reader, key) == value for reader in stores] == [True] * len(stores)


def test_the_command_line_and_python_share_values(cluster, store, key, tmp_path):
    value = payload(key, MIB + 3)
    (tmp_path / "in").write_bytes(value)
    output_of("poolkv", "put", key, tmp_path / "in", "--socket", cluster.owners[1].socket)
    assert read(store, key) == value

    value = payload("from Python", 300 * KIB)
    store.put(key, value)
    for owner in cluster.owners:
        assert output_of("poolkv", "get", key, env={"POOLKV_SOCKET": owner.socket}) == value
    socket = ["--socket", cluster.owners[2].socket]
    output_of("poolkv", "get", key, tmp_path / "out", *socket)
    assert (tmp_path / "out").read_bytes() == value
    where = output_of("poolkv", "where", key, *socket).decode()
    assert all(owner in where for owner in store.where(key).owners)

    output_of("poolkv", "delete", key, *socket)
    assert read(store, key) is None
    assert run("poolkv", "get", key, *socket).returncode != 0


def test_no_owner_serves_old_bytes_after_an_overwrite_or_a_delete(cluster, key):
    stores = cluster.connect_to_all()
    for version in range(40):
        writer = stores[version % len(stores)]
        value = None if version % 5 == 4 else payload(version, 64 * KIB)
        if value is None:
            writer.delete(key, timeout=PATIENCE)
        else:
            writer.put(key, value, timeout=PATIENCE)
        # Twice, so that each owner has it cached when the next version comes.
        for store in stores * 2:
            assert read(store, key) == value


def test_a_held_view_outlasts_overwrite_delete_and_a_full_pool(start_cluster):
    cluster = start_cluster(owners=3, pool_mib=64)
    stores = cluster.connect_to_all()
    value = payload("held", MIB)
    stores[0].put("held", value)
    views = [store.get("held") for store in stores]

    stores[1].put("held", payload("newer", MIB))
    stores[2].delete("held")
    filler = payload("filler", MIB)
    for index in range(3 * cluster.pool_bytes // MIB):
        stores[index % 3].put(f"filler/{index}", filler, timeout=PATIENCE)

    assert [bytes(view) == value for view in views] == [True] * 3


def test_a_full_pool_takes_puts_and_keeps_pinned_values(start_cluster):
    cluster = start_cluster(owners=2, pool_mib=64)
    writer, reader = cluster.connect_to_all()
    writer.put("pinned", payload("pinned", MIB), pin=True)
    keys = [f"block/{index}" for index in range(3 * cluster.pool_bytes // MIB)]
    for key in keys:
        writer.put(key, payload(key, MIB), timeout=PATIENCE)

    assert read(reader, "pinned") == payload("pinned", MIB)
    kept = {key: value for key in keys if (value := read(reader, key)) is not None}
    assert 32 < len(kept) < 64
    assert all(value == payload(key, MIB) for key, value in kept.items())


def test_the_largest_value(start_cluster):
    cluster = start_cluster(owners=3, pool_mib=256)
    stores = cluster.connect_to_all()
    value = payload("largest", 64 * MIB)
    assert stores[0].limits().max_value_bytes == len(value)
    stores[0].put("largest", value, timeout=PATIENCE)
    assert [read(store, "largest") == value for store in stores] == [True] * 3
