"""Copies whose bytes change behind their owner's back are found, dropped and made again."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from mmap import mmap

import pytest

import poolkv
from harness import (
    MIB,
    PATIENCE,
    metric,
    payload,
    pool_files,
    put_eventually,
    read,
    spoil,
    wait_until,
)
from reboots import Start

VALUE = payload("value", MIB)


def restart_owners(cluster, scrub_rate):
    """They trust their memory, so that no view finds a bad copy for them."""
    for owner in cluster.owners:
        owner.restart([*owner.argv, "--scrub-rate", scrub_rate, "--trust-memory", "yes"])
    for owner in cluster.owners:
        wait_until(owner.is_ready, f"{owner.name} is ready")


def holders_of(cluster, store, key):
    names = store.where(key).owners
    return [index for index, owner in enumerate(cluster.owners) if owner.name in names]


def kinds(events):
    return [event["event"] for event in events() if event["event"] != "fence"]


def try_read(store, key):
    with suppress(poolkv.Retry):
        return read(store, key)
    return "retry"


@pytest.mark.parametrize("owners", [2, 4])
def test_the_scrub_finds_a_bad_copy_and_it_is_made_again(start_cluster, owners):
    cluster = start_cluster(owners=owners)
    stores = cluster.connect_to_all()
    stores[0].put("key", VALUE, pin=True)
    good, bad = holders_of(cluster, stores[0], "key")

    with cluster.following_events() as events:
        spoil(cluster.owners[bad], stores[bad], "key")
        wait_until(lambda: kinds(events) == ["bad_copy", "repair"], "it is repaired")
        assert events()[0]["owner"] == cluster.owners[bad].name

    assert metric(cluster.owners[bad], "damaged_copies_total") == 1
    assert any("damaged copy" in log.read_text() for log in cluster.dir.rglob("*.log"))
    assert len(holders_of(cluster, stores[0], "key")) == 2
    assert stores[0].where("key").pinned
    cluster.owners[good].kill()
    del stores[good]
    assert [read(store, "key") == VALUE for store in stores] == [True] * (owners - 1)


def put_in_place(store, key, value):
    with store.reserve(key, len(value), timeout=PATIENCE, in_place=True) as slot:
        slot.buffer[:] = value
        slot.commit(timeout=PATIENCE)


def test_a_write_after_a_commit_in_place_is_found_without_waiting_for_a_lap(start_cluster):
    cluster = start_cluster(owners=2)
    restart_owners(cluster, scrub_rate="1B")
    store = cluster.connect(0)
    put_eventually(store, "stalls the lap", VALUE)
    wait_until(lambda: metric(cluster.owners[0], "scrubbed_bytes_total") == MIB, "it stalls")

    # The write has to land before the one check, so a stall of this process calls for another try.
    def late_write_is_found() -> bool:
        checked = metric(cluster.owners[0], "scrubbed_bytes_total")
        put_in_place(store, "key", VALUE)
        spoil(cluster.owners[0], store, "key")
        wait_until(lambda: metric(cluster.owners[0], "scrubbed_bytes_total") > checked, "a check")
        return try_read(store, "key") == VALUE

    wait_until(late_write_is_found, "the writer's copy is dropped")


def test_a_failed_pull_has_the_source_recheck_its_copy(start_cluster):
    cluster = start_cluster()
    restart_owners(cluster, scrub_rate="0")
    stores = cluster.connect_to_all()
    put_eventually(stores[0], "key", VALUE)
    holders = holders_of(cluster, stores[0], "key")
    bad = holders[0]
    spoil(cluster.owners[bad], stores[bad], "key")
    reader = stores[min(set(range(4)) - set(holders))]

    def is_disowned() -> bool:
        with suppress(poolkv.Retry):
            reader.get("key", timeout=0.2)
            raise AssertionError("a get was answered while there was no good copy to be had")
        return metric(cluster.owners[bad], "disowned_copies_total") == 1

    # A reader that has a good source may withdraw its pull from the bad one before that has failed.
    with cluster.owners[holders[1]].paused():
        wait_until(is_disowned, "it is disowned")

    assert read(reader, "key") == VALUE
    assert read(stores[bad], "key") == VALUE


@pytest.mark.parametrize("call", ["put_many", "save"])
def test_a_write_of_the_right_bytes_mends_what_its_host_reads(start_cluster, call):
    cluster = start_cluster(owners=2)
    restart_owners(cluster, scrub_rate="0")
    store = cluster.connect(0)
    put_eventually(store, "key", VALUE)
    spoil(cluster.owners[0], store, "key")
    assert read(store, "key") != VALUE

    assert getattr(store, call)(["key"], [VALUE], timeout=PATIENCE) == [None]

    assert read(store, "key") == VALUE


def save_again_and_again(store):
    """As engines do with a prefix that is there. Their checks must not delay any other."""
    keys = [f"block {number}" for number in range(8)]
    for key in keys:
        put_eventually(store, key, VALUE)
    for _ in range(20):
        assert not any(store.save(keys, [VALUE] * len(keys), timeout=PATIENCE))


def test_saves_of_what_is_there_put_nothing_before_the_check_of_a_new_value(start_cluster):
    cluster = start_cluster(owners=2)
    restart_owners(cluster, scrub_rate="1B")
    store, owner = cluster.connect(0), cluster.owners[0]
    put_eventually(store, "stalls the lap", VALUE)
    wait_until(lambda: metric(owner, "scrubbed_bytes_total") == MIB, "it stalls")

    save_again_and_again(store)
    with store.reserve("copied", MIB, timeout=PATIENCE) as slot:
        slot.commit(timeout=PATIENCE)
    put_in_place(store, "new", b"new")

    wait_until(lambda: metric(owner, "scrubbed_bytes_total") % MIB == len(b"new"), "its check")
    assert metric(owner, "scrubbed_bytes_total") // MIB == 1  # No value that was copied in.


def test_saves_of_what_is_there_put_nothing_before_a_repair(start_cluster):
    cluster = start_cluster(owners=3)
    restart_owners(cluster, scrub_rate="0")
    stores = cluster.connect_to_all()
    put_eventually(stores[0], "key", b"pinned", pin=True)
    holders = holders_of(cluster, stores[0], "key")
    (cache,) = set(range(3)) - set(holders)
    assert read(stores[cache], "key") == b"pinned"

    save_again_and_again(stores[cache])
    stores[cache].delete_many([f"block {number}" for number in range(8)])
    cluster.owners[holders[0]].kill()

    wait_until(lambda: cache in holders_of(cluster, stores[cache], "key"), "it is repaired")
    assert metric(cluster.owners[cache], "scrubbed_bytes_total") == len(b"pinned")


def test_a_bad_cached_copy_is_dropped_and_the_record_is_left_alone(start_cluster):
    cluster = start_cluster()
    stores = cluster.connect_to_all()
    stores[0].put("key", VALUE)
    holders = holders_of(cluster, stores[0], "key")
    cache = min(set(range(4)) - set(holders))
    spoil(cluster.owners[cache], stores[cache], "key")

    wait_until(lambda: metric(cluster.owners[cache], "damaged_copies_total") == 1, "it is dropped")
    assert read(stores[cache], "key") == VALUE
    assert metric(cluster.owners[cache], "disowned_copies_total") == 0
    assert holders_of(cluster, stores[0], "key") == holders


@pytest.mark.parametrize("pin", [False, True])
def test_a_value_that_cannot_be_repaired_shows_in_status_and_can_be_replaced(start_cluster, pin):
    cluster = start_cluster(owners=3)
    stores = cluster.connect_to_all()
    stores[0].put("key", VALUE, pin=pin)
    bad, good = holders_of(cluster, stores[0], "key")

    with cluster.owners[good].paused():
        spoil(cluster.owners[bad], stores[bad], "key")
        wait_until(lambda: holders_of(cluster, stores[bad], "key") == [good], "it is disowned")
        assert cluster.status()["under_replicated"] == 1
        (refusal,) = stores[bad].save(["key"], [VALUE], timeout=PATIENCE)
        if pin:
            assert "replace it with a plain put" in str(refusal)
            assert holders_of(cluster, stores[bad], "key") == [good]
            stores[bad].put("key", VALUE, pin=True, timeout=PATIENCE)
        assert good not in holders_of(cluster, stores[bad], "key")
        assert read(stores[bad], "key") == VALUE


def test_a_value_with_no_good_copy_is_reported_lost_and_no_older_one_comes_back(start_cluster):
    cluster = start_cluster(owners=2, replicas=1)
    stores = cluster.connect_to_all()
    for value in (b"older", VALUE):
        stores[0].put("key", value, pin=True)
        assert read(stores[1], "key") == value

    with cluster.following_events() as events:
        (holder,) = holders_of(cluster, stores[0], "key")
        for host in (1 - holder, holder):  # The cache too, or it would save the value.
            spoil(cluster.owners[host], stores[host], "key")
        wait_until(lambda: kinds(events) == ["loss"], "the loss is reported")

    assert [store.where("key") for store in stores] == [None, None]
    assert [read(store, "key") for store in stores] == [None, None]


def spoil_wherever(owner, value):
    """For a copy of which there is no view yet."""
    (path,) = pool_files(owner)
    with path.open("r+b") as file, mmap(file.fileno(), 0) as pool:
        pool.seek(pool.find(value))
        pool.write(b"spoiled!")


def test_a_put_whose_bytes_change_before_they_are_copied_is_refused(start_cluster):
    cluster = start_cluster(owners=2)
    store, writer = cluster.connect(0), cluster.owners[0]
    store.put("key", b"before")
    puts = metric(writer, "puts_begun_total")

    with ThreadPoolExecutor() as pool:
        with cluster.owners[1].paused():
            put = pool.submit(store.put, "key", VALUE, timeout=PATIENCE)
            wait_until(lambda: metric(writer, "puts_begun_total") > puts, "it began")
            spoil_wherever(writer, VALUE)
        with pytest.raises(poolkv.Refused, match="did not match their checksum"):
            put.result()

    assert read(store, "key") == b"before"


@pytest.mark.parametrize("replicas", [1, 2])
def test_a_cache_saves_a_value_whose_saved_copies_are_all_bad(
    start_cluster: Start, replicas: int
) -> None:
    cluster = start_cluster(masters=1, owners=replicas + 1, replicas=replicas)
    restart_owners(cluster, scrub_rate="0")
    stores = cluster.connect_to_all()
    put_eventually(stores[0], "key", VALUE, pin=True)
    holders = holders_of(cluster, stores[0], "key")
    assert all(read(store, "key") == VALUE for store in stores)
    for holder in holders:
        spoil(cluster.owners[holder], stores[holder], "key")

    def are_all_found() -> bool:
        with suppress(poolkv.Error):
            stores[0].save(["key"], [payload("another", MIB)], timeout=0.2)
        return all(metric(cluster.owners[holder], "disowned_copies_total") for holder in holders)

    wait_until(are_all_found, "every saved copy is disowned")
    cluster.tool("wait")
    assert all(read(store, "key") == VALUE for store in stores)
