"""A check shared by the tests of NumPy and of PyTorch."""

from harness import MIB, PATIENCE, Cluster, payload, read


def assert_arrays_are_safe(cluster: Cluster, ways: dict) -> None:
    """Makes an array in each way, ends its view or slot, and then recycles the whole pool."""
    store = cluster.connect(0)
    expected = {}
    for name, as_array in ways.items():
        value = payload(name, MIB)
        store.put(name, value)
        with store.get(name) as view:
            expected[f"{name} of a view"] = (as_array(view), value)

        with store.reserve(name, MIB) as slot:
            array = as_array(slot)
            array[:] = 1
            slot.commit()
        array[:] = 2
        assert read(store, name) == b"\1" * MIB, f"{name} wrote to published bytes"
        expected[f"{name} of a slot"] = (array, b"\2" * MIB)
        store.delete(name)

    filler = payload("filler", MIB)
    for index in range(2 * cluster.pool_bytes // MIB):
        store.put(f"filler/{index}", filler, timeout=PATIENCE)
    changed = [name for name, (array, value) in expected.items() if bytes(array.tolist()) != value]
    assert not changed, f"left on recycled bytes: {changed}"
