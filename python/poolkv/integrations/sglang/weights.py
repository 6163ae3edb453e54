"""A plugin, which SGLang runs in each rank's scheduler. See integrations/README.md.

SGLang tells a storage backend nothing of the weights, nor which of them computed a page. So the
backend is in the pool only while all that SGLang has cached is from the weights that it has now.
And a backup waits for a check that began after its pages were computed, on all ranks.
"""

from __future__ import annotations

import logging
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from types import SimpleNamespace
from typing import Any

import torch
from sglang.srt.plugins.hook_registry import HookRegistry, HookType
from sglang.srt.runtime_context import get_parallel

from poolkv.integrations._cache import fingerprint
from poolkv.integrations._digest import Weights, watch_packing
from poolkv.integrations._files import digest_files, without_origin
from poolkv.integrations._patches import find_patches
from poolkv.integrations._rotation import refuse_rotation_by_batch
from poolkv.integrations.differences import write_facts
from poolkv.integrations.sglang import older
from poolkv.integrations.sglang.facts import (
    arguments,
    build_facts,
    name_of,
    refuse_unseen_weights,
    refuse_what_a_hit_would_break,
    server_facts,
)
from poolkv.integrations.sglang.inputs import are_sglangs_own, mend_salt

# Any other request to the scheduler may have changed the weights. Each comes to all ranks together.
_READ_ONLY_REQUESTS = (
    "AbortReq",
    "BatchTokenizedEmbeddingReqInput",
    "BatchTokenizedGenerateReqInput",
    "CloseSessionReqInput",
    "GetInternalStateReq",
    "OpenSessionReqInput",
    "ShutdownReq",
    "TokenizedEmbeddingReqInput",
    "TokenizedGenerateReqInput",
)
# It goes into the name of each image, and so into the hashes of that image's pages.
_PROCESSORS_NAME = "sglang.srt.multimodal.cache.identity.build_processor_fingerprint"
_BATCH_ENCODER = "sglang.srt.managers.mm_schedule._batch_encode_per_image_misses"
# A busy server spends this share of its time on the checks that backups wait for.
_CHECK_SHARE = 0.05
_STOP_POLL_SECONDS = 0.1

_log = logging.getLogger("poolkv")


def register() -> None:
    from sglang.srt.managers.cache_controller import HiCacheController
    from sglang.srt.managers.scheduler import Scheduler

    hooks: dict[tuple[Any, str], Any] = {
        (Scheduler, "__init__"): _start,
        (Scheduler, "clear_hicache_storage_wrapped"): _clear,
        (Scheduler, "flush_cache"): _flush,
        (Scheduler, "ingest_requests"): _ingest,
        (Scheduler, "run_batch"): _run,
        (HiCacheController, "_page_backup_or_log"): _back_up,
    }
    if older.IS_OLDER:
        hooks |= older.hooks_in_place_of(_handle)
    else:
        hooks[Scheduler, "_process_input_request"] = _handle
        hooks[Scheduler, "_add_request_to_queue"] = _queue
    # All or none, since SGLang only logs a hook that it cannot place. The backend refuses none.
    if all(hasattr(kind, method) for kind, method in hooks):
        for (kind, method), hook in hooks.items():
            target = f"{kind.__module__}.{kind.__name__}.{method}"
            HookRegistry.register(target, hook, HookType.AROUND)
    if not older.IS_OLDER:
        HookRegistry.register(_PROCESSORS_NAME, _name_processor, HookType.AROUND)
        HookRegistry.register(_BATCH_ENCODER, _encode, HookType.AROUND)


