"""vLLM makes one of these in its scheduler, and one in each worker."""

from __future__ import annotations

from contextlib import suppress
from typing import Any

from vllm.distributed import get_pp_group, get_tp_group
from vllm.distributed.kv_transfer import get_kv_transfer_group
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorRole,
    KVConnectorTransferResults,
    SupportsHMA,
)

from poolkv.integrations._cache import BlockCache
from poolkv.integrations.vllm_connector._foreign import connectors_in
from poolkv.integrations.vllm_connector._messages import Orders, RankFormat, Report
from poolkv.integrations.vllm_connector._metrics import PrometheusMetrics, Stats
from poolkv.integrations.vllm_connector._refusals import (
    check_config,
    check_transfer_config,
    require,
)
from poolkv.integrations.vllm_connector._scheduler import SchedulerSide
from poolkv.integrations.vllm_connector._worker import WorkerSide
from poolkv.integrations.vllm_weights.watcher import watcher_of


class PoolKVConnector(KVConnectorBase_V1, SupportsHMA):
    def __init__(self, vllm_config: Any, role: Any, kv_cache_config: Any) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        check_config(vllm_config)
        settings = dict(self._kv_transfer_config.kv_connector_extra_config)
        threads = settings.pop("threads", 8)
        chunk_tokens = settings.pop("chunk_tokens", None)
        staging = settings.pop("staging", True)
        require(isinstance(staging, bool), "staging must be true or false")
        self._cache = BlockCache(**settings)
        if role == KVConnectorRole.SCHEDULER:
            watcher = watcher_of(self._kv_transfer_config.engine_id)
            check_transfer_config(watcher.config.kv_transfer_config)
            self._scheduler = SchedulerSide(
                vllm_config, watcher, self._cache, threads, chunk_tokens
            )
            # Not in vLLM's handshake, which in 0.32 can carry only one connector's word.
            formats = watcher.call_workers(_format_of_worker)
            watcher.after_attach = lambda: self._scheduler.start(formats)
        else:
            self._worker = WorkerSide(self._cache, threads, staging, _own_rank())

    @property
    def requires_kv_delivery(self) -> bool:
        return False

    def shutdown(self) -> None:
        self._cache.close()
        self._own_side().close()

    def get_kv_connector_stats(self) -> Stats | None:
        return self._own_side().metrics.take()

    def _own_side(self) -> SchedulerSide | WorkerSide:
        return self._scheduler if self.role == KVConnectorRole.SCHEDULER else self._worker

    # In the front end.

    @classmethod
    def build_kv_connector_stats(cls, data: Any = None) -> Stats:
        return Stats.copy_of(data or {})

    @classmethod
    def build_prom_metrics(cls, *arguments: Any) -> PrometheusMetrics:
        return PrometheusMetrics(*arguments)

    # In the scheduler.

    def set_xfer_handshake_metadata_pp_aware(self, metadata: Any) -> None:
        """It is another connector's. The base class would refuse a pipeline."""

    def may_load_async(self, request: Any) -> bool:
        return bool(self._kv_transfer_config.is_kv_consumer)

    def get_num_new_matched_tokens(
        self, request: Any, num_computed_tokens: int
    ) -> tuple[int | None, bool]:
        tokens = self._scheduler.loadable_tokens(request, num_computed_tokens)
        return tokens, bool(tokens)

    def update_state_after_alloc(self, request: Any, blocks: Any, num_external_tokens: int) -> None:
        self._scheduler.on_allocated(request, blocks.blocks, num_external_tokens)

    def build_connector_meta(self, scheduler_output: Any) -> Orders:
        return self._scheduler.take_orders(scheduler_output)

    def update_connector_output(self, connector_output: Any) -> None:
        self._scheduler.provenance.on_loaded(connector_output.finished_recving or ())
        if connector_output.kv_connector_worker_meta is not None:
            self._scheduler.saves.on_report(connector_output.kv_connector_worker_meta)

    def request_finished(self, request: Any, block_ids: Any) -> tuple[bool, dict[str, Any] | None]:
        """Its pages need not wait: a save holds its own references."""
        return False, self._scheduler.on_finished(request)

    request_finished_all_groups = request_finished

    def has_pending_push_work(self) -> bool:
        """Keeps an idle or pausing engine stepping, for workers report only with steps."""
        return self._scheduler.saves.are_under_way() or self._scheduler.provenance.is_loading()

    def has_pending_block_frees(self) -> bool:
        """Otherwise vLLM would preempt one request after another, and gain no page from any."""
        return self._scheduler.saves.will_free_pages()

    def reset_cache(self) -> bool:
        """Nothing in the pool can be stale, since each key names the weights behind it."""
        return True

    # In a worker.

    def register_kv_caches(self, kv_caches: dict[str, Any]) -> None:
        self._worker.register(self._vllm_config, self._kv_cache_config, kv_caches)

    def start_load_kv(self, forward_context: Any, **kwargs: Any) -> None:
        self._worker.start_loads(self._get_connector_metadata())

    def wait_for_layer_load(self, layer_name: str) -> None:
        """A request is not scheduled until its load has ended."""

    def save_kv_layer(self, *args: Any, **kwargs: Any) -> None:
        """A value has all its layers, so saves start after the forward pass."""

    def wait_for_save(self) -> None:
        self._worker.start_saves(self._get_connector_metadata())

    def get_transfer_results(self, finished_req_ids: set[str]) -> Any:
        self._worker.collect_saves()
        ended, failed = self._worker.take_loads()
        return KVConnectorTransferResults(finished_recving=ended, failed_recving=failed)

    def get_block_ids_with_load_errors(self) -> set[int]:
        return self._worker.take_bad_pages()

    def build_connector_worker_meta(self) -> Report | None:
        return self._worker.take_report()


# MultiConnector finds our stats only by this name. The user may have registered it already.
with suppress(ValueError):
    KVConnectorFactory.register_connector("PoolKVConnector", __name__, "PoolKVConnector")


def _own_rank() -> int:
    ranks = get_tp_group()
    return int(get_pp_group().rank_in_group * ranks.world_size + ranks.rank_in_group)


def _format_of_worker(_worker: Any) -> RankFormat:
    """In each worker."""
    connectors = connectors_in(get_kv_transfer_group())
    ours = [each for each in connectors if isinstance(each, PoolKVConnector)]
    require(len(ours) == 1, "MultiConnector lists it more than once")
    return ours[0]._worker.layout.format
