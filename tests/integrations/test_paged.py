"""Moving values to and from a device's pages, on a stand-in whose every operation is late."""

import queue
import random
import threading
import time
from contextlib import ExitStack, closing
from unittest import mock

import pytest
import torch

import poolkv
from engines import PATIENT, frozen
from harness import KIB, PATIENCE, read
from late_device import LateDevice
from poolkv.integrations._cache import BlockCache
from poolkv.integrations.paged import Mover, Value, lane, mover, staged

PAGES = 64
LAYERS = 3


def one_allocation(width=KIB):
    return list(torch.zeros(LAYERS, PAGES, width, dtype=torch.uint8))


def uneven():
    """Of different widths, out of order, with gaps, and with no whole words."""
    memory = torch.zeros(PAGES, 1001, dtype=torch.uint8)
    return [memory[:, 700:1000], memory[:, 3:10], memory[:, 10:600]]


LAYOUTS = {
    "layer by layer": one_allocation,
    "page by page": lambda: list(torch.zeros(PAGES, LAYERS, KIB, dtype=torch.uint8).unbind(1)),
    "an allocation each": lambda: [torch.zeros(PAGES, n, dtype=torch.uint8) for n in (96, 64, 96)],
    "uneven": uneven,
}


class Rank:
    def __init__(self, socket, namespace, layers, threads=4, **settings):
        self.layers = layers
        self.device = LateDevice()
        self.cache = BlockCache(socket, namespace, **PATIENT | settings)
        self.mover = Mover(self.cache, [layers], threads, self.device)

    def compute(self, seconds=0.05):
        """Launches a step that writes every page. Gives what they will hold."""
        results = [torch.randint(1, 256, each.shape, dtype=torch.uint8) for each in self.layers]

        def step():
            time.sleep(seconds)
            for layer, result in zip(self.layers, results, strict=True):
                layer.copy_(result)

        self.device.launch(step)
        return results

    def close(self):
        self.cache.close()
        self.mover.close()
        self.device.check()


@pytest.fixture
def store(cluster, key):
    """In the namespace of the test's ranks."""
    with poolkv.connect(cluster.owners[0].socket, PATIENCE, namespace=key) as client:
        yield client


@pytest.fixture
def start(cluster, key):
    def start_rank(owner, layers=None, on=cluster, **options):
        rank = Rank(on.owners[owner].socket, key, layers or one_allocation(), **options)
        return stack.enter_context(closing(rank))

    with ExitStack() as stack:
        yield start_rank


@pytest.fixture
def short_batches():
    """So that many are under way at once, and every buffer is used again."""
    sizes = {"LOAD_BATCH_BYTES": 13 * KIB, "SAVE_BATCH_BYTES": 19 * KIB}
    with mock.patch.multiple(mover, **sizes), mock.patch.multiple(staged, **sizes):
        yield


def values_of(pages, each=2):
    return [Value(b"%d" % i, 0, pages[i : i + each]) for i in range(0, len(pages), each)]


def shuffled(count=48):
    return random.sample(range(PAGES), count)


def check_load(rank, saved, saved_pages, pages, each=2, missing=0):
    """The load must come after a step, and change no page but its own."""
    right = rank.compute()
    rest = rank.mover.load(values_of(pages, each)).result(PATIENCE)
    loaded = [layer.clone() for layer in rank.layers]
    rank.device.check()
    assert len(rest) == missing
    moved = len(pages) - missing * each
    for source, target in list(zip(saved_pages, pages, strict=True))[:moved]:
        for layer, saved_layer in zip(right, saved, strict=True):
            if target is not None:
                layer[target] = saved_layer[source]
    sure = [page for page in range(PAGES) if page not in pages[moved:]]
    for then, now, expected in zip(loaded, rank.layers, right, strict=True):
        assert torch.equal(then[sure], expected[sure]) and torch.equal(now, then)


def save(rank, pages, each=2, seconds=0.05):
    saved = rank.compute(seconds)
    assert rank.mover.save(values_of(pages, each)).result(PATIENCE) == []
    for layer in rank.layers:
        layer.zero_()  # The engine may reuse the pages at once.
    return saved