class Watcher:
    """Of this process's weights. Checks run on the scheduler's thread, between its batches."""

    def __init__(self) -> None:
        self.is_plugged_in = False
        self.is_wanted = False
        self.scheduler: Any = None  # Once it has started.
        self.facts_of_start: list[str] = []
        self.start_for_log: dict[str, object] = {}  # What those digests stand for.
        self.name: str | None = None  # None during an update, and while they cannot be read.
        self.after_flush: Callable[[], None] = lambda: None
        self._cached: set[str | None] = set()  # The weights behind what SGLang has cached.
        self._has_unchecked_pages = False
        self._writes: object = None  # At the last check.
        self._is_busy = False  # Whether the loop's last round ran a batch.
        self._check_began = 0.0
        self._busy_check_at = 0.0
        self._is_check_awaited = False
        self._checked = threading.Condition()

    def start_watching(self) -> None:
        if not self.is_plugged_in:
            raise ValueError(
                "poolkv cannot name this server's weights: its plugin is not loaded: install "
                "poolkv with pip, and if SGLANG_PLUGINS is set, add poolkv to it"
            )
        refuse_unseen_weights()
        refuse_what_a_hit_would_break()
        if self.scheduler:
            _refuse_models(self.scheduler)
        self.is_wanted = True

    def name_for_transfer(self) -> str | None:
        """None if the backend must stay out of the pool. The backend's threads call this."""
        with self._checked:
            if self.name is None or not self._cached <= {self.name}:
                return None
            self._cached.add(self.name)
            return self.name

    def wait_for_check(self, computed_by: float, stop: threading.Event) -> bool:
        """Whether pages that were whole at that time may be saved. For the thread of backups."""
        with self._checked:
            while self._has_unchecked_pages and self._check_began <= computed_by:
                if stop.is_set() or not self.name_for_transfer():
                    return False
                self._is_check_awaited = True
                self._checked.wait(_STOP_POLL_SECONDS)
        return True

    def on_batch(self) -> None:
        with self._checked:
            self._cached.add(self.name)
            self._has_unchecked_pages = self._is_busy = True

    def on_flushed(self) -> None:
        with self._checked:
            self._cached = set()
            self._has_unchecked_pages = False
        self.after_flush()

    def check_for_backups(self, scheduler: Any) -> None:
        """In each round of the scheduler's loop, which all ranks go through together."""
        is_time = not self._is_busy or time.perf_counter() >= self._busy_check_at
        self._is_busy = False
        if self.is_wanted and _is_true_of_any_rank(self._is_check_awaited and is_time):
            self.check(scheduler, is_announced=False)

    def check_before_request(self, scheduler: Any) -> None:
        """The last chance to see the weights that computed the latest pages."""
        if self.is_wanted and _is_true_of_any_rank(self._has_unchecked_pages):
            self.check(scheduler, is_announced=False)

    def check(self, scheduler: Any, is_announced: bool = True) -> None:
        """On all ranks together, since one rank's pages depend on the weights of all."""
        if not self.is_wanted:
            return
        began, facts = time.perf_counter(), server_facts()
        own, writes = _read_rank(scheduler.weight_updater)
        was_written, self._writes = _is_true_of_any_rank(writes != self._writes), writes
        ranks = _gather_from_ranks(own and [own, self.facts_of_start, name_of(facts)])
        old, name = self.name, None if None in ranks else fingerprint(ranks)
        with self._checked:
            if (name != old or was_written) and self._has_unchecked_pages:
                self._cached.add(None)  # Nobody knows whose they are, even if the old ones return.
            self.name, self._check_began = name, began
            self._has_unchecked_pages = self._is_check_awaited = False
            self._checked.notify_all()
        if name == old and (is_announced or not was_written):
            self._busy_check_at = began + (time.perf_counter() - began) / _CHECK_SHARE
        elif name:
            _log.info("poolkv names these weights %s", name)
            weights = [fingerprint(digests) for digests, *_ in ranks]
            write_facts(_log, **self.start_for_log, as_built=facts, weights=weights, name=name)
            if old and not is_announced:
                _log.error("the weights changed unannounced: poolkv drops its waiting backups")
            if not self._cached <= {name}:
                _log.warning("going on without poolkv until /flush_cache: the weights have changed")


watcher = Watcher()
_clearing = ThreadPoolExecutor(1, "poolkv-clear")
_clears: deque[tuple[Any, Future[bool]]] = deque()  # Requests that have no answer yet.


def _is_true_of_any_rank(own: bool) -> bool:
    group = get_parallel().tp_group
    if group.world_size == 1:
        return own
    count = torch.tensor(int(own), device="cpu")
    torch.distributed.all_reduce(count, group=group.cpu_group)
    return bool(count)


def _gather_from_ranks(own: object) -> list[Any]:
    group = get_parallel().tp_group
    gathered = [own] * int(group.world_size)
    if group.world_size > 1:
        torch.distributed.all_gather_object(gathered, own, group.cpu_group)
    return gathered


def _our_backend(controller: Any) -> Any:
    """None if it has another."""
    backend = getattr(controller, "storage_backend", None)
    backend = getattr(backend, "_backend", backend)  # SGLang wraps one to inject failures.
    return backend if hasattr(backend, "is_poolkv") else None


def _refuse_models(scheduler: Any) -> None:
    for _, runner in scheduler.weight_updater._select_runners():
        older.refuse_images(runner.model_config)
        refuse_rotation_by_batch(runner.model, runner.model_config.context_len, "--context-length")
        if runner.model_config.is_encoder_decoder:
            raise ValueError(
                "poolkv cannot serve a model with cross-attention, such as Mllama: a hit could end "
                "among its encoder's tokens, which SGLang takes only whole"
            )
        looks_ahead = any(hasattr(layer, "prepare_attn_masks") for layer in runner.model.modules())
        if looks_ahead and runner.model_config.is_multimodal:
            raise ValueError(
                "poolkv cannot name this server's pages: an image's tokens see each other, unless "
                "a step or a hit ends among them; use --disable-multimodal"
            )


def _read_rank(updater: Any) -> tuple[object | None, object]:
    """The digest of its weights, and the count of writes to them."""
    if updater._session is not None or "weights" in updater.offload_tags:
        return None, 0
    try:
        runners = [runner for _, runner in updater._select_runners()]
        weights = [Weights(runner.model) for runner in runners]
        digests = [
            [without_origin(runner.model_config.hf_config.to_diff_dict()), each.digest()]
            for runner, each in zip(runners, weights, strict=True)
        ]
        return digests, [each.count_writes() for each in weights]
    except Exception:
        _log.exception("going on without poolkv, which cannot read the weights")
        return None, 0


