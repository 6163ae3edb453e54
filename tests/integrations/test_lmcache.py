"""LMCache's own adapter, on two owners."""

import argparse
import json
import select
import threading
from contextlib import ExitStack, closing
from dataclasses import replace
from unittest import mock

import pytest
import torch
from lmcache.v1.distributed import storage_manager
from lmcache.v1.distributed.api import MemoryLayoutDesc, ObjectKey
from lmcache.v1.distributed.config import parse_args
from lmcache.v1.distributed.l2_adapters import create_l2_adapter
from lmcache.v1.distributed.l2_adapters.config import parse_args_to_l2_adapters_config
from lmcache.v1.memory_management import MemoryFormat, MemoryObjMetadata, TensorMemoryObj
from lmcache.v1.multiprocess.config import MPServerConfig, P2PConfig
from lmcache.v1.platform import consume_fd

from engines import HASTY, PATIENT, documented_config, frozen, unanswered_loads
from harness import MIB, PATIENCE, wait_until
from poolkv.integrations import _code
from poolkv.integrations._cache import BlockCache

DIGEST = "0123456789abcdef" * 2


class Adapter:
    """LMCache's adapter, made by its factory, with calls that wait."""

    def __init__(self, socket, beside=(), **settings):
        spec = json.dumps(documented_config("lmcache", socket, **settings) | dict(beside))
        (config,) = parse_args_to_l2_adapters_config(argparse.Namespace(l2_adapter=[spec])).adapters
        self.real = create_l2_adapter(config)

    def close(self):
        self.real.close()

    def store(self, keys, tensors):
        task = self.real.submit_store_task(keys, list(map(memory_object, tensors)))
        wait_for(self.real.get_store_event_fd())
        return self.real.pop_completed_store_tasks()[task].is_successful()

    def look_up(self, keys):
        task = self.real.submit_lookup_and_lock_task(keys, {})
        wait_for(self.real.get_lookup_and_lock_event_fd())
        return list(map(self.real.query_lookup_and_lock_result(task).test, range(len(keys))))

    def load(self, keys, tensors):
        task = self.real.submit_load_task(keys, list(map(memory_object, tensors)))
        wait_for(self.real.get_load_event_fd())
        return list(map(self.real.query_load_result(task).test, range(len(keys))))


def wait_for(fd):
    assert select.select([fd], [], [], PATIENCE)[0]
    consume_fd(fd)


def memory_object(tensor):
    metadata = MemoryObjMetadata(
        shape=tensor.shape,
        dtype=tensor.dtype,
        address=tensor.data_ptr(),
        phy_size=tensor.nbytes,
        fmt=MemoryFormat.KV_2LTD,
        ref_count=1,
    )
    return TensorMemoryObj(tensor, metadata, parent_allocator=None)


def chunk_keys(count, model, rank=0):
    """As our connector for vLLM has them made."""
    return [
        ObjectKey(index.to_bytes(32), f"poolkv:{model}", rank, cache_salt=DIGEST)
        for index in range(count)
    ]


@pytest.fixture
def adapter():
    with ExitStack() as stack:
        yield lambda socket, **settings: stack.enter_context(closing(Adapter(socket, **settings)))


