"""Keeps every page in vLLM's own cache true to its hash, as weights and adapters change.

Any page may come to be saved, or be the prefix from which a saved one is computed. So when the
weights change vLLM forgets its cached pages, and a request that goes on from pages of the old
weights becomes private: it gets hashes that no other request has, and stays out of the pool.
"""

from __future__ import annotations

import logging
import uuid
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from types import SimpleNamespace
from typing import Any

import msgspec
from vllm.v1.request import RequestStatus

from poolkv.integrations._cache import fingerprint
from poolkv.integrations._digest import digest
from poolkv.integrations.vllm_weights.watcher import Watcher

_log = logging.getLogger("vllm.poolkv")


class Provenance:
    def __init__(self, watcher: Watcher, on_renamed: Callable[[str], None]) -> None:
        """`on_renamed` hears of each request whose blocks now have other keys."""
        self._watcher = watcher
        self._scheduler = watcher.scheduler
        self._tables = watcher.scheduler.kv_cache_manager
        self._on_renamed = on_renamed
        self._weights = watcher.name
        self._private: set[str] = set()
        self._stale_loads: set[str] = set()
        self._adapters: dict[int, str] = {}  # The digests of some of those in the workers' slots.
        self._named: set[str] = set()  # Waiting requests whose adapter has been read for them.
        watcher.after_check = self._after_check
        watcher.before_preempting_all = self._drop_loads

    def is_shared(self, request: Any) -> bool:
        # A streaming session can take back tokens that it has computed.
        return not (request.resumable or request.request_id in self._private or not self._weights)

    def is_loading(self) -> bool:
        return any(map(self._is_loading, self._scheduler.kv_holding_waiting))

    def name(self, request: Any) -> bool:
        """Before a request gets pages. Whether its hashes have changed, voiding vLLM's own hit."""
        request_id, lora = request.request_id, request.lora_request
        adapter = _adapter_of(request)
        if lora and (
            request_id not in self._named or self._adapters.get(lora.adapter_id, adapter) != adapter
        ):
            self._named.add(request_id)
            adapter = self._activate([lora]).get(lora.adapter_id)
            # Or every step would read its files again, unseen.
            request.lora_request = msgspec.structs.replace(lora, load_inplace=False)
        if request_id in self._private:
            return False
        inputs = (each.identifier for each in request.mm_features)
        if (lora and not adapter) or not self._watcher.stale_inputs.isdisjoint(inputs):
            self._make_private(request)
        elif adapter and adapter != _adapter_of(request):
            plain = getattr(request._block_hasher, "plain", request._block_hasher)
            request._block_hasher = _AdapterHasher(plain, adapter)
            self._rehash(request)
        else:
            return False
        return True

    def check_adapters(self, scheduled: Iterable[str]) -> None:
        """Before a step runs. It loads the step's adapters, so that the step itself loads none."""
        requests = [self._scheduler.requests[each] for each in scheduled]
        requests = [each for each in requests if each.lora_request]
        self._named.difference_update(scheduled)
        adapters = self._activate([each.lora_request for each in requests])
        if any(
            adapters.get(each.lora_request.adapter_id) != _adapter_of(each)
            for each in requests
            if each.request_id not in self._private
        ):
            self._leave_old_pages()

    def on_loaded(self, request_ids: Iterable[str]) -> None:
        for request_id in self._stale_loads.intersection(request_ids):
            self._stale_loads.remove(request_id)
            self._release(self._scheduler.requests[request_id])

    def forget(self, request_id: str) -> None:
        for requests in (self._private, self._stale_loads, self._named):
            requests.discard(request_id)

    def _after_check(self) -> None:
        """Some call may have changed any adapter, even if the weights are as they were."""
        self._adapters.clear()
        self._named.clear()
        self._drop_loads(lambda request: request.lora_request)
        if self._weights != self._watcher.name:
            self._weights = self._watcher.name
            self._leave_old_pages()

    def _leave_old_pages(self) -> None:
        self._drop_loads()
        self._tables.evict_blocks(set(range(self._tables.block_pool.num_gpu_blocks)))
        for request_id, request in self._scheduler.requests.items():
            self._on_renamed(request_id)
            holds_pages = any(self._tables.get_blocks(request_id).blocks)
            if holds_pages and not request.is_finished() and request_id not in self._stale_loads:
                self._make_private(request)

    def _drop_loads(self, is_affected: Callable[[Any], object] = lambda request: True) -> None:
        """Requests that have not run since their load will start afresh, as if it had failed."""
        for request in filter(is_affected, self._scheduler.kv_holding_waiting):
            if self._is_loading(request):
                self._stale_loads.add(request.request_id)
            elif not request.resumable:
                self._release(request)

    def _is_loading(self, request: Any) -> bool:
        return (
            request.status == RequestStatus.WAITING_FOR_REMOTE_KVS
            and request.request_id not in self._scheduler.finished_recving_kv_req_ids
        )

    def _release(self, request: Any) -> None:
        self._tables.free(request)
        request.num_computed_tokens = 0

    def _make_private(self, request: Any) -> None:
        self._private.add(request.request_id)
        request.cache_salt = uuid.uuid4().hex
        self._rehash(request)

    def _rehash(self, request: Any) -> None:
        request.block_hashes.clear()
        request.update_block_hashes()
        self._on_renamed(request.request_id)

    def _activate(self, loras: list[Any]) -> dict[int, str]:
        """Gives their digests, but none if one cannot be loaded."""
        if any(each.load_inplace or each.adapter_id not in self._adapters for each in loras):
            ranks = self._watcher.call_workers(_activate_adapters, args=(loras, [*self._adapters]))
            self._adapters = {
                each: self._adapters[each]
                if ranks[0][each] is None
                else fingerprint([rank[each] for rank in ranks])
                for each in ranks[0]
                if all(each in rank for rank in ranks)
            }
        return self._adapters