def _start(start: Callable[..., None], scheduler: Any, *args: Any, **kwargs: Any) -> None:
    watcher.is_plugged_in = True
    given = arguments()
    if given["enable_hierarchical_cache"]:  # The backend may be attached later.
        source = [given[each] for each in ("model_path", "revision", "trust_remote_code")]
        # The layers are built from the arguments as they are now, and SGLang changes some later.
        as_given, files_before = server_facts(), digest_files(*source)
        with watch_packing():
            start(scheduler, *args, **kwargs)
        files, patches = [files_before, digest_files(*source)], find_patches()
        watcher.facts_of_start = [name_of(as_given), *files, fingerprint(patches)]
        watcher.start_for_log = {"as_given": as_given, "files": files, "patches": patches}
        watcher.start_for_log["code"] = build_facts()
    else:
        start(scheduler, *args, **kwargs)
    watcher.scheduler = scheduler
    if watcher.is_wanted:
        _refuse_models(scheduler)
    watcher.check(scheduler)


def _name_processor(name: Callable[..., str], processor: Any, hf_config: Any, **more: Any) -> str:
    """Without the model's path, unless another store or an encoder's server may count on that."""
    given = arguments()
    is_ours = given["hicache_storage_backend"] in (None, "dynamic")
    has_own_encoder = not (given["language_only"] or given["encoder_only"])
    if given["enable_hierarchical_cache"] and is_ours and has_own_encoder:
        hf_config = SimpleNamespace(to_dict=without_origin(hf_config.to_dict()).copy)
    return name(processor, hf_config, **more)


def _handle(handle: Callable[..., Any], scheduler: Any, request: Any) -> Any:
    may_write = type(request).__name__ not in _READ_ONLY_REQUESTS
    if may_write:
        watcher.check_before_request(scheduler)
    answer = handle(scheduler, request)
    if may_write:
        watcher.check(scheduler)
    return answer


def _queue(add: Callable[..., Any], scheduler: Any, request: Any, *args: Any, **kwargs: Any) -> Any:
    if watcher.is_wanted:
        mend_salt(request)
    return add(scheduler, request, *args, **kwargs)


def _encode(encode: Callable[..., Any], encoder: Any, requests: list[Any], device: Any) -> Any:
    """A request that brings its own tensors is encoded alone.

    SGLang joins a batch's pixels, and the model divides them by their grids. Rows that do not fit
    their grid would shift another request's picture, whose pages keep their true names.
    """
    if not watcher.is_wanted:
        return encode(encoder, requests, device)
    embeddings = encode(encoder, [each for each in requests if are_sglangs_own(each.items)], device)
    for each in requests:
        if not are_sglangs_own(each.items):
            embeddings = encode(encoder, [each], device) | embeddings
    return embeddings


def _ingest(ingest: Callable[..., Any], scheduler: Any, *args: Any, **kwargs: Any) -> Any:
    watcher.check_for_backups(scheduler)
    _answer_clears(scheduler)
    # A paused loop hears of no backup's end, and one that had waited would forbid every flush.
    if watcher.is_wanted and older.is_paused_with_transfers(scheduler):
        scheduler.tree_cache.check_hicache_events()
    return ingest(scheduler, *args, **kwargs)


def _clear(clear: Callable[..., Any], scheduler: Any, request: Any) -> Any:
    """SGLang would wait for its backend, and answer with success whatever that says."""
    if not (backend := _our_backend(getattr(scheduler.tree_cache, "cache_controller", None))):
        return clear(scheduler, request)
    _clears.append((request, _clearing.submit(backend.clear_namespace)))
    return None


def _answer_clears(scheduler: Any) -> None:
    """Only once every rank's has ended, or one could delete what is saved after the answer."""
    while _clears and not _is_true_of_any_rank(not _clears[0][1].done()):
        from sglang.srt.managers.io_struct import ClearHiCacheReqOutput

        request, clear = _clears.popleft()
        scheduler.tree_cache.storage_existence_cache.clear()  # Or it would not save them again.
        scheduler.send_control_output(ClearHiCacheReqOutput(success=clear.result()), request)


def _flush(flush: Callable[..., bool], *args: Any, **kwargs: Any) -> bool:
    is_done = flush(*args, **kwargs)
    if is_done:
        watcher.on_flushed()
    return is_done


def _run(run: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
    watcher.on_batch()
    return run(*args, **kwargs)


def _back_up(back_up: Callable[..., None], controller: Any, operation: Any) -> None:
    """The backend is not told when a page was computed, and one check serves a whole queue."""
    if not _our_backend(controller) or watcher.wait_for_check(
        operation.enqueue_time, controller.storage_stop_event
    ):
        back_up(controller, operation)
