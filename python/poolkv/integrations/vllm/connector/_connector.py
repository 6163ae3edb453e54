"""vLLM makes one of these in its scheduler, and one in each worker."""

from __future__ import annotations

from contextlib import suppress
from typing import Any

import vllm.envs
from vllm.distributed import get_pp_group, get_tp_group
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorRole,
    KVConnectorTransferResults,
    SupportsHMA,
)

from poolkv.integrations.vllm.connector._messages import Orders, RankFormat, Report
from poolkv.integrations.vllm.connector._metrics import (
    MeteredCache,
    PrometheusMetrics,
    Recorder,
    Stats,
)
from poolkv.integrations.vllm.connector._refusals import require
from poolkv.integrations.vllm.connector._scheduler import SchedulerSide
from poolkv.integrations.vllm.connector._settings import Settings
from poolkv.integrations.vllm.connector._worker import WorkerSide


class PoolKVConnector(KVConnectorBase_V1, SupportsHMA):
    def __init__(self, vllm_config: Any, role: Any, kv_cache_config: Any) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        settings = Settings(**self._kv_transfer_config.kv_connector_extra_config)
        self._recorder = Recorder()
        self._cache = MeteredCache(self._recorder, **settings.of_cache())
        if role == KVConnectorRole.SCHEDULER:
            self._scheduler = SchedulerSide(vllm_config, self._cache, self._recorder, settings)
        else:
            self._worker = WorkerSide(vllm_config, self._cache, settings.threads, _own_rank())

    @property
    def requires_kv_delivery(self) -> bool:
        return False

    def shutdown(self) -> None:
        self._cache.close()
        (self._scheduler if self.role == KVConnectorRole.SCHEDULER else self._worker).close()

    def get_kv_connector_stats(self) -> Stats | None:
        return self._recorder.take()

    # In the front end.

    @classmethod
    def build_kv_connector_stats(cls, data: dict[str, Any] | None = None) -> Stats:
        """A copy, since vLLM gives the same data to each of its loggers."""
        return Stats().aggregate(Stats(data or {}))

    @classmethod
    def build_prom_metrics(cls, *arguments: Any) -> PrometheusMetrics:
        return PrometheusMetrics(*arguments)

    # In the scheduler.

    def bind_kv_cache_manager(self, kv_cache_manager: Any) -> None:
        super().bind_kv_cache_manager(kv_cache_manager)
        self._scheduler.bind(kv_cache_manager)

    def set_xfer_handshake_metadata_pp_aware(self, metadata: dict[tuple[int, int], Any]) -> None:
        parallel = self._vllm_config.parallel_config
        ranks = [divmod(each, parallel.tensor_parallel_size) for each in range(parallel.world_size)]
        require(
            all(isinstance(metadata.get(rank), RankFormat) for rank in ranks),
            "the workers' handshake is another connector's; list this one first in MultiConnector",
        )
        self._scheduler.start([metadata[rank] for rank in ranks])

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
        self._scheduler.on_loaded(connector_output.finished_recving or ())
        if connector_output.kv_connector_worker_meta is not None:
            self._scheduler.saves.on_report(connector_output.kv_connector_worker_meta)

    def request_finished(self, request: Any, block_ids: Any) -> tuple[bool, None]:
        """Its pages need not wait: a save holds its own references."""
        self._scheduler.forget(request)
        return False, None

    request_finished_all_groups = request_finished

    def has_pending_push_work(self) -> bool:
        """Keeps an idle or pausing engine stepping, for workers report only with steps."""
        return self._scheduler.has_transfers()

    def has_pending_block_frees(self) -> bool:
        """Otherwise vLLM would preempt one request after another, and gain no page from any."""
        return self._scheduler.saves.will_free_pages()

    def reset_cache(self) -> bool:
        """Every pause and sleep comes here too, so it is the plugin that clears the pool."""
        return True

    # In a worker.

    def register_kv_caches(self, kv_caches: dict[str, Any]) -> None:
        self._worker.register(self._kv_cache_config, kv_caches)

    def get_handshake_metadata(self) -> RankFormat:
        return self._worker.shards.format

    @property
    def supports_transfer_polling(self) -> bool:
        """Not in its caller's process, where we must know which failed step took a report along."""
        return bool(vllm.envs.VLLM_ENABLE_V1_MULTIPROCESSING)

    def bind_connector_metadata(self, connector_metadata: Orders) -> None:
        """vLLM has cleared and copied the step's new pages, and is about to run the model."""
        super().bind_connector_metadata(connector_metadata)
        self._worker.start_loads(connector_metadata)

    def start_load_kv(self, forward_context: Any, **kwargs: Any) -> None:
        """vLLM calls this after the model has run, and a load would end a step later."""

    def wait_for_layer_load(self, layer_name: str) -> None:
        """A request is not scheduled until its load has ended."""

    def save_kv_layer(self, *args: Any, **kwargs: Any) -> None:
        """A value has all its layers."""

    def wait_for_save(self) -> None:
        """The scheduler starts a save, once it knows that the step computed the right bytes."""

    def get_transfer_results(self, finished_req_ids: set[str]) -> Any:
        ended, failed = self._worker.take_loads()
        return KVConnectorTransferResults(finished_recving=ended, failed_recving=failed)

    def get_block_ids_with_load_errors(self) -> set[int]:
        return self._worker.take_bad_pages()

    def build_connector_worker_meta(self) -> Report | None:
        return self._worker.take_report()


# MultiConnector finds by this name alone who reads our statistics. The caller may have given it.
with suppress(ValueError):
    KVConnectorFactory.register_connector("PoolKVConnector", __name__, "PoolKVConnector")


def _own_rank() -> int:
    """Among those of all stages, one stage after another."""
    stage = get_tp_group()
    return int(get_pp_group().rank_in_group * stage.world_size + stage.rank_in_group)