@dataclass
class _AdapterHasher:
    """vLLM's own hash, but of an adapter's digest in place of its name and path."""

    plain: Callable[[Any], Any]
    adapter: str

    def __call__(self, request: Any) -> Any:
        return self.plain(_WithAdapter(request, self.adapter))


class _WithAdapter:
    def __init__(self, request: Any, adapter: str) -> None:
        self._request = request
        self.lora_request = SimpleNamespace(lora_name=adapter, lora_path="")

    def __getattr__(self, name: str) -> Any:
        return getattr(self._request, name)


def _adapter_of(request: Any) -> str | None:
    return getattr(request._block_hasher, "adapter", None)


def _activate_adapters(worker: Any, loras: list[Any], known: list[int]) -> dict[int, str | None]:
    """In each worker. Gives the digests of `loras`, and None for the `known` that remain."""
    try:
        wanted = {lora.adapter_id: lora for lora in loras}
        for lora in wanted.values():
            worker.add_lora(lora)
        manager = worker.model_runner.lora_manager._adapter_manager
        return {
            each: digest(_slot(manager.modules, slot)) if each in wanted else None
            for slot, each in enumerate(manager.lora_index_to_id)
            if each in wanted or each in known
        }
    except Exception:
        _log.exception("going on without poolkv for an adapter that it cannot read")
        return {}


def _slot(layers: dict[str, Any], slot: int) -> Iterable[tuple[str, Any]]:
    """What the kernels read for one adapter. Each layer stacks the matrices of all slots."""
    for path, layer in layers.items():
        for name, stacks in vars(layer).items():
            # A layer of experts has four stacks, and lists views of them under the usual names.
            is_view = isinstance(stacks, list) and hasattr(layer, "w2_lora_a_stacked")
            if name.endswith("_stacked") and stacks is not None and not is_view:
                for index, stack in enumerate(stacks if isinstance(stacks, tuple) else [stacks]):
                    yield f"{path}.{name}.{index}", stack[slot]