def test_chunks_stored_on_one_owner_load_on_another(cluster, adapter):
    writer = adapter(cluster.owners[0].socket, **PATIENT)
    reader = adapter(cluster.owners[3].socket, **PATIENT)
    keys, chunks = chunk_keys(4, "model"), torch.randn(4, MIB // 4)
    assert writer.store(keys, chunks)
    writer.real.delete(keys[1:2])

    loaded = torch.zeros_like(chunks)
    assert reader.look_up(keys) == reader.load(keys, loaded) == [True, False, True, True]
    assert torch.equal(loaded[[0, 2, 3]], chunks[[0, 2, 3]])

    assert reader.look_up(chunk_keys(1, "other") + chunk_keys(1, "model", rank=1)) == [False] * 2
    for wrong_size in (MIB // 8, MIB // 2):
        assert reader.load(keys[:1], torch.zeros(1, wrong_size)) == [False]


def test_a_server_with_any_other_code_finds_no_chunk(cluster, adapter):
    keys, socket = chunk_keys(1, "of one build"), cluster.owners[0].socket
    assert adapter(socket, **PATIENT).store(keys, torch.randn(1, 64))
    with mock.patch.object(_code, "_digest_packages", return_value={"lmcache": "patched"}):
        assert adapter(socket, **PATIENT).look_up(keys) == [False]
    assert adapter(socket, **PATIENT).look_up(keys) == [True]


@pytest.mark.parametrize(
    "difference",
    [
        {"model_name": "model", "cache_salt": ""},
        {"model_name": "model"},  # A request can bring any salt.
        {"cache_salt": "tenant"},
        {"chunk_hash": bytes(8)},
    ],
    ids=str,
)
def test_keys_that_do_not_name_the_weights_are_refused(cluster, adapter, caplog, key, difference):
    keys = [replace(each, **difference) for each in chunk_keys(1, key)]
    chunks = torch.randn(1, 1024)
    assert adapter(cluster.owners[0].socket, benchmark=True, **PATIENT).store(keys, chunks)
    serving = adapter(cluster.owners[0].socket, **PATIENT)
    assert serving.look_up(keys) == serving.load(keys, chunks) == [False]
    assert not serving.store(keys, chunks)
    assert "Give vLLM the NamedLMCacheConnector" in caplog.text


def test_only_adapters_with_one_encoding_share_chunks(cluster, adapter, key):
    def encoding(kind, **more):
        beside = {"serde": {"type": "fp8", "fp8_dtype": kind}} if kind else {}
        return adapter(cluster.owners[0].socket, beside=beside | more, **PATIENT)

    keys = chunk_keys(1, key)
    assert encoding("float8_e4m3fn").store(keys, torch.randn(1, 1024))
    assert encoding("float8_e5m2").look_up(keys) == encoding(None).look_up(keys) == [False]
    assert encoding("float8_e4m3fn", shared=True).look_up(keys) == [True]


def test_an_adapter_whose_servers_settings_are_not_in_sight_is_refused(cluster):
    """As one that is added to a running server."""
    spec = json.dumps(documented_config("lmcache", cluster.owners[0].socket))
    (config,) = parse_args_to_l2_adapters_config(argparse.Namespace(l2_adapter=[spec])).adapters
    with (
        mock.patch.object(storage_manager, "resolve_l1_affinity"),
        pytest.raises(ValueError, match="cannot see how this LMCache server encodes"),
    ):
        storage_manager.StorageManager._build_l2_adapter(mock.MagicMock(), config)


def _start_cache_server(socket, mp_config):
    """In place of LMCache's function of this name, as far as its storage."""
    spec = json.dumps(documented_config("lmcache", socket, **PATIENT))
    flags = ["--l1-size-gb", "0.1", "--eviction-policy", "LRU", "--l2-adapter", spec]
    return storage_manager.StorageManager(parse_args(flags))


def test_a_server_that_takes_chunks_from_peers_is_refused(cluster):
    config = MPServerConfig(p2p_config=P2PConfig(advertise_url="127.0.0.1:1"))
    with pytest.raises(ValueError, match="from its peers"):
        _start_cache_server(cluster.owners[0].socket, config).close()


@pytest.mark.parametrize("call", ["clear", "delete_l1_keys"])
def test_force_frees_no_memory_that_a_save_has_yet_to_read(cluster, key, call):
    keys, began, may_go = chunk_keys(1, key), threading.Event(), threading.Event()
    layout = MemoryLayoutDesc([torch.Size([1024])], [torch.float32])

    def save(*_):
        began.set()
        return [may_go.wait(PATIENCE)]

    with (
        mock.patch.object(BlockCache, "save", save),
        closing(_start_cache_server(cluster.owners[0].socket, MPServerConfig())) as storage,
    ):
        (chunk,) = storage.reserve_write(keys, layout).values()
        address = chunk.data_ptr
        storage.finish_write(keys, dict.fromkeys(keys, storage._l1_managers[0].l1_manager_id))
        assert began.wait(PATIENCE)
        getattr(storage, call)(*([] if call == "clear" else [keys]), force=True)
        (other,) = storage.reserve_write(chunk_keys(1, "other"), layout).values()
        may_go.set()
        assert other.data_ptr != address


def test_the_largest_chunks(start_cluster, adapter):
    cluster = start_cluster(owners=3, pool_mib=512)
    keys, chunks = chunk_keys(8, "large"), torch.randn(8, 32 * MIB // 4)
    assert adapter(cluster.owners[0].socket, **PATIENT).store(keys, chunks)
    loaded = torch.zeros_like(chunks)
    assert all(adapter(cluster.owners[2].socket, **PATIENT).load(keys, loaded))
    assert torch.equal(loaded, chunks)


def test_what_failed_to_load_is_saved_again(cluster, adapter, key):
    keys, chunks = chunk_keys(2, key), torch.randn(2, 1024)
    assert adapter(cluster.owners[0].socket, **PATIENT).store(keys, chunks)
    second = adapter(cluster.owners[3].socket, **PATIENT)
    with unanswered_loads():
        assert second.load(keys, chunks.clone()) == [False, False]
    assert second.store(keys, chunks)


def test_a_store_that_is_down_is_a_miss_until_it_is_back(start_cluster, adapter):
    cluster = start_cluster()
    owner = cluster.owners[0]
    keys, chunks = chunk_keys(2, "model"), torch.randn(2, 1024)
    assert adapter(cluster.owners[1].socket, **PATIENT).store(keys, chunks)

    def assert_misses(engine):
        assert not engine.store(chunk_keys(2, "new"), chunks)
        assert engine.look_up(keys) == engine.load(keys, chunks.clone()) == [False, False]

    started_before = adapter(owner.socket, **HASTY)
    with frozen(owner):
        assert_misses(started_before)
    owner.kill()
    started_during = adapter(owner.socket, **HASTY)
    assert_misses(started_during)

    owner.restart()
    for engine in (started_before, started_during):
        wait_until(lambda engine=engine: all(engine.load(keys, chunks.clone())), "it hits again")
