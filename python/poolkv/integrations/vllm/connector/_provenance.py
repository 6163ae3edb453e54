"""Keeps every page in vLLM's own cache true to its hash, as weights and adapters change.

Any page may come to be saved, or be the prefix from which a saved one is computed. So when the
weights change vLLM forgets its cached pages, and a request that goes on from pages of the old
weights becomes private: it gets hashes that no other request has, and stays out of the pool.

Adapters change only between steps. A request keeps its adapter in a slot from its lookup to its
end, since vLLM would read an evicted one from its files again, whatever they hold by then.
"""

from __future__ import annotations

import logging
import time
import uuid
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from dataclasses import dataclass
from types import SimpleNamespace
from typing import Any

from msgspec.structs import replace
from vllm.v1.request import RequestStatus

from poolkv.integrations._cache import fingerprint
from poolkv.integrations._digest import digest
from poolkv.integrations._versions import has_old_vllms_faults
from poolkv.integrations.vllm.weights.hashes import has_unnameable_pages, rehash
from poolkv.integrations.vllm.weights.watcher import Watcher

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
        self.own_loads: dict[str, float] = {}
        """Those under way, and when each began."""
        self._stale_loads: set[str] = set()
        self._dropped_loads: set[str] = set()  # They have lost their pages, and not yet reported.
        self._adapters: dict[int, str] = {}  # The digests of some of those in the workers' slots.
        self._are_adapters_suspect = False  # A call has come since they were last checked.
        self._may_be_displaced = False
        self._slot_holders: dict[str, Any] = {}  # Requests.
        self._slot_waiters: dict[str, Any] = {}  # Likewise, the oldest first.
        config = watcher.config
        self._slots = config.lora_config.max_loras if config.lora_config else 0
        # Older CPU kernels give an adapter to all requests in a batch, if any of them has one.
        is_on_cpu = config.device_config.device_type == "cpu"
        self._adapters_leak = self._slots and is_on_cpu and has_old_vllms_faults()
        self._has_other_connectors = config.kv_transfer_config.kv_connector != "PoolKVConnector"
        watcher.before_call = lambda: self._are_adapters_suspect or self.check_adapters()
        watcher.after_check = self._after_check
        watcher.before_step = self._name_adapters
        # vLLM ignores a connector's "not yet" for some requests, such as those that score a prompt.
        self._is_unblocked = self._scheduler._handle_blocked_waiting_request
        self._scheduler._handle_blocked_waiting_request = self._may_start

    def is_shared(self, request: Any) -> bool:
        if not self._weights:
            return False
        return not (has_unnameable_pages(request) or request.request_id in self._private)

    def adapter_of(self, request: Any) -> str | None:
        """Its digest, which a shared request has from before its lookup."""
        return getattr(request._block_hasher, "adapter", None)

    def is_loading(self) -> bool:
        return any(map(self._is_loading, self._scheduler.kv_holding_waiting))

    def has_own_loads(self) -> bool:
        return bool(self.own_loads)

    def begin_load(self, request: Any) -> bool:
        """False if a reset has taken its pages since vLLM gave them to it."""
        self.own_loads[request.request_id] = time.monotonic()
        return request.request_id not in self._dropped_loads

    def on_loaded(self, request_ids: Collection[str]) -> None:
        for request_id in request_ids:
            self.own_loads.pop(request_id, None)
        self._dropped_loads.difference_update(request_ids)
        for request_id in self._stale_loads.intersection(request_ids):
            self._stale_loads.remove(request_id)
            self._release(self._scheduler.requests[request_id])

    def drop_loads(self) -> None:
        """For a reset, once the workers have ended every load of ours."""
        for request_id, request in self._scheduler.requests.items():
            # vLLM may have given a load its pages, and not yet have told a connector.
            can_only_be_ours = not self._has_other_connectors and self._is_loading(request)
            if request_id in self.own_loads or can_only_be_ours:
                self._dropped_loads.add(request_id)
                self._release(request)
        for request in self._scheduler.kv_holding_waiting:
            if not request.resumable:
                self._drop_load(request)

    def check_adapters(self) -> bool:
        """Whether those in the slots are as they were named. If not, their blocks are given up."""
        if not self._adapters:
            return True
        ranks = self._watcher.call_workers(_digest_adapters, args=([*self._adapters],))
        changed = {
            number
            for number, name in self._adapters.items()
            if fingerprint([rank.get(number) for rank in ranks]) != name
        }
        if not changed:
            return True
        self._adapters.clear()
        self._watcher.quarantine.discard()
        self._forget_cached_pages()
        # Now, since an adapter that is read from its files again gets its old name back.
        for request in self._slot_holders.values():
            if request.lora_request and request.lora_request.adapter_id in changed:
                self._leave_old_pages(request)
        return False

    def forget(self, request_id: str) -> None:
        self._private.discard(request_id)
        self._stale_loads.discard(request_id)
        if request_id not in self.own_loads:  # No load began, so none will be reported.
            self._dropped_loads.discard(request_id)
        self._slot_waiters.pop(request_id, None)
        holder = self._slot_holders.pop(request_id, None)
        if holder and holder.lora_request and holder.lora_request.adapter_id not in self._adapters:
            self._may_be_displaced = True  # Its step may have loaded what we could not.

    def _may_start(self, request: Any) -> bool:
        is_unblocked = self._is_unblocked(request)
        if self._has_lost_its_load(request):
            self._end_reservation(request)
            return False  # vLLM then queues it behind those with pages, whose room it may need.
        if not is_unblocked:
            return False
        # The report of a failed load names its pages, so no other request may have them by then.
        return request.num_computed_tokens > 0 or not (
            self._dropped_loads or self._must_wait(request)
        )

    def _has_lost_its_load(self, request: Any) -> bool:
        """Whether it failed or was dropped, vLLM still queues it among those that hold pages."""
        holders = self._scheduler.kv_holding_waiting
        is_among_them = holders and holders.peek_request() is request
        return bool(is_among_them) and not self._scheduler._holds_kv_blocks(request)

    def _end_reservation(self, request: Any) -> None:
        """vLLM keeps room for all of it until it runs, and a load may never fit beside that."""
        self._scheduler._inflight_prefills.discard(request)
        if hasattr(self._scheduler, "_unreserve_parked"):  # From vLLM 0.34 on.
            self._scheduler._unreserve_parked(request)

    def _must_wait(self, request: Any) -> bool:
        """Before a request gets pages. It waits for a slot, and for a step after new hashes."""
        request_id, lora = request.request_id, request.lora_request
        if (lora or self._adapters_leak) and request_id not in self._slot_holders:
            self._slot_waiters[request_id] = request
            return True
        inputs = (each.identifier for each in request.mm_features)
        if request_id in self._private or self._watcher.stale_inputs.isdisjoint(inputs):
            return False
        self._make_private(request)
        return True

    def _give_slots(self) -> None:
        """Where requests with and without adapters exclude each other, the two kinds take turns."""
        holders, waiters = self._slot_holders.values(), [*self._slot_waiters.values()]
        kinds = {bool(each.lora_request) for each in (*holders, *waiters)}
        # A session's turn may never end.
        if holders and len(kinds) > 1 and not any(each.resumable for each in holders):
            return
        for request in filter(self._has_slot_for, waiters):
            self._slot_holders[request.request_id] = self._slot_waiters.pop(request.request_id)

    def _has_slot_for(self, request: Any) -> bool:
        loras = [each.lora_request for each in (request, *self._slot_holders.values())]
        if not all(loras):
            return not any(loras)
        return len({lora.adapter_id for lora in loras}) <= self._slots

    def _after_check(self) -> None:
        """Some call may have changed any adapter, even if the weights are as they were."""
        self._are_adapters_suspect = True
        if self._weights != self._watcher.name:
            self._weights = self._watcher.name
            self._forget_cached_pages()
            for request in self._scheduler.requests.values():
                self._leave_old_pages(request)

    def _forget_cached_pages(self) -> None:
        self._tables.evict_blocks(set(range(self._tables.block_pool.num_gpu_blocks)))

    def _name_adapters(self) -> None:
        """Loads all that the coming step may use, so that the step itself loads none."""
        has_saves = not self._watcher.quarantine.is_empty()  # They have the old names.
        if self._may_be_displaced or (self._are_adapters_suspect and has_saves):
            self.check_adapters()
        if self._are_adapters_suspect:
            self._adapters.clear()
        self._are_adapters_suspect = self._may_be_displaced = False
        self._give_slots()
        requests = [each for each in self._slot_holders.values() if each.lora_request]
        self._activate([each.lora_request for each in requests])
        for request in requests:
            if request.lora_request.load_inplace:  # Or every step would read its files again.
                request.lora_request = replace(request.lora_request, load_inplace=False)
            adapter = self._adapters.get(request.lora_request.adapter_id)
            is_named = adapter and adapter == self.adapter_of(request)
            if is_named or request.request_id in self._private:
                continue
            self._leave_old_pages(request)
            if adapter:
                plain = getattr(request._block_hasher, "plain", request._block_hasher)
                request._block_hasher = _AdapterHasher(plain, adapter)
                self._rehash(request)
            else:
                self._make_private(request)

    def _leave_old_pages(self, request: Any) -> None:
        self._on_renamed(request.request_id)
        if not any(self._tables.get_blocks(request.request_id).blocks):
            return
        if request.is_finished():  # vLLM may yet cache a state of its, as it frees the pages.
            request.cache_salt = uuid.uuid4().hex
            rehash(request)
        elif request.status == RequestStatus.RUNNING or request.resumable:
            self._make_private(request)
        else:
            self._drop_load(request)

    def _drop_load(self, request: Any) -> None:
        """A request that has not run since its load will start afresh, as if that had failed."""
        if self._is_loading(request):
            self._stale_loads.add(request.request_id)
        else:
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
        rehash(request)
        self._on_renamed(request.request_id)

    def _activate(self, loras: list[Any]) -> None:
        if any(each.load_inplace or each.adapter_id not in self._adapters for each in loras):
            self.check_adapters()  # Now, since one that is evicted cannot be checked.
            ranks = self._watcher.call_workers(_activate_adapters, args=(loras, [*self._adapters]))
            self._adapters = {
                each: self._adapters[each]
                if ranks[0][each] is None
                else fingerprint([rank[each] for rank in ranks])
                for each in ranks[0]
                if all(each in rank for rank in ranks)
            }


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


