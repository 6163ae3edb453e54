"""Another connector, for tests of poolkv's beside it in a MultiConnector."""

from dataclasses import dataclass, field

from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorMetadata,
    KVConnectorTransferResults,
    SupportsHMA,
)

REMOTE_TOKENS = 192

_caches = {}  # By engine.


def beside_neighbor(transfer: dict) -> dict:
    neighbor = {"kv_connector": "Neighbor", "kv_connector_module_path": __name__}
    return {
        "kv_connector": "MultiConnector",
        "kv_role": "kv_both",
        "kv_load_failure_policy": "recompute",
        "kv_connector_extra_config": {"connectors": [transfer, neighbor | {"kv_role": "kv_both"}]},
    }


@dataclass
class Orders(KVConnectorMetadata):
    pulls: dict = field(default_factory=dict)  # By request: an engine, its pages, and ours.
    failed_pages: set = field(default_factory=set)


class Neighbor(KVConnectorBase_V1, SupportsHMA):
    """As NIXL does, it pulls a prompt from whichever pages a prefiller has named.

    If none are named it offers a prefill within the request's first step, and fails to bring it.
    """

    def __init__(self, vllm_config, role, kv_cache_config):
        super().__init__(vllm_config, role, kv_cache_config)
        self._engine = self._kv_transfer_config.engine_id
        self._orders = Orders()

    def get_num_new_matched_tokens(self, request, num_computed_tokens):
        params = request.kv_transfer_params or {}
        if not params.get("do_remote_prefill"):
            return 0, False
        if "remote_pages" in params:
            return request.num_prompt_tokens - num_computed_tokens, True
        return REMOTE_TOKENS - num_computed_tokens, False

    def update_state_after_alloc(self, request, blocks, num_external_tokens):
        if not num_external_tokens:
            return
        params, pages = request.kv_transfer_params, blocks.get_block_ids()[0]
        params["do_remote_prefill"] = False
        if "remote_pages" in params:
            pull = params["remote_engine"], params["remote_pages"], pages
            self._orders.pulls[request.request_id] = pull
        else:
            self._orders.failed_pages.update(pages)

    def build_connector_meta(self, scheduler_output):
        orders, self._orders = self._orders, Orders()
        return orders

    def request_finished_all_groups(self, request, block_ids):
        """Its prefillers have too many pages to reuse these soon."""
        if not (request.kv_transfer_params or {}).get("do_remote_decode"):
            return False, None
        remote = {"remote_engine": self._engine, "remote_pages": block_ids[0]}
        return False, remote | {"do_remote_prefill": True}

    def register_kv_caches(self, kv_caches):
        _caches[self._engine] = kv_caches

    def get_transfer_results(self, finished_req_ids):
        pulls = self._get_connector_metadata().pulls
        for engine, theirs, ours in pulls.values():
            for name, cache in _caches[self._engine].items():
                cache[ours] = _caches[engine][name][theirs]
        return KVConnectorTransferResults(finished_recving=set(pulls))

    def get_block_ids_with_load_errors(self):
        return self._get_connector_metadata().failed_pages

    start_load_kv = wait_for_layer_load = save_kv_layer = wait_for_save = lambda *_, **__: None
