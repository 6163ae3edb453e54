"""Each operation of the Python client."""

from importlib.metadata import version

import numpy as np
import pytest

import poolkv
from harness import KIB, payload, read


def test_keys_are_any_bytes(store, elsewhere):
    for key in (b"\0", b"\0\0", b"\xff" * 1024, bytearray(b"array"), "clé"):
        store.put(key, repr(key).encode())
    assert read(elsewhere, b"\0") == rb"b'\x00'"
    assert read(elsewhere, "clé".encode()) == "'clé'".encode()


def test_if_absent_pin_and_where(store, elsewhere, key):
    assert store.where(key) is None
    store.put(key, b"first", pin=True)
    elsewhere.put(key, b"second value", if_absent=True)
    assert read(elsewhere, key) == b"first"
    placement = store.where(key)
    assert (placement.size, placement.pinned, len(placement.owners)) == (5, True, 2)
    assert placement.digest == elsewhere.digest(key)


def test_an_empty_value_is_a_hit(store, key):
    store.put(key, b"")
    with store.get(key) as view:
        assert view
        assert len(view) == 0


def test_a_slot_is_written_in_place(store, elsewhere, key):
    with store.reserve(key, 5) as slot:
        slot.buffer[:] = b"never"
    assert read(elsewhere, key) is None
    with store.reserve(key, 5) as slot:
        slot.buffer[:] = b"saved"
        slot.commit()
        with pytest.raises(poolkv.InvalidArgument, match="committed"):
            slot.commit()
    assert read(elsewhere, key) == b"saved"


def test_a_chain_is_restored_up_to_its_first_gap(store, elsewhere, chain):
    blocks = [payload(key, 100 * KIB) for key in chain]
    assert store.save(chain, blocks) == [None] * 8
    assert elsewhere.save(chain, [b"left alone"] * 8) == [None] * 8
    store.delete(chain[5])

    assert elsewhere.match(chain) == 5
    assert [bytes(view) for view in elsewhere.restore(chain)] == blocks[:5]
    assert elsewhere.contains_many(chain) == [index != 5 for index in range(8)]
    assert (elsewhere.match([]), elsewhere.restore([])) == (0, [])


def test_batches_give_a_result_for_each_key(store, elsewhere, chain):
    assert store.put_many(chain[:2], [b"zero", b"one"]) == [None, None]
    slots = store.reserve_many(chain[2:4], [3, 5])
    slots[0].buffer[:] = b"two"
    slots[1].buffer[:] = b"three"
    assert store.commit_many(slots) == [None, None]
    assert store.delete_many([chain[1], chain[7]]) == [None, None]

    values = [view and bytes(view) for view in elsewhere.get_many(chain[:5])]
    assert values == [b"zero", None, b"two", b"three", None]


def test_scatter_and_gather(store, elsewhere, chain):
    numbers = np.arange(1000, dtype=np.float32).reshape(10, 100)
    assert store.save_from(chain[:2], [[b"head", numbers], numbers]) == [None, None]

    head, first, second = bytearray(4), np.zeros_like(numbers), np.zeros_like(numbers)
    assert elsewhere.restore_into(chain[:3], [[head, first], second, []]) == [4004, 4000]
    assert head == b"head"
    assert (first == numbers).all()
    assert (second == numbers).all()

    too_small, fits, missing = elsewhere.get_many_into(chain[:3], [head, second, head])
    assert isinstance(too_small, poolkv.InvalidArgument)
    assert (fits, missing) == (4000, None)


def test_the_socket_may_come_from_the_environment(cluster, key, monkeypatch):
    monkeypatch.setenv("POOLKV_SOCKET", cluster.owners[1].socket)
    with poolkv.connect() as store:
        store.put(key, b"value", timeout=None)
        view = store.get(key, timeout=None)
    assert bytes(view) == b"value"
    with pytest.raises(poolkv.InvalidArgument, match="closed"):
        store.get(key)


def test_the_package_and_its_records_say_what_they_are(store, key):
    store.put(key, b"value", pin=True)
    placed, limits = store.where(key), store.limits()
    assert repr(placed) == (
        f"Placement(digest='{placed.digest}', size=5, pinned=True, owners={placed.owners})"
    )
    assert f"pool_bytes={limits.pool_bytes}," in repr(limits)
    assert poolkv.__version__ == version("poolkv")