def _activate_adapters(worker: Any, loras: list[Any], known: list[int]) -> dict[int, str | None]:
    """In each worker. Gives the digests of those it has read, and None for `known` that remain."""
    manager = worker.model_runner.lora_manager._adapter_manager
    slots = manager.lora_index_to_id
    wanted = {lora.adapter_id: lora for lora in sorted(loras, key=lambda each: each.load_inplace)}
    digests: dict[int, str | None] = dict.fromkeys(known)
    # vLLM evicts what it has used least recently, so those that it has already come first.
    for number, lora in sorted(wanted.items(), key=lambda each: each[0] not in slots):
        try:
            worker.add_lora(lora)
            if lora.load_inplace or number not in known:
                digests[number] = digest(_slot(manager.modules, slots.index(number)))
        except Exception:
            _log.exception("going on without poolkv for an adapter that it cannot read")
            digests.pop(number, None)
    return {number: each for number, each in digests.items() if number in slots}


def _digest_adapters(worker: Any, numbers: list[int]) -> dict[int, str]:
    """In each worker."""
    manager = worker.model_runner.lora_manager._adapter_manager
    digests = {}
    for slot, number in enumerate(manager.lora_index_to_id):
        if number in numbers:
            with suppress(RuntimeError):  # It is changing as we read it.
                digests[number] = digest(_slot(manager.modules, slot))
    return digests


def _slot(layers: dict[str, Any], slot: int) -> Iterable[tuple[str, Any]]:
    """What the kernels read for one adapter. Each layer stacks the matrices of all slots."""
    for path, layer in layers.items():
        for name, stacks in vars(layer).items():
            # A layer of experts has four stacks, and lists views of them under the usual names.
            is_view = isinstance(stacks, list) and hasattr(layer, "w2_lora_a_stacked")
            if name.endswith("_stacked") and stacks is not None and not is_view:
                for index, stack in enumerate(stacks if isinstance(stacks, tuple) else [stacks]):
                    yield f"{path}.{name}.{index}", stack[slot]