@pytest.mark.parametrize("layout", LAYOUTS.values(), ids=LAYOUTS)
def test_every_byte_arrives(short_batches, start, store, key, layout):
    first, second = start(0, layout()), start(3, layout())
    saved = save(first, pages := shuffled())
    for value in values_of(pages):
        right = torch.cat([layer[value.pages].flatten() for layer in saved])
        assert read(store, f"{key}\0".encode() + value.name) == right.numpy().tobytes()
    check_load(second, saved, pages, shuffled())
    with_gaps = [None if index in (0, 5, 8, 9) else page for index, page in enumerate(shuffled())]
    check_load(second, saved, pages, with_gaps)


def test_a_batch_is_one_copy_and_one_scatter_through_a_buffer_that_is_kept(start):
    rank = start(0, threads=1)
    saved = save(rank, pages := shuffled())
    rank.device.operations.clear()
    for _ in range(3):
        check_load(rank, saved, pages, shuffled())
    # The small copy is of the pages' numbers.
    names = [each.overloadpacket.__name__ for each in rank.device.operations]
    assert names == ["copy_", "copy_", "index_put_"] * 3
    assert rank.device.pinned_buffers == 2


def test_a_value_may_be_larger_than_a_batch(short_batches, start):
    rank = start(0)
    check_load(rank, save(rank, pages := shuffled(), 16), pages, shuffled(), 16)


@pytest.mark.parametrize("damage", [None, b"short", bytes(7 * KIB)], ids=["gone", "short", "long"])
def test_a_load_ends_at_a_value_that_is_not_there(short_batches, start, store, key, damage):
    rank = start(0)
    saved = save(rank, pages := shuffled())
    name = f"{key}\x0018"
    store.put(name, damage) if damage else store.delete(name)
    check_load(rank, saved, pages, shuffled(), missing=15)


def test_a_copy_that_was_started_ends_before_a_failure_is_reported(start):
    rank = start(0)
    save(rank, pages := shuffled())
    has_ended = threading.Event()

    def fail(*arguments):
        rank.device.launch(lambda: (time.sleep(0.2), has_ended.set()))
        raise torch.OutOfMemoryError

    with mock.patch.object(lane.Lane, "_scatter", fail):
        assert rank.mover.load(values_of(pages)).result(PATIENCE) == values_of(pages)
    assert has_ended.is_set()


def test_the_model_goes_on_while_a_load_is_on_its_stream(start):
    rank = start(0)
    save(rank, pages := shuffled())
    may_go = threading.Event()
    rank.mover._pages._inward._stream.submit(may_go.wait, PATIENCE)
    load = rank.mover.load(values_of(pages))
    rank.compute(0)
    assert rank.mover.save([Value(b"other", 0, [1])]).result(PATIENCE) == []
    assert not load.done()
    may_go.set()
    assert load.result(PATIENCE) == []


def test_saves_are_not_dropped_because_their_step_was_long(start):
    rank = start(0, threads=1, timeout=2)
    rank.compute(seconds=2.5)
    saves = [rank.mover.save([value]) for value in values_of(shuffled(6))]
    assert [each.result(PATIENCE) for each in saves] == [[]] * 3


def test_saves_that_queue_behind_a_silent_store_are_dropped_together(start, start_cluster):
    cluster = start_cluster()
    rank = start(0, on=cluster, threads=1, timeout=0.5)
    with frozen(cluster.owners[0]), mock.patch.object(rank.cache, "save", wraps=rank.cache.save):
        saves = [rank.mover.save([value]) for value in values_of(shuffled())]
        assert all(each.result(PATIENCE) for each in saves)
        assert rank.cache.save.call_count <= 3


def test_a_save_that_has_no_credit_stages_nothing(start):
    with mock.patch.object(BlockCache, "has_credit", return_value=False):
        rank = start(0)
    values = values_of(shuffled())
    with mock.patch.object(lane.Lane, "gather") as gather:
        assert rank.mover.save(values).result(PATIENCE) == values
    gather.assert_not_called()


def test_a_short_load_passes_a_long_one(short_batches, start):
    rank = start(0, threads=1)
    save(rank, pages := shuffled())
    may_go, ended = threading.Event(), queue.SimpleQueue()
    rank.mover._pages._inward._stream.submit(may_go.wait, PATIENCE)
    long, short = rank.mover.load(values_of(pages[2:])), rank.mover.load(values_of(pages[:2]))
    for load in (long, short):
        load.add_done_callback(ended.put)
    rank.mover.load([]).result(PATIENCE)  # Both have started by now.
    may_go.set()
    assert [ended.get(timeout=PATIENCE) for _ in range(2)] == [short, long]
