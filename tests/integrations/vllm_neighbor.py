"""Another connector, for tests of poolkv's beside it in a MultiConnector."""

from dataclasses import dataclass, field

from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorMetadata,
    KVConnectorTransferResults,
    SupportsHMA,
)


def beside_neighbor(transfer: dict) -> dict:
    neighbor = {"kv_connector": "Neighbor", "kv_connector_module_path": __name__}
    return {
        "kv_connector": "MultiConnector",
        "kv_role": "kv_both",
        "kv_load_failure_policy": "recompute",
        "kv_connector_extra_config": {"connectors": [transfer, neighbor | {"kv_role": "kv_both"}]},
    }


def lost(tokens: int) -> dict:
    """`kv_transfer_params` for a load within the request's first step, which fails."""
    return {"tokens": tokens, "arrives": False}


def prefilled_by_other_weights(tokens: int) -> dict:
    """And for one before it, as from a prefill server, which brings pages that are wrong here."""
    return {"tokens": tokens, "arrives": True}


@dataclass
class Orders(KVConnectorMetadata):
    arriving: dict[str, list[int]] = field(default_factory=dict)  # Pages, by request.
    lost: set[int] = field(default_factory=set)


class Neighbor(KVConnectorBase_V1, SupportsHMA):
    def __init__(self, vllm_config, role, kv_cache_config):
        super().__init__(vllm_config, role, kv_cache_config)
        self._orders = Orders()

    def get_num_new_matched_tokens(self, request, num_computed_tokens):
        params = request.kv_transfer_params or {}
        tokens = max(0, params.get("tokens", 0) - num_computed_tokens)
        return tokens, tokens > 0 and params["arrives"]

    def update_state_after_alloc(self, request, blocks, num_external_tokens):
        if num_external_tokens:
            params, size = request.kv_transfer_params, self._vllm_config.cache_config.block_size
            end = params.pop("tokens")
            pages = blocks.get_block_ids()[0][(end - num_external_tokens) // size : -(-end // size)]
            if params["arrives"]:
                self._orders.arriving[request.request_id] = pages
            else:
                self._orders.lost.update(pages)

    def build_connector_meta(self, scheduler_output):
        orders, self._orders = self._orders, Orders()
        return orders

    def request_finished_all_groups(self, request, block_ids):
        return False, None

    def register_kv_caches(self, kv_caches):
        self._caches = kv_caches

    def get_transfer_results(self, finished_req_ids):
        arriving = self._get_connector_metadata().arriving
        for pages in arriving.values():
            for cache in self._caches.values():
                cache[pages] = 1
        return KVConnectorTransferResults(finished_recving=set(arriving))

    def get_block_ids_with_load_errors(self):
        return self._get_connector_metadata().lost

    start_load_kv = wait_for_layer_load = save_kv_layer = wait_for_save = lambda *_, **__: None
