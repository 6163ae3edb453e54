"""SGLang's own HiCacheController, with its threads and pools on the CPU, loads the backend."""

import logging
import os
import subprocess
import sys
import threading
import uuid
from array import array
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest
import torch
from sglang.srt.disaggregation.kv_events import BlockStored
from sglang.srt.environ import envs
from sglang.srt.layers.rotary_embedding.rope_variant import Phi3LongRoPEScaledRotaryEmbedding
from sglang.srt.managers import mm_schedule
from sglang.srt.managers.cache_controller import HiCacheController
from sglang.srt.managers.io_struct import (
    BeginWeightUpdateReqInput,
    ClearHiCacheReqInput,
    EndWeightUpdateReqInput,
    FlushCacheReqInput,
    RpcReqInput,
)
from sglang.srt.managers.req import Req
from sglang.srt.managers.req_types import (
    Modality,
    MultimodalDataItem,
    MultimodalInputFormat,
    MultimodalInputs,
)
from sglang.srt.managers.scheduler import Scheduler
from sglang.srt.managers.scheduler_components.weight_updater import SchedulerWeightUpdaterManager
from sglang.srt.mem_cache.allocator import TokenToKVPoolAllocator
from sglang.srt.mem_cache.device_pool_info import MambaStateBufferInfo
from sglang.srt.mem_cache.hicache_storage import (
    HiCacheStorageExtraInfo,
    PoolHitPolicy,
    PoolName,
    PoolTransfer,
)
from sglang.srt.mem_cache.hybrid_cache.hybrid_cache_controller import HybridCacheController
from sglang.srt.mem_cache.memory_pool import MHATokenToKVPool
from sglang.srt.mem_cache.pool_host.mamba import MambaPoolHost
from sglang.srt.mem_cache.pool_host.mha import MHATokenToKVPoolHost
from sglang.srt.mem_cache.storage_events import StorageEventReducer, page_rows
from sglang.srt.plugins import load_plugins
from sglang.srt.runtime_context import get_context, get_parallel
from sglang.srt.sampling.sampling_params import SamplingParams
from transformers import LlamaConfig

from engines import HASTY, PATIENT, documented_config, frozen, unanswered_loads
from harness import PATIENCE, ROOT, running, wait_until
from poolkv.integrations import _judged
from poolkv.integrations._cache import Deadline
from poolkv.integrations._digest import Weights
from poolkv.integrations.differences import differences, read_facts
from poolkv.integrations.sglang import PoolKVStorage
from poolkv.integrations.sglang import weights as sglang_weights
from poolkv.integrations.sglang.inputs import mend_salt

PAGE = 16
LAYERS = 3
PAGES = 130  # More than one of SGLang's batches.
CAPACITY = 2 * PAGES * PAGE
PROMPT = array("q", range(PAGES * PAGE))


