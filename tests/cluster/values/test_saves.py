"""A write that finds a value succeeds only for copies that exist, and spares a pinned one."""

from contextlib import suppress

import pytest

import poolkv
from harness import MIB, PATIENCE, metric, payload, read, spoil, wait_until

VALUE = payload("value", MIB)
NO_SCRUB = ("--owner-flags", "--scrub-rate 0")


def save(store, data, timeout=PATIENCE):
    (error,) = store.save(["key"], [data], timeout=timeout)
    if error:
        raise error


def put_if_absent_with_pin(store, data, timeout=PATIENCE):
    store.put("key", data, if_absent=True, pin=True, timeout=timeout)


def commit_if_absent(store, data, timeout=PATIENCE):
    with store.reserve("key", len(data), timeout=PATIENCE) as slot:
        slot.buffer[:] = data
        slot.commit(if_absent=True, timeout=timeout)


each_write = pytest.mark.parametrize("write", [save, put_if_absent_with_pin, commit_if_absent])


def insist(write, store, data):
    def is_acknowledged():
        with suppress(poolkv.Refused, poolkv.OutcomeUnknown):
            write(store, data)
            return True
        return False

    wait_until(is_acknowledged, "the write is acknowledged")


class Saved:
    """A fleet with one value, its two holders, and a client on another host."""

    def __init__(self, start_cluster, data=VALUE, *, pin):
        self.cluster = start_cluster(owners=5, pool_mib=32, flags=("--shards", 2, *NO_SCRUB))
        self.stores = dict(zip(self.cluster.owners, self.cluster.connect_to_all(), strict=True))
        self.stores[self.cluster.owners[0]].put("key", data, pin=pin, timeout=PATIENCE)
        names = self.stores[self.cluster.owners[0]].where("key", timeout=PATIENCE).owners
        self.first, self.second = (owner for owner in self.stores if owner.name in names)
        self.writer = next(store for owner, store in self.stores.items() if owner.name not in names)

    def holders(self):
        return set(self.writer.where("key", timeout=PATIENCE).owners)

    def await_silence(self, owner):
        def is_known():
            return self.cluster.status()["under_replicated"] > 0 or owner.name not in self.holders()

        wait_until(is_known, f"the shard has heard that {owner.name} is silent")

    def read_after_restarts(self):
        """The killed owners come back empty, so a value that only they had is lost by then."""
        for owner in self.stores:
            if not owner.is_running():
                owner.restart()
        for owner in self.stores:
            wait_until(owner.is_ready, f"{owner.name} is back")
        answers = []

        def is_answered():
            with suppress(poolkv.Retry):
                answers.append(read(self.writer, "key"))
            return answers

        wait_until(is_answered, "the key has an answer")
        return answers[0]


@each_write
@pytest.mark.parametrize("pin", [False, True])
def test_a_save_just_after_a_holders_death_survives_the_other_holder(start_cluster, write, pin):
    saved = Saved(start_cluster, pin=pin)
    saved.first.kill()

    insist(write, saved.writer, VALUE)

    saved.second.kill()
    assert saved.read_after_restarts() == VALUE


@each_write
def test_a_save_just_after_the_death_of_both_holders_keeps_its_own_copies(start_cluster, write):
    saved = Saved(start_cluster, pin=False)
    saved.first.kill()
    saved.second.kill()

    insist(write, saved.writer, VALUE)

    assert saved.read_after_restarts() == VALUE


def test_a_pinned_value_with_dead_holders_refuses_saves_until_it_is_lost(start_cluster):
    saved = Saved(start_cluster, pin=True)
    saved.first.kill()
    saved.second.kill()

    with pytest.raises(poolkv.Refused, match="not all of its holders could show a good copy"):
        put_if_absent_with_pin(saved.writer, VALUE)

    assert saved.read_after_restarts() is None
    insist(put_if_absent_with_pin, saved.writer, VALUE)
    assert read(saved.writer, "key") == VALUE


@each_write
@pytest.mark.parametrize("pin", [False, True])
def test_a_save_over_a_bad_copy_survives_the_good_holder(start_cluster, write, pin):
    saved = Saved(start_cluster, pin=pin)
    spoil(saved.first, saved.stores[saved.first], "key")

    insist(write, saved.writer, VALUE)

    saved.second.kill()
    assert saved.read_after_restarts() == VALUE
    assert metric(saved.first, "damaged_copies_total") == 1


@each_write
def test_a_save_never_replaces_a_pinned_value_whose_holder_is_paused(start_cluster, write):
    saved = Saved(start_cluster, b"first", pin=True)

    with saved.second.paused():
        saved.await_silence(saved.second)
        insist(write, saved.writer, b"other")
        assert saved.second.name not in saved.holders()

    assert [read(store, "key") for store in saved.stores.values()] == [b"first"] * 5


def test_a_save_never_replaces_a_pinned_value_whose_holders_are_all_paused(start_cluster):
    saved = Saved(start_cluster, b"first", pin=True)

    with saved.first.paused(), saved.second.paused():
        saved.await_silence(saved.second)
        with pytest.raises((poolkv.Refused, poolkv.OutcomeUnknown)):
            save(saved.writer, b"other", timeout=2)

    assert [read(store, "key") for store in saved.stores.values()] == [b"first"] * 5


def test_a_save_that_replaces_an_unpinned_value_is_told_as_its_eviction(start_cluster):
    saved = Saved(start_cluster, b"first", pin=False)

    with saved.cluster.following_events() as events, saved.first.paused(), saved.second.paused():
        saved.await_silence(saved.second)
        insist(save, saved.writer, b"another")
        assert read(saved.writer, "key") == b"another"
        wait_until(events, "the first value's end is told", patience=20)
        assert (events()[0]["event"], events()[0]["size"]) == ("eviction", len(b"first"))