def host_pool(layout, dtype=torch.bfloat16, heads=2):
    device = MHATokenToKVPool(CAPACITY, PAGE, dtype, heads, 128 // heads, LAYERS, "cpu", False)
    host = MHATokenToKVPoolHost(
        device.get_device_pool_infos()[0].buffer_info,
        host_to_device_ratio=2,
        host_size=0,
        page_size=PAGE,
        layout=layout,
        pin_memory=False,
        device_capacity_tokens=CAPACITY,
        start_layer=0,
        end_layer=LAYERS,
    )
    host.kv_buffer.normal_()
    return device, host


def runner_of(weights, hf_config):
    layer = torch.nn.Module()
    layer.weight = torch.nn.Parameter(torch.tensor(list(weights.encode())), False)
    config = SimpleNamespace(hf_config=hf_config, context_len=hf_config.max_position_embeddings)
    config.is_encoder_decoder = False
    runner = mock.Mock(model=layer, model_config=config)
    runner.weight_updater.load_rejection.return_value = None
    runner.weight_updater.end_weight_update.return_value = None
    return runner


class ModelAlone:
    """In place of the methods of SGLang's scheduler that poolkv's plugin hooks."""

    def __init__(self, weights, path="here", draft=None, rotation=None, **config):
        self.runner = runner_of(weights, LlamaConfig(name_or_path=path, **config))
        self.runner.model.rotation = rotation
        drafts = [("draft", runner_of(draft, LlamaConfig()))] if draft else []
        self.weight_updater = SchedulerWeightUpdaterManager(
            tp_worker=SimpleNamespace(weight_update_runners=lambda: [("target", self.runner)]),
            draft_worker=SimpleNamespace(weight_update_runners=lambda: drafts),
            memory_saver_adapter=None,
            flush_cache=self.flush_cache,
            is_fully_idle=None,
            scheduler=mock.Mock(),
        )
        self.pause_state = SimpleNamespace(paused=False)
        self.flush_cache()

    def _process_input_request(self, request):
        {
            BeginWeightUpdateReqInput: self.weight_updater.begin_weight_update,
            EndWeightUpdateReqInput: self.weight_updater.end_weight_update,
            FlushCacheReqInput: lambda _: self.flush_cache(),
            RpcReqInput: lambda _: self.runner.model.weight.data.add_(request.parameters["add"]),
        }[type(request)](request)

    def flush_cache(self):
        return True

    def ingest_requests(self):
        pass

    def run_batch(self):
        pass


def add_to_weights(amount):
    return RpcReqInput(method="add", parameters={"add": amount})


class Rank:
    """Does to a controller what SGLang's scheduler does."""

    def __init__(self, config, layout="page_first", tp_rank=0):
        device, self.pool = host_pool(layout)
        ranks = {"tp_rank": tp_rank, "attn_tp_rank": tp_rank, "pp_rank": 0, "attn_dcp_rank": 0}
        group = SimpleNamespace(world_size=2)
        with get_parallel().override(
            tp_group=group, tp_size=2, attn_tp_size=2, moe_tp_size=2, **ranks
        ):
            self.controller = HiCacheController(
                TokenToKVPoolAllocator(CAPACITY, torch.bfloat16, "cpu", device, False),
                self.pool,
                PAGE,
                torch.distributed.group.WORLD,
                threading.Event(),
                storage_backend="dynamic",
                model_name="model",
                storage_backend_extra_config=config,
            )
        self.backend = self.controller.storage_backend

    def pages_at(self, indices):
        return [self.pool.get_data_page(int(index)).clone() for index in indices[::PAGE]]

    def start_backup(self, tokens=PROMPT):
        indices = self.pool.alloc(len(tokens))
        hashes = self.controller.get_hash_str(tokens, None, PAGE)
        self.controller.write_storage(indices, tokens, hashes)
        return indices

    def finish_backup(self, indices):
        def is_done():
            self.scheduler.ingest_requests()
            return not self.controller.ack_backup_queue.empty()

        wait_until(is_done, "the backup has ended")
        return self.pages_at(indices[: self.controller.ack_backup_queue.get().completed_tokens])

    def back_up(self):
        return self.finish_backup(self.start_backup())

    def prefetch(self, tokens=PROMPT):
        self.controller.prefetch("request", tokens)
        operation = self.controller.prefetch_hit_queue.get(timeout=PATIENCE)
        if operation.storage_hit_count == 0:
            return []
        self.pool.alloc(3 * PAGE)  # So that the pages land elsewhere than they came from.
        operation.host_indices = self.pool.alloc(operation.storage_hit_count)
        self.controller.prefetch_buffer.put(operation)
        completed = 0
        while not (ack := self.controller.ack_prefetch_queue.get(timeout=PATIENCE)).completed_req:
            completed = ack.completed_tokens
        return self.pages_at(operation.host_indices[:completed])


@contextmanager
def in_sglang(folder, store, rank=0, ranks=1):
    torch.distributed.init_process_group("gloo", store=store, rank=rank, world_size=ranks)
    methods = {name: each for name, each in vars(ModelAlone).items() if callable(each)}
    group = SimpleNamespace(world_size=ranks, cpu_group=None)
    sizes = dict.fromkeys(("tp_size", "attn_tp_size", "moe_tp_size"), ranks)
    with (
        get_context().override_server_args(enable_hierarchical_cache=True, model_path=folder),
        get_parallel().override(tp_group=group, **sizes),
        mock.patch.multiple(Scheduler, **methods),
    ):
        load_plugins()
        yield
    torch.distributed.destroy_process_group()


@pytest.fixture(scope="module", autouse=True)
def sglang_process(tmp_path_factory):
    with in_sglang(str(tmp_path_factory.mktemp("model")), torch.distributed.HashStore()):
        yield


def with_arguments(**arguments):
    own = {"enable_hierarchical_cache": True, "model_path": str(Path(__file__).parent)}
    return get_context().override_server_args(**own | arguments)


@pytest.fixture
def rank(key):
    """The ranks of one test share a process, and so the weights of the last to start."""

    def start(owner, settings=PATIENT, model=(), at_launch=False, **options):
        sglang_weights.watcher.is_wanted = True  # A real scheduler makes its backend as it starts.
        scheduler = Scheduler(**{"weights": key, **dict(model)})
        with mock.patch.object(
            sglang_weights.watcher, "scheduler", None if at_launch else scheduler
        ):
            started = Rank(documented_config("sglang", owner.socket, **settings), **options)
        started.scheduler = scheduler
        stack.callback(started.controller.detach_storage_backend)
        return started

    with ExitStack() as stack:
        yield start


@pytest.mark.parametrize(
    ("layout", "interface_v1"),
    [("page_first", 1), ("page_first_direct", 1), ("layer_first", 1), ("page_first", 0)],
)
def test_pages_backed_up_on_one_owner_are_prefetched_on_another(
    cluster, rank, layout, interface_v1
):
    settings = {**PATIENT, "interface_v1": interface_v1}
    saved = rank(cluster.owners[0], settings, layout=layout).back_up()
    loaded = rank(cluster.owners[3], settings, layout=layout).prefetch(PROMPT + PROMPT[:PAGE])
    assert len(saved) == len(loaded) == PAGES
    assert all(map(torch.equal, saved, loaded))


@pytest.mark.parametrize("interface_v1", [0, 1])
def test_a_backup_that_has_no_credit_is_shed_and_the_next_is_saved(cluster, rank, interface_v1):
    server = rank(cluster.owners[0], {**PATIENT, "interface_v1": interface_v1})
    with mock.patch.object(server.backend._cache, "has_credit", return_value=False):
        assert server.back_up() == []
    assert server.prefetch() == []
    assert len(server.back_up()) == PAGES


def test_models_ranks_and_layouts_are_kept_apart(cluster, rank):
    owner = cluster.owners[0]
    assert len(rank(owner).back_up()) == PAGES
    assert len(rank(owner, model={"path": "elsewhere"}).prefetch()) == PAGES
    for difference in (
        {"model": {"weights": "other"}},
        {"model": {"rms_norm_eps": 0.5}},
        {"tp_rank": 1},
        {"layout": "layer_first"},
    ):
        assert rank(owner, **difference).prefetch() == []


def test_a_draft_models_weights_are_in_the_name(cluster, rank):
    def start(draft):
        return rank(cluster.owners[0], model={"draft": draft})

    assert len(start("old").back_up()) == len(start("old").prefetch()) == PAGES
    assert start("new").prefetch() == []


def test_remote_code_is_in_the_name(cluster, rank, tmp_path):
    def start(code):
        (tmp_path / "config.json").write_text('{"auto_map": {"AutoModel": "remote.Model"}}')
        (tmp_path / "remote.py").write_text(code)
        with get_context().override_server_args(
            model_path=str(tmp_path), trust_remote_code=True, enable_hierarchical_cache=True
        ):
            return rank(cluster.owners[0])

    assert len(start("old").back_up()) == len(start("old").prefetch()) == PAGES
    assert start("new").prefetch() == []


def test_a_rank_misses_if_only_anothers_weights_differ(cluster, rank):
    def start_beside(other):
        gather = "_gather_from_ranks"
        with mock.patch.object(sglang_weights, gather, lambda own: [own, other]):
            return rank(cluster.owners[0])

    assert len(start_beside("old").back_up()) == len(start_beside("old").prefetch()) == PAGES
    assert start_beside("new").prefetch() == []


def test_after_an_update_it_stays_out_of_the_pool_until_a_flush(cluster, rank):
    updated = rank(cluster.owners[0])
    updated.scheduler.run_batch()
    updated.scheduler._process_input_request(add_to_weights(1))
    assert updated.back_up() == []
    updated.scheduler._process_input_request(FlushCacheReqInput())
    saved = updated.back_up()

    peer = rank(cluster.owners[3])
    assert peer.prefetch() == []
    peer.scheduler._process_input_request(BeginWeightUpdateReqInput())
    peer.scheduler._process_input_request(add_to_weights(1))
    peer.scheduler._process_input_request(FlushCacheReqInput())
    assert peer.prefetch() == [], "the update has not ended"
    peer.scheduler._process_input_request(EndWeightUpdateReqInput())
    loaded = peer.prefetch()
    assert len(saved) == len(loaded) == PAGES
    assert all(map(torch.equal, saved, loaded))


def test_backups_wait_for_a_check_and_one_serves_them_all(cluster, rank):
    server = rank(cluster.owners[0])
    server.scheduler.run_batch()
    backups = [server.start_backup(PROMPT[: pages * PAGE]) for pages in (1, 2, 3)]
    assert server.prefetch() == []
    with mock.patch.object(sglang_weights, "Weights", wraps=Weights) as digests:
        assert len(server.finish_backup(backups[0])) == 1
        server.scheduler.run_batch()
        assert [len(server.finish_backup(each)) for each in backups[1:]] == [2, 3]
    assert digests.call_count == 1


def test_nothing_is_saved_after_a_write_that_comes_with_no_request(cluster, rank, caplog):
    written = rank(cluster.owners[0])
    written.scheduler.run_batch()
    written.scheduler.runner.model.weight.numpy()[...] += 1  # Nothing counts this.
    written.scheduler.run_batch()
    assert written.back_up() == []
    assert "the weights changed unannounced" in caplog.text
    assert rank(cluster.owners[3]).prefetch() == []


def test_pages_of_such_a_write_stay_out_after_a_request_has_undone_it(cluster, rank):
    written = rank(cluster.owners[0])
    written.scheduler.runner.model.weight.numpy()[...] += 1  # Nothing counts this.
    written.scheduler.run_batch()
    written.scheduler._process_input_request(add_to_weights(-1))
    assert written.back_up() == []
    written.scheduler._process_input_request(FlushCacheReqInput())
    written.scheduler.run_batch()
    assert len(written.back_up()) == PAGES


def test_nothing_is_saved_after_an_undone_write_that_torch_has_counted(cluster, rank):
    written = rank(cluster.owners[0])
    written.scheduler.runner.model.weight.add_(1)
    written.scheduler.run_batch()
    written.scheduler.runner.model.weight.sub_(1)
    assert written.back_up() == []
    written.scheduler._process_input_request(FlushCacheReqInput())
    written.scheduler.run_batch()
    assert len(written.back_up()) == PAGES


def test_nothing_is_saved_after_a_write_that_is_undone_before_the_next_check(cluster, rank):
    written = rank(cluster.owners[0])
    written.scheduler.runner.model.weight.data.add_(1)
    written.scheduler.run_batch()
    written.scheduler.runner.model.weight.data.sub_(1)
    assert written.back_up() == []


def test_a_write_to_one_rank_stops_the_backups_of_another(cluster, tmp_path):
    command = [sys.executable, Path(__file__).with_name("sglang_two_ranks.py")]
    own = {"PYTHONPATH": str(ROOT / "tests"), "GLOO_SOCKET_IFNAME": "lo"}
    options = {"env": os.environ | own, "stdout": subprocess.PIPE}
    with (
        running(*command, 0, tmp_path, cluster.owners[0].socket, **options) as first,
        running(*command, 1, tmp_path, cluster.owners[0].socket, **options),
    ):
        assert f"backed up: {PAGES} 0" in first.communicate(timeout=5 * PATIENCE)[0]


def test_a_paused_server_hears_of_the_end_of_a_backup_that_had_waited(cluster, rank):
    server = rank(cluster.owners[0])
    server.scheduler.run_batch()
    server.start_backup()
    acks, ended = server.controller.ack_backup_queue, []
    server.scheduler.pause_state.paused = True
    server.scheduler.tree_cache = SimpleNamespace(
        transfers_in_flight=lambda: not ended,
        check_hicache_events=lambda: acks.empty() or ended.append(acks.get()),
    )
    wait_until(lambda: server.scheduler.ingest_requests() or ended, "the cache could be flushed")


def test_a_backup_that_waits_for_a_check_does_not_hold_up_a_detach(cluster, rank):
    server = rank(cluster.owners[0])
    server.scheduler.run_batch()
    server.start_backup()
    wait_until(server.controller.backup_queue.empty, "the backup waits")
    server.controller.detach_storage_backend()
    assert rank(cluster.owners[3]).prefetch() == []


@pytest.mark.parametrize(
    "argument",
    [
        {"enable_lora": True},
        {"enable_eplb": True},
        {"kt_weight_path": "experts"},
        {"enable_paged_experts": True},
        {"load_format": "expert_pack"},
        {"engram_config": {"placement": "cpu"}},
        {"engram_config": SimpleNamespace(placement="gpu", replication="group_shards")},
        {"disaggregation_mode": "decode"},
    ],
    ids=str,
)
def test_weights_that_it_cannot_name_are_refused(cluster, rank, argument):
    config = rank(cluster.owners[0]).controller.storage_config
    with get_context().override_server_args(**argument), pytest.raises(ValueError, match="name"):
        PoolKVStorage(config)


@pytest.mark.parametrize("flag", ["enable_return_indexer_topk", "enable_return_routed_experts"])
def test_answers_that_only_a_forward_pass_gives_are_refused(cluster, rank, flag):
    config = rank(cluster.owners[0]).controller.storage_config
    refused = pytest.raises(ValueError, match="false ones")
    with get_context().override_server_args(**{flag: True}), refused:
        PoolKVStorage(config)


def test_positions_that_a_client_brings_are_in_the_salt():
    def salt_of(kind, shift=0, given=None):
        request = Req("any", "", array("q", range(40)), SamplingParams(), cache_salt=given)
        if kind:
            item = MultimodalDataItem(modality=Modality.IMAGE, format=kind, offsets=[(30, 33)])
            item.feature = torch.ones(4)
            positions = torch.arange(40).expand(3, -1) + shift
            request.extend_image_inputs(MultimodalInputs([item], mrope_positions=positions))
        for _ in range(2):  # As when it is queued again.
            mend_salt(request)
        return request._user_cache_salt

    brought = MultimodalInputFormat.PROCESSOR_OUTPUT
    assert salt_of(None) is salt_of(MultimodalInputFormat.NORMAL) is None
    assert salt_of(brought) == salt_of(brought) != salt_of(brought, shift=100) is not None
    assert salt_of(None, given=salt_of(brought)) != salt_of(brought)


def test_rows_that_a_client_brings_shift_no_other_requests_picture(cluster, rank, monkeypatch):
    rank(cluster.owners[0])
    monkeypatch.setattr(mm_schedule, "embedding_cache", None)
    mm_schedule.init_mm_embedding_cache(1 << 20)

    def request(value, rows, kind=MultimodalInputFormat.PROCESSOR_OUTPUT):
        item = MultimodalDataItem(modality=Modality.IMAGE, format=kind, offsets=[(0, 3)])
        item.feature = torch.full((rows, 2), float(value))
        item.set_pad_value()
        return mm_schedule.PerImageRequestInfo(value, [item], item.offsets, 0, 4)

    def encoder(items):
        return torch.cat([each.feature for each in items])[: 4 * len(items)]

    batch = [request(1, 6), request(2, 4, MultimodalInputFormat.NORMAL), request(3, 4)]
    encoded = mm_schedule._batch_encode_per_image_misses(encoder, batch, torch.device("cpu"))
    values = [encoded[each.items[0].cache_key, 4].unique().tolist() for each in batch]
    assert values == [[1], [2], [3]]


def test_streaming_sessions_are_refused(cluster, rank):
    config = rank(cluster.owners[0]).controller.storage_config
    refused = pytest.raises(ValueError, match="--enable-streaming-session")
    with get_context().override_server_args(enable_streaming_session=True), refused:
        PoolKVStorage(config)


def test_a_model_that_rotates_by_the_longest_request_is_refused(cluster, rank):
    short, long = [1.0] * 4, [2.0] * 4
    rotation = Phi3LongRoPEScaledRotaryEmbedding(8, 8, 64, 16, 100, True, torch.float, short, long)

    def first_key(*positions):
        ones = torch.ones(len(positions), 8)
        return rotation(torch.tensor(positions), ones, ones)[1][0]

    assert first_key(3).equal(first_key(3, 15))
    assert not first_key(3).equal(first_key(3, 17))
    model = {"rotation": rotation, "max_position_embeddings": 16}
    config = rank(cluster.owners[0], model=model).controller.storage_config
    with pytest.raises(ValueError, match="--context-length 16"):
        rank(cluster.owners[0], model=model | {"max_position_embeddings": 64})
    with pytest.raises(ValueError, match="--context-length 16"):
        PoolKVStorage(config)  # As when it is attached to a server that runs.


def test_images_whose_tokens_see_each_other_are_refused(cluster, rank):
    started = rank(cluster.owners[0])
    runner, config = started.scheduler.runner, started.controller.storage_config
    runner.model.prepare_attn_masks = mock.Mock()  # As in Gemma 3 and 4.
    runner.model_config.is_multimodal = True
    with pytest.raises(ValueError, match="--disable-multimodal"):
        PoolKVStorage(config)
    runner.model_config.is_multimodal = False
    PoolKVStorage(config).close()


def test_a_pool_that_hands_out_only_a_part_of_a_page_is_refused(cluster, rank):
    _, pool = host_pool("page_first_direct")
    pool.size_per_token += 12  # As for scales that lie elsewhere.
    with pytest.raises(ValueError, match="only a part"):
        rank(cluster.owners[0]).backend.register_mem_pool_host(pool)


def test_a_page_may_come_as_pieces_that_each_have_several_parts(cluster, rank):
    whole = MHATokenToKVPoolHost.get_page_buffer_meta

    def in_parts(pool, indices):
        addresses, sizes = whole(pool, indices)
        return [[each, each + 64] for each in addresses], [[64, each - 64] for each in sizes]

    settings = PATIENT | {"interface_v1": 1}
    with mock.patch.object(MHATokenToKVPoolHost, "get_page_buffer_meta", in_parts):
        saved = rank(cluster.owners[0], settings).back_up()
        loaded = rank(cluster.owners[3], settings).prefetch()
    assert len(loaded) == PAGES
    assert all(map(torch.equal, saved, loaded))


def finds_what_another_saved(config, pool_name, pool=None, arguments=None, **differences):
    weights = str(uuid.uuid4())
    page = [PoolTransfer(pool_name, torch.arange(PAGE), keys=["page"])]
    with with_arguments():
        Scheduler(weights)
    writer = PoolKVStorage(config)
    writer.register_mem_host_pool_v2(host_pool("page_first")[1], pool_name)
    assert writer.batch_set_v2(page) == {pool_name: [True]}
    pool = host_pool("page_first", **(pool or {}))[1]
    with with_arguments(**(arguments or {})):
        Scheduler(weights)
        reader = PoolKVStorage(replace(config, **differences))
        reader.register_mem_host_pool_v2(pool, pool_name)
    return reader.batch_get_v2(page) == {pool_name: [True]}


def test_ranks_share_the_targets_pages_but_not_a_draft_models_heads(cluster, rank):
    config = replace(rank(cluster.owners[0]).controller.storage_config, rank_replicated=True)
    assert finds_what_another_saved(config, PoolName.KV, tp_rank=1)
    for split in (PoolName.DRAFT, PoolName.DRAFT_SWA, PoolName.MAMBA):
        assert finds_what_another_saved(config, split)
        assert not finds_what_another_saved(config, split, tp_rank=1)
    assert PoolKVStorage.rank_keyed_mha_drafts, "or no rank but the first would back its own up"


def test_all_that_decides_a_pages_bytes_is_in_its_key(cluster, rank):
    config = rank(cluster.owners[0]).controller.storage_config
    assert finds_what_another_saved(config, PoolName.DRAFT, dp_rank=1)
    for difference in (
        {"pool": {"dtype": torch.float16}},
        {"pool": {"heads": 1}},
        {"arguments": {"speculative_draft_model_quantization": "fp8"}},
        {"arguments": {"kv_cache_dtype": "fp8_e5m2"}},
        {"arguments": {"quantization": "fp8"}},
        {"arguments": {"mamba_ssm_dtype": "float16"}},
        {"arguments": {"training_free_loop": '{"start": 0, "end": 2, "k": 4}'}},
        {"arguments": {"attention_backend": "triton"}},
        {"pp_rank": 1, "pp_size": 2},
    ):
        assert not finds_what_another_saved(config, PoolName.DRAFT, **difference), difference


def test_servers_share_though_their_harmless_arguments_differ(cluster, rank):
    config = rank(cluster.owners[0]).controller.storage_config
    arguments = {"port": 1, "random_seed": 2, "mem_fraction_static": 0.3, "log_level": "debug"}
    assert finds_what_another_saved(config, PoolName.KV, arguments=arguments)


def test_sglangs_variables_are_in_the_name_unless_they_are_harmless(cluster, rank):
    assert len(rank(cluster.owners[0]).back_up()) == PAGES
    with envs.SGLANG_CACHE_DIR.override("/elsewhere"):
        assert len(rank(cluster.owners[0]).prefetch()) == PAGES
    with envs.SGLANG_SIMULATE_UNIFORM_EXPERTS.override(True):
        assert rank(cluster.owners[0]).prefetch() == []


def test_a_variable_that_nobody_has_judged_is_in_the_name(cluster, rank, monkeypatch):
    assert len(rank(cluster.owners[0]).back_up()) == PAGES
    monkeypatch.setenv("WAVE_DUMP_MLIR", "0")
    assert len(rank(cluster.owners[0]).prefetch()) == PAGES
    harmless = _judged._harmless("sglang") - {"WAVE_DUMP_MLIR"}
    monkeypatch.setattr(_judged, "_harmless", lambda _: harmless)
    assert rank(cluster.owners[0]).prefetch() == []


def test_a_variable_that_only_a_layer_reads_is_in_the_name(cluster, rank, monkeypatch):
    assert len(rank(cluster.owners[0]).back_up()) == PAGES
    monkeypatch.setenv("SGLANG_PORT_30000_TCP_ADDR", "a service of Kubernetes")
    monkeypatch.setenv("sglang_own_pod_name".upper(), "nothing reads this")
    assert len(rank(cluster.owners[0]).prefetch()) == PAGES
    monkeypatch.setenv("SGLANG_USE_FIA_NZ", "1")
    assert rank(cluster.owners[0]).prefetch() == []


def test_a_pools_second_transfer_does_not_hide_the_failure_of_its_first(cluster, rank, chain):
    backend = rank(cluster.owners[0]).backend
    backend.register_mem_host_pool_v2(host_pool("page_first")[1], PoolName.SWA)
    lost, saved = (
        PoolTransfer(PoolName.SWA, torch.arange(PAGE), keys=[each]) for each in chain[:2]
    )
    assert backend.batch_set_v2([saved]) == {PoolName.SWA: [True]}
    assert backend.batch_get_v2([lost, saved]) == {PoolName.SWA: [False]}


def test_cross_attention_is_refused(cluster, rank):
    started = rank(cluster.owners[0])
    started.scheduler.runner.model_config.is_encoder_decoder = True
    with pytest.raises(ValueError, match="such as Mllama"):
        PoolKVStorage(started.controller.storage_config)


def answer_of(scheduler):
    sent = scheduler.send_control_output = mock.Mock()
    wait_until(lambda: scheduler.ingest_requests() or sent.called, "it answers", 2 * PATIENCE)
    return sent.call_args.args[0]


def test_a_clear_does_not_wait_for_the_store_on_the_schedulers_thread(cluster, rank):
    server, may_end = rank(cluster.owners[0]), threading.Event()
    server.scheduler.tree_cache = mock.Mock(cache_controller=server.controller)
    server.scheduler.send_control_output = mock.Mock(side_effect=AssertionError)
    server.backend.clear_namespace = lambda: may_end.wait(PATIENCE)
    assert server.scheduler.clear_hicache_storage_wrapped(ClearHiCacheReqInput()) is None
    server.scheduler.ingest_requests()
    may_end.set()
    assert answer_of(server.scheduler).success


def test_a_mamba_state_is_not_read_as_another_type(cluster, rank):
    backend = rank(cluster.owners[0]).backend
    state = [PoolTransfer(PoolName.MAMBA, torch.tensor([1]), keys=["a prefix"])]

    def register(dtype):
        buffers = MambaStateBufferInfo(
            temporal=torch.zeros(2, 4, 4, 64, 64, dtype=dtype),
            conv=(torch.zeros(2, 4, 256, 3, dtype=torch.bfloat16),),
        )
        pool = MambaPoolHost(
            buffers, 2, 0, device_capacity=4, pin_memory=False, layout="page_first"
        )
        backend.register_mem_host_pool_v2(pool, PoolName.MAMBA)

    register(torch.bfloat16)
    assert backend.batch_set_v2(state) == backend.batch_get_v2(state) == {PoolName.MAMBA: [True]}
    register(torch.float16)
    assert backend.batch_get_v2(state) == {PoolName.MAMBA: [False]}


def test_clearing_is_not_reported_as_done(cluster, rank):
    server = rank(cluster.owners[0])
    assert not HybridCacheController.clear_storage_backend(server.controller)
    scheduler = server.scheduler
    scheduler.enable_hierarchical_cache = True
    scheduler.tree_cache = mock.Mock(cache_controller=server.controller)
    scheduler.clear_hicache_storage_wrapped(ClearHiCacheReqInput())
    assert not answer_of(scheduler).success
    server.controller.detach_storage_backend()
    assert scheduler.clear_hicache_storage_wrapped(ClearHiCacheReqInput()).success


def test_a_sliding_window_limits_the_prefix(cluster, rank, chain):
    writer, reader = rank(cluster.owners[0]), rank(cluster.owners[3])
    source, target = host_pool("page_first")[1], host_pool("page_first")[1]
    writer.backend.register_mem_host_pool_v2(source, PoolName.SWA)
    reader.backend.register_mem_host_pool_v2(target, PoolName.SWA)
    indices = torch.arange(2 * PAGE)
    window = PoolTransfer(
        PoolName.SWA, indices, keys=chain[3:5], hit_policy=PoolHitPolicy.TRAILING_PAGES
    )
    assert all(writer.backend.batch_set_v1(chain, torch.arange(8 * PAGE)))
    assert writer.backend.batch_set_v2([window]) == {PoolName.SWA: [True, True]}

    found = reader.backend.batch_exists_v2(chain, [window])
    assert (found.kv_hit_pages, found.restorable_prefix_pages) == (5, [5])
    assert reader.backend.batch_get_v2([window]) == {PoolName.SWA: [True, True]}
    assert torch.equal(target.kv_buffer[:, indices], source.kv_buffer[:, indices])


def test_what_failed_to_load_is_saved_again(cluster, rank):
    assert len(rank(cluster.owners[0]).back_up()) == PAGES
    second = rank(cluster.owners[3])
    with unanswered_loads():
        assert second.prefetch() == []
    assert len(second.back_up()) == PAGES


def test_a_store_that_is_down_is_a_miss(start_cluster, rank):
    cluster = start_cluster()
    owner = cluster.owners[0]
    assert len(rank(cluster.owners[1]).back_up()) == PAGES

    started_before = rank(owner, HASTY)
    with frozen(owner):
        assert started_before.back_up() == started_before.prefetch() == []
    owner.kill()
    started_during = rank(owner, HASTY)
    assert started_during.back_up() == started_during.prefetch() == []
    assert started_before.controller.dead_storage_workers() == []


def test_a_page_is_published_while_this_hosts_pool_has_it_from_every_rank(cluster, rank):
    with with_arguments(kv_events_config='{"publisher": "zmq"}'):
        assert not rank(cluster.owners[0]).backend.publishes_kv_events, "SGLang would refuse it"
        ranks = [rank(cluster.owners[0], tp_rank=each, at_launch=True) for each in (0, 1)]
    first, second = (each.backend for each in ranks)
    assert first.publishes_kv_events
    pages = {
        "a": BlockStored([1], None, [7], PAGE, None),
        "b": BlockStored([2], 1, [8], PAGE, None),
    }
    reducer, picture = StorageEventReducer(first.kv_event_shard_count), {}

    def wait_for(*keys):
        def agrees():
            rows = {second.kv_event_shard: page_rows(second.take_kv_events())}
            own = first.take_kv_events() if first.pending_kv_events() else []
            for event in reducer.update(rows, local_shard=first.kv_event_shard, local_events=own):
                picture[event.block_hashes[0]] = isinstance(event, BlockStored) and event
            expected = [msgspec.structs.replace(pages[key], medium="EXTERNAL") for key in keys]
            return [*filter(None, map(picture.get, (1, 2)))] == expected

        wait_until(agrees, f"a router knows of {keys}")

    described = HiCacheStorageExtraInfo(extra_info={"kv_event_metadata": pages})
    for server, keys in zip(ranks, (["a", "b"], ["a"]), strict=True):
        assert all(
            server.backend.batch_set_v1(keys, server.pool.alloc(len(keys) * PAGE), described)
        )
    wait_for("a")
    assert all(second.batch_set_v1(["b"], ranks[1].pool.alloc(PAGE), described))
    wait_for("a", "b")
    picture.clear()
    ranks[1].scheduler.flush_cache()
    wait_for("a", "b")
    assert all(second._cache.delete(second._names(["b"]), Deadline(PATIENCE)))
    wait_for("a")


def test_only_a_request_to_the_endpoint_clears_its_namespace(cluster, rank, key):
    settings = PATIENT | {"namespace": key}
    server = rank(cluster.owners[0], settings)
    server.back_up()
    # As when a server changes its role.
    assert not HybridCacheController.clear_storage_backend(server.controller)
    server.scheduler.flush_cache()
    assert len(server.prefetch()) == PAGES
    server.scheduler.tree_cache = cache = mock.Mock(cache_controller=server.controller)
    server.scheduler.clear_hicache_storage_wrapped(ClearHiCacheReqInput())
    assert answer_of(server.scheduler).success
    cache.storage_existence_cache.clear.assert_called_once()
    assert rank(cluster.owners[3], settings).prefetch() == []


def test_two_servers_logs_say_what_keeps_them_apart(cluster, rank, caplog, monkeypatch):
    def facts_of(**options):
        caplog.clear()
        with (
            caplog.at_level(logging.INFO, "poolkv"),
            mock.patch.object(sglang_weights.watcher, "name", None),  # As in a new process.
        ):
            rank(cluster.owners[0], **options)
        return read_facts(caplog.messages)

    def differing(**options):
        return {each.partition(":")[0] for each in differences(first, facts_of(**options))}

    first = facts_of()
    assert differing() == set()
    assert differing(model={"weights": "other"}) == {"weights.0", "name"}
    assert differing(layout="layer_first") == {"pages.kv.rank_0.page.0"}
    assert differing(settings=PATIENT | {"namespace": "another"}) == {"namespace"}
    monkeypatch.setenv("SGLANG_CPU_OMP_THREADS_BIND", "1")
    monkeypatch.setenv("AITER_STORE_PASSWORD", "not for a log")
    bound = "variables.SGLANG_CPU_OMP_THREADS_BIND"
    assert differing() == {f"as_given.{bound}", f"as_built.{bound}", "name"}
    assert "not for a log" not in caplog.text
